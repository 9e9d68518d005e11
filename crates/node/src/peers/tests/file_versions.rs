//! Transports whose cluster files differ.

use meridian_cluster::Change;

use super::*;

impl Cluster {
    /// Another node under the same number at each call.
    fn grown(&self) -> Roster {
        let change = Change { add: vec![self.file.next_node(0, LOOPBACK)], ..Change::default() };
        self.file.with(&change.tagged()).unwrap().roster()
    }
}

impl End {
    fn follow(&self, roster: Roster) {
        let epoch = roster.file_version().epoch;
        self.transport.file_versions.follow(roster);
        self.transport.file_versions.followed(epoch);
    }

    fn call_in_vain(&self, to: &End) {
        until("a refusal", || {
            self.send(to.transport.credentials.me, "refused");
            to.transport.counters.callers_refused.load(Relaxed) > 0
        });
        assert!(to.received.try_iter().all(|frame| frame.2 != "refused"));
    }
}

#[test]
fn a_connection_outlasts_a_new_node_unless_its_ends_mean_different_ones() {
    let cluster = Cluster::new();
    let [a, b] = pair(&cluster, Duration::ZERO);
    [&a, &b].into_iter().for_each(|end| end.follow(cluster.file.roster()));
    a.reach(&b, "alike");
    a.follow(cluster.grown());
    a.reach(&b, "ahead");
    b.reach(&a, "behind");
    assert_eq!(b.transport.file_versions.lacking(), Some(1));

    b.follow(cluster.grown());
    a.call_in_vain(&b);
    b.call_in_vain(&a);
}

#[test]
fn a_node_that_starts_behind_hears_nobody_until_it_has_the_file() {
    let cluster = Cluster::new();
    let [a, b, c] = [0, 1, 2].map(|node| End::start(cluster.credentials(node)));
    let newer = cluster.grown();
    [&b, &c].into_iter().for_each(|end| end.follow(cluster.file.roster()));
    a.follow(newer.clone());
    let [a, b, c] = lined_up([a, b, c]);
    // However slow this machine is.
    until("it is greeted while it starts", || {
        b.transport.file_versions.restart();
        a.send(1, "refused");
        b.transport.file_versions.is_awaiting_file()
    });
    until("the caller thinks of its file", || {
        a.transport.file_versions.take_suspects().contains(&1)
    });
    c.send(1, "as old");
    until("the drop", || b.transport.counters.frames_dropped.load(Relaxed) > 0);
    assert!(b.received.try_recv().is_err());

    b.follow(newer);
    c.reach(&b, "heard");
}

#[test]
fn a_relay_that_is_behind_does_not_join_two_that_contradict_each_other() {
    let cluster = Cluster::new();
    let [a, b, c] = in_a_line(&cluster);
    b.follow(cluster.file.roster());
    for end in [&a, &c] {
        end.follow(cluster.file.roster());
        end.reach(&b, "connected");
        end.follow(cluster.grown());
        end.reach(&b, "announced");
    }
    a.send_any_way(2, "relayed");
    until("the drop", || {
        a.send_any_way(2, "relayed");
        b.transport.counters.frames_dropped.load(Relaxed) > 0
    });
    assert!(c.received.try_recv().is_err());
}

/// The relay knows of only one newer file. So it is beside a second relay, or a receiver that has been quiet.
#[test]
fn a_relay_that_is_behind_passes_nothing_on_until_it_has_the_file() {
    let cluster = Cluster::new();
    let [a, b, c] = in_a_line(&cluster);
    [&a, &b, &c].into_iter().for_each(|end| end.follow(cluster.file.roster()));
    // The receiver is never given the file. If it were still starting, any call would make it wait for that.
    c.transport.file_versions.end_start();
    // The sender would call it as soon as a receipt from the relay was late.
    a.transport.set_faults(&[2], &[], Duration::ZERO);
    a.reach(&b, "from the sender");
    c.reach(&b, "from the receiver");
    let newer = cluster.grown();
    a.follow(newer.clone());
    // Should a connection break, only the end that is behind can make the next. So that end keeps talking.
    until("the drop", || {
        b.send(0, "alive");
        a.send_any_way(2, "too soon");
        assert!(c.received.try_recv().is_err(), "it was relayed");
        let counters = &b.transport.counters;
        counters.frames_relayed.load(Relaxed) > 0 && counters.frames_dropped.load(Relaxed) > 0
    });
    assert!(b.transport.file_versions.take_suspects().contains(&0));

    b.follow(newer);
    until("it is relayed", || {
        c.send(1, "alive");
        a.send_any_way(2, "relayed");
        c.received.try_iter().any(|frame| frame.2 == "relayed")
    });
}
