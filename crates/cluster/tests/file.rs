//! Reading the cluster file, refusing a faulty one, and the keys beside it.

use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;

use meridian_cluster::{
    Address, Change, ClusterFile, Error, Lead, LocalLayout, PeerTls, Restored, Role,
};
use rustls::{ClientConnection, Connection, ServerConnection};
use tempfile::TempDir;

fn created() -> (TempDir, ClusterFile) {
    let folder = tempfile::tempdir().unwrap();
    let mut cluster = LocalLayout::default().found(folder.path(), 1000);
    cluster.create().unwrap();
    (folder, cluster)
}

#[test]
fn a_saved_file_reads_back_and_can_be_moved() {
    let (_folder, cluster) = created();
    assert_eq!(ClusterFile::load(&cluster.path).unwrap(), cluster);
    let text = std::fs::read_to_string(&cluster.path).unwrap();
    let moved = ClusterFile::parse(&text, "/srv/meridian/cluster.toml".as_ref()).unwrap();
    assert_eq!(moved.locate(&moved.nodes[0].data_dir).to_str(), Some("/srv/meridian/data/node0"));
}

fn restored_to(ts: i64, cluster: &ClusterFile) -> ClusterFile {
    ClusterFile {
        restored: Some(Restored { series: "a".into(), ts, ahead_nanos: 0, reached: 0 }),
        ..cluster.clone()
    }
}

#[test]
fn folders_peers_and_running_nodes_refuse_another_restored_time() {
    let (_folder, plain) = created();
    let ours = restored_to(1, &plain);
    for theirs in [restored_to(2, &plain), plain] {
        assert!(ours.roster().contradicts(theirs.roster().file_version()));
        assert_ne!(ours.shape_for(0), theirs.shape_for(0));
        assert!(ours.check_unedited(&theirs, "the folder").is_err());
        assert!(ours.check_successor(&theirs).is_err());
    }
}

#[test]
fn a_cluster_that_an_earlier_release_restored_keeps_its_signatures_and_may_have_lost_its_origin() {
    let (_folder, mut plain) = created();
    plain.formats[0].format = 26;
    let restored = restored_to(1, &plain);
    assert_eq!(restored.history_digest(), plain.history_digest());
    assert_eq!(restored.first_shape_for(0), plain.shape_for(0));
    assert!(plain.check_unedited_before_migration(&restored, "the folder").is_ok());
}

#[test]
fn hosts_that_restored_different_times_are_refused_although_0_3_0_founded_their_cluster() {
    let (_folder, mut old) = created();
    old.formats[0].format = 26;
    let [ours, theirs] = [1, 2].map(|ts| restored_to(ts, &old));
    assert!(ours.roster().contradicts(theirs.roster().file_version()));
    assert_ne!(ours.shape_for(0), theirs.shape_for(0));
    assert!(ours.check_unedited_before_migration(&theirs, "the folder").is_err());
}

#[test]
fn each_fault_is_named() {
    let (_folder, mut cluster) = created();
    cluster.groups = 64;
    cluster.save().unwrap();
    let text = std::fs::read_to_string(&cluster.path).unwrap();
    for (from, to, expected) in [
        ("liars = 2", "lairs = 2", "unknown field `lairs`"),
        ("liars = 2", "liars = 3", "`liars = 3` needs 7"),
        ("machine = \"master1\"", "machine = \"master0\"", "masters on 4 machines"),
        ("shards = 64\n", "", "missing field `shards`"),
        ("clock_poll_ms = 100", "clock_poll_ms = 10000", "must be from 1 to 2000"),
        ("liars = 2", "liars = 2\ntime_offset_s = 5", "given way to `time_floor_s`"),
        ("liars = 2", "liars = 2\ntime_floor_s = 4200000000", "after the year 2100"),
        ("name = \"master1\"", "name = \"master1\"\nexternal = true", "give it a `source`"),
        ("shards = 64", "shards = 0", "`shards` is 0"),
        ("groups = 64", "groups = 65", "`groups` is 65"),
        ("replicas = 3", "replicas = 2", "must be 1, or from 3 to 7"),
        ("replicas = 3", "replicas = 5", "epoch 0 has 3"),
        (
            "name = \"master4\"\nregion = 0",
            "name = \"master4\"\nregion = 1",
            "has masters on 4 machines",
        ),
        ("name = \"node2\"\nregion = 0", "name = \"node2\"\nregion = 1", "the regions are 0 to 0"),
        ("region = 0", "region = 1", "the regions are 0 to 0"),
        ("name = \"node1\"", "name = \"node0\"", "`node0` is used twice"),
        ("name = \"node1\"", "name = \"../x\"", "must be letters"),
        (":1012", ":1011", "both use the address 127.0.0.1:1011"),
        (":1012", ":99999", "the port must be"),
        ("127.0.0.1:1012", "0.0.0.0:1012", "set `bind`"),
        ("data/node1", "data/node0", "the same `data_dir`"),
        ("lanes = 1", "lanes = 0", "the `lanes` of `node0`"),
        ("weight = 1", "weight = 1\njoined = 4", "joined in epoch 4"),
        ("weight = 1", "weight = 1\nretired = 0", "the `retired` of `node0`"),
        ("commit_wait = \"two-clocks\"", "commit_wait = \"off\"", "`every-node`"),
        ("[settings]", "[[pins]]\nepoch = 0\ngroup = 1\nnode = \"x\"\n[settings]", "named `x`"),
    ] {
        assert!(text.contains(from), "{from}");
        let error = ClusterFile::parse(&text.replacen(from, to, 1), &cluster.path).unwrap_err();
        assert!(error.to_string().contains(expected), "{to}: {error}");
    }
}

#[test]
fn a_successor_may_move_addresses_but_not_rewrite_history() {
    let (_folder, old) = created();
    let edited = |edit: fn(&mut ClusterFile)| {
        let mut new = old.clone();
        edit(&mut new);
        old.check_successor(&new)
    };
    edited(|new| new.nodes[0].api = Address::new("elsewhere", 1)).unwrap();
    edited(|new| new.nodes[0].weight = 2).unwrap_err();
    edited(|new| new.nodes.swap(0, 1)).unwrap_err();
    edited(|new| new.id.push('x')).unwrap_err();
}

#[test]
fn listening_beyond_loopback_needs_keys_or_a_flag() {
    let (_folder, mut cluster) = created();
    let (api, everywhere) = (cluster.nodes[0].api.clone(), "0.0.0.0".parse().ok());
    cluster.listen_address(&api, everywhere, false).unwrap();
    cluster.secrets = None;
    cluster.listen_address(&api, None, false).unwrap();
    assert!(matches!(cluster.listen_address(&api, everywhere, false), Err(Error::Exposed(_))));
    cluster.listen_address(&api, everywhere, true).unwrap();
}

#[test]
fn secrets_are_private_and_never_printed() {
    let (folder, cluster) = created();
    let secrets = cluster.secrets().unwrap();
    for file in folder.path().join("secrets").read_dir().unwrap() {
        assert_eq!(file.unwrap().metadata().unwrap().permissions().mode() & 0o077, 0);
    }
    let (tokens, payer) = (&cluster.tokens, secrets.token(Role::Payer).unwrap());
    assert_eq!(tokens[1].hash(), Some(meridian_cluster::hash_of(payer.expose().as_bytes())));
    assert!(!std::fs::read_to_string(&cluster.path).unwrap().contains(payer.expose()));
    assert!(!format!("{tokens:?} {payer:?}").contains(payer.expose()));
    assert_eq!(
        format!(
            "{:?}",
            secrets.time_keys(&cluster, None).unwrap().towards("master0").unwrap()[0].bytes
        ),
        "<secret>"
    );

    let exposed = std::fs::Permissions::from_mode(0o644);
    std::fs::set_permissions(folder.path().join("secrets/payer.token"), exposed).unwrap();
    assert!(secrets.founding_grants().unwrap_err().to_string().contains("chmod 600"));
}

/// Shakes hands in memory, and says who the server takes the caller for.
fn handshake(
    caller: &Arc<rustls::ClientConfig>,
    callee: &PeerTls,
    dialled: u16,
) -> Result<Option<u16>, rustls::Error> {
    let mut ends: [Connection; 2] = [
        ClientConnection::new(caller.clone(), PeerTls::server_name(dialled))?.into(),
        ServerConnection::new(callee.server.clone())?.into(),
    ];
    for from in [0, 1, 0, 1] {
        let mut wire = Vec::new();
        while ends[from].wants_write() {
            ends[from].write_tls(&mut wire).unwrap();
        }
        let mut wire = &wire[..];
        while !wire.is_empty() {
            ends[1 - from].read_tls(&mut wire).unwrap();
            ends[1 - from].process_new_packets()?;
        }
    }
    Ok(ends[1].peer_certificates().and_then(PeerTls::identify))
}

#[test]
fn peers_know_each_other_and_refuse_strangers() {
    let ((_ours, ours), (theirs_folder, theirs)) = (created(), created());
    let tls = |cluster: &ClusterFile, node| cluster.secrets().unwrap().peer_tls(node).unwrap();
    let (node1, node2) = (tls(&ours, "node1"), tls(&ours, "node2"));
    assert_eq!(handshake(&node2.client, &node1, 1), Ok(Some(2)));
    handshake(&node2.client, &node1, 0).unwrap_err();
    let mut anonymous = ours.secrets().unwrap().api_client_tls().unwrap();
    anonymous.alpn_protocols.clear();
    handshake(&Arc::new(anonymous), &node1, 1).unwrap_err();

    // The stranger trusts us, so that it is our side which must refuse.
    let our_authority = ours.locate("secrets/ca.pem".as_ref());
    std::fs::copy(our_authority, theirs_folder.path().join("secrets/ca.pem")).unwrap();
    handshake(&tls(&theirs, "node2").client, &node1, 1).unwrap_err();
    handshake(&node2.client, &tls(&theirs, "node1"), 1).unwrap_err();
}

#[test]
fn a_copy_takes_only_history_and_only_what_continues_its_own() {
    let (_folder, ours) = created();
    let pinned = |file: &ClusterFile, node| {
        let pin = vec![Lead { group: 0, node, extra_load: 0 }];
        file.with(&Change { pin, ..Change::default() }).unwrap()
    };
    let add = vec![ours.next_node(0, "127.0.0.1")];
    let change = Change { add, retire: vec!["node0".into()], ..Change::default() };
    let second = pinned(&ours.with(&change).unwrap(), 1);
    let mut offered = ClusterFile { secrets: None, ..second.clone() };
    offered.settings.allow_faults = !ours.settings.allow_faults;
    offered.nodes[1].data_dir = "/elsewhere".into();
    assert_eq!(offered.history_digest(), second.history_digest());
    assert_eq!(ours.adopt(&offered).unwrap(), second);
    assert_eq!(ours.adopt(&ours).unwrap(), second, "an older epoch is no news");

    let rival = pinned(&ours.with(&change).unwrap(), 2);
    assert_ne!(rival.history_digest(), second.history_digest());
    let stranger = ClusterFile { id: "another".into(), ..pinned(&second, 1) };
    for parted in [pinned(&ours, 1), pinned(&rival, 1), rival, stranger] {
        assert!(matches!(ours.adopt(&parted), Err(Error::Parted { .. })));
    }
    assert_eq!(ClusterFile::load(&ours.path).unwrap(), second);
}

#[test]
fn a_new_node_is_on_the_machine_of_whatever_shares_its_host() {
    let (_folder, mut cluster) = created();
    (cluster.nodes[0].api.host, cluster.nodes[0].machine) = ("guest".into(), "rack".into());
    assert_eq!(cluster.next_node(0, "guest").machine, "rack");
    assert_eq!(cluster.next_node(0, "other").machine, "other");
}

#[test]
fn a_file_a_change_and_a_vote_of_many_pieces_read_back_whole() {
    let (folder, founding) = created();
    let lead = |n: u16| Lead { group: u32::from(n % 8), node: n % 3, extra_load: n };
    let mut add: Vec<_> = vec![founding.next_node(0, meridian_cluster::LOOPBACK)];
    // A line of a string is no header.
    add[0].machine = "\n[[pins]]".repeat(60_000);
    let change = Change {
        add,
        retire: vec!["node0".into()],
        pin: (0..9_000).map(lead).collect(),
        survivors: vec!["node0".into()],
        ..Change::default()
    };
    assert!(Change::parse(&change.to_text().unwrap()).unwrap() == change);

    let change = Change { retire: Vec::new(), survivors: Vec::new(), ..change };
    founding.vote(folder.path(), 1, Some(&change)).unwrap();
    assert!(founding.vote(folder.path(), 2, None).unwrap().change.unwrap() == change);

    let next = founding.with(&change).unwrap();
    let text = next.to_text().unwrap();
    assert!(ClusterFile::parse(&text, &next.path).unwrap() == next);
    // As earlier releases wrote it, with no pin folded.
    let text = toml::to_string(&next).unwrap();
    assert!(ClusterFile::parse(&text, &next.path).unwrap() == next);
    let error = ClusterFile::parse(&(text + "nod = 1"), &next.path).unwrap_err().to_string();
    assert!(error.contains("as line 1") && error.contains("unknown field `nod`"), "{error}");
}

#[test]
fn an_epoch_that_no_run_of_changes_reaches_is_refused() {
    let (_folder, cluster) = created();
    let text = cluster.to_text().unwrap();
    let with_epoch = |epoch: u32| {
        let text = text.replacen("epoch = 0", &format!("epoch = {epoch}"), 1);
        ClusterFile::parse(&text, &cluster.path)
    };
    for epoch in [2_027_010_201, u32::MAX] {
        let error = with_epoch(epoch).map(drop).unwrap_err().to_string();
        assert!(error.contains(&format!("`epoch` is {epoch}")), "{error}");
    }
    with_epoch(999_999).unwrap().with(&Change::default()).unwrap();
}

#[test]
fn a_file_with_the_highest_epoch_that_it_may_have_can_still_be_changed() {
    let (_folder, mut cluster) = created();
    let add = vec![cluster.next_node(0, meridian_cluster::LOOPBACK)];
    let pin = vec![Lead { group: 0, node: 1, extra_load: Default::default() }];
    let changes = [
        Change { add, ..Change::default() },
        Change { pin, ..Change::default() },
        Change { retire: vec!["node0".into()], ..Change::default() },
        Change { survivors: vec!["node0".into()], ..Change::default() },
    ];
    cluster.epoch = 999_999;
    for change in changes {
        while let Ok(next) = cluster.with(&Change::default()) {
            cluster = next;
        }
        cluster = cluster.with(&change).unwrap();
    }
}

#[test]
fn a_vote_that_could_not_be_read_back_is_not_cast() {
    let (folder, founding) = created();
    let add = vec![founding.next_node(0, meridian_cluster::LOOPBACK)];
    // A caller can spell this in fewer tokens than we do.
    let long = Change { add, retire: vec!["node0".into(); 20_000], ..Change::default() };
    founding.with(&long).unwrap();
    let cast = founding.vote(folder.path(), 1, Some(&long));
    assert!(founding.vote(folder.path(), 2, None).unwrap().change.is_none());
    assert!(cast.is_err());
}

#[test]
fn a_ballot_that_leaves_no_room_to_outbid_it_is_refused() {
    let (folder, founding) = created();
    let promise = |ballot| founding.vote(folder.path(), ballot, None).map(|it| it.promised);
    assert!(promise(u64::MAX).is_err() && promise(3 << 62).is_err());
    // The highest that a caller may use, and what a command then bids.
    for ballot in [7, (1 << 63) - 1, (1 << 63) + (30 << 40)] {
        assert_eq!(promise(ballot).unwrap(), ballot);
    }
}

#[test]
fn a_change_that_is_refused_is_not_blamed_on_the_file() {
    let (_folder, founding) = created();
    let change = Change { retire: vec!["node0".into(), "node1".into()], ..Change::default() };
    let error = founding.with(&change).map(drop).unwrap_err().to_string();
    assert!(error.starts_with("that change would make"), "{error}");
}

#[test]
fn pins_do_not_multiply_a_long_name_without_bound() {
    let (_folder, founding) = created();
    let mut node = founding.next_node(0, meridian_cluster::LOOPBACK);
    node.name = "n".repeat(100_000);
    let lead = Lead { group: 0, node: founding.nodes.len() as u16, extra_load: 0 };
    let change = Change { add: vec![node], pin: vec![lead; 1_000], ..Change::default() };
    let error = founding.with(&change).map(drop).unwrap_err().to_string();
    assert!(error.contains("too long"), "{error}");
}

#[test]
fn a_change_that_could_not_be_passed_on_is_not_accepted() {
    let (folder, founding) = created();
    let mut node = founding.next_node(0, meridian_cluster::LOOPBACK);
    node.name = "n".repeat(1_100_000);
    let lead = Lead { group: 0, node: founding.nodes.len() as u16, extra_load: 0 };
    // It fits a message, and the file that it makes does not.
    let mut change = Change { add: vec![node], pin: vec![lead; 3], ..Change::default() };
    let cast = founding.vote(folder.path(), 1, Some(&change)).map(drop);
    assert!(founding.vote(folder.path(), 2, None).unwrap().change.is_none());
    assert!(cast.unwrap_err().to_string().contains("too long"));
    change.pin.truncate(1);
    assert_eq!(founding.vote(folder.path(), 3, Some(&change)).unwrap().accepted, 3);
}

#[test]
fn ten_years_of_pins_are_folded_into_a_file_that_can_still_be_changed() {
    let (folder, mut file) = created();
    let founding = file.clone();
    for epoch in 1..=10 * 365 * 2 {
        file.epoch = epoch;
        file.authors.push(meridian_cluster::Author { epoch, token: "rebalancer".into() });
        file.pins.extend((0..16).map(|group| {
            let (node, extra_load) = (format!("node{}", (epoch + group) % 3), group as u16 % 3);
            meridian_cluster::Pin { epoch, group, node, extra_load }
        }));
    }
    let text = file.to_text().unwrap();
    assert!(text.len() < 1_500_000, "{}", text.len());
    let read = ClusterFile::parse(&text, &file.path).unwrap();
    assert!(read == file && founding.extended_by(&read).unwrap() == file);
    let revoke = vec![meridian_cluster::Revocation::of_token("payer")];
    let vote = file.vote(folder.path(), 1, Some(&Change { revoke, ..Change::default() }));
    assert_eq!(vote.unwrap().accepted, 1);
    let damaged = ClusterFile::parse(&text.replacen("0:node1", "0 node1", 1), &file.path);
    assert!(damaged.map(drop).unwrap_err().to_string().contains("[[folded]]"));
}

#[test]
fn an_edit_reaches_every_copy_once_and_leaves_its_other_settings_alone() {
    let (_folder, founding) = created();
    let setting = |text: &str| {
        let edits = text.split(' ').map(|it| it.parse().unwrap()).collect();
        founding.with(&Change { edits, ..Change::default() })
    };
    let next = setting(
        "liars=1 trust_disks=true restores=signalled node1.host=db.example node1.port=9000",
    )
    .unwrap();
    let mut copy = founding.clone();
    copy.settings.heal_after_s = 7;
    let copy = copy.extended_by(&next).unwrap();
    assert_eq!(
        (copy.settings.liars, copy.settings.trust_disks, copy.settings.heal_after_s),
        (1, true, 7)
    );
    assert_eq!(copy.nodes[1].peer.to_string(), "db.example:9001");
    assert_eq!(copy.history_digest(), next.history_digest());
    assert!(copy.extended_by(&setting("liars=0").unwrap()).is_err(), "they have parted");
    for (bad, why) in [
        ("insecure=true", "the keys are"),
        ("liars=many", "expected u32"),
        ("liars=3", "needs 7"),
        ("node9.host=a", "no node or master"),
        ("node1.port=65535", "no port"),
        ("node1.host=a/b", "not an address"),
        ("node1.data_dir=/", "not one of"),
    ] {
        let error = setting(bad).map(drop).unwrap_err().to_string();
        assert!(error.contains(why), "{bad}: {error}");
    }
}
