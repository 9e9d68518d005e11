//! The time settings of earlier releases.

use meridian_cluster::{Address, ClusterFile, LocalLayout};
use meridian_time::Timestamp;

/// As `up` of 0.4.0 writes it, but for `edit`, and read back.
fn old(regions: u32, edit: impl FnOnce(&mut ClusterFile)) -> (tempfile::TempDir, ClusterFile) {
    let (folder, mut layout) = (tempfile::tempdir().unwrap(), LocalLayout::default());
    layout.shape.regions = regions;
    let mut file = layout.found(folder.path(), 1000);
    file.formats[0].format = 27;
    file.references
        .iter_mut()
        .for_each(|it| it.state_file = Some(format!("{}.state", it.name).into()));
    edit(&mut file);
    file.save().unwrap();
    (folder, ClusterFile::load(file.path).unwrap())
}

fn on_three_hosts(file: &mut ClusterFile) {
    file.references.iter_mut().for_each(|it| it.address = Address::new(&it.name, 7490));
}

#[test]
fn an_old_file_starts_no_process_until_it_is_converted_and_keeps_its_history() {
    let (_folder, before) =
        old(1, |file| (file.settings.time_offset_s, file.settings.clock_poll_ms) = (60, 8_000));
    let refusal = before.check_time_is_migrated("node0").unwrap_err().to_string();
    assert!(refusal.contains("meridian migrate"), "{refusal}");

    let (after, notes) = before.migrate_time(Timestamp::from_nanos(7_000_000_001)).unwrap();
    after.check_time_is_migrated("node0").unwrap();
    assert_eq!(
        (after.settings.time_floor_s, after.settings.clock_poll_ms, notes.len()),
        (8, 2_000, 2)
    );
    assert_eq!((after.references.len(), after.history_digest()), (3, before.history_digest()));
    let text = std::fs::read_to_string(&after.path).unwrap();
    assert!(!text.contains("state_file") && !text.contains("time_offset_s"), "{text}");
    assert_eq!(after.migrate_time(Timestamp::ZERO).unwrap(), (after, vec![]));
}

#[test]
fn references_on_several_hosts_give_way_to_masters_that_keep_time_alone() {
    let (after, notes) = old(1, on_three_hosts).1.with_new_time_settings().unwrap();
    assert!(!after.has_time_sources() && notes[0].contains("among themselves"));
}

#[test]
fn stock_servers_and_several_regions_without_a_source_are_told_the_edit_and_left_alone() {
    let stock = |file: &mut ClusterFile| {
        file.references.clear();
        file.masters.iter_mut().for_each(|it| (it.external, it.control) = (true, None));
    };
    for ((_folder, before), edit) in [
        (old(1, stock), "source = { ntp = \"127.0.0.1:1006\" }"),
        (old(3, on_three_hosts), "Delete the [[references]]"),
    ] {
        let refusal = before.migrate_time(Timestamp::ZERO).unwrap_err().to_string();
        assert!(refusal.contains(edit), "{refusal}");
        assert_eq!(ClusterFile::load(&before.path).unwrap(), before);
    }
}
