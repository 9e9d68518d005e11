//! The sources of time must fail when any of their safeguards is taken away.

use meridian_sim::{Campaign, Check, Options, Safeguard, run_seed, run_timekeeping};

/// Seeds that showed a fault in the references while they were being written.
const ONCE_FAILED: &[u64] = &[
    465, 801, 1298, 1836, 2383, 6852, 14712, 17721, 21822, 77584, 100_368, 102_905, 103_890,
    105_261,
];

#[test]
fn there_is_one_time_line_whatever_happens_to_the_references() {
    for seed in (1..40).chain(ONCE_FAILED.iter().copied()) {
        assert_eq!(run_timekeeping(seed, Options::default()).violation, None, "seed {seed}");
    }
}

/// A stall would not do: two right clocks must be seen on different lines.
#[test]
fn each_safeguard_of_the_references_is_missed_within_5000_seeds() {
    for (name, safeguard) in Safeguard::OF_REFERENCES {
        let options = Options { without: Some(safeguard), ..Options::default() };
        let mut campaign = Campaign::new(0..5_000, options);
        loop {
            let summary = campaign.run();
            assert_ne!(summary.violations, 0, "5,000 seeds passed without {name}");
            if summary.failures.iter().any(|failure| failure.violation.check == Check::Clock) {
                break;
            }
            campaign.seeds.start += summary.seeds;
        }
    }
}

#[test]
fn each_safeguard_against_a_step_of_all_sources_is_missed_within_5000_seeds() {
    for name in ["step-pause", "floor", "joining"] {
        let options = Options { without: Some(name.parse().unwrap()), ..Options::default() };
        let mut violations =
            (4..5_000).step_by(8).filter_map(|seed| run_seed(seed, options).violation);
        assert!(
            violations.any(|it| it.check == Check::Ordered),
            "5,000 seeds passed without {name}"
        );
    }
}
