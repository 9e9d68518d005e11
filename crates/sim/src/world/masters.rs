//! The nodes' traffic with their masters, and the faults of those.

use meridian_clock::master::Status;
use meridian_clock::{Fault, reminders};
use meridian_model::NodeId;
use meridian_time::{Reminder, Span, Timestamp};

use super::{Event, World};
use crate::dice::{Dice, millis};
use crate::timekeeping::masters::{Host, Layout, Masters, Smear};
use crate::{Options, Shape};

pub(super) fn of_shape(shape: &Shape, options: Options, dice: &mut Dice) -> Masters {
    let layout = Layout {
        regions: shape.regions.into(),
        masters: shape.masters(),
        spares: 0,
        liars: shape.liars,
        trusts_disks: shape.limits.trusts_disks,
        source_width: Some(shape.clock_width),
        source_poll: millis(90),
        lan_delay: shape.lan_delay,
        wan_delay: shape.wan_delay,
        mistake: options.mistake(),
    };
    Masters::new(layout, Dice::new(dice.seed()))
}

impl World {
    /// Brought up to the present.
    pub(super) fn masters_now(&mut self) -> &mut Masters {
        self.masters.run_until(self.now);
        self.masters.distances.drain(..).for_each(|(at, by)| self.true_time.note(at, by));
        &mut self.masters
    }

    pub(super) fn master_host(&mut self, region: usize, place: usize) -> &mut Host {
        let host = self.masters.host(region, place);
        &mut self.masters_now().hosts[host]
    }

    pub fn master_status(&mut self, region: usize, place: usize) -> Option<Status> {
        let host = self.masters.host(region, place);
        self.masters_now().status(host)
    }

    /// With no `fault` it is silent.
    pub(super) fn trouble_master(
        &mut self,
        region: usize,
        place: usize,
        fault: Option<Fault>,
        length: Span,
    ) {
        let ends = self.now + length;
        let host = self.master_host(region, place);
        (host.paused_until, host.heals_at) =
            (if fault.is_none() { ends } else { Timestamp::ZERO }, Some(ends));
        self.masters.inject(self.masters.host(region, place), fault.unwrap_or(Fault::Heal));
    }

    pub(super) fn smear_sources(&mut self, region: usize, ppm: i64, length: Span) {
        let smear = Smear { from: self.now, length, ppm };
        (0..self.shape.masters())
            .for_each(|it| self.master_host(region, it).source.smears.push(smear));
    }

    pub(crate) fn has_smeared_sources(&self) -> bool {
        self.masters.hosts.iter().any(|it| !it.source.smears.is_empty())
    }

    /// Its process and its counter both stand still.
    pub(super) fn freeze_master(&mut self, region: usize, place: usize, length: Span) {
        let (raw, ends) = (self.masters_now().raw(), self.now + length);
        let host = self.master_host(region, place);
        host.oscillator.stall(raw, length);
        host.paused_until = host.paused_until.max(ends);
    }

    pub(super) fn restart_master(
        &mut self,
        region: usize,
        place: usize,
        reboots: bool,
        meanwhile: impl FnOnce(&mut Host),
    ) {
        meanwhile(self.master_host(region, place));
        let host = self.masters.host(region, place);
        if reboots {
            self.masters.reboot(host);
        }
        self.masters.start(host);
    }

    pub(super) fn cut_masters(
        &mut self,
        from: &[(usize, usize)],
        to: &[(usize, usize)],
        length: Span,
    ) {
        let until = self.now + length;
        let masters = self.masters_now();
        for (a, b) in from.iter().flat_map(|a| to.iter().map(move |b| (a, b))) {
            masters.cuts.insert((masters.host(a.0, a.1), masters.host(b.0, b.1)), until);
        }
    }

    /// These questions take no time, and get no answer while the node's paths to its masters are slow.
    pub(super) fn remind_masters(&mut self, id: NodeId) {
        let (counter, now) = (self.counter(id), self.now);
        let region = usize::from(self.topology.nodes[usize::from(id)].region);
        self.masters_now();
        let node = &mut self.nodes[usize::from(id)];
        let it = node.process.as_mut().expect("the node is up");
        let questions = it.remembered.reminders(counter);
        for question in questions.into_iter().flatten().filter(|_| now >= node.time_lag.1) {
            let request = reminders::encode_question(question, None);
            for number in 0..self.shape.masters() {
                if let Some(answer) =
                    self.masters.ask(self.masters.host(region, number), &request, id.into())
                {
                    let answer =
                        reminders::decode_answer(&answer, None).expect("it is not damaged");
                    it.remembered.hear(&number.to_string(), answer);
                }
            }
        }
    }

    /// As the command does, in every region.
    pub(super) fn tell_masters_of_write_off(&mut self, epoch: u32) {
        self.masters_now();
        for subject in Reminder::OF_A_WRITE_OFF {
            let question =
                Reminder { id: Reminder::id("", subject), count: epoch.into(), round: 0 };
            let request = reminders::encode_question(question, None);
            for region in 0..self.shape.regions as usize {
                for host in self.masters.of_region(region) {
                    self.masters.ask(host, &request, 0);
                }
            }
        }
    }

    pub(super) fn ask_master(&mut self, node: NodeId, master: usize, question: Vec<u8>) {
        let (mut there, mut back) = (self.lan_delay(), self.lan_delay());
        let (lag, until) = self.nodes[usize::from(node)].time_lag;
        if self.now < until {
            *(if lag < Span::ZERO { &mut back } else { &mut there }) += lag.abs();
        }
        self.schedule_for(node, self.now + there, Event::TimeQuestion { master, question, back });
    }

    pub(super) fn answer_time_question(
        &mut self,
        node: NodeId,
        master: usize,
        question: &[u8],
        mut back: Span,
    ) {
        let weather = self.network.weather(self.now);
        if self.dice.percent(weather.delayed) {
            back += self.dice.up_to(weather.delay);
        }
        let host = self.masters.host(self.topology.nodes[usize::from(node)].region.into(), master);
        let answer = self.masters_now().ask(host, question, node.into());
        if let Some(answer) = answer.filter(|_| !self.dice.percent(weather.lost)) {
            for _ in 0..1 + usize::from(self.dice.percent(weather.repeated)) {
                self.schedule_for(
                    node,
                    self.now + back,
                    Event::Time { master, answer: answer.clone() },
                );
            }
        }
    }
}
