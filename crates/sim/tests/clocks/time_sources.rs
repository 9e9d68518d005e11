//! The seeds that step the sources must fail when a safeguard of order is taken away.

use meridian_sim::{Check, Options, run_seed};

#[test]
fn each_safeguard_against_a_step_of_all_sources_is_missed_within_5000_seeds() {
    for name in ["slewing", "cover", "ceiling"] {
        let options = Options { without: Some(name.parse().unwrap()), ..Options::default() };
        let mut violations =
            (4..5_000).step_by(8).filter_map(|seed| run_seed(seed, options).violation);
        assert!(
            violations.any(|it| it.check == Check::Ordered),
            "5,000 seeds passed without {name}"
        );
    }
}
