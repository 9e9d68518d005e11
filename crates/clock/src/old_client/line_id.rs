//! Which line of the references a clock is on.

use meridian_time::{LineId, Monotonic};

use super::{Client, Role};
use crate::estimate::overlap;

impl Client {
    /// The id that more sources name than may lie, each with a time that agrees with ours.
    pub(super) fn agreed_line_id(&self, now: Monotonic) -> Option<LineId> {
        let is_named = self.options.has_own_masters || self.options.role == Role::Master;
        let ours = self.estimate.filter(|_| is_named)?.read(now).ok()?;
        let ids = || {
            let sources = self.sources.iter();
            sources.filter_map(|it| overlap(it.interval(now)?, ours).and(it.line_id))
        };
        ids().find(|&id| ids().filter(|&it| it == id).nth(self.options.liars).is_some())
    }
}
