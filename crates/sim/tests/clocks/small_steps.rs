//! Steps that are smaller than an interval, or than the round trip between regions.

use meridian_model::*;
use meridian_sim::{Cut, Fault, Shape, Violation};
use meridian_time::Span;

use crate::bank::{Bank, ms};

/// Region 0's masters step, and the others' 4 s later. Meanwhile its two nodes restart, or all do.
#[test]
fn nodes_that_restart_keep_order_across_a_step_that_hides_in_a_round_trip() -> Result<(), Violation>
{
    for by in [ms(30), ms(-30)] {
        for restarted in [&[0, 3][..], &[0, 1, 2, 3, 4, 5]] {
            let shape = Shape { regions: 3, nodes: 6, wan_delay: ms(40), ..Shape::default() };
            let mut bank = Bank::open(shape, None)?;
            bank.world.run_for(ms(3_000))?;
            bank.step_regions(&[0], by, Span::ZERO);
            bank.step_regions(&[1, 2], by, ms(4_000));
            bank.restart(restarted.iter().copied())?;
            let end = bank.world.now() + ms(13_000);
            bank.world.run_for(ms(2_000))?;
            let mut said = bank.try_for(ms(1), 0, &Request::Now)?;
            assert!(said.is_some(), "a restart does not wait for the sources");
            while bank.world.now() < end {
                for node in [1, 0] {
                    let told = bank.try_for(ms(1), node, &Request::Now)?;
                    assert!(
                        told.is_none() || told > said,
                        "{by}, {restarted:?}: two lines are served"
                    );
                    said = said.max(told);
                }
                bank.world.run_for(ms(5))?;
            }
            // The cover holds both lines until 7.5 s after every master has heard the others book the step.
            bank.world.run_for(ms(1_000))?;
            let asked = bank.world.now();
            assert!(bank.tells_the_time(0)? && bank.world.now() - asked < ms(10), "it stays wide");
            assert!(Some(bank.insist(0, &bank.payment(1, 2))?) > said);
        }
    }
    Ok(())
}

/// The regions are so near that their answers count as quick. Region 0's masters step 4 s before the rest.
#[test]
fn near_regions_keep_order_across_a_step_that_hides_in_a_quick_answer() -> Result<(), Violation> {
    let mut misordered = vec![];
    for (by, restarts) in
        [2, -2, 3, -3].into_iter().flat_map(|it| [(ms(it), false), (ms(it), true)])
    {
        let clock_width = Span::from_micros(250);
        let shape =
            Shape { regions: 3, nodes: 6, wan_delay: ms(4), clock_width, ..Shape::default() };
        let mut bank = Bank::open(shape, None)?;
        bank.world.run_for(ms(3_000))?;
        bank.step_regions(&[0], by, Span::ZERO);
        bank.step_regions(&[1, 2], by, ms(4_000));
        if restarts {
            bank.restart([0, 3])?;
        }
        let (end, mut said) = (bank.world.now() + ms(13_000), None);
        bank.world.run_for(ms(1_000))?;
        'asking: while bank.world.now() < end {
            for node in [1, 0, 1] {
                let told = bank.try_for(ms(1), node, &Request::Now)?;
                if told.is_some() && told <= said {
                    misordered.push((by, restarts));
                    break 'asking;
                }
                said = said.max(told);
            }
            bank.world.run_for(ms(20))?;
        }
        bank.insist(0, &bank.payment(1, 2))?;
    }
    assert_eq!(misordered, [], "two lines are served");
    Ok(())
}

/// Region 0's masters take these offsets, 170 ms apart, and the others' do 4.5 s later.
/// Returns whether the two regions' answers stay in order.
fn keeps_order(shape: Shape, offsets: &[Span]) -> Result<bool, Violation> {
    let mut bank = Bank::open(Shape { regions: 3, nodes: 9, ..shape }, None)?;
    bank.world.run_for(ms(3_000))?;
    keeps_order_in(bank, offsets)
}

fn keeps_order_in(mut bank: Bank, offsets: &[Span]) -> Result<bool, Violation> {
    for (place, &offset) in (0..).zip(offsets) {
        bank.step_regions(&[0], offset, ms(170) * place);
        bank.step_regions(&[1, 2], offset, ms(170) * place + ms(4_500));
    }
    let (end, mut said, mut answers) = (bank.world.now() + ms(12_000), None, 0);
    while bank.world.now() < end {
        for node in [1, 0, 2, 0, 1] {
            let told = bank.try_for(ms(1), node, &Request::Now)?;
            if told.is_some() && told <= said {
                return Ok(false);
            }
            (said, answers) = (said.max(told), answers + u32::from(told.is_some()));
        }
        bank.world.run_for(ms(20))?;
    }
    assert!(answers > 50, "only {answers} answers");
    Ok(true)
}

fn misordering_steps(shape: &Shape, steps: &[i64]) -> Vec<i64> {
    let either_way = steps.iter().flat_map(|&it| [it, -it]);
    either_way.filter(|&by| !keeps_order(*shape, &[ms(by)]).unwrap()).collect()
}

#[test]
fn near_regions_keep_order_across_a_step_just_wider_than_their_intervals() {
    let shape = Shape { wan_delay: ms(3), clock_width: ms(10), ..Shape::default() };
    assert_eq!(misordering_steps(&shape, &[5, 9, 11, 12, 15, 21]), [0; 0]);
}

/// Each stair is too small for any clock to see.
#[test]
fn far_regions_keep_order_across_steps_that_no_clock_sees() -> Result<(), Violation> {
    let shape = Shape { clock_width: Span::from_micros(250), ..Shape::default() };
    for stair in [-50, -30, 30, 50].map(Span::from_micros) {
        let offsets = Vec::from_iter((1..=30).map(|it| stair * it));
        assert!(keeps_order(shape, &offsets)?, "stairs of {stair}");
    }
    Ok(())
}

/// Region 0's nodes restart while their masters are too wide to serve. Those step as they become narrow again.
#[test]
fn nodes_that_start_under_wide_masters_keep_order_across_a_step() -> Result<(), Violation> {
    let mut bank = Bank::open(Shape { regions: 3, nodes: 9, ..Shape::default() }, None)?;
    for master in 0..5 {
        let fault = Some(meridian_clock::Fault::Widen(ms(60)));
        bank.world.inject(Fault::Master { region: 0, master, fault, length: ms(9_000) });
    }
    bank.restart_processes([0, 3, 6])?;
    bank.world.run_for(ms(8_990))?;
    assert!(keeps_order_in(bank, &[ms(-15)])?);
    Ok(())
}

/// The sources step back, and forward again 5 s later. Returns how long node 0 then refuses.
fn pause_after_a_step_is_undone(clock_width: Span) -> Result<Span, Violation> {
    let shape = Shape { regions: 3, wan_delay: ms(10), clock_width, ..Shape::default() };
    let mut bank = Bank::open(shape, None)?;
    bank.step(ms(-600));
    bank.world.run_for(ms(5_500))?;
    bank.step(Span::ZERO);
    let stepped = bank.world.now();
    bank.world.run_for(ms(400))?;
    bank.insist(0, &Request::Now)?;
    Ok(bank.world.now() - stepped)
}

#[test]
fn a_step_that_is_undone_stops_wide_clocks_for_under_a_second() {
    assert!(pause_after_a_step_is_undone(ms(19)).unwrap() < ms(1_000), "the pause is too long");
}

#[test]
fn the_pause_after_an_undone_step_is_short_for_narrow_clocks() -> Result<(), Violation> {
    assert!(pause_after_a_step_is_undone(ms(10))? < ms(1_000));
    Ok(())
}

/// Two racks of one region are some milliseconds apart. The masters step just as one rack's path to them turns slow.
/// Its new samples then allow both lines, so it passes for fresh on the old one while its earlier samples last.
#[test]
fn one_region_keeps_order_across_a_step_that_only_some_nodes_have_heard() -> Result<(), Violation> {
    let mut misordered = vec![];
    for (by, lag) in [(3, -8), (3, -90), (-3, 8), (-3, 90)].map(|it| (ms(it.0), ms(it.1))) {
        let shape = Shape { nodes: 4, clock_width: Span::from_micros(250), ..Shape::default() };
        let mut bank = Bank::open(shape, None)?;
        bank.world.run_for(ms(7_000))?;
        let (region, length) = (0, ms(4_000));
        for node in [2, 3] {
            bank.world.inject(Fault::SlowTime { node, lag, length });
        }
        bank.world.run_for(ms(5))?;
        bank.world.inject(Fault::StepMasters { region, masters: (0..5).collect(), offset: by });
        // Frames between the racks are held for up to 5 ms each way.
        for round in 0..500 {
            for (from, to) in [(vec![0, 1], vec![2, 3]), (vec![2, 3], vec![0, 1])] {
                let cut = Cut { from, to, delays: true };
                let fault = Box::new(Fault::Cut { cut, length: Span::from_micros(4_999) });
                bank.world.inject(Fault::Later { after: ms(5) * round, fault });
            }
        }
        let (end, mut said) = (bank.world.now() + ms(2_500), None);
        'asking: while bank.world.now() < end {
            for node in [0, 2, 0, 1, 3, 1] {
                let told = bank.try_for(ms(1), node, &Request::Now)?;
                if told.is_some() && told <= said {
                    misordered.push((by, lag));
                    break 'asking;
                }
                said = said.max(told);
            }
            bank.world.run_for(ms(20))?;
        }
        bank.insist(0, &bank.payment(1, 2))?;
    }
    assert_eq!(misordered, [], "two lines are served");
    Ok(())
}

#[test]
fn steps_that_no_clock_sees_misorder_the_regions_without_the_cover() -> Result<(), Violation> {
    let keeps_it = |without| {
        let clock_width = Span::from_micros(250);
        let shape = Shape { regions: 3, nodes: 9, clock_width, ..Shape::default() };
        let mut bank = Bank::open(shape, without)?;
        bank.world.run_for(ms(3_000))?;
        keeps_order_in(bank, &Vec::from_iter((1..=30).map(|it| Span::from_micros(30) * it)))
    };
    assert!(keeps_it(None)?);
    assert!(!keeps_it(Some(meridian_engine::Safeguard::Cover))?);
    Ok(())
}
