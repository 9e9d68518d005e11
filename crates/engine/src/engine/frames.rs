//! Takes in a peer's frame: what is acted on at once, what goes to the inbox, and what is dropped.

use meridian_model::Endpoint;
use meridian_model::packing::Unpacker;

use super::{Engine, PREFETCH_BATCH};
use crate::ports::{Disk, Safeguard};
use crate::wire::{self, Header, Message};

impl<D: Disk> Engine<D> {
    pub(super) fn take_frame(&mut self, from: Endpoint, frame: &[u8]) {
        let Some((header, messages)) = Header::split(frame) else {
            self.lane.counters.frames_malformed += 1;
            return;
        };
        let lane = &mut self.lane;
        let heeds_tokens = lane.keeps(Safeguard::Tokens);
        if heeds_tokens && lane.links.is_forked_by(from, &header) {
            lane.is_forked = true;
            return;
        }
        lane.health.hear(from.node, header.vitals, lane.now);
        lane.hear_time(from, &header);
        let fresh = lane.links.receive(from, &header, lane.now);
        let fresh = (lane.links.take_tokens(from, &header, fresh) || !heeds_tokens) && fresh;
        let mut rest = Unpacker(messages);
        while self.unpack(from, &mut rest) {
            self.take_unpacked(from, &header, fresh);
        }
    }

    /// Most messages are for the inbox, so each is unpacked there. Returns whether there was one.
    #[inline(always)]
    fn unpack(&mut self, from: Endpoint, rest: &mut Unpacker) -> bool {
        if rest.0.is_empty() {
            return false;
        }
        let sharding = self.lane.config.topology.sharding;
        let (_, message) = self.lane.inbox.push_mut((from, Message::Alive));
        let is_sound = wire::take(rest, message).is_some() && message.fits(sharding);
        if !is_sound {
            self.lane.inbox.pop();
            self.lane.counters.frames_malformed += 1;
        }
        is_sound
    }

    #[inline(always)]
    fn take_unpacked(&mut self, from: Endpoint, header: &Header, fresh: bool) {
        let (_, message) = self.lane.inbox.last().expect("it was just pushed");
        let is_for_the_inbox = matches!(message, Message::Ledger { .. } | Message::Answer { .. });
        if !is_for_the_inbox {
            let (_, message) = self.lane.inbox.pop().expect("it was just pushed");
            self.take_at_once(from, header, fresh, message);
        } else if self.lane.inbox.len() >= PREFETCH_BATCH {
            self.empty_inbox();
        }
    }

    fn take_at_once(&mut self, from: Endpoint, header: &Header, fresh: bool, mut message: Message) {
        let lane = &mut self.lane;
        match message {
            Message::Replica { .. } if !fresh => {
                lane.counters.frames_fenced += 1;
                lane.links.greet(from, lane.now);
            }
            Message::Hello { challenge, is_urgent } => {
                let wallets = lane.config.limits.wallets;
                lane.send(from, Message::Welcome { challenge, is_urgent, wallets });
                if !fresh {
                    lane.links.greet_with(from, lane.now, is_urgent);
                }
            }
            Message::Welcome { challenge, wallets, .. } => {
                lane.wallets_of.insert(from.node, wallets);
                self.welcomed(from, header, challenge);
            }
            Message::Replica { group, message, incarnations, checksum } => {
                lane.links.keep_tokens(from);
                self.groups.receive(lane, from, group, message, (&incarnations, checksum))
            }
            _ => self.deliver(from, &mut message),
        }
    }

    fn welcomed(&mut self, from: Endpoint, header: &Header, challenge: u64) {
        let lane = &mut self.lane;
        if lane.links.welcomed(from, header, challenge) {
            lane.counters.peer_restarts += 1;
            self.groups.each(|group| {
                if lane.endpoint(from.node, group.replica.group) == Some(from) {
                    group.peer_restarted(lane, from.node);
                }
                false
            });
        }
    }
}
