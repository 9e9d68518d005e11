//! Tokens share a thread that serves callers by the time that they take, however many connections each has.
//!
//! The thread runs its tasks in the order of their waking. So with 200 large batches ready, another token's payment
//! would wait for all of them, at each of its steps. Instead every task is timed. A token that has had a slice lets
//! the thread look at its sockets and run all other tokens' tasks, while its own wait in a line. One that has lately
//! taken [little](Times::is_light) is never held back, so two tokens that both want the thread each get about a third or more.
//!
//! No thread idles for this, and nothing is refused. As it goes by time, it holds for every kind of call.

use std::cell::RefCell;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{pending, poll};
use rustc_hash::FxHashMap;
use tokio::runtime::Handle;
use tokio::sync::Mutex;
use tokio::time::Instant;

use crate::port::TokenId;

/// Each costs one system call, and is what another token may wait for at each step.
const SLICE: Duration = Duration::from_millis(2);
/// What a token has taken counts half after this long.
const HALF_LIFE: Duration = Duration::from_millis(200);

#[derive(Default)]
struct Taken {
    lately: Duration,
    in_slice: Duration,
    /// Each task that waits has a clone.
    line: Arc<Mutex<()>>,
}

#[derive(Default)]
struct Times {
    tokens: FxHashMap<TokenId, Taken>,
    heaviest: Duration,
    halves_at: Option<Instant>,
}

thread_local! {
    static TIMES: RefCell<Times> = RefCell::default();
}

impl Times {
    /// Whether another token has taken over twice as much.
    fn is_light(&self, taken: &Taken) -> bool {
        taken.lately * 2 < self.heaviest
    }

    /// The token's line, if its next task must join it.
    fn line_of(&self, token: TokenId) -> Option<Arc<Mutex<()>>> {
        let taken = self.tokens.get(&token).filter(|it| !self.is_light(it))?;
        (taken.in_slice >= SLICE || Arc::strong_count(&taken.line) > 1).then(|| taken.line.clone())
    }

    /// Returns whether the token has had its slice. It then begins the next.
    fn end_slice(&mut self, token: TokenId) -> bool {
        let taken = self.tokens.get_mut(&token).filter(|it| it.in_slice >= SLICE);
        taken.map(|it| it.in_slice = Duration::ZERO).is_some()
    }

    fn charge(&mut self, token: TokenId, began: Instant, now: Instant) {
        if self.halves_at.is_none_or(|at| at <= now) {
            (self.halves_at, self.heaviest) = (Some(now + HALF_LIFE), self.heaviest / 2);
            self.tokens.retain(|_, it| {
                it.lately /= 2;
                !it.lately.is_zero() || Arc::strong_count(&it.line) > 1
            });
        }
        let (taken, time) = (self.tokens.entry(token).or_default(), now - began);
        (taken.lately, taken.in_slice) = (taken.lately + time, taken.in_slice + time);
        self.heaviest = self.heaviest.max(taken.lately);
    }
}

/// Runs `work` on a thread that serves callers. `token` tells whose it is at each step.
pub fn spawn(
    thread: &Handle,
    token: impl Fn() -> TokenId + Send + 'static,
    mut work: impl Future<Output = ()> + Unpin + Send + 'static,
) {
    thread.spawn(async move {
        loop {
            let waiter = token();
            if let Some(line) = TIMES.with_borrow(|it| it.line_of(waiter)) {
                let _first = line.lock().await;
                if TIMES.with_borrow_mut(|it| it.end_slice(waiter)) {
                    tokio::task::yield_now().await;
                }
            }
            let (began, polled) = (Instant::now(), poll!(&mut work));
            TIMES.with_borrow_mut(|it| it.charge(token(), began, Instant::now()));
            if polled.is_ready() {
                return;
            }
            pending!();
        }
    });
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures_util::{FutureExt, StreamExt};
    use tokio::sync::mpsc;

    use super::*;

    /// Keeps the thread for that long, by the test's clock.
    fn work_for(time: Duration) {
        _ = pin!(tokio::time::advance(time)).now_or_never();
    }

    /// Each task does so many steps of so many milliseconds. Returns whose each step was, in order.
    async fn steps_of(tasks: &[(TokenId, usize, u64)]) -> Vec<TokenId> {
        let (done, mut steps) = mpsc::unbounded_channel();
        for &(token, count, millis) in tasks {
            let done = done.clone();
            let work = async move {
                for _ in 0..count {
                    work_for(Duration::from_millis(millis));
                    done.send(token).unwrap();
                    tokio::task::yield_now().await;
                }
            };
            spawn(&Handle::current(), move || token, Box::pin(work));
        }
        drop(done);
        futures_util::stream::poll_fn(|it| steps.poll_recv(it)).collect().await
    }

    #[tokio::test(start_paused = true)]
    async fn a_payment_does_not_wait_for_all_of_another_tokens_connections() {
        let mut tasks = vec![(1, 3, 10); 200];
        tasks.push((2, 4, 0));
        let steps = steps_of(&tasks).await;
        assert_eq!(steps.len(), 604);
        let last = steps.iter().rposition(|&it| it == 2).unwrap();
        assert!(last < 16, "it waited for {last} steps");
    }

    #[tokio::test(start_paused = true)]
    async fn a_token_of_short_steps_gets_a_third_of_the_thread_beside_one_of_long_steps() {
        let steps = steps_of(&[vec![(1, 10, 30); 20], vec![(2, 100, 1); 50]].concat()).await;
        let (long, short): (Vec<TokenId>, Vec<_>) = steps[..2_000].iter().partition(|&&it| it == 1);
        let percent = 100 * short.len() / (short.len() + 30 * long.len());
        assert!((30..70).contains(&percent), "{percent}%");
    }
}
