//! What a master says to nodes, to other masters and to plain NTP clients.

use meridian_time::{Interval, Monotonic, Reminder, Span};

use super::absorbing::LEAD_MAX;
use super::{Master, SLEW_PPM, Stage, Status, UNSEEN_MAX};
use crate::estimate::is_narrow;
use crate::message::{Answer, FarReport, Question, Report, Time, Witness};
use crate::ntp::{self, Key, Reject};

use crate::signed::{self, ANSWER, QUESTION};
use crate::{DRIFT_PPM_MAX, Drift, Estimate, reminders};

impl Master {
    /// Takes any datagram that had arrived on its port by `received`, and gives the answer, which must
    /// leave after `now`. `client` is any number that tells clients apart. Only a two-faced liar looks at it.
    pub fn receive(
        &mut self,
        datagram: &[u8],
        client: u64,
        received: Monotonic,
        now: Monotonic,
    ) -> Option<Vec<u8>> {
        let received = received.min(now);
        let answer = if datagram.first() == Some(&ANSWER) {
            self.hear_peer(datagram, received).map(|()| None)
        } else {
            self.answer(datagram, client, received, now).map(Some)
        };
        let answer = answer.inspect_err(|&reject| self.dropped.count(reject)).ok()??;
        self.answered += 1;
        Some(answer)
    }

    fn answer(
        &mut self,
        datagram: &[u8],
        client: u64,
        received: Monotonic,
        now: Monotonic,
    ) -> Result<Vec<u8>, Reject> {
        let key = self.options.key.as_ref();
        if let Some(question) = reminders::decode_question(datagram, key) {
            let is_believed = match Reminder::REVOCATIONS.contains(&question.subject()) {
                true => Some(Key::id_in(datagram)) == self.operator_key_id,
                false => !self.is_revoked(Key::id_in(datagram)),
            };
            let answer =
                if is_believed { self.remember(question) } else { self.counts.tell(question) };
            return Ok(reminders::encode_answer(answer, self.options.key.as_ref()).to_vec());
        }
        let left = (now - self.faults.slow).max(received);
        let said = |at: Monotonic, interval| {
            let it = Estimate { at: now, interval, drift: Drift::UNDER_MASTERS };
            self.faults.distort(it.project(at), client, now)
        };
        if datagram.first() != Some(&QUESTION) {
            let times = self.time(Span::ZERO, now).map(|time| {
                let [a, b] = [received, left].map(|at| said(at, time.interval));
                let bound = a.error_bound().max(b.error_bound());
                (a.middle() - time.offset, b.middle() - time.offset, bound)
            });
            return Ok(ntp::answer(datagram, key, times)?.to_vec());
        }
        let Question { nonce, used_for, asker } = signed::decode(QUESTION, datagram, key)?;
        let time = used_for.and_then(|it| self.time(it, now));
        let time = time.map(|it| it.map(|it| said(left, it)));
        let report = used_for.is_none().then(|| self.report(now).map(|it| said(left, it)));
        let far =
            report.filter(|_| self.all_regions().len() > 1).and_then(|_| self.far_report(now));
        let far = far.map(|it| FarReport { cover: said(left, it.cover), ..it });
        let answer = Answer { nonce, held: left - received, time, report, far };
        let answer = signed::encode(ANSWER, &answer, key);
        match asker {
            Some(it) if it.is_serving => {
                self.hear_node(it.machine, it.clock, Key::id_in(datagram), received)
            }
            Some(it) => self.hear_waiting_node(it, Key::id_in(datagram), received),
            None => {}
        }
        Ok(answer)
    }

    /// By its cluster file, or by the operator's word.
    pub(super) fn is_revoked(&self, key_id: u32) -> bool {
        self.revoked_askers.contains(&key_id) || self.counts.has_revoked(key_id)
    }

    fn remember(&mut self, question: Reminder) -> Reminder {
        let (answer, ceiling) = self.counts.hear(question);
        self.unsaved_count = Some(reminders::record(answer.id, answer.count));
        let lasting = ceiling.unwrap_or(answer);
        let record = reminders::record(lasting.id, lasting.count).1;
        if let Some(place) = lasting.place_on_disk()
            && self.on_disk.insert(place, record) != Some(record)
        {
            self.due_on_disk = Some((place * reminders::RECORD_BYTES, record));
        }
        answer
    }

    /// Its clock, while that is below the ceiling on its disk.
    fn serving_clock(&self, now: Monotonic) -> Option<Interval> {
        self.line?.read(now).filter(|it| it.latest <= self.durable.0)
    }

    pub(super) fn time(&self, used_for: Span, now: Monotonic) -> Option<Time> {
        let clock = self.serving_clock(now)?;
        let interval = self.interval(clock, now);
        let others = self.source.across_offsets(now);

        let across_offsets = others.unwrap_or(interval).hull(interval).hull(clock);
        let (below, above) = self.peers_reach;
        let peers =
            Interval { earliest: interval.earliest - below, latest: interval.latest + above };
        let cover = self.source.cover(used_for, now).unwrap_or(peers);
        let cover = cover.hull(across_offsets.widened(LEAD_MAX.ppm(500_000)));
        let cover = cover.widened(self.far_margin(now));
        Some(Time {
            interval,
            across_offsets,
            cover,
            far: self.far(interval, cover, now),
            offset: self.source.offset,
            has_lost_source: self.faults.lost_reference.is_some()
                || self.options.has_source && self.source.blindness(now).is_none(),
        })
    }

    pub fn status(&self, now: Monotonic) -> Status {
        Status {
            stage: if self.serving_clock(now).is_some() { Stage::Serving } else { self.stage },
            offset: self.source.offset,
            is_absorbing: self.is_absorbing,
            awaits_step: self.source.steps.is_awaited() && self.all_regions().len() > 1,
            is_cut_off: self.order.is_none() && self.all_regions().len() > 1,
            slowed_by: self.carried_wait(),
            has_source: self.source.blindness(now).is_some(),
            ceiling: self.durable.0,
            masters: self.digest_of_our_region(),
        }
    }

    pub(super) fn report(&self, now: Monotonic) -> Report {
        let live = self.live_line(now).and_then(|it| it.read(now));
        let source = self.source.narrow_time(now).map(|it| it.shifted(self.source.offset));
        let witness = self.line.filter(|_| self.is_witness).and_then(|line| {
            let clock = line.read(now)?;
            let unheard = (clock.latest - self.ceiling).max(Span::ZERO);
            let time = if self.options.has_source { source? } else { clock };
            let lag = unheard.ppm(2 * (DRIFT_PPM_MAX + SLEW_PPM));
            let has_watched = self.source.unwatched <= UNSEEN_MAX;
            is_narrow(time).then(|| Witness { time, served_at: self.served_at(), lag, has_watched })
        });
        let proposed = self.proposal.map(|it| it.time).or(self.seconded).map(|it| it.project(now));
        Report {
            status: self.status(now),
            is_live: live.is_some(),
            is_quiet: live.is_none() && now >= self.quiet_from,
            has_served: self.has_served(),
            is_trusted: self.trusts_disks() && self.has_served() && self.host == self.options.host,
            floor: self.floor(),
            restarted: self.durable.1,
            blindness: self.source.blindness(now),
            steps: self.source.steps,
            spread: self.source.spread(),
            time: live.map(|it| self.interval(it, now)).or(proposed),
            witness,
            wish: self.wish.map(|it| it.project(now)),
            retired_regions: self.counts.retired_regions(),
            voters: self.leases.voters_to_tell(),
            strayed: self.strayed,
        }
    }
}
