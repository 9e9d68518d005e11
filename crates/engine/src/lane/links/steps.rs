//! After its clock has stepped back, a lane holds a peer's frames until that peer has met it anew.
//!
//! The peer may have been put back to a snapshot by as much, and then its frames are on time. So ours tell our new
//! mark id, which makes it ask its referees. Until they have answered it names none of them. Both ends may
//! have stepped, and neither names a frame that it holds, so the peer also sends the id back.

use meridian_model::Endpoint;
use meridian_time::Monotonic;

use super::{Link, Links};
use crate::wire::{Header, Message, Sequence};

#[derive(Default)]
pub struct Step {
    /// Our counter when the peer's present boot was first heard.
    pub boot_heard_at: Monotonic,
    /// Our first frame that told that boot of our last step.
    pub told_from: Sequence,
    /// What the last frame that we took had named. If that frame is undone, ours show that by naming it.
    pub named: Sequence,
    /// The peer's id, while it tells one and we have met it since.
    met: Option<u32>,
}

impl Links {
    pub fn step_back(&mut self, mark_id: u32) {
        let next = self.next_sequence();
        self.stepped = Some(mark_id);
        self.links.values_mut().for_each(|link| link.step.told_from = next);
    }

    /// `met` is the id that the frame sends back.
    #[inline]
    pub fn may_have_missed_step(&self, from: Endpoint, header: &Header, met: Option<u32>) -> bool {
        let knows = |link: &Link| link.step.told_from <= header.heard;
        self.stepped.is_some()
            && met != self.stepped
            && !(self.links.get(&from).is_some_and(knows) && self.has_sent(from, header.heard))
    }

    #[inline]
    pub fn note_meeting(&mut self, from: Endpoint, id: Option<u32>) {
        self.has_met_a_step |= id.is_some();
        if self.has_met_a_step {
            self.links.entry(from).or_default().step.met = id;
        }
    }

    pub fn boot_heard_at(&self, peer: Endpoint) -> Monotonic {
        self.links.get(&peer).map_or(Monotonic::MAX, |link| link.step.boot_heard_at)
    }

    /// For the frames that are yet to leave.
    #[inline]
    pub fn tell_of_steps(&mut self) {
        let (stepped, newest) = (self.stepped, self.sequence);
        if stepped.is_some() {
            self.begin_some_frames_with(|Link { step, .. }| {
                let is_known = (step.told_from..=newest).contains(&step.named) && step.named > 0;
                stepped.filter(|_| !is_known).map(Message::Stepped)
            });
        }
        if self.has_met_a_step {
            self.begin_some_frames_with(|link| link.step.met.map(Message::Met));
        }
    }
}
