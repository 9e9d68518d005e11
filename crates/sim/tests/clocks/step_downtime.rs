//! How long a step of all sources keeps callers waiting.

use meridian_model::Request;
use meridian_sim::{Fault, Loss, Shape, Violation};
use meridian_time::Span;

use crate::bank::{Bank, ms, read, timestamp_of};

/// Each running node has callers that ask only it, one request after another, and send again what is refused.
fn longest_wait(bank: &mut Bank, length: Span) -> Result<Span, Violation> {
    let (start, mut longest) = (bank.world.now(), Span::ZERO);
    let next = |bank: &Bank, caller: usize| {
        let n = bank.world.calls().len() as u64;
        let (from, to) = (1 + n % 30, 1 + (n + 1 + n / 30 % 29) % 30);
        if caller.is_multiple_of(3) { read(from) } else { bank.payment(from, to) }
    };
    let mut callers: Vec<(_, Request, _, _)> = vec![];
    let nodes: Vec<_> = bank.world.node_ids().filter(|&it| bank.world.is_up(it)).collect();
    for (caller, node) in nodes.into_iter().flat_map(|it| [it; 3]).enumerate() {
        let request = next(bank, caller);
        callers.push((node, request.clone(), start, bank.send(node, request)));
    }
    while bank.world.now() < start + length {
        bank.world.run_for(ms(10))?;
        for (caller, (node, request, since, call)) in callers.iter_mut().enumerate() {
            longest = longest.max(bank.world.now() - *since);
            let Some(reply) = bank.world.calls()[*call].reply() else { continue };
            if timestamp_of(reply).is_some() {
                (*request, *since) = (next(bank, caller), bank.world.now());
            }
            *call = bank.send(*node, request.clone());
        }
    }
    Ok(longest)
}

#[test]
fn a_step_forward_costs_no_pause() -> Result<(), Violation> {
    for nodes in [3, 6] {
        let mut bank = Bank::open(Shape { nodes, groups: 12, ..Shape::default() }, None)?;
        let mut offset = Span::ZERO;
        for round in 0..8 {
            offset += ms([300, 2_000][round as usize % 2]);
            let fault = Box::new(Fault::StepSources { offset, within: Span::ZERO });
            bank.world.inject(Fault::Later { after: ms(200 + 13 * round), fault });
            let wait = longest_wait(&mut bank, ms(2_000))?;
            assert!(wait <= ms(100), "{nodes} nodes waited {wait} for step {round}");
            bank.world.run_for(ms(4_000))?;
        }
        bank.world.judge_timing()?;
    }
    Ok(())
}

#[test]
fn a_step_forward_beside_a_silent_retired_node_stops_no_clock() -> Result<(), Violation> {
    let shape = Shape { regions: 3, stock_masters: true, wan_delay: ms(30), ..Shape::default() };
    let mut bank = Bank::open(shape, None)?;
    bank.world.inject(Fault::AddNode { region: 1 });
    bank.world.inject(Fault::Retire { node: 1 });
    bank.world.run_for(ms(20_000))?;
    bank.kill([1]);
    for round in 1..=12 {
        bank.world.run_for(ms(8_000 + 13 * round))?;
        bank.world.inject(Fault::StepSources { offset: ms(1_800) * round, within: ms(275) });
        bank.world.run_for(ms(1_000))?;
        for call in [0, 2, 3].map(|node| bank.send(node, Request::Now)) {
            bank.world.run_for(ms(200))?;
            let reply = bank.world.calls()[call].reply();
            assert!(reply.and_then(timestamp_of).is_some(), "step {round}: {reply:?}");
        }
    }
    bank.world.judge_timing()
}

/// During a step back one node loses its disk, one reboots and the third is paused.
/// Returns whether the time is told a second after the next step.
fn tells_the_time_after_a_step_that_all_missed(has_retired: bool) -> Result<bool, Violation> {
    let shape = Shape { regions: 3, stock_masters: true, wan_delay: ms(2), ..Shape::default() };
    let mut bank = Bank::open(shape, None)?;
    let paused = if has_retired { 3 } else { 1 };
    if has_retired {
        bank.world.inject(Fault::AddNode { region: 1 });
        bank.world.inject(Fault::Retire { node: 1 });
        bank.world.run_for(ms(20_000))?;
        bank.kill([1]);
    }
    bank.world.inject(Fault::Crash { node: 2, loss: Loss::Everything, length: ms(3_850) });
    bank.world.run_for(ms(1_900))?;
    bank.world.inject(Fault::Crash { node: 0, loss: Loss::Unsynced, length: ms(2_150) });
    bank.world.inject(Fault::Pause { node: paused, length: ms(2_300) });
    bank.world.run_for(ms(100))?;
    bank.step(ms(-3_300));
    bank.world.run_for(ms(9_300))?;
    bank.step(Span::ZERO);
    bank.world.run_for(ms(1_000))?;
    bank.tells_the_time(0)
}

#[test]
fn a_step_that_all_missed_costs_no_pause_at_the_next() {
    for has_retired in [false, true] {
        assert_eq!(tells_the_time_after_a_step_that_all_missed(has_retired), Ok(true));
    }
}

#[test]
fn a_step_beside_a_dead_node_holds_payments_for_at_most_a_second() {
    let shape = Shape { regions: 3, nodes: 6, groups: 6, wan_delay: ms(30), ..Shape::default() };
    let mut bank = Bank::open(shape, None).unwrap();
    bank.kill([5]);
    bank.world.run_for(ms(9_000)).unwrap();
    bank.step(ms(2_000));
    let wait = longest_wait(&mut bank, ms(4_000)).unwrap();
    assert!(wait <= ms(1_000), "payments wait for over a second: {wait}");
}

/// Three active nodes are on two machines and a retired one still runs. The sources step four times.
#[test]
fn a_retired_node_tells_the_time_soon_after_a_step() {
    let shape = Shape { nodes: 4, on_one_machine: 2, groups: 2, liars: 1, ..Shape::default() };
    let shape = Shape { stock_masters: true, clock_width: ms(12), ..shape };
    let mut bank = Bank::open(shape, None).unwrap();
    bank.world.inject(Fault::Retire { node: 2 });
    for offset in [157, 0, -245, 0].map(ms) {
        bank.world.run_for(ms(6_500)).unwrap();
        bank.world.inject(Fault::StepSources { offset, within: ms(275) });
    }
    bank.world.run_for(ms(1_000)).unwrap();
    let asked_at = bank.world.now();
    bank.insist(2, &Request::Now).unwrap();
    let wait = bank.world.now() - asked_at;
    assert!(wait < ms(500), "the retired node tells the time late, by {wait}");
}

#[test]
fn a_step_that_hides_in_the_round_trip_between_regions_pauses_no_clock() {
    for step in [20, -20] {
        let shape = Shape { regions: 3, wan_delay: ms(40), ..Shape::default() };
        let mut bank = Bank::open(shape, None).unwrap();
        bank.world.run_for(ms(9_000)).unwrap();
        bank.step(ms(step));
        for _ in 0..30 {
            bank.world.run_for(ms(300)).unwrap();
            assert!(bank.tells_the_time(0).unwrap(), "a step of {step} ms has paused the clock");
        }
    }
}

/// Region 2 is silent, and one of its two nodes is retired.
#[test]
fn a_step_beside_a_silent_region_with_a_retired_node_costs_no_pause() {
    let shape = Shape { regions: 3, nodes: 6, ..Shape::default() };
    let mut bank = Bank::open(shape, None).unwrap();
    bank.world.inject(Fault::Retire { node: 5 });
    bank.world.run_for(ms(20_000)).unwrap();
    bank.kill([2, 5]);
    bank.step(ms(300));
    bank.world.run_for(ms(300)).unwrap();
    assert!(bank.tells_the_time(0).unwrap());
}
