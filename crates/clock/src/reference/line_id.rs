//! The references give their time line an id, which lasts only for as long as time has not gone back.
//! A node that finds the id that it has saved can therefore serve, however old its disk is.
//!
//! - A reference that takes its time from others drops its id.
//! - It takes the id of one that confirms its time, and saves that together with a ceiling above that time.
//! - A cold start keeps the id only if the founder and its backer both have it. One of the two was then
//!   in the last pair that served, and has its ceiling.
//!
//! An id is the time at which it was made. `models/line_id.pml` is the model.

use meridian_time::{LineId, Timestamp};

use super::{Reference, Status};

impl Reference {
    /// `peer` has confirmed our `time`.
    pub(super) fn share_line_id(&mut self, peer: Status, time: Timestamp) {
        let made = self.is_active().then_some(LineId(time));
        self.set_line_id(self.state.line_id.max(peer.line_id).or(made));
    }

    pub(super) fn keep_line_id_if_shared(&mut self, backer: Status) {
        self.set_line_id(self.state.line_id.filter(|&ours| Some(ours) == backer.line_id));
    }

    pub(super) fn set_line_id(&mut self, id: Option<LineId>) {
        self.has_unsaved |= std::mem::replace(&mut self.state.line_id, id) != id;
    }
}
