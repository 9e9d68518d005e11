//! A snapshot is started as a second machine, while the first runs on. Only the clone's host signals anything.

use meridian_sim::{Fault, Options, Safeguard};

use crate::scene::*;
use crate::story::{Ending, Story, secs};

/// The first machine confirms a transfer with one peer, and the clone meets only the other. Either may then be killed.
fn with_a_clone(place: usize, keeps_the_clone: bool, options: Options) -> Ending {
    let (mut story, node) = with_a_snapshot(|| {
        let story = Story::begin_in(stock(3), options)?;
        let node = story.voters()[place];
        Ok((story, node))
    })?;
    let nodes @ [leader, _, laggard] = story.nodes();
    let partner = nodes[1 - place];
    story.part(&[laggard], &[node, partner]);
    assert!(story.pay(leader, 2, secs(1))?);
    story.then(Fault::Mend);
    story.part(&[partner], &[node, laggard]);
    story.wait(ms(1))?;
    story.then(Fault::StartClone { node });
    let is_spent_twice = story.pay(node, 3, secs(1))?;
    story.wait(secs(5))?;
    let has_waited = story.is_recovering(node) && !is_spent_twice;

    story.then(Fault::Mend);
    for _ in 0..if keeps_the_clone { 20 } else { 21 } {
        story.then(Fault::SwapTwins { node });
        story.read(laggard);
        story.wait(ms(200))?;
    }
    story.then(Fault::KillTwin { node });
    story.end(&[])?;
    assert!(has_waited);
    Ok(())
}

#[test]
fn a_clone_of_a_running_machine_recovers_before_it_votes() -> Ending {
    for (place, keeps_the_clone) in [(0, false), (0, true), (1, false), (1, true)] {
        with_a_clone(place, keeps_the_clone, Options::default())?;
    }
    Ok(())
}

#[test]
fn without_the_check_of_the_generation_a_clone_leads_beside_its_original() {
    let options = Options { without: Some(Safeguard::RestoreCheck), ..Options::default() };
    assert!(with_a_clone(0, true, options).is_err());
}
