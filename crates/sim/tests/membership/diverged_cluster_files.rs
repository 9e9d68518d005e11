//! A node that a parted cluster file lacks leaves the lead to others, but is better than a leader that cannot serve.

use meridian_model::NodeId;
use meridian_sim::{Fault, Loss, Options, Violation};
use meridian_time::Span;

use crate::story::*;

/// They keep finding so for 80 s. The first node leads.
fn with_unknown(nodes: &[usize]) -> Result<(Story, [NodeId; 3]), Violation> {
    let mut story = Story::begin(3, 3, Options::default())?;
    let line = story.nodes();
    // The leader last, or it would hand over to one that is about to find so too.
    for &at in nodes.iter().rev() {
        for second in 0..80 {
            let fault = Box::new(Fault::UnknownToPeer { node: line[at] });
            story.then(Fault::Later { after: secs(second), fault });
        }
        story.wait(Span::from_millis(300))?;
    }
    story.wait(secs(1))?;
    Ok((story, line))
}

fn handovers(story: &Story) -> u64 {
    story.world.coverage()["handovers"]
}

#[test]
fn the_lead_goes_to_the_node_that_both_files_have_and_stays_there() -> Ending {
    for (unknown, leader) in [(&[0, 1][..], 2), (&[0, 1, 2], 0)] {
        let (mut story, line) = with_unknown(unknown)?;
        let moves = handovers(&story);
        story.wait(secs(30))?;
        assert_eq!((story.world.leader_of(0), handovers(&story)), (Some(line[leader]), moves));
        story.end(&[])?;
    }
    Ok(())
}

#[test]
fn a_leader_without_a_clock_hands_over_to_a_node_that_one_cluster_file_lacks() -> Ending {
    for unknown in [&[1, 2][..], &[0, 1, 2]] {
        let (mut story, [leader, second, _]) = with_unknown(unknown)?;
        story.then(Fault::SlowTime { node: leader, lag: secs(5), length: secs(75) });
        story.wait(secs(65))?;
        assert!(story.pay(second, 2, secs(2))?, "the group has stopped");
        assert_eq!(handovers(&story), 1);
        story.end(&[])?;
    }
    Ok(())
}

#[test]
fn a_node_that_one_cluster_file_lacks_replaces_a_lost_leader_without_delay() -> Ending {
    for is_told in [true, false] {
        let (mut story, [node, second, _]) = with_unknown(&[1, 2])?;
        story.then(match is_told {
            true => Fault::Stop { node, notice: Span::from_millis(200), length: secs(10) },
            false => Fault::Kill { node, loss: Loss::Unsynced, length: secs(10) },
        });
        story.wait(Span::from_millis(if is_told { 100 } else { 300 }))?;
        assert_eq!(story.world.leader_of(0), Some(second));
        story.end(&[])?;
    }
    Ok(())
}
