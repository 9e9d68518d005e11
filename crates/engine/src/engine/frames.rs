//! Takes in a peer's frame: what is acted on at once, what goes to the inbox, and what is dropped.

use meridian_model::packing::Unpacker;
use meridian_model::{Endpoint, Rows};
use meridian_protocol::ports::{Disk, Safeguard};
use meridian_protocol::wire::{self, Answer, Header, Message};

use super::{Engine, PREFETCH_BATCH};

impl<D: Disk> Engine<D> {
    pub(super) fn take_frame(&mut self, from: Endpoint, frame: &[u8], may_witness: bool) {
        let Some((header, messages)) = Header::split(frame) else {
            self.lane.turn.counters.frames_malformed += 1;
            return;
        };
        let lane = &mut self.lane;
        let checks_nonces = lane.turn.keeps(Safeguard::Tokens);
        if checks_nonces && lane.peers.links.is_forked_by(from, &header) {
            lane.turn.is_forked = true;
            return;
        }
        lane.peers.health.hear(from.node, header.health_report, lane.turn.now);
        lane.order.hear_time(&lane.turn, &lane.peers, from, &header);
        let fresh = lane.peers.links.receive(from, &header, lane.turn.now);
        let fresh =
            (lane.peers.links.check_nonces(from, &header, fresh) || !checks_nonces) && fresh;
        let mut rest = Unpacker(messages);
        while self.unpack(from, &mut rest) {
            let is_ignored = |(_, message): &mut (Endpoint, Message)| {
                !may_witness && matches!(message, Message::Witnessed { .. })
            };
            if self.lane.peers.inbox.pop_if(is_ignored).is_none() {
                self.take_unpacked(from, &header, fresh);
            }
        }
    }

    /// Most messages are for the inbox, so each is unpacked there. Returns whether there was one.
    #[inline(always)]
    fn unpack(&mut self, from: Endpoint, rest: &mut Unpacker) -> bool {
        if rest.0.is_empty() {
            return false;
        }
        let sharding = self.lane.turn.config.topology.sharding;
        let (_, message) = self.lane.peers.inbox.push_mut((from, Message::Alive));
        let is_sound = wire::take(rest, message).is_some() && message.fits(sharding);
        if !is_sound {
            self.lane.peers.inbox.pop();
            self.lane.turn.counters.frames_malformed += 1;
        }
        is_sound
    }

    #[inline(always)]
    fn take_unpacked(&mut self, from: Endpoint, header: &Header, fresh: bool) {
        let (_, message) = self.lane.peers.inbox.last_mut().expect("it was just pushed");
        if let Message::Answer { answer: Answer::Page(page), .. } = message
            && let Rows::Feed(rows) = &mut page.rows
        {
            rows.source = header.from_boot;
        }
        let is_for_the_inbox = matches!(
            message,
            Message::Ledger { .. } | Message::Answer { .. } | Message::Confirmed { .. }
        );
        if !is_for_the_inbox {
            let (_, message) = self.lane.peers.inbox.pop().expect("it was just pushed");
            self.take_at_once(from, header, fresh, message);
        } else if message.rows() * self.lane.peers.inbox.len() >= PREFETCH_BATCH {
            self.empty_inbox();
        }
    }

    fn take_at_once(&mut self, from: Endpoint, header: &Header, fresh: bool, mut message: Message) {
        let lane = &mut self.lane;
        match message {
            Message::Replica { .. } if !fresh => {
                lane.turn.counters.frames_fenced += 1;
                lane.peers.links.greet(from, lane.turn.now);
            }
            Message::Hello { challenge, is_urgent } => {
                let wallets = lane.turn.config.limits.wallets;
                lane.peers.send(from, Message::Welcome { challenge, is_urgent, wallets });
                if !fresh {
                    lane.peers.links.greet_with(from, lane.turn.now, is_urgent);
                }
            }
            Message::Welcome { challenge, wallets, .. } => {
                lane.peers.wallets_of.insert(from.node, wallets);
                self.welcomed(from, header, challenge);
            }
            Message::Replica { group, message, incarnations, checksum } => {
                lane.peers.links.keep_nonces(from);
                self.groups.receive(lane, from, group, message, (&incarnations, checksum))
            }
            _ => self.deliver(from, &mut message),
        }
    }

    fn welcomed(&mut self, from: Endpoint, header: &Header, challenge: u64) {
        let lane = &mut self.lane;
        if lane.peers.links.welcomed(from, header, challenge) {
            lane.turn.counters.peer_restarts += 1;
            self.groups.each(|group| {
                if lane.turn.endpoint(from.node, group.replica.group) == Some(from) {
                    group.peer_restarted(lane, from.node);
                }
                false
            });
        }
    }
}
