//! The cookbook's commands print what it says that they do.

use std::path::Path;
use std::process::Command;

use crate::harness::{BINARY, Cluster};

const COOKBOOK: &str = include_str!("../../../../docs/cookbook.md");

#[test]
fn every_recipe_prints_what_the_cookbook_shows() {
    let blocks = COOKBOOK.split("```console\n").skip(1).map(|it| it.split("```").next().unwrap());
    let (mut script, mut shown) = (String::new(), String::new());
    for line in blocks.flat_map(str::lines) {
        match line.strip_prefix("$ ") {
            Some(command) => script += &format!("{command}\n"),
            None => shown += &format!("{line}\n"),
        }
    }
    let cluster = Cluster::start();
    let binaries = Path::new(BINARY).parent().unwrap().display();
    let ran = Command::new("bash")
        .args(["-c", &script])
        .current_dir(cluster.folder())
        .env("PATH", format!("{binaries}:{}", std::env::var("PATH").unwrap()))
        .env("MERIDIAN_CLUSTER", &cluster.fleet.cluster().path)
        .output()
        .unwrap();
    assert!(shown.lines().count() > 10);
    let [printed, errors] = [ran.stdout, ran.stderr].map(|it| String::from_utf8(it).unwrap());
    assert!(printed == shown, "it printed\n{printed}\nand said\n{errors}");
}
