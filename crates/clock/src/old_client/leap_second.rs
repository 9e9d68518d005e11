//! A leap second is a step that the sources announce. So a clock that has since lost them
//! need not miss it: its holdover ends there.

use meridian_time::{Monotonic, Span, Timestamp};

use super::Client;
use crate::ntp::{LEAP_DELETED, LEAP_INSERTED, LEAP_NONE, Packet, leap_due};

#[derive(Clone, Copy, Debug)]
pub(super) struct Warning {
    indicator: u8,
    due: Timestamp,
}

impl Warning {
    pub fn in_packet(packet: &Packet, offset: Span) -> Option<Self> {
        let time = packet.transmit.to_timestamp();
        let due = leap_due(packet.leap, time)?;
        (due > time).then_some(Self { indicator: packet.leap, due: due + offset })
    }
}

impl Client {
    /// NTP's leap indicator, as an honest source last gave it.
    pub fn leap_warning(&self) -> u8 {
        let is_given = |&indicator: &u8| self.is_warned(|it| it.indicator == indicator);
        [LEAP_INSERTED, LEAP_DELETED].into_iter().find(is_given).unwrap_or(LEAP_NONE)
    }

    pub(super) fn has_passed_leap_second(&self, now: Monotonic) -> bool {
        self.estimate
            .is_some_and(|known| self.is_warned(|it| it.due <= known.project(now).earliest))
    }

    fn is_warned(&self, counts: impl Fn(Warning) -> bool) -> bool {
        self.sources.iter().filter(|it| it.warning.is_some_and(&counts)).count()
            > self.options.liars
    }
}
