//! Masters and their sources going away and coming back.

use std::net::SocketAddr;
use std::time::Duration;

use meridian_time::Span;
use meridian_timekeeper::{
    Doubt, Fault, FaultTarget, MasterServer, Reference, TimeSource, Upstream,
};

use crate::{PATIENCE, checked, clock_of, eventually, lone_master, private_address, stays_true};

/// A reference and a master, on addresses that stay theirs across restarts.
struct Site {
    reference: SocketAddr,
    master: SocketAddr,
    folder: tempfile::TempDir,
}

impl Site {
    fn new() -> Self {
        Self {
            reference: private_address(),
            master: private_address(),
            folder: tempfile::tempdir().unwrap(),
        }
    }

    fn reference(&self) -> Reference {
        Reference::start(self.reference, Default::default()).unwrap()
    }

    fn master(&self) -> MasterServer {
        let upstream =
            Upstream::References(vec![TimeSource::at("reference", self.reference, None)]);
        lone_master(self.master, Default::default(), self.folder.path(), upstream)
    }
}

#[test]
fn without_its_master_the_clock_widens_refuses_and_recovers_alone() {
    let site = Site::new();
    let (_reference, master) = (site.reference(), site.master());
    // Starting near the limit saves waiting 10 s for it.
    master.inject(Fault::Widen(Span::from_micros(19_000)));
    let clock = clock_of(site.master, None);
    clock.wait_until_serving(PATIENCE).unwrap();
    drop(master);

    eventually("the clock refuses", || match checked(&clock) {
        Some((interval, true_time)) => {
            assert!(true_time && interval.width() <= Span::from_millis(20));
            false
        }
        None => true,
    });
    assert!(matches!(clock.read().interval, Err(meridian_time::ClockRefusal::TooUncertain { .. })));
    let _master = site.master();
    stays_true(&clock, Duration::from_millis(100));
}

#[test]
fn a_restart_of_the_reference_moves_no_time() {
    let site = Site::new();
    let (first, master, clock) = (site.reference(), site.master(), clock_of(site.master, None));
    stays_true(&clock, Duration::from_millis(100));
    drop(first);

    let doubt = || clock.diagnostics().sources[0].doubt;
    eventually("the master says so", || doubt() == Some(Doubt::LostReference));
    let _second = site.reference();
    eventually("the master is locked again", || doubt().is_none());
    stays_true(&clock, Duration::from_millis(100));
    assert_eq!((clock.diagnostics().resyncs, master.status().offset), (0, Span::ZERO));
}

#[test]
fn a_master_that_restarts_keeps_its_time_though_its_source_has_stepped_meanwhile() {
    let site = Site::new();
    let (reference, first, clock) = (site.reference(), site.master(), clock_of(site.master, None));
    let before = clock.wait_until_serving(PATIENCE).unwrap();
    drop((first, clock));
    reference.inject(Fault::Jump(Span::from_secs(-3_600)));

    let (second, clock) = (site.master(), clock_of(site.master, None));
    assert!(clock.wait_until_serving(PATIENCE).unwrap().latest > before.earliest);
    eventually("it books the step", || second.status().offset > Span::from_secs(3_599));
}

#[test]
fn a_new_master_tells_no_time_until_it_hears_its_source() {
    let site = Site::new();
    let (_master, clock) = (site.master(), clock_of(site.master, None));
    assert!(clock.wait_until_serving(Duration::from_secs(1)).is_err());
    let _reference = site.reference();
    stays_true(&clock, Duration::from_millis(100));
}
