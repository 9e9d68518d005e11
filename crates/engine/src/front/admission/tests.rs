//! The rule against leaders that finish so many requests a millisecond, in the order given.

use super::*;

const MILLISECOND: Span = Span::from_millis(1);
const REQUESTS_MAX: usize = 32_768;
const QUIET: TokenId = 9;

fn writes_of(group: GroupId) -> WindowId {
    WindowId::new(group, false)
}

/// Whether the lane or any leader's queue counts as overloaded.
fn is_any_overloaded<T>(admission: &Admission<T>, now: Monotonic) -> bool {
    admission
        .queues
        .iter()
        .map(|it| it.strain)
        .chain([admission.strain])
        .any(|it| it.is_overload(now))
}

struct Scene {
    now: Monotonic,
    admission: Admission<(GroupId, Monotonic)>,
    /// Of each leader.
    capacity: [usize; 2],
    /// The least that a request takes.
    commit: Span,
    under_way: [VecDeque<(Monotonic, Monotonic, TokenId)>; 2],
    /// So many tokens share the load that is offered.
    tokens: usize,
    /// What [`QUIET`] sends each leader besides in a millisecond, and how many of those it has seen served.
    quiet: [usize; 2],
    quiet_served: usize,
    /// The group and how long it took, since the last run began.
    served: Vec<(GroupId, Span)>,
    refused: Vec<(GroupId, Span, Overload)>,
}

impl Scene {
    fn new() -> Self {
        Self {
            now: Monotonic::ZERO,
            admission: Admission::new(Profile::ONE_REGION, REQUESTS_MAX, 2, 1),
            capacity: [50, 50],
            commit: MILLISECOND * 5,
            under_way: Default::default(),
            tokens: 1,
            quiet: [0; 2],
            quiet_served: 0,
            served: vec![],
            refused: vec![],
        }
    }

    fn start(&mut self, group: GroupId, token: TokenId, came: Monotonic) {
        self.admission.start(self.now, self.admission.seat(writes_of(group), 1), token);
        self.under_way[group as usize].push_back((came, self.now + self.commit, token));
    }

    fn run(&mut self, millis: u32, offered: [usize; 2]) {
        (self.served, self.refused) = (vec![], vec![]);
        for millisecond in 0..millis {
            self.now += MILLISECOND;
            let (now, waited) = (self.now, Span::ZERO);
            for group in 0..2 {
                let seat = self.admission.seat(writes_of(group), 1);
                for _ in 0..self.capacity[group as usize] {
                    let under_way = &mut self.under_way[group as usize];
                    let Some((came, _, token)) = under_way.pop_front_if(|it| it.1 <= now) else {
                        break;
                    };
                    self.admission.finish(now, seat, token);
                    self.quiet_served += usize::from(token == QUIET);
                    self.served.push((group, now - came));
                }
                let loud = (0..self.tokens as TokenId).cycle().take(offered[group as usize]);
                for token in loud.chain(std::iter::repeat_n(QUIET, self.quiet[group as usize])) {
                    let kept = self.admission.all.under_way;
                    match self.admission.decide(now, seat.window, token, waited, kept) {
                        AdmissionDecision::Start => self.start(group, token, now),
                        AdmissionDecision::Queue => {
                            self.admission.queue(now, seat, token, (group, now))
                        }
                        AdmissionDecision::Refuse(cause) => {
                            self.refused.push((group, Span::ZERO, cause))
                        }
                    }
                }
            }
            while let Some((_, token, (group, came))) = self.admission.next(now) {
                self.start(group, token, came);
            }
            if millisecond % 10 == 0 {
                let refuse = |(group, came), refusal| {
                    let meridian_model::Refusal::Overloaded { cause, .. } = refusal else {
                        panic!("{refusal}")
                    };
                    self.refused.push((group, now - came, cause));
                };
                self.admission.sweep(now, |_| false, refuse);
            }
        }
    }

    fn is_overloaded(&self) -> bool {
        is_any_overloaded(&self.admission, self.now)
    }

    fn slowest(&self, group: GroupId) -> Span {
        self.served.iter().filter(|it| it.0 == group).map(|it| it.1).max().unwrap()
    }
}

#[test]
fn lasting_overload_is_served_at_capacity_and_the_excess_is_refused_promptly() {
    for offered in [55, 150] {
        let mut scene = Scene::new();
        scene.run(3_000, [offered; 2]);
        scene.run(3_000, [offered; 2]);
        assert!(scene.served.len() >= 99 * 3_000, "{} were served", scene.served.len());
        assert!(scene.slowest(0) <= Span::from_millis(80), "{}", scene.slowest(0));
        let is_prompt =
            |&(_, took, cause): &_| cause == Overload::Lasting && took <= MILLISECOND * 50;
        assert!(!scene.refused.is_empty() && scene.refused.iter().all(is_prompt));

        scene.run(200, [30; 2]);
        scene.run(1_000, [30; 2]);
        assert_eq!((scene.slowest(0), scene.refused.len()), (MILLISECOND * 5, 0));
    }
}

#[test]
fn a_token_that_asks_for_less_than_its_share_is_refused_nothing_beside_a_flood() {
    for flood in [[150, 0], [150; 2], [5_000, 0], [5_000; 2]] {
        for (tokens, quiet, commit) in [(1, [5; 2], 5), (3, [2; 2], 5), (1, [1; 2], 200)] {
            let mut scene = Scene { tokens, quiet, commit: MILLISECOND * commit, ..Scene::new() };
            scene.run(3_000, flood);
            assert!(!scene.refused.is_empty());
            scene.quiet = [0; 2];
            scene.run(1_000, flood);
            assert_eq!(scene.quiet_served, 6_000 * quiet[0], "{flood:?} by {tokens}, {commit} ms");
        }
    }
}

#[test]
fn an_overload_by_several_tokens_alike_is_refused_promptly() {
    let mut scene = Scene { tokens: 5, ..Scene::new() };
    scene.run(3_000, [150; 2]);
    scene.run(1_000, [150; 2]);
    assert!(scene.served.len() >= 99_000 && scene.slowest(0) <= MILLISECOND * 80);
    assert!(scene.refused.iter().all(|it| it.1 <= MILLISECOND * 50));
}

#[test]
fn a_lull_in_an_overload_does_not_buy_a_new_second_of_queueing() {
    let mut scene = Scene::new();
    scene.run(3_000, [100; 2]);
    for _ in 0..3 {
        scene.run(600, [40; 2]);
        scene.run(1_500, [100; 2]);
        assert!(scene.slowest(0) <= Span::from_millis(80), "{}", scene.slowest(0));
    }
}

/// With room for twice as many it would have no queue for seconds, and take the overload to be over.
#[test]
fn a_load_that_is_barely_too_high_is_soon_refused_again_after_a_lull() {
    let mut scene = Scene::new();
    scene.run(3_000, [100; 2]);
    scene.run(700, [40; 2]);
    scene.run(2_500, [52; 2]);
    assert!(!scene.refused.is_empty() && scene.slowest(0) <= Span::from_millis(80));
}

#[test]
fn overload_ends_with_its_cause_though_commits_take_longer_than_the_target() {
    let mut scene = Scene::new();
    scene.commit = MILLISECOND * 60;
    scene.run(1_000, [30; 2]);
    scene.capacity = [10; 2];
    scene.run(2_000, [30; 2]);
    let strain_of = |group| scene.admission.queues[writes_of(group).index()].strain;
    assert!([0, 1].map(strain_of).iter().all(|it| it.is_overload(scene.now)));
    scene.capacity = [50; 2];
    scene.run(1_000, [30; 2]);
    scene.run(1_000, [30; 2]);
    assert_eq!((scene.slowest(0), scene.refused.len()), (scene.commit, 0));
}

#[test]
fn a_burst_is_queued_each_time_that_it_comes() {
    let mut scene = Scene::new();
    for _ in 0..5 {
        scene.run(1, [30_000, 0]);
        assert!(scene.refused.is_empty());
        scene.run(999, [1, 1]);
        assert_eq!((scene.served.len() / 1_000, scene.refused.len()), (31, 0));
    }
}

#[test]
fn many_lanes_share_what_an_unproved_leader_gets_and_a_burst_still_soon_has_all_its_capacity() {
    let mut scene = Scene::new();
    scene.admission = Admission::new(Profile::ONE_REGION, REQUESTS_MAX, 2, 16);
    scene.capacity = [1_000; 2];
    scene.run(1, [30_000, 0]);
    assert_eq!(16 * scene.under_way[0].len(), FREE_FOR_A_LEADER);
    scene.run(45, [0; 2]);
    assert_eq!((scene.served.len(), scene.refused.len()), (30_000, 0));
}

#[test]
fn a_dead_leader_fills_only_its_own_window() {
    let mut scene = Scene::new();
    scene.run(500, [40; 2]);
    scene.capacity[0] = 0;
    scene.run(4_000, [40; 2]);
    assert!(scene.slowest(1) <= MILLISECOND * 10, "{}", scene.slowest(1));
    assert!(scene.refused.iter().all(|it| (it.0, it.2) == (0, Overload::SlowLeader)));
    assert!(!scene.refused.is_empty() && !scene.is_overloaded());
}

#[test]
fn a_slow_leader_does_not_hold_up_the_others() {
    let mut scene = Scene::new();
    scene.capacity[0] = 5;
    scene.run(4_000, [30; 2]);
    scene.run(1_000, [30; 2]);
    assert!(scene.slowest(1) <= MILLISECOND * 10, "{}", scene.slowest(1));
    assert!(scene.refused.iter().all(|it| it.0 == 0));
}

#[test]
fn nothing_is_refused_for_a_failover() {
    let mut scene = Scene::new();
    scene.run(500, [20; 2]);
    scene.capacity[0] = 0;
    scene.run(800, [20; 2]);
    assert!(scene.refused.is_empty());
    scene.capacity[0] = 50;
    scene.run(2_000, [20; 2]);
    assert_eq!((scene.refused.len(), scene.admission.requests_queued()), (0, 0));
}

#[test]
fn a_full_lane_queues_as_many_again_for_a_second_after_a_peer_has_fallen_silent() {
    let mut admission = Admission::<()>::new(Profile::ONE_REGION, 1_000, 2, 1);
    admission.make_room(Monotonic::ZERO);
    let mut decide = |millis, kept| {
        admission.decide(Monotonic::ZERO + MILLISECOND * millis, writes_of(0), 0, Span::ZERO, kept)
    };
    assert!(matches!(decide(999, 999), AdmissionDecision::Start));
    assert!(matches!(decide(999, 1_000), AdmissionDecision::Queue));
    assert!(matches!(decide(999, 2_000), AdmissionDecision::Refuse(Overload::Full)));
    assert!(matches!(decide(1_000, 1_000), AdmissionDecision::Refuse(Overload::Full)));
}

#[test]
fn a_queue_is_no_overload_just_after_a_third_of_the_groups_have_changed_leader() {
    let is_overloaded_after = |new_leaders: [usize; 2]| {
        let at = |millis: i64| Monotonic::ZERO + Span::from_millis(millis);
        let mut admission = Admission::new(Profile::ACROSS_REGIONS, 1_000, 55, 1);
        admission.count_new_leaders(at(0), new_leaders[0]);
        admission.count_new_leaders(at(10), new_leaders[1]);
        for now in (10..1_500).step_by(10).map(at) {
            admission.queue(now, admission.seat(writes_of(0), 1), 0, ());
            admission.sweep(now, |_| false, |(), _| {});
        }
        is_any_overloaded(&admission, at(1_490))
    };
    assert!(is_overloaded_after([9, 0]) && !is_overloaded_after([9, 9]));
}

/// The healthy leader gets its requests in bursts, which are larger than its window and wait for a few milliseconds.
#[test]
fn a_queue_for_a_slow_leader_sheds_no_other_queue() {
    let mut scene = Scene::new();
    scene.capacity[0] = 5;
    scene.run(3_000, [30, 0]);
    for _ in 0..20 {
        scene.run(1, [30, 600]);
        assert!(scene.refused.iter().all(|it| it.0 == 0));
        scene.run(500, [30, 0]);
        assert!(!scene.refused.is_empty() && scene.refused.iter().all(|it| it.0 == 0));
        assert_eq!(scene.served.iter().filter(|it| it.0 == 1).count(), 600);
    }
}

#[test]
fn a_queue_that_fills_the_lane_keeps_out_nothing_that_could_start() {
    let mut scene = Scene::new();
    scene.capacity[0] = 5;
    scene.run(900, [500, 1]);
    assert!(scene.refused.iter().any(|it| it.2 == Overload::Full));
    assert!(scene.refused.iter().all(|it| it.0 == 0));
}

/// Returns how many it has started, all at one instant.
fn start_all(admission: &mut Admission<()>, now: Monotonic, seat: Seat, token: TokenId) -> usize {
    let start = || {
        let decision = admission.decide(now, seat.window, token, Span::ZERO, 0);
        matches!(decision, AdmissionDecision::Start).then(|| admission.start(now, seat, token))
    };
    std::iter::from_fn(start).count()
}

#[test]
fn a_lane_starts_fewer_requests_the_more_legs_they_have() {
    let started = [2, 16, 64].map(|legs| {
        let mut admission = Admission::new(Profile::ONE_REGION, REQUESTS_MAX, 1, 1);
        let seat =
            admission.seat(writes_of(0), meridian_model::limits::weight_of_write(legs, false, 0));
        start_all(&mut admission, Monotonic::ZERO, seat, 0)
    });
    assert_eq!(started, [8_192, 1_171, 265]);
}

#[test]
fn reads_that_wait_for_a_wallet_keep_out_none_of_their_leaders_writes() {
    let (mut admission, now) =
        (Admission::new(Profile::ONE_REGION, REQUESTS_MAX, 1, 32), Monotonic::ZERO);
    let [write, read] = [false, true].map(|it| admission.seat(WindowId::new(0, it), 1));
    let started = [read, write, read].map(|it| start_all(&mut admission, now, it, 0));
    assert_eq!(started, [FREE_IN_WINDOW_MIN, FREE_IN_WINDOW_MIN, 0]);
}

#[test]
fn what_waits_for_many_groups_without_leaders_leaves_the_others_their_room() {
    let (mut admission, now) =
        (Admission::new(Profile::ACROSS_REGIONS, REQUESTS_MAX, 37, 108), Monotonic::ZERO);
    for number in 0..100_000 {
        let seat = admission.seat(writes_of(1 + number % 36), 1);
        match admission.decide(now, seat.window, 0, Span::ZERO, admission.all.under_way) {
            AdmissionDecision::Start => admission.start(now, seat, 0),
            AdmissionDecision::Queue => admission.queue(now, seat, 0, ()),
            AdmissionDecision::Refuse(cause) => assert_eq!(cause, Overload::SlowLeader),
        }
        if number % 1_000 == 0 {
            admission.sweep(now, |group| group > 0, |(), _| {});
        }
    }
    let healthy = admission.seat(writes_of(0), 1);
    assert_eq!(start_all(&mut admission, now, healthy, 0), FREE_IN_WINDOW_MIN);
}

#[test]
fn a_request_counts_against_the_slowest_of_its_leaders() {
    let mut scene = Scene::new();
    scene.capacity[0] = 5;
    scene.run(2_000, [30; 2]);
    for groups in [[0, 1], [1, 0]] {
        let window =
            scene.admission.slowest(scene.now, groups.into_iter().map(|it| (it, 1)), false);
        assert_eq!(window.map(WindowId::group), Some(0));
    }
}

#[test]
fn the_queue_for_a_new_leader_is_no_overload_at_first() {
    let mut scene = Scene::new();
    scene.admission.expect_slow_start(scene.now, 0, false);
    scene.run(2_500, [55; 2]);
    let lasting = |group| scene.refused.iter().any(|it| (it.0, it.2) == (group, Overload::Lasting));
    assert_eq!([lasting(0), lasting(1)], [false, true]);
    scene.run(2_000, [55; 2]);
    assert!(scene.refused.iter().any(|it| (it.0, it.2) == (0, Overload::Lasting)));
}

#[test]
fn a_flood_that_comes_in_bursts_is_still_the_cause_between_them() {
    let mut shares = Shares::default();
    shares.change(QUIET, |it| it.under_way = 1_500);
    shares.change(0, |it| (it.under_way, it.queued) = (2_500, 20_000));
    shares.note_peak(MILLISECOND * 10);
    shares.change(0, |it| it.queued = 0);
    let mut are_light_after = |millis| {
        (0..millis / 10).for_each(|_| shares.note_peak(MILLISECOND * 10));
        [0, QUIET].map(|it| shares.is_light(it))
    };
    assert_eq!([are_light_after(500), are_light_after(3_000)], [[false, true], [false; 2]]);
}

#[test]
#[should_panic(expected = "beside the flood")]
fn known_bug_a_light_token_waits_behind_what_a_flood_has_under_way() {
    let mut scene = Scene { quiet: [5, 0], ..Scene::new() };
    scene.run(3_000, [150, 0]);
    let is_quiet = |it: &&(_, _, TokenId)| it.2 == QUIET;
    let waited = scene.now - scene.under_way[0].iter().find(is_quiet).unwrap().0;
    assert!(waited <= scene.commit * 3, "it waits {waited} beside the flood");
}

#[test]
fn reads_that_wait_for_one_wallet_keep_out_none_of_their_groups_other_reads() {
    let (mut admission, mut now) =
        (Admission::<()>::new(Profile::ONE_REGION, REQUESTS_MAX, 1, 32), Monotonic::ZERO);
    let read = admission.seat(WindowId::new(0, true), 1);
    for _ in 0..2_000 {
        now += MILLISECOND;
        let decision = admission.decide(now, read.window, 0, Span::ZERO, 0);
        assert!(matches!(decision, AdmissionDecision::Start), "a read is kept out");
        // One is answered at once, and the other is of the blocked wallet.
        (0..2).for_each(|_| admission.start(now, read, 0));
        admission.finish(now, read, 0);
        assert!(admission.set_aside(now, (&mut { read }, 0), 0));
    }
}

/// All leaders are slower than the target, so the lane's free room is all that there is. A flood of holds
/// waits for each of 18, and the quiet token asks one of them for under a third of what the lane finishes.
#[test]
fn a_light_token_with_one_busy_leader_gets_its_share_of_the_whole_lane() {
    let mut admission = Admission::new(Profile::ONE_REGION, REQUESTS_MAX, 18, 3);
    let (mut under_way, mut refused) = (VecDeque::new(), 0);
    for millis in 1..6_000 {
        let now = Monotonic::ZERO + MILLISECOND * millis;
        while let Some((_, seat, token)) =
            under_way.pop_front_if(|it: &mut (Monotonic, _, _)| now - it.0 > MILLISECOND * 150)
        {
            admission.finish(now, seat, token);
        }
        let flood = (0..18).map(|group| (admission.seat(writes_of(group), 18), 0));
        let quiet = std::iter::repeat_n((admission.seat(writes_of(0), 1), QUIET), 8);
        let mut start = |admission: &mut Admission<_>, seat, token| {
            admission.start(now, seat, token);
            under_way.push_back((now, seat, token));
        };
        for (seat, token) in Vec::from_iter(flood.chain(quiet)) {
            match admission.decide(now, seat.window, token, Span::ZERO, 0) {
                AdmissionDecision::Start => start(&mut admission, seat, token),
                AdmissionDecision::Queue => admission.queue(now, seat, token, token),
                AdmissionDecision::Refuse(_) => refused += usize::from(token == QUIET),
            }
        }
        while let Some((seat, token, _)) = admission.next(now) {
            start(&mut admission, seat, token);
        }
        if millis % 10 == 0 {
            admission.sweep(now, |_| false, |token, _| refused += usize::from(token == QUIET));
        }
    }
    assert_eq!(refused, 0);
}
