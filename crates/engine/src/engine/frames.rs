//! Takes in a peer's frame: what may be acted on at once, what must be held, and what is dropped.

use meridian_model::Endpoint;
use meridian_model::packing::Unpacker;
use meridian_time::{Interval, Timestamp};

use super::{Engine, PREFETCH_BATCH};
use crate::lane::{EraChange, LateFrame};
use crate::ports::{Disk, Safeguard};
use crate::wire::{self, Header, Message, Sequence};

impl<D: Disk> Engine<D> {
    pub(super) fn take_frame(&mut self, from: Endpoint, frame: &[u8]) {
        let Some((mut header, messages)) = Header::split(frame) else {
            self.lane.counters.frames_malformed += 1;
            return;
        };
        let is_undone = self.answers_the_undone(from, &header);
        let lane = &mut self.lane;
        lane.health.hear(from.node, header.vitals, lane.now);
        lane.hear_time(from, &header);
        let earliest = header.time.earliest;
        lane.reckoning.frame_left =
            (earliest != Timestamp::ZERO).then_some(Interval { earliest, latest: earliest });
        (lane.reckoning.is_old_line_ahead, lane.reckoning.frame_left_on_old_line) = (false, None);
        let fresh = lane.links.receive(from, &header, lane.now);
        let mut rest = Unpacker(messages);
        let (mut stepped, mut met) = (None, None);
        // The first messages may say more of the frame itself.
        let first = loop {
            match self.unpack(from, &mut rest).then(|| self.last_unpacked()) {
                Some(it @ (Message::Reckoning(_) | Message::OldLine(_) | Message::Break(_))) => {
                    self.take_at_once(from, &header, fresh, it)
                }
                Some(Message::Stepped(id)) => stepped = Some(id),
                Some(Message::Met(id)) => met = Some(id),
                Some(message) => break message,
                None => return,
            }
        };
        let lane = &mut self.lane;
        let is_peer = from.node != lane.config.me.node;
        stepped.inspect(|&id| lane.hear_of_step(from.node, id));
        let is_behind_old_line = is_peer
            && (lane.is_frame_behind_old_line(from, &header)
                || lane.may_have_missed_step(from, &header, met));
        let is_late = is_behind_old_line || is_peer && lane.is_frame_late();
        let age = lane.age_of_frame();
        if is_behind_old_line || is_late && age.is_some_and(|it| lane.is_stranger(from.node, it)) {
            header.presence.bear_out_nothing();
        } else if is_peer && !is_late {
            lane.meet(from.node);
        }
        if is_peer && lane.reckoning.frame_left_on_old_line.is_some() {
            lane.compare_steps(from.node);
        } else {
            lane.hear_no_old_line(from.node);
        }
        // To name the frame would tell its sender that we have lost no time on its old line.
        let may_name = !lane.reckoning.is_old_line_ahead || !lane.keeps(Safeguard::FutureFrames);
        lane.links.note_lead(from, lane.is_frame_ahead(), age, lane.now);
        let stepped = stepped.filter(|_| lane.has_met_sender(from.node) && may_name);
        lane.links.note_meeting(from, stepped);
        lane.hear_from_the_met(from, &header);
        if !is_late && may_name {
            let held = self.lane.links.take_on_time(from, &header);
            self.take_held(from, held);
        }
        self.lane.inbox.push((from, first));
        if !is_late && !is_undone {
            self.take_unpacked(from, &header, fresh);
            while self.unpack(from, &mut rest) {
                self.take_unpacked(from, &header, fresh);
            }
            return;
        }
        let is_harmful = if is_undone { Message::needs_true_past } else { Message::needs_presence };
        let (mut messages, has_news) = self.take_harmless(from, &header, fresh, rest, is_harmful);
        messages.retain(|_| !is_undone);
        if is_late && may_name {
            // A few bytes on the wire can be a whole message here.
            let unpacked = size_of::<LateFrame>() + messages.capacity() * size_of::<Message>();
            let (bytes, arrived) = (frame.len() + unpacked, self.lane.now);
            let frame = LateFrame { header, is_fresh: fresh, messages, has_news, bytes, arrived };
            self.lane.counters.frames_held += 1;
            let held = self.lane.links.hold(from, frame);
            self.take_held(from, held);
        }
    }

    /// Such a frame shows, without any clock, that the machine has been restored. So its replicas recover.
    #[inline]
    fn answers_the_undone(&mut self, from: Endpoint, header: &Header) -> bool {
        let lane = &mut self.lane;
        if !lane.links.answers_the_undone(from, header) || !lane.keeps(Safeguard::FutureFrames) {
            return false;
        }
        lane.counters.frames_to_the_undone += 1;
        self.recover_above(header.heard);
        true
    }

    /// A peer has `heard` a frame that this boot sent in a time that was undone.
    #[cold]
    fn recover_above(&mut self, heard: Sequence) {
        let lane = &mut self.lane;
        if lane.links.is_since_break(heard) {
            lane.links.break_above(heard);
            self.groups.each(|group| {
                let (id, term) = (group.replica.group, group.replica.term());
                lane.note(id, term, "recovering: a peer has heard what this node never sent");
                group.change_eras(lane, EraChange { is_new: true, carried: [None; 2] });
                true
            });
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

    fn last_unpacked(&mut self) -> Message {
        self.lane.inbox.pop().expect("it was just pushed").1
    }

    #[inline(always)]
    fn take_unpacked(&mut self, from: Endpoint, header: &Header, fresh: bool) {
        let (_, message) = self.lane.inbox.last().expect("it was just pushed");
        let is_for_the_inbox = matches!(message, Message::Ledger { .. } | Message::Answer { .. });
        if message.decides_an_attempt() && self.lane.is_frame_from_the_future() {
            self.lane.inbox.pop();
            self.lane.counters.frames_from_the_future += 1;
        } else if !is_for_the_inbox {
            let message = self.last_unpacked();
            self.take_at_once(from, header, fresh, message);
        } else if self.lane.inbox.len() >= PREFETCH_BATCH {
            self.empty_inbox();
        }
    }

    /// Of a frame whose first message is unpacked. Returns the others, and [`LateFrame::has_news`].
    #[cold]
    fn take_harmless(
        &mut self,
        from: Endpoint,
        header: &Header,
        fresh: bool,
        mut rest: Unpacker,
        is_harmful: fn(&Message) -> bool,
    ) -> (Vec<Message>, bool) {
        let (mut others, mut has_news) = (Vec::new(), false);
        loop {
            let (_, message) = self.lane.inbox.last().expect("it was just pushed");
            has_news |= !matches!(message, Message::Alive);
            if is_harmful(message) {
                others.push(self.last_unpacked());
            } else {
                self.take_unpacked(from, header, fresh);
            }
            if !self.unpack(from, &mut rest) {
                return (others, has_news);
            }
        }
    }

    #[inline]
    fn take_held(&mut self, from: Endpoint, frames: Vec<LateFrame>) {
        for LateFrame { header, is_fresh, messages, .. } in frames {
            let is_fresh = is_fresh && header.from_boot == self.lane.links.boot_of(from);
            for message in messages {
                let lane = &mut self.lane;
                match message {
                    Message::Replica { .. } if !is_fresh => {
                        lane.counters.frames_fenced += 1;
                        lane.links.greet(from, lane.now);
                    }
                    Message::Replica { .. } if lane.is_frame_from_the_future() => {
                        lane.counters.frames_from_the_future += 1;
                    }
                    Message::Replica { group, message, incarnations } => {
                        self.groups.receive(lane, from, group, message, &incarnations)
                    }
                    _ => lane.inbox.push((from, message)),
                }
            }
            self.empty_inbox();
        }
    }

    fn take_at_once(&mut self, from: Endpoint, header: &Header, fresh: bool, mut message: Message) {
        let lane = &mut self.lane;
        if let Message::Welcome { mark_id, .. } = message {
            lane.hear_mark_id(from, mark_id);
        }
        match message {
            Message::Replica { .. } if !fresh => {
                lane.counters.frames_fenced += 1;
                lane.links.greet(from, lane.now);
            }
            Message::Reckoning(time) => lane.reckoning.frame_left = Some(time),
            Message::Break(line) => lane.links.hear_of_break(from, header, line),
            Message::Heard { boot, sequence } => {
                if lane.links.is_yet_to_come(boot, sequence) && lane.keeps(Safeguard::FutureFrames)
                {
                    self.recover_above(sequence);
                }
            }
            Message::Replica { .. } | Message::Welcome { .. }
                if lane.is_frame_from_the_future() =>
            {
                lane.counters.frames_from_the_future += 1;
            }
            Message::Hello { challenge, is_urgent } => {
                let (wallets, mark_id) = (lane.config.limits.wallets, lane.referees.mark_id);
                lane.send(from, Message::Welcome { challenge, is_urgent, wallets, mark_id });
                if !fresh {
                    lane.links.greet_with(from, lane.now, is_urgent);
                }
            }
            Message::Welcome { challenge, wallets, .. } => {
                lane.wallets_of.insert(from.node, wallets);
                self.welcomed(from, header, challenge);
            }
            Message::Replica { group, message, incarnations } => {
                self.groups.receive(lane, from, group, message, &incarnations)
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
