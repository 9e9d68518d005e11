//! Makes large answers one at a time.
//!
//! A connection that is closed for its memory frees it only when its own task runs. So if many calls
//! are ready together, other tasks must run between their answers, or no limit would hold.

use meridian_cluster::Role;
use tokio::sync::{Mutex, MutexGuard};

/// Each token has a line of its own, so that none waits behind another's flood.
#[derive(Default)]
pub struct Answering([Mutex<()>; Role::MAIN.len()]);

impl Answering {
    pub async fn turn(&self, role: Role) -> MutexGuard<'_, ()> {
        let turn = self.0[role as usize].lock().await;
        tokio::task::yield_now().await;
        turn
    }
}

#[cfg(test)]
#[tokio::test]
async fn an_answer_waits_only_for_those_of_its_own_token() {
    let answering = Answering::default();
    let _held = answering.turn(Role::Auditor).await;
    for role in Role::MAIN {
        let mut turn = std::pin::pin!(answering.turn(role));
        assert!(futures_util::poll!(&mut turn).is_pending());
        assert_eq!(futures_util::poll!(&mut turn).is_pending(), role == Role::Auditor, "{role}");
    }
}
