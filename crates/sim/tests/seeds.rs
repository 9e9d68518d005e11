//! Seeds must pass, replay exactly, and fail when a safeguard is taken away.

use meridian_sim::{Campaign, Check, LargeRun, Options, Safeguard, run_seed};

/// A seed tells another story whenever the engine or the nemesis changes, so no list of seeds can
/// guard a fix. What can be held on to is that seeds keep coming to the places where faults were.
const RARE_PATHS: &[&str] = &[
    "aimed: at a candidate",
    "aimed: at a vote",
    "aimed: at a change of members",
    "aimed: at a copy",
    "aimed: at a new book",
    "fault: twin",
    "fault: a move to be forgotten",
    "fault: retired node brought back",
    "fault: any earlier disk put back",
    "fault: most voters lost",
    "fault: clean stop beside a missing node",
    "fault: power cut with a missing node",
    "fault: old copy from before a clean stop",
    "fault: old copy from after a clean stop",
    "fault: starved node",
    "lasting: starved node",
    "lasting: one slow disk",
    "lasting: all disks slow",
    "lasting: failing writes",
    "frames relayed",
    "detours found",
    "fault: token revoked",
    "fault: token expired",
    "streams ended with their token",
    "short_rows",
    "client: denied",
    "client: refused",
    "client: unknown",
    "confirmed: chargeback",
    "confirmed: refund",
    "confirmed: exchange",
    "confirmed: transfer",
    "confirmed: hold",
    "confirmed: capture",
    "confirmed: hold for zero",
    "confirmed: replacement",
    "confirmed: capture with a tip",
    "confirmed: void",
    "confirmed: amendment",
    "declined: funds",
    "declined: deadline",
    "declined: expired",
    "declined: settled",
    "declined: exceeded",
    "declined: closed",
    "declined: frozen",
    "declined: not-empty",
    "declined: cap",
    "declined: limit",
    "voters_dropped",
    "fell_sick",
    "trials",
    "installs",
    "votes_withheld",
    "vouches",
    "superseded",
    "replicas_reused",
    "releases",
    "write_offs",
    "late words",
    "starts_proved",
    "machines restored from a snapshot",
    "running machines put back",
    "running machines cloned",
    "snapshots between a check and a send",
    "exits after a restore",
    "fault: restore that a commit depends on",
    "records of a restore cleared",
    "fault: all sources step with a node down",
    "fault: the regions' sources step apart",
    "fault: liars beside a step",
    "fault: masters cut apart beside a step",
    "fault: the masters lose power beside a step",
    "fault: most voters killed and written off",
    "store: merges",
    "store: runs archived",
    "store: fetches from the archive",
    "store: failures of the archive",
    "store: screens of filters",
    "store: unions of filters",
    "store: log files prepared or given up",
    "store: writes torn",
    "store: names undone",
    "store: crashes inside a step",
    "store: starts cut short",
    "store: stopped by a full disk",
    "store: stopped by a failed write",
    "store: rot found",
    "store: starts on a damaged log",
    "store: copies resumed",
];

/// It scales with the machine: 4,000 seeds on 32 cores, and 500 on two.
#[test]
fn seeds_come_to_the_rare_paths_and_keep_every_promise() {
    let mut campaign = Campaign::new(0..0, Options::default());
    campaign.seeds = 0..(campaign.threads as u64 * 250).min(4_000);
    let summary = campaign.run();
    assert_eq!(summary.violations, 0, "{summary}");
    for &path in RARE_PATHS {
        assert!(summary.paths.get(path).is_some_and(|it| it.seeds > 0), "no seed came to {path}");
    }
}

/// Steps of their sources once widened the covers until payments stopped.
#[test]
fn seeds_with_steps_that_could_have_hidden_need_no_operator() {
    for seed in [476, 3388] {
        let summary = Campaign::new(seed..seed + 1, Options::default()).run();
        assert_eq!(summary.violations, 0, "{summary}");
    }
}

#[test]
fn seeds_whose_regions_part_unseen_keep_every_promise() {
    let summary = Campaign::new(4_000_000_000..4_000_000_040, Options::default()).run();
    assert_eq!(summary.violations, 0, "{summary}");
    assert_eq!(summary.paths["fault: the regions' sources part unseen"].seeds, 40);
}

#[test]
fn a_seed_replays_exactly_on_any_thread_and_when_traced() {
    for seed in 0..20 {
        let first = run_seed(seed, Options::default());
        let options = Options { trace: u8::from(seed == 0), ..Options::default() };
        let second = std::thread::spawn(move || run_seed(seed, options)).join().unwrap();
        assert_eq!(first, second, "seed {seed}");
        assert_ne!(first.digest, run_seed(seed + 1, Options::default()).digest);
    }
}

/// A panic or a stall would not do: the oracle must see a promise broken.
#[test]
fn each_safeguard_is_missed_within_500_seeds() {
    // These guard against faults too rare for so few seeds. `membership` and `clocks` have their stories.
    let rare = ["crash-vectors", "voter-floor", "ask-wanted", "keep-copies", "agreed-moves"];
    let rare = [&rare[..], &["few-stand-ins", "ask-spares", "backers"]].concat();
    // Only one seed in eight steps the sources, and `timekeeping` runs those.
    let rare = [&rare[..], &["mark-log", "slewing", "floor", "fresh-reading"]].concat();
    // The cover matters only for a step that no master sees, which `clocks/small_steps.rs` aims at.
    let rare = [&rare[..], &["cover", "read-round"]].concat();
    // It guards against two wrong clocks, and the oracle then excuses the order.
    let rare = [&rare[..], &["third-clock"]].concat();
    for (name, safeguard) in Safeguard::ALL.into_iter().filter(|it| !rare.contains(&it.0)) {
        assert_is_missed(name, safeguard, 500);
    }
}

/// About one seed in 250 shows it, so 500 would do only by chance.
#[test]
fn a_fresh_reading_is_missed_within_5000_seeds() {
    assert_is_missed("fresh-reading", "fresh-reading".parse().unwrap(), 5_000);
}

fn assert_is_missed(name: &str, safeguard: Safeguard, seeds: u64) {
    let options = Options { without: Some(safeguard), ..Options::default() };
    let mut campaign = Campaign::new(0..seeds, options);
    loop {
        let summary = campaign.run();
        assert_ne!(summary.violations, 0, "{seeds} seeds passed without {name}");
        // The floor goes with the second clock, so seeds that step the sources fail for that alone.
        let needs_floor = ["fresh-reading", "second-clock"].contains(&name);
        let failures = summary.failures.iter().filter(|it| !(needs_floor && it.seed % 8 == 4));
        let mut checks = failures.map(|failure| failure.violation.check);
        if checks.any(|check| !matches!(check, Check::Panic | Check::Progress)) {
            return;
        }
        campaign.seeds.start += summary.seeds;
    }
}

/// Rot that no checksum notices may also just stay, which keeps the cluster from coming to rest.
#[test]
fn each_of_the_stores_safeguards_is_missed_within_500_seeds() {
    for (name, safeguard) in Safeguard::OF_STORE {
        let options = Options { without: Some(safeguard), ..Options::default() };
        let summary = Campaign::new(0..500, options).run();
        let check = summary.failures.first().map(|failure| failure.violation.check);
        let stays = name == "checksums" && check == Some(Check::Progress);
        assert!(check == Some(Check::Store) || stays, "without {name}: {summary}");
    }
}

#[test]
fn an_idle_node_sends_no_more_in_a_larger_cluster() {
    let idle_frames = |nodes: u16| {
        let run = LargeRun { nodes, groups: u32::from(nodes) * 3, rate: 1_000, seed: 1 };
        run.run().unwrap().idle.frames.mean
    };
    let (small, large) = (idle_frames(30), idle_frames(120));
    assert!(large <= small * 3 / 2, "{small} frames a second at 30 nodes, but {large} at 120");
}

#[test]
fn a_transfer_costs_no_more_frames_in_a_larger_cluster() {
    let frames = |nodes: u16| {
        let run = LargeRun { nodes, groups: u32::from(nodes) * 3, rate: 1_000, seed: 1 };
        let report = run.run().unwrap();
        (report.loaded.frames.mean - report.idle.frames.mean) * u64::from(nodes)
    };
    let (small, large) = (frames(30), frames(120));
    assert!(large <= small * 3 / 2, "{small} frames a second at 30 nodes, but {large} at 120");
}
