//! The deadline of a call of one request.

use std::time::Instant;

/// It runs from when the call's headers arrived, however late the message comes.
#[derive(Clone, Copy)]
pub struct Deadline {
    /// When the node read them.
    pub began: Instant,
    /// How long they had lain in the socket by then.
    pub waited_millis: u32,
    /// Zero if there is none.
    pub millis_left: u32,
}

impl Deadline {
    pub fn none() -> Self {
        Self { began: Instant::now(), waited_millis: 0, millis_left: 0 }
    }

    pub fn of<T>(call: &tonic::Request<T>) -> Self {
        *call.extensions().get().expect("every call is given one")
    }

    /// In milliseconds, which are zero if there is none. `None` if it has passed.
    pub fn left(self) -> Option<u32> {
        if self.millis_left == 0 {
            return Some(0);
        }
        let passed = u32::try_from(self.began.elapsed().as_millis()).ok()?;
        self.millis_left
            .checked_sub(passed.saturating_add(self.waited_millis))
            .filter(|&left| left > 0)
    }
}

/// gRPC's own deadline, in milliseconds as in a batch: zero if there is none.
pub fn millis_left(header: &[u8]) -> u32 {
    let parse = || {
        let text = str::from_utf8(header).ok()?;
        let (count, unit) = text.split_at_checked(text.len().checked_sub(1)?)?;
        let count = u64::from(count.parse::<u32>().ok()?);
        Some(match unit {
            "H" => count * 3_600_000,
            "M" => count * 60_000,
            "S" => count * 1_000,
            "m" => count,
            "u" => count.div_ceil(1_000),
            "n" => count.div_ceil(1_000_000),
            _ => return None,
        })
    };
    parse().map_or(0, |millis| millis.clamp(1, u32::MAX.into()) as u32)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_calls_deadline_is_read_in_any_unit() {
        let left = |text: &str| millis_left(text.as_bytes());
        assert_eq!(["2S", "1500u", "0n", "99999999H", "", "5x"].map(left), [2_000, 2, 1, !0, 0, 0]);
    }
}
