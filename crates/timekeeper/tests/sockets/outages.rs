//! Masters and references going away and coming back.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use meridian_time::{ClockRefusal, Span};
use meridian_timekeeper::{
    Clock, ClockOptions, Doubt, Fault, FaultTarget, Line, MasterOptions, MasterServer, Reference,
    ReferenceOptions, TimeSource, allow_creation,
};

use crate::{PATIENCE, POLL, checked, eventually, key, private_address, stays_true};

const MASTER: usize = 3;

/// Three references and one master, on addresses that stay theirs across restarts.
struct Site {
    addresses: [SocketAddr; 4],
    folder: tempfile::TempDir,
}

impl Site {
    fn new() -> Self {
        Self {
            addresses: [(); 4].map(|()| private_address()),
            folder: tempfile::tempdir().unwrap(),
        }
    }

    fn source(&self, place: usize) -> TimeSource {
        TimeSource::at("source", self.addresses[place], Some(key()))
    }

    fn following(&self, place: usize) -> ClockOptions {
        ClockOptions::new(vec![self.source(place)], 0, POLL).under_references()
    }

    fn state_file(&self, place: usize) -> PathBuf {
        self.folder.path().join(place.to_string())
    }

    fn references(&self) -> [Reference; 3] {
        std::array::from_fn(|place| {
            let options = ReferenceOptions {
                listen: self.addresses[place],
                key: Some(key()),
                state_file: self.state_file(place),
                addresses: std::array::from_fn(|place| self.source(place).address),
                place,
                masters: Some(self.following(MASTER)),
            };
            Reference::start(options).unwrap()
        })
    }

    fn founded(&self) -> ([Reference; 3], Line) {
        allow_creation(&self.state_file(0)).unwrap();
        let references = self.references();
        let line = line_of(&references);
        (references, line)
    }

    fn master(&self) -> MasterServer {
        let references = (0..3).map(|place| self.source(place)).collect();
        let options = MasterOptions {
            listen: self.addresses[MASTER],
            key: Some(key()),
            upstream: meridian_timekeeper::Upstream::References(references),
        };
        MasterServer::start(options).unwrap()
    }
}

fn line_of(references: &[Reference]) -> Line {
    let mut line = None;
    eventually("a reference is active", || {
        line = references.iter().find_map(Reference::line);
        line.is_some()
    });
    line.unwrap()
}

#[test]
fn without_its_master_the_clock_widens_refuses_and_recovers_alone() {
    let site = Site::new();
    let ((_references, line), master) = (site.founded(), site.master());
    // Starting near the limit saves waiting 11 s for it.
    master.inject(Fault::Widen(Span::from_micros(19_000)));
    let clock = Clock::start(site.following(MASTER)).unwrap();
    clock.wait_until_serving(PATIENCE).unwrap();
    drop(master);

    eventually("the clock refuses", || match checked(&clock, &line) {
        Some((interval, true_time)) => {
            assert!(true_time && interval.width() <= Span::from_millis(20));
            false
        }
        None => true,
    });
    assert!(matches!(clock.read().interval, Err(ClockRefusal::TooUncertain { .. })));
    let _master = site.master();
    stays_true(&clock, &line, Duration::from_millis(100));
}

#[test]
fn a_restart_of_all_references_moves_no_time() {
    let site = Site::new();
    let ((first, line), _master) = (site.founded(), site.master());
    let clock = Clock::start(site.following(MASTER)).unwrap();
    stays_true(&clock, &line, Duration::from_millis(100));
    drop(first);

    let doubt = || clock.diagnostics().sources[0].doubt;
    eventually("the master says so", || doubt() == Some(Doubt::LostReference));
    let second = site.references();
    assert_eq!(line_of(&second), line);
    eventually("the master is locked again", || doubt().is_none());
    stays_true(&clock, &line, Duration::from_millis(100));
    assert_eq!(clock.diagnostics().resyncs, 0);
}

#[test]
fn references_that_all_lost_their_files_take_the_time_from_running_masters() {
    let site = Site::new();
    let ((first, _), master) = (site.founded(), site.master());
    let before = master.clock().wait_until_serving(PATIENCE).unwrap();
    drop(first);
    (0..3).for_each(|place| std::fs::remove_file(site.state_file(place)).unwrap());

    let second = site.references();
    line_of(&second);
    assert!(second.iter().all(|it| it.status().era == 0), "it began time anew");
    eventually("the master hears them", || {
        master.clock().diagnostics().sources.iter().all(|source| source.doubt.is_none())
    });
    assert!(master.clock().wait_until_serving(PATIENCE).unwrap().earliest > before.earliest);
    assert_eq!(master.clock().diagnostics().resyncs, 0);
}

#[test]
fn with_nothing_saved_and_nobody_who_knows_time_waits_to_be_created() {
    let site = Site::new();
    let (references, master) = (site.references(), site.master());
    eventually("a pair has formed", || references.iter().any(|it| it.status().cold));
    assert!(master.clock().wait_until_serving(Duration::from_secs(1)).is_err());
    allow_creation(&site.state_file(2)).unwrap();
    stays_true(master.clock(), &line_of(&references), Duration::from_millis(100));
    eventually("the leave is used up", || site.folder.path().read_dir().unwrap().count() == 3);
}
