//! A node that wakes from a pause finds in its sockets all that clients sent before they gave up on
//! it. They have long since asked another node. To pass that on in one burst would only delay the
//! present requests of the whole cluster, so for a moment it refuses, which is always safe.

use std::time::{Duration, Instant};

/// By then a client has sent its request elsewhere too. A shorter stall may be the whole host's,
/// and if every node refused there would be nowhere to go.
const PAUSE_MIN: Duration = Duration::from_secs(1);
/// Enough to empty the sockets.
const REFUSAL: Duration = Duration::from_millis(150);

#[derive(Default)]
pub struct Waking {
    last_turn: Option<Instant>,
    woke_at: Option<Instant>,
}

impl Waking {
    /// Due at the start of every turn. Even an idle lane has ten a second.
    pub fn refuses(&mut self, now: Instant) -> bool {
        if self.last_turn.replace(now).is_some_and(|last| now - last > PAUSE_MIN) {
            self.woke_at = Some(now);
        }
        self.woke_at.is_some_and(|woke_at| now - woke_at < REFUSAL)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_long_pause_is_followed_by_refusals_and_they_end() {
        let (mut waking, mut now) = (Waking::default(), Instant::now());
        let turns = [0, 100, 900, 3_000, 100, 100, 100].map(|gap| {
            now += Duration::from_millis(gap);
            waking.refuses(now)
        });
        assert_eq!(turns, [false, false, false, true, true, false, false]);
    }
}
