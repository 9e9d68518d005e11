//! Order by a majority of the regions, in place of the cover. It trusts no source, but is a far round trip wide.

use meridian_time::{Interval, Monotonic};

use super::Client;
use crate::agreement::agreed_by;

/// `far` has a clock for each other region's masters. Two majorities share a region, whose time never goes back.
pub fn far_quorum(own: Interval, far: &[Client], now: Monotonic) -> Option<Interval> {
    let alive = far.iter().filter_map(|it| it.agreed.filter(|it| now < it.expires));
    let regions = Vec::from_iter(alive.map(|it| it.estimate.project(now)).chain([own]));
    agreed_by((far.len() + 1) / 2 + 1, &regions).map(|it| it.hull(own))
}
