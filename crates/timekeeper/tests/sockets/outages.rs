//! Masters and the reference going away and coming back.

use std::net::SocketAddr;
use std::time::Duration;

use meridian_time::{ClockRefusal, Span};
use meridian_timekeeper::{
    Clock, ClockOptions, Doubt, Fault, FaultTarget, MasterOptions, MasterServer, Reference,
    ReferenceOptions, TimeSource, raw_counter,
};

use crate::{PATIENCE, POLL, checked, eventually, key, private_address, stays_true};

/// A reference and one master, on addresses that stay theirs across restarts.
struct Site {
    addresses: [SocketAddr; 2],
    folder: tempfile::TempDir,
}

impl Site {
    fn new() -> Self {
        Self {
            addresses: [(); 2].map(|()| private_address()),
            folder: tempfile::tempdir().unwrap(),
        }
    }

    fn following(&self, place: usize) -> ClockOptions {
        let source = TimeSource::at("source", self.addresses[place], Some(key()));
        ClockOptions { sources: vec![source], liars: 0, poll: POLL }
    }

    fn reference(&self, state_file: &str) -> Reference {
        let options = ReferenceOptions {
            listen: self.addresses[0],
            key: Some(key()),
            state_file: self.folder.path().join(state_file),
            masters: Some(self.following(1)),
        };
        Reference::start(options).unwrap()
    }

    fn master(&self) -> MasterServer {
        let reference = self.following(0).sources.remove(0);
        MasterServer::start(MasterOptions {
            listen: self.addresses[1],
            key: Some(key()),
            reference,
        })
        .unwrap()
    }
}

#[test]
fn without_its_master_the_clock_widens_refuses_and_recovers_alone() {
    let site = Site::new();
    let (reference, master) = (site.reference("state"), site.master());
    // Starting near the limit saves waiting 50 s for it.
    master.inject(Fault::Widen(Span::from_micros(19_000)));
    let clock = Clock::start(site.following(1)).unwrap();
    clock.wait_until_serving(PATIENCE).unwrap();
    drop(master);

    eventually("the clock refuses", || match checked(&clock, &reference) {
        Some((interval, true_time)) => {
            assert!(true_time && interval.width() <= Span::from_millis(20));
            false
        }
        None => true,
    });
    assert!(matches!(clock.read().interval, Err(ClockRefusal::TooUncertain { .. })));
    let _master = site.master();
    stays_true(&clock, &reference, Duration::from_millis(100));
}

#[test]
fn a_restart_of_the_reference_moves_no_time() {
    let site = Site::new();
    let (first, _master) = (site.reference("state"), site.master());
    let clock = Clock::start(site.following(1)).unwrap();
    stays_true(&clock, &first, Duration::from_millis(100));
    let moment = raw_counter();
    let then = first.time_at(moment);
    drop(first);

    let doubt = || clock.diagnostics().sources[0].doubt;
    eventually("the master says so", || doubt() == Some(Doubt::LostReference));
    let second = site.reference("state");
    assert_eq!(second.time_at(moment), then);
    eventually("the master is locked again", || doubt().is_none());
    stays_true(&clock, &second, Duration::from_millis(100));
    assert_eq!(clock.diagnostics().resyncs, 0);
}

#[test]
fn a_reference_that_lost_its_file_does_not_contradict_running_masters() {
    let site = Site::new();
    let (first, master) = (site.reference("state"), site.master());
    master.clock().wait_until_serving(PATIENCE).unwrap();
    let then = first.time_at(raw_counter());
    drop(first);

    let second = site.reference("empty-disk/state");
    let doubt = || master.clock().diagnostics().sources[0].doubt;
    eventually("it says that it has no time", || doubt() == Some(Doubt::Unsynchronised));
    assert!(second.time_at(raw_counter()) > then);
    assert_eq!(master.clock().diagnostics().resyncs, 0);
}
