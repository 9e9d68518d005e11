//! How many ordinary transfers the node is sent, so that bulk work can make way for them.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use meridian_model::limits::PAYERS_LINGER;
use parking_lot::Mutex;

/// It is written often, so it shares no cache line with what every request reads.
#[repr(align(128))]
pub struct Payments {
    origin: Instant,
    count: AtomicU64,
    /// In microseconds since the origin: until then there are payers.
    until: AtomicU64,
    /// When the rate was last worked out, the count then, and that rate.
    rate: Mutex<(Instant, u64, usize)>,
}

impl Payments {
    pub fn new(origin: Instant) -> Self {
        Self { origin, count: 0.into(), until: 0.into(), rate: Mutex::new((origin, 0, 0)) }
    }

    fn micros(&self, at: Instant) -> u64 {
        (at - self.origin).as_micros() as u64
    }

    pub fn add(&self, count: usize, now: Instant) {
        self.count.fetch_add(count as u64, Relaxed);
        self.until.store(self.micros(now + PAYERS_LINGER), Relaxed);
    }

    /// `None` if nobody has paid lately.
    pub fn per_second(&self, now: Instant) -> Option<usize> {
        let (since, then, rate) = &mut *self.rate.lock();
        if now - *since >= PAYERS_LINGER {
            let count = self.count.load(Relaxed);
            *rate = ((count - *then) as f64 / (now - *since).as_secs_f64()) as usize;
            (*since, *then) = (now, count);
        }
        (self.micros(now) < self.until.load(Relaxed)).then_some(*rate)
    }
}

#[test]
fn payers_are_noticed_at_once_and_forgotten_soon() {
    let start = Instant::now();
    let payments = Payments::new(start);
    assert_eq!(payments.per_second(start), None);
    payments.add(100, start + PAYERS_LINGER / 2);
    assert!(payments.per_second(start + PAYERS_LINGER / 2).is_some());
    let rate = (100.0 / PAYERS_LINGER.as_secs_f64()) as usize;
    assert_eq!(payments.per_second(start + PAYERS_LINGER), Some(rate));
    assert_eq!(payments.per_second(start + PAYERS_LINGER * 2), None);
}
