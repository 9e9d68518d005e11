//! The clients' tokens. One ends at a different time on each node, as when it is revoked or expires, and its client
//! gets the next some time before or after.

use meridian_model::NodeId;
use meridian_time::{Span, Timestamp};

use crate::World;

/// One client's tokens are numbered from 0. All but the last are listed here.
#[derive(Default)]
pub struct Tokens(Vec<End>);

struct End {
    /// By node. One that joins later never takes the token.
    denied_from: Vec<Timestamp>,
    replaced_at: Timestamp,
}

impl Tokens {
    pub fn held_at(&self, now: Timestamp) -> usize {
        self.0.iter().take_while(|it| it.replaced_at <= now).count()
    }

    pub fn is_denied(&self, token: usize, node: NodeId, now: Timestamp) -> bool {
        let has_ended =
            |it: &End| it.denied_from.get(usize::from(node)).is_none_or(|&it| it <= now);
        self.0.get(token).is_some_and(has_ended)
    }
}

impl World {
    /// Ends the client's newest token after each node's delay.
    pub fn end_token(&mut self, client: usize, delays: &[Span], replaced_after: Span) {
        self.narrate(format_args!("client {client}'s token ends after {delays:?}"));
        let denied_from = delays.iter().map(|&delay| self.now + delay).collect();
        let end = End { denied_from, replaced_at: self.now + replaced_after };
        self.clients[client].tokens.0.push(end);
    }
}
