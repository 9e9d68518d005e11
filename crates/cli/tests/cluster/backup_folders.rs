//! What the commands make of a backup's folder, and of a restore's, with no cluster running.

use std::fs::{self, File};
use std::path::Path;

use crate::archive::objects;
use crate::harness::meridian;

#[test]
fn verify_finds_rot_in_an_older_series() {
    let released = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/released/backup-0.3.0");
    let place = tempfile::tempdir().unwrap();
    for object in objects(&released) {
        let copy = place.path().join(object.strip_prefix(&released).unwrap());
        fs::create_dir_all(copy.parent().unwrap()).and(fs::copy(object, copy)).unwrap();
    }
    let verify = format!("backup verify --from {}", place.path().display());
    meridian(&verify).succeeds();
    let oldest = objects(place.path()).pop_first().unwrap();
    let mut bytes = fs::read(&oldest).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(oldest, bytes).unwrap();
    meridian(&verify).fails(1, "is damaged");
}

/// One node is too few, so no cluster starts even if the folder passes.
#[test]
fn up_founds_no_cluster_in_the_folder_of_a_killed_restore() {
    let dir = tempfile::tempdir().unwrap();
    File::create(dir.path().join("restoring")).unwrap();
    meridian(&format!("up --dir {} --nodes 1", dir.path().display())).fails(1, "or was killed");
}
