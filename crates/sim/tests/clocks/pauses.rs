//! How long a step of all sources keeps callers waiting.

use meridian_model::Request;
use meridian_sim::{Fault, Loss, Shape, Violation};
use meridian_time::Span;

use crate::bank::{Bank, ms, read, timestamp_of};

/// Each running node has callers that ask only it, one request after another, and send again what is refused.
pub fn longest_wait(bank: &mut Bank, length: Span) -> Result<Span, Violation> {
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

/// The first votes after it are dropped, since their senders' first frames on time are doubted.
#[test]
fn a_step_forward_costs_a_second() -> Result<(), Violation> {
    for nodes in [3, 6] {
        let mut bank = Bank::open(Shape { nodes, groups: 12, ..Shape::default() }, None)?;
        let mut offset = Span::ZERO;
        for round in 0..8 {
            offset += ms([300, 2_000][round as usize % 2]);
            let fault = Box::new(Fault::StepSources { offset, within: Span::ZERO });
            bank.world.inject(Fault::Later { after: ms(200 + 13 * round), fault });
            let wait = longest_wait(&mut bank, ms(2_000))?;
            assert!(wait <= ms(1_000), "{nodes} nodes waited {wait} for step {round}");
            bank.world.run_for(ms(4_000))?;
        }
        bank.world.judge_timing()?;
    }
    Ok(())
}

/// With a retired node silent, no clock is a sponsor until its referees have borne the step out.
/// So the pause includes their verdict, and has no room for a question that is lost.
#[test]
fn a_step_forward_costs_a_second_although_the_clocks_wait_for_their_referees()
-> Result<(), Violation> {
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

/// During a step back one node loses its disk, one reboots and the third is paused, so all are doubted.
/// Returns whether the time is told a second after the next step, and checks that a release ends the wait.
pub fn tells_the_time_after_a_step_that_all_missed(has_retired: bool) -> Result<bool, Violation> {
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
    let tells = bank.tells_the_time(0)?;
    assert_eq!(bank.try_for(ms(70_000), 0, &Request::Now)?.is_some(), tells);
    for node in [0, paused] {
        (0..Shape::default().groups)
            .for_each(|group| bank.world.inject(Fault::Release { node, group }));
    }
    bank.insist(0, &Request::Now)?;
    Ok(tells)
}

#[test]
fn a_step_that_all_missed_does_not_lengthen_the_next_pause_if_no_node_was_ever_retired() {
    assert_eq!(tells_the_time_after_a_step_that_all_missed(false), Ok(true));
}
