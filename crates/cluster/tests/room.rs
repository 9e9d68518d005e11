//! A cluster file that has filled up still takes revocations and repairs.

use meridian_cluster::{
    Author, Change, ClusterFile, Grant, LOOPBACK, LocalLayout, Revocation, Role, Wallets, new_token,
};
use tempfile::TempDir;

const MESSAGE_BYTES: usize = (4 << 20) - (64 << 10);

fn founded() -> (TempDir, ClusterFile) {
    let folder = tempfile::tempdir().unwrap();
    let mut cluster = LocalLayout::default().found(folder.path(), 1000);
    cluster.create().unwrap();
    (folder, cluster)
}

fn grant(name: &str, role: Role, ranges: u64) -> Grant {
    let wide = |it| Wallets(10_u64.pow(19) + 4 * it..=10_u64.pow(19) + 4 * it + 1);
    let list = Some(Vec::from_iter((0..ranges).map(wide))).filter(|it| !it.is_empty());
    let (debits, owners) = (list.clone(), list.clone().unwrap_or_default());
    let (expires, privileged) = (Some(7), role == Role::Payer);
    Grant {
        debits,
        owners,
        reads: list,
        expires,
        privileged,
        ..Grant::new(name, role, &new_token(0))
    }
}

fn by_operator(change: Change) -> Change {
    Change { by: Some("operator".into()), ..change }
}

fn revoking(name: &str) -> Change {
    by_operator(Change { revoke: vec![Revocation::of_token(name)], ..Change::default() })
}

fn replacing(file: &ClusterFile) -> Change {
    let (add, retire) = (vec![file.next_node(0, LOOPBACK)], vec!["node2".into()]);
    by_operator(Change { add, retire, ..Change::default() })
}

/// In ever smaller changes, until not one more plain token fits.
fn fill(
    mut file: ClusterFile,
    role: Role,
    ranges: u64,
    fits: impl Fn(&ClusterFile, &Change) -> bool,
) -> ClusterFile {
    let wide = [(8, ranges), (1, ranges), (1, ranges / 10)].into_iter().filter(|it| it.1 > 0);
    for (count, ranges) in wide.chain([4_096, 512, 64, 8, 1].map(|it| (it, 0))) {
        loop {
            let names = (0..count).map(|it| format!("job-{:036}", file.tokens.len() + it));
            let tokens = names.map(|it| grant(&it, role, ranges)).collect();
            let change = by_operator(Change { tokens, ..Change::default() });
            if !fits(&file, &change) {
                break;
            }
            file = file.with(&change).unwrap();
        }
    }
    file
}

/// Each in an epoch of its own. Only the last is voted on, since the file only grows.
fn assert_all_can_be_revoked(mut file: ClusterFile, folder: &TempDir) {
    let names = file.tokens.iter().map(|it| it.name.clone()).filter(|it| it != "operator");
    let mut names = Vec::from_iter(names);
    let last = names.pop().unwrap();
    for name in names {
        file.epoch += 1;
        file.revocations.push(Revocation { epoch: file.epoch, ..Revocation::of_token(&name) });
        file.authors.push(Author { epoch: file.epoch, token: "operator".into() });
    }
    file.check_room_for(&revoking(&last)).unwrap();
    assert_eq!(file.vote(folder.path(), 1, Some(&revoking(&last))).unwrap().accepted, 1);
    assert!(ClusterFile::parse(&file.to_text().unwrap(), &file.path).unwrap() == file);
}

#[test]
fn tokens_leave_room_for_an_operators_then_for_a_replacement_and_for_every_revocation() {
    for ranges in [0, 1_000] {
        let (folder, file) = founded();
        let fits = |file: &ClusterFile, change: &Change| file.check_room_for(change).is_ok();
        let file = fill(file, Role::Payer, ranges, fits);
        let refused =
            Change { tokens: vec![grant("wide", Role::Payer, 1_000)], ..Change::default() };
        let error = file.vote(folder.path(), 1, Some(&refused)).map(drop).unwrap_err().to_string();
        assert!(error.contains("kept for revocations"), "{error}");
        let count = file.tokens.len();
        let file = fill(file, Role::Operator, 0, fits);
        assert!(file.tokens.len() > count + 10);
        file.check_room_for(&replacing(&file)).unwrap();
        assert_all_can_be_revoked(file.with(&replacing(&file)).unwrap(), &folder);
    }
}

#[test]
fn a_file_that_release_0_5_has_filled_takes_a_replacement_and_every_revocation() {
    for ranges in [0, 1_000] {
        let (folder, file) = founded();
        let unfolded = |file: &ClusterFile| toml::to_string(file).unwrap();
        let fits = |file: &ClusterFile, it: &Change| {
            unfolded(&file.with(it).unwrap()).len() <= MESSAGE_BYTES
        };
        let filled = fill(file, Role::Payer, ranges, fits);
        let file = ClusterFile::parse(&unfolded(&filled), &filled.path).unwrap();
        let folded = ClusterFile::parse(&file.to_text().unwrap(), &file.path).unwrap();
        assert_eq!(folded.history_digest(), filled.history_digest());
        file.check_room_for(&replacing(&file)).unwrap();
        assert_all_can_be_revoked(file.with(&replacing(&file)).unwrap(), &folder);
    }
}
