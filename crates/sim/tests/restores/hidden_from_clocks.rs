//! A machine that has confirmed a transfer is put back, and whatever could show that to a clock is hidden.
//!
//! The machine and its partner confirm a transfer that the third replica, the laggard, misses. The partner goes down,
//! and the machine is restored beside the laggard. The two must wait for the partner. Each story is told with the
//! machine as a follower, and as the leader. It is told again with no signal, and a laggard that heard the undone time.

use meridian_model::{NodeId, Request};
use meridian_sim::{Check, Fault, Loss, Options, Safeguard, Shape};
use meridian_time::Span;

use crate::scene::*;
use crate::story::{Ending, Story, secs};

#[derive(Clone, Copy)]
struct Cast {
    restored: NodeId,
    partner: NodeId,
    laggard: NodeId,
}

type Act<'a> = &'a dyn Fn(&mut Story, Cast) -> Ending;

#[derive(Clone, Copy)]
struct Disguise<'a> {
    shape: Shape,
    undone: Span,
    /// False where the machine has no time, and so cannot lead.
    may_lead: bool,
    before_the_snapshot: Act<'a>,
    before_the_transfer: Act<'a>,
    after_the_transfer: Act<'a>,
    /// The laggard is still cut off when this begins.
    restore: Act<'a>,
}

fn undisguised() -> Disguise<'static> {
    Disguise {
        shape: cluster(3),
        undone: UNDONE,
        may_lead: true,
        before_the_snapshot: &|_, _| Ok(()),
        before_the_transfer: &|_, _| Ok(()),
        after_the_transfer: &|_, _| Ok(()),
        restore: &revert,
    }
}

fn revert(story: &mut Story, it: Cast) -> Ending {
    story.revert(it.restored);
    Ok(())
}

fn revert_deaf(story: &mut Story, it: Cast) -> Ending {
    story.deafen(it.restored, secs(8));
    revert(story, it)
}

fn set_forward(story: &mut Story, it: Cast) -> Ending {
    story.revert_and_set_forward(it.restored);
    Ok(())
}

impl Disguise<'_> {
    fn tell(self, place: usize, is_heard: bool, options: Options) -> Ending {
        let cast = |story: &Story| {
            let nodes = story.nodes::<3>();
            Cast { restored: nodes[place], partner: nodes[1 - place], laggard: nodes[2] }
        };
        let (mut story, restored) = with_a_snapshot(|| {
            let mut story = Story::begin_in(self.shape, options)?;
            let it = cast(&story);
            (self.before_the_snapshot)(&mut story, it)?;
            Ok((story, it.restored))
        })?;
        let (it, restore_at) = (cast(&story), story.world.now() + self.undone);
        if is_heard {
            story.then(Fault::Mend);
            for node in [it.laggard, restored].repeat(3) {
                story.send(node, Request::Now);
                story.wait(ms(50))?;
            }
        }
        story.part(&[it.laggard], &[it.partner, restored]);
        (self.before_the_transfer)(&mut story, it)?;
        assert!(story.pay(story.voters()[0], 2, secs(3))?, "the scene was not set");
        story.stop(it.partner);
        (self.after_the_transfer)(&mut story, it)?;
        story.wait((restore_at - story.world.now()).max(ms(1)))?;

        story.part(&[restored], &story.outsiders());
        (self.restore)(&mut story, it)?;
        story.then(Fault::Mend);
        story.part(&[restored], &story.outsiders());
        let is_spent_twice = story.world.is_up(restored) && story.pay(restored, 3, secs(1))?;
        story.wait(secs(10))?;
        story.read(it.laggard);
        story.wait(secs(1))?;
        let leader = story.world.leader_of(0);
        story.step(Span::ZERO);
        story.start(it.partner);
        story.end(&[])?;
        assert_eq!((leader, is_spent_twice), (None, false), "the two have not waited");
        Ok(())
    }

    fn hides_nothing(self) -> Ending {
        let unsignalled = Self { shape: Shape { signals_restores: false, ..self.shape }, ..self };
        (usize::from(!self.may_lead)..2).try_for_each(|place| {
            self.tell(place, false, Options::default())?;
            unsignalled.tell(place, true, Options::default())
        })
    }
}

#[test]
fn a_restored_machine_waits_for_the_replica_that_has_the_transfer() -> Ending {
    [cluster(3), stock(3), stock(6)]
        .into_iter()
        .try_for_each(|shape| Disguise { shape, ..undisguised() }.hides_nothing())
}

#[test]
fn without_the_check_of_the_generation_a_restore_loses_a_transfer() {
    let options = Options { without: Some(Safeguard::RestoreCheck), ..Options::default() };
    let before_the_snapshot: Act = &|story, it| {
        story.part(&[it.laggard], &[it.restored]);
        Ok(())
    };
    let disguise =
        Disguise { shape: stock(3), before_the_snapshot, restore: &set_forward, ..undisguised() };
    assert_eq!(disguise.tell(1, false, options).map_err(|it| it.check), Err(Check::OneLog));
}

/// The old process may be killed before it has had a turn, and so before it has recorded anything.
#[test]
fn a_restart_of_the_process_does_not_hide_a_restore() -> Ending {
    for (shape, after) in [(cluster(3), 0), (cluster(3), 3), (stock(3), 0), (stock(6), 3)] {
        let restore: Act = &|story, it| {
            story.deafen(it.restored, secs(5));
            set_forward(story, it)?;
            if after > 0 {
                story.wait(secs(after))?;
            }
            story.restart_process(it.restored);
            Ok(())
        };
        Disguise { shape, restore, ..undisguised() }.hides_nothing()?;
    }
    Ok(())
}

#[test]
fn a_reboot_in_the_undone_time_does_not_hide_a_restore() -> Ending {
    let after_the_transfer: Act = &|story, it| {
        story.restart(it.restored, Loss::Unsynced);
        story.reboot_masters(0..5);
        Ok(())
    };
    [cluster(3), stock(6)].into_iter().try_for_each(|shape| {
        Disguise { shape, after_the_transfer, restore: &set_forward, ..undisguised() }
            .hides_nothing()
    })
}

#[test]
fn a_counter_that_is_set_forward_does_not_hide_a_restore() -> Ending {
    for (shape, cut_for) in [(cluster(3), 0), (stock(3), 0), (stock(3), 2), (stock(6), 0)] {
        let before_the_snapshot: Act = &|story, it| {
            story.part(&[it.laggard], &[it.restored]);
            story.wait(secs(cut_for))
        };
        Disguise { shape, before_the_snapshot, restore: &set_forward, ..undisguised() }
            .hides_nothing()?;
    }
    Ok(())
}

/// The host makes up the lost time in 60 small jumps.
#[test]
fn a_counter_that_catches_up_does_not_hide_a_restore() -> Ending {
    for (after, period) in [(Span::ZERO, ms(110)), (secs(5), ms(110)), (secs(5), secs(2))] {
        let restore: Act = &|story, Cast { restored: node, .. }| {
            story.revert(node);
            story.deafen(node, after + period * 60 + secs(5));
            story.wait(after)?;
            (0..60).try_for_each(|_| {
                story.then(Fault::Jump { node, by: Span::from_nanos(UNDONE.as_nanos() / 60) });
                story.wait(period)
            })
        };
        Disguise { shape: stock(4), restore, ..undisguised() }.hides_nothing()?;
    }
    Ok(())
}

/// The machine is cut off until its counter has gained as much as was undone.
#[test]
fn a_counter_that_drifts_back_into_line_does_not_hide_a_restore() -> Ending {
    let restore: Act = &|story, it| {
        for node in story.world.node_ids() {
            story.then(Fault::Wander {
                node,
                ppb: if node == it.restored { 200_000 } else { -200_000 },
            });
        }
        story.revert(it.restored);
        story.wait(secs(380))
    };
    Disguise { shape: stock(4), undone: ms(150), restore, ..undisguised() }.hides_nothing()
}

/// It has heard no master for 1,000 s, and they return as it is put back by just what its counter has gained.
#[test]
fn a_counter_that_has_gained_the_undone_time_does_not_hide_a_restore() -> Ending {
    [0, 190_000].into_iter().try_for_each(|ppb| {
        let before_the_snapshot: Act = &|story, Cast { restored: node, .. }| {
            story.then(Fault::Wander { node, ppb });
            story.deafen(node, secs(1_000) + ms(200));
            story.wait(secs(1_000))
        };
        Disguise {
            shape: cluster(4),
            undone: ms(200),
            may_lead: false,
            before_the_snapshot,
            ..undisguised()
        }
        .hides_nothing()
    })
}

#[test]
fn masters_that_are_silent_or_have_forgotten_do_not_hide_a_restore() -> Ending {
    for (rebooted, silent) in [(0, 0..5), (0, 1..5), (3, 0..0), (5, 0..0), (2, 2..4)] {
        let restore: Act = &|story, it| {
            story.reboot_masters(0..rebooted);
            story.silence_masters(silent.clone(), secs(8));
            set_forward(story, it)
        };
        Disguise { restore, ..undisguised() }.hides_nothing()?;
    }
    Disguise { restore: &revert_deaf, ..undisguised() }.hides_nothing()
}

/// Its frames can then be dated only roughly, and may be slow by just the undone time.
#[test]
fn a_machine_that_has_long_had_no_time_does_not_hide_a_restore() -> Ending {
    for (is_laggard, undone, lag) in [(false, 800, 0), (true, 800, 0), (true, 200, 200)] {
        let before_the_snapshot: Act = &|story, it| {
            story.deafen(if is_laggard { it.laggard } else { it.restored }, secs(1_020));
            story.wait(secs(1_000))
        };
        let restore: Act = &|story, it| {
            story.slow_down(it.laggard, ms(lag));
            revert_deaf(story, it)
        };
        let (shape, undone) = (cluster(4), ms(undone));
        Disguise {
            shape,
            undone,
            may_lead: is_laggard,
            before_the_snapshot,
            restore,
            ..undisguised()
        }
        .hides_nothing()?;
    }
    Ok(())
}

#[test]
fn a_snapshot_from_before_the_machine_could_tell_the_time_does_not_hide_a_restore() -> Ending {
    let before_the_snapshot: Act = &|story, it| {
        story.deafen(it.restored, secs(4));
        story.restart(it.restored, Loss::Unsynced);
        story.wait(secs(3))
    };
    let before_the_transfer: Act = &|story, it| {
        story.then(Fault::Mend);
        story.wait(secs(3))?;
        story.part(&[it.laggard], &[it.partner, it.restored]);
        Ok(())
    };
    Disguise { may_lead: false, before_the_snapshot, before_the_transfer, ..undisguised() }
        .hides_nothing()
}

/// By just as much as was undone, by more or less, or forward. The machine or the laggard may miss that.
#[test]
fn a_step_of_the_sources_does_not_hide_a_restore() -> Ending {
    let steps = [
        (3_000, -3_000),
        (3_000, -5_000),
        (3_000, -1_000),
        (3_000, 3_000),
        (170, -90),
        (160, -160),
    ];
    for (shape, (undone, offset)) in
        [cluster(3), stock(3)].into_iter().flat_map(|it| steps.map(|step| (it, step)))
    {
        for deaf in [None, Some(false), Some(true)]
            .into_iter()
            .filter(|it| it.is_none() || undone == -offset)
        {
            let restore: Act = &|story, it| {
                deaf.into_iter().for_each(|is_it| {
                    story.deafen(if is_it { it.restored } else { it.laggard }, secs(6))
                });
                story.step(ms(offset));
                revert(story, it)
            };
            Disguise { shape, undone: ms(undone), restore, ..undisguised() }.hides_nothing()?;
        }
    }
    Ok(())
}

/// Each replica is in a region of its own, and the others' servers take the step three seconds later.
#[test]
fn a_step_that_only_the_restored_machines_servers_have_taken_does_not_hide_a_restore() -> Ending {
    let restore: Act = &|story, it| {
        let region = story.world.topology().nodes[usize::from(it.restored)].region.into();
        let offset = UNDONE * -1;
        story.then(Fault::StepMasters { region, masters: (0..5).collect(), offset });
        let fault = Fault::StepSources { offset, within: Span::ZERO }.into();
        story.then(Fault::Later { after: secs(3), fault });
        revert(story, it)
    };
    // The groups that the laggard led elect anew.
    let before_the_transfer: Act = &|story, _| story.wait(secs(2));
    let shape = Shape { regions: 3, groups: 3, wan_delay: ms(1), ..stock(3) };
    Disguise { shape, before_the_transfer, restore, ..undisguised() }.hides_nothing()
}

/// The step is minutes old when the machine is put back by as much.
#[test]
fn an_old_step_back_does_not_hide_a_restore() -> Ending {
    let after_the_transfer: Act = &|story, _| {
        story.step(secs(-520));
        Ok(())
    };
    Disguise { undone: secs(520), after_the_transfer, restore: &revert_deaf, ..undisguised() }
        .hides_nothing()
}

/// The sources are ahead for a while, which the laggard misses, and its counter drifts. They step back as the machine is put back by as much.
#[test]
fn steps_that_the_laggard_has_missed_do_not_hide_a_restore() -> Ending {
    for (shape, by, ahead_for, lag) in [
        (cluster(3), 4_000, 8, 0),
        (cluster(3), 4_000, 510, 0),
        (cluster(3), 800, 13, 200),
        (stock(3), 4_000, 510, 0),
        (stock(4), 4_000, 10, 200),
        (stock(3), 200, 5, 200),
        (stock(3), 200, 400, 0),
    ] {
        let before_the_snapshot: Act = &|story, it| {
            story.then(Fault::Wander { node: it.laggard, ppb: -190_000 });
            story.then(Fault::Wander { node: it.restored, ppb: 190_000 });
            story.deafen(it.laggard, secs(ahead_for + 1));
            story.step(ms(by));
            story.wait(secs(3))?;
            story.part(&[it.laggard], &[it.partner, it.restored]);
            story.wait(secs(ahead_for - 3))
        };
        let after_the_transfer: Act = &|story, _| {
            story.step(Span::ZERO);
            Ok(())
        };
        let restore: Act = &|story, it| {
            story.slow_down(it.laggard, ms(lag));
            revert_deaf(story, it)
        };
        let acts = Disguise { before_the_snapshot, after_the_transfer, restore, ..undisguised() };
        Disguise { shape, undone: ms(by), ..acts }.hides_nothing()?;
    }
    Ok(())
}

/// It wakes as the machine is put back, and the two have the same time.
#[test]
fn a_laggard_that_is_frozen_for_the_undone_time_does_not_hide_a_restore() -> Ending {
    let before_the_transfer: Act = &|story, it| {
        story.then(Fault::Freeze { node: it.laggard, length: UNDONE });
        story.deafen(it.laggard, UNDONE + secs(1));
        Ok(())
    };
    Disguise { before_the_transfer, restore: &revert_deaf, ..undisguised() }.hides_nothing()
}

/// What it sends arrives when the machine's clock has come to the time at which it left.
#[test]
fn a_laggard_whose_frames_are_slow_does_not_hide_a_restore() -> Ending {
    for (lag, offset) in [(ms(100), Span::ZERO), (UNDONE, Span::ZERO), (UNDONE, UNDONE * -1)] {
        let restore: Act = &|story, it| {
            story.slow_down(it.laggard, lag);
            story.step(offset);
            revert_deaf(story, it)
        };
        Disguise { restore, ..undisguised() }.hides_nothing()?;
    }
    Ok(())
}

/// Its process restarts, its counter jumps back, or it reboots. The sources may have stepped back too.
#[test]
fn a_laggard_that_has_lost_its_memory_of_the_time_does_not_hide_a_restore() -> Ending {
    let restart: Act = &|story, it| {
        story.restart_process(it.laggard);
        Ok(())
    };
    let jump: Act = &|story, it| {
        story.then(Fault::Jump { node: it.laggard, by: secs(-2) });
        Ok(())
    };
    let reboot: Act = &|story, it| {
        story.restart(it.laggard, Loss::Unsynced);
        jump(story, it)
    };
    for forget in [restart, jump, reboot] {
        for (shape, offset) in
            [(cluster(3), UNDONE * -1), (stock(4), UNDONE * -1), (stock(3), Span::ZERO)]
        {
            let after_the_transfer: Act = &|story, it| {
                story.step(offset);
                forget(story, it)
            };
            let restore: Act = if offset == Span::ZERO { &set_forward } else { &revert_deaf };
            Disguise { shape, after_the_transfer, restore, ..undisguised() }.hides_nothing()?;
        }
    }
    Ok(())
}

/// Another transfer is under way. The snapshot has a turn that has passed its check and has done only part of its work.
#[test]
fn a_snapshot_between_a_check_and_a_send_repeats_only_what_was_decided_before_it() -> Ending {
    (0..12).try_for_each(|instant| {
        let before_the_snapshot: Act = &|story, Cast { restored: node, .. }| {
            story.pay_from(story.voters()[0], (3, 1), Span::ZERO)?;
            story.wait(Span::from_micros(200) * instant)?;
            story.then(Fault::MidTurn { node, fault: Fault::Pause { node, length: ms(1) }.into() });
            while story.world.is_running(node) {
                story.wait(Span::from_micros(10))?;
            }
            Ok(())
        };
        Disguise { before_the_snapshot, restore: &set_forward, ..undisguised() }.hides_nothing()
    })
}
