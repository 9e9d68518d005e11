//! Machines with their counters and disks, the clock's processes on them, and the network between.
//!
//! As in a real deployment the processes share hosts, so a wrong counter misleads a reference, a
//! master and a node together.

use meridian_clock::reference::{
    self, Destination, MASTER_POLL, Reference, State, Status, TICK, WRONG_MAX,
};
use meridian_clock::{
    Client, ClientOptions, DRIFT_PPM_MAX, Drift, Fault, Master, Moment, Oscillator, Role,
    SourceOptions,
};
use meridian_time::{Generation, Interval, LineId, Monotonic, Span, Timestamp};

use super::SYSTEM_CLOCK_ERROR_MAX;
use crate::dice::{Dice, micros, millis, secs};
use crate::world::{Queue, START};
use crate::{Options, Safeguard};

/// The first machines have a reference each, and the first five a master. All of them have a node.
pub const REFERENCES: usize = reference::COUNT;
pub const MASTERS: usize = 5;
pub const MACHINES: usize = 6;
/// One more machine, on which a copy of a reference may be started.
pub const SPARE: usize = MACHINES;
const LIARS: usize = 2;
const POLL: Span = millis(100);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Port {
    Reference,
    /// Where a master answers, and where its own clock asks from.
    Master,
    MastersClock,
    Node,
}

enum Event {
    Datagram {
        from: (usize, Port),
        to: Port,
        bytes: Vec<u8>,
    },
    /// These two are void if the machine has crashed since.
    Tick {
        life: u32,
    },
    Written {
        life: u32,
        state: Box<State>,
    },
}

#[derive(Default)]
struct Processes {
    reference: Option<Reference>,
    master: Option<(Client, Master)>,
    node: Option<Client>,
}

#[derive(Default)]
pub struct Machine {
    pub oscillator: Oscillator,
    pub healthy_drift_ppb: i64,
    pub system_clock_error: Span,
    /// What its host reports.
    pub generation: Generation,
    pub disk: State,
    pub disk_delay: Span,
    pub disk_is_dead: bool,
    pub paused_until: Timestamp,
    /// What befalls the reference alone, as if it had a host of its own.
    pub reference_oscillator: Oscillator,
    pub reference_paused_until: Timestamp,
    pub master_is_silent: bool,
    /// Added to all that it sends, and to what it sends to each machine.
    pub lag: Span,
    pub lag_to: [Span; MACHINES + 1],
    /// The machines that hear nothing from it, as bits.
    pub cut_from: u8,
    write_ends: Timestamp,
    life: u32,
    running: Option<Processes>,
}

pub struct Snapshot {
    oscillator: Oscillator,
    disk: State,
    taken: Timestamp,
}

pub struct Hosts {
    pub now: Timestamp,
    pub machines: [Machine; MACHINES + 1],
    pub lost_percent: u32,
    /// Which reference the spare machine is a copy of. It has that one's address for all who are cut
    /// from the original.
    pub copy_of: Option<usize>,
    newest_generation: Generation,
    lan_delay: Span,
    queue: Queue<(usize, Event)>,
    dice: Dice,
    options: Options,
}

impl Hosts {
    /// A new cluster, with leave to create time.
    pub fn new(mut dice: Dice, options: Options) -> Self {
        let mut hosts = Self {
            now: START,
            machines: Default::default(),
            lost_percent: 0,
            copy_of: None,
            newest_generation: Generation::default(),
            lan_delay: dice.scaled(micros(5), micros(300)),
            queue: Queue::default(),
            dice,
            options,
        };
        (0..=SPARE).for_each(|machine| hosts.reboot(machine));
        hosts.heal();
        let founder = hosts.dice.below(REFERENCES);
        hosts.reference_on(founder).expect("it was started").create();
        hosts
    }

    pub fn elapsed(&self) -> Span {
        self.now - START
    }

    pub fn raw(&self) -> Monotonic {
        Monotonic::ZERO + self.elapsed()
    }

    fn counter(&self, machine: usize) -> Monotonic {
        self.machines[machine].oscillator.read(self.raw())
    }

    fn references_counter(&self, machine: usize) -> Monotonic {
        let gained = self.machines[machine].reference_oscillator.read(self.raw()) - self.raw();
        self.counter(machine) + gained
    }

    fn reference_on(&mut self, machine: usize) -> Option<&mut Reference> {
        self.machines[machine].running.as_mut()?.reference.as_mut()
    }

    pub fn narrate(&self, what: std::fmt::Arguments) {
        if self.options.trace > 0 {
            eprintln!("time {:>14}  {what}", self.elapsed().to_string());
        }
    }

    pub fn crash(&mut self, machine: usize) {
        let machine = &mut self.machines[machine];
        (machine.running, machine.life, machine.write_ends) = (None, machine.life + 1, self.now);
    }

    /// The machine is down, and has a new counter and system clock when it starts.
    pub fn reboot(&mut self, machine: usize) {
        self.crash(machine);
        self.wander(machine);
        let (counter, error) =
            (self.counter(machine), self.dice.scaled(millis(1), SYSTEM_CLOCK_ERROR_MAX));
        let machine = &mut self.machines[machine];
        machine.oscillator.jump(Monotonic::ZERO + self.dice.up_to(secs(200)) - counter);
        machine.system_clock_error = self.dice.either_way(error);
        machine.disk = machine.disk.clone().in_new_boot();
    }

    pub fn snapshot(&self, machine: usize) -> Snapshot {
        let Machine { oscillator, disk, .. } = &self.machines[machine];
        Snapshot { oscillator: *oscillator, disk: disk.clone(), taken: self.now }
    }

    /// The machine goes on from `snapshot`, in the same boot. Its processes see the new generation before they
    /// send anything, and exit. So it is down, and all that is left of their memory is the counter.
    pub fn restore(&mut self, machine: usize, snapshot: &Snapshot) {
        self.crash(machine);
        self.newest_generation = self.newest_generation.next();
        let machine = &mut self.machines[machine];
        (machine.oscillator, machine.disk) = (snapshot.oscillator, snapshot.disk.clone());
        machine.oscillator.jump(snapshot.taken - self.now);
        machine.generation = self.newest_generation;
    }

    /// The counter takes another rate within the assumptions, usually at their edge.
    pub fn wander(&mut self, machine: usize) {
        let (most, raw) = (DRIFT_PPM_MAX * 1_000, self.raw());
        let anywhere = self.dice.between(-most, most);
        let machine = &mut self.machines[machine];
        machine.healthy_drift_ppb = self.dice.pick(&[-most, anywhere, most]);
        machine.oscillator.set_drift(raw, machine.healthy_drift_ppb);
    }

    pub fn start(&mut self, machine: usize) {
        if self.machines[machine].running.is_some() {
            return;
        }
        let (now, without) = (self.counter(machine), self.options.without);
        let mut running =
            Processes { reference: self.new_reference(machine), ..Processes::default() };
        if machine < MASTERS {
            let wrong = if without == Some(Safeguard::ReferenceVote) { 0 } else { WRONG_MAX };
            let options = self.client(REFERENCES, wrong, MASTER_POLL);
            let clock = Client::new(ClientOptions { role: Role::Master, ..options }, now);
            running.master = Some((clock, Master::new(None)));
        }
        if machine < MACHINES {
            let options = self.client(MASTERS, LIARS, POLL);
            let options = ClientOptions { role: Role::Node, has_own_masters: true, ..options };
            running.node = Some(Client::new(options, now));
        }
        self.machines[machine].running = Some(running);
        let (at, life) = (self.now + self.dice.up_to(TICK), self.machines[machine].life);
        self.queue.push(at, (machine, Event::Tick { life }));
    }

    fn new_reference(&mut self, machine: usize) -> Option<Reference> {
        let place = if machine == SPARE { self.copy_of } else { Some(machine) };
        let place = place.filter(|&place| place < REFERENCES)?;
        let (masters, seed) = (Some(self.client(MASTERS, LIARS, POLL)), self.dice.seed());
        let generation = self.machines[machine].generation;
        let options = reference::Options { place, key: None, masters, seed, generation };
        let saved = self.machines[machine].disk.clone();
        let mut reference = Reference::new(options, saved, self.references_counter(machine));
        if let Some(Safeguard::Reference(safeguard)) = self.options.without {
            reference.remove_safeguard(safeguard);
        }
        Some(reference)
    }

    pub fn is_up(&self, machine: usize) -> bool {
        self.machines[machine].running.is_some()
    }

    /// The machine's other processes run on.
    pub fn restart_reference(&mut self, machine: usize) {
        let others = self.machines[machine].running.take().expect("it is up");
        self.crash(machine);
        self.start(machine);
        let running = self.machines[machine].running.as_mut().expect("it was started");
        (running.master, running.node) = (others.master, others.node);
    }

    fn client(&mut self, sources: usize, liars: usize, poll: Span) -> ClientOptions {
        let sources = vec![SourceOptions { name: String::new(), key: None }; sources];
        let drift = match self.options.without {
            Some(Safeguard::DriftMargin) => Drift::UNDER_SERVERS,
            _ => Drift::UNDER_REFERENCES,
        };
        ClientOptions { drift, ..ClientOptions::new(sources, liars, poll, self.dice.seed()) }
    }

    pub fn inject(&mut self, master: usize, fault: Fault) {
        let now = self.counter(master);
        let running = self.machines[master].running.as_mut();
        running
            .and_then(|it| it.master.as_mut())
            .into_iter()
            .for_each(|it| it.1.inject(fault, now));
    }

    /// Ends every fault, and starts what is down.
    pub fn heal(&mut self) {
        self.narrate(format_args!("all faults end"));
        self.crash(SPARE);
        (self.copy_of, self.lost_percent) = (None, 0);
        for index in 0..MACHINES {
            let raw = self.raw();
            let machine = &mut self.machines[index];
            machine.oscillator.heal(raw);
            machine.oscillator.set_drift(raw, machine.healthy_drift_ppb);
            (machine.cut_from, machine.lag, machine.disk_delay) = (0, Span::ZERO, millis(2));
            machine.reference_oscillator.heal(raw);
            (machine.disk_is_dead, machine.master_is_silent) = (false, false);
            machine.lag_to = Default::default();
            self.start(index);
            self.inject(index, Fault::Heal);
        }
    }

    pub fn longest_round_trip(&self) -> Span {
        let lags = self.machines.iter().flat_map(|it| it.lag_to.map(|lag| lag + it.lag));
        (self.lan_delay * 2 + lags.max().unwrap_or_default()) * 2
    }

    pub fn statuses(&self) -> [Option<Status>; REFERENCES] {
        std::array::from_fn(|machine| {
            let now = self.references_counter(machine);
            Some(self.machines[machine].running.as_ref()?.reference.as_ref()?.status(now, now))
        })
    }

    /// The time on that reference's line, if it has drawn one.
    pub fn line(&self, place: usize) -> Option<Timestamp> {
        let reference = self.machines[place].running.as_ref()?.reference.as_ref()?;
        let now = self.references_counter(place);
        let Status { pledge, cold, .. } = reference.status(now, now);
        pledge.filter(|&(to, _)| usize::from(to) == place && !cold)?;
        Some(reference.state().origin()? + (now - Monotonic::ZERO))
    }

    pub fn active(&self) -> Vec<usize> {
        let statuses = self.statuses().into_iter().flatten();
        statuses.filter(|it| it.active).map(|it| it.place.into()).collect()
    }

    pub fn era(&self) -> u32 {
        self.statuses().iter().flatten().map(|it| it.era).max().unwrap_or(0)
    }

    pub fn disks_keep_up(&self) -> bool {
        self.machines.iter().all(|machine| machine.write_ends < self.now + TICK)
    }

    /// The machines whose node is down or refuses.
    pub fn refusing(&self) -> impl Iterator<Item = usize> {
        (0..MACHINES).filter(|&machine| {
            let node = self.machines[machine].running.as_ref().and_then(|it| it.node.as_ref());
            node.is_none_or(|node| node.read(self.counter(machine)).is_err())
        })
    }

    /// What that machine's node takes its line for, if it is up.
    pub fn line_id(&self, machine: usize) -> Option<LineId> {
        self.machines[machine].running.as_ref()?.node.as_ref()?.run().line_id
    }

    /// What each process would say of the time now, with its kind and machine.
    pub fn readings(&self) -> Vec<((&'static str, usize), Interval)> {
        let mut readings = Vec::with_capacity(3 * MACHINES);
        for (index, machine) in self.machines.iter().enumerate() {
            let (Some(running), now) = (&machine.running, self.counter(index)) else { continue };
            let its_now = self.references_counter(index);
            let served = running.reference.as_ref().and_then(|it| it.served(its_now));
            readings
                .extend(served.and_then(|it| Some((("reference", index), it.read(its_now).ok()?))));
            let estimates = [
                ("master", running.master.as_ref().and_then(|it| it.0.estimate())),
                ("node", running.node.as_ref().and_then(Client::estimate)),
            ];
            let read = |(kind, it): (_, Option<meridian_clock::Estimate>)| {
                Some(((kind, index), it?.read(now).ok()?))
            };
            readings.extend(estimates.into_iter().filter_map(read));
        }
        readings
    }

    pub fn run_until(&mut self, until: Timestamp) {
        while let Some((at, (machine, event))) = self.queue.pop(until) {
            self.now = at;
            let host = &self.machines[machine];
            let is_references = matches!(event, Event::Datagram { to: Port::Reference, .. });
            let also = if is_references { host.reference_paused_until } else { at };
            match host.paused_until.max(also) {
                wakes if wakes > at => self.queue.push(wakes, (machine, event)),
                _ => self.handle(machine, event),
            }
        }
        self.now = until;
    }

    fn handle(&mut self, index: usize, event: Event) {
        let (now, references_now) = (self.counter(index), self.references_counter(index));
        let machine = &mut self.machines[index];
        let Some(running) = &mut machine.running else { return };
        let mut out = Vec::new();
        match event {
            Event::Tick { life } | Event::Written { life, .. } if life != machine.life => return,
            Event::Tick { life } => {
                self.queue.push(self.now + TICK, (index, Event::Tick { life }));
                if machine.reference_paused_until <= self.now {
                    let system_time = self.now + machine.system_clock_error;
                    running.tick_reference(references_now, system_time, &mut out);
                }
                running.tick_clocks(now, &mut out);
            }
            Event::Written { state, .. } => {
                running.reference.as_mut().expect("it wrote").saved(&state);
                machine.disk = *state;
            }
            Event::Datagram { to: Port::Master, .. } if machine.master_is_silent => return,
            Event::Datagram { from: (from, port), to, bytes } => {
                let now = if to == Port::Reference { references_now } else { now };
                let place = if from == SPARE { self.copy_of.unwrap_or(SPARE) } else { from };
                let answer = running.receive((place, port), to, &bytes, now);
                out.extend(answer.map(|answer| (to, (from, port), answer)));
            }
        }
        let can_write = machine.write_ends <= self.now && !machine.disk_is_dead;
        let writer = running.reference.as_mut().filter(|_| can_write);
        if let Some(state) = writer.and_then(Reference::unsaved) {
            machine.write_ends = self.now + self.dice.up_to(machine.disk_delay) + Span::NANOSECOND;
            // A write may be on the disk well before the process hears so.
            if self.dice.percent(30) {
                machine.disk = state.clone();
            }
            let written = Event::Written { life: machine.life, state: Box::new(state) };
            self.queue.push(machine.write_ends, (index, written));
        }
        out.into_iter().for_each(|(port, to, bytes)| self.send((index, port), to, bytes));
    }

    fn send(&mut self, from: (usize, Port), (mut machine, to): (usize, Port), bytes: Vec<u8>) {
        let sender = &self.machines[from.0];
        let is_cut = |machine: usize| sender.cut_from & (1 << machine) != 0;
        if to == Port::Reference && self.copy_of == Some(machine) && is_cut(machine) {
            machine = SPARE;
        }
        if !is_cut(machine) && !self.dice.percent(self.lost_percent) {
            let at = self.now
                + sender.lag
                + sender.lag_to[machine]
                + self.lan_delay
                + self.dice.up_to(self.lan_delay);
            self.queue.push(at, (machine, Event::Datagram { from, to, bytes }));
        }
    }
}

/// From which port, to which machine and port.
type Outgoing = (Port, (usize, Port), Vec<u8>);

impl Processes {
    fn tick_reference(&mut self, now: Monotonic, system_time: Timestamp, out: &mut Vec<Outgoing>) {
        if let Some(reference) = &mut self.reference {
            reference.tick(now, system_time);
            while let Some((to, bytes)) = reference.poll_transmit(now) {
                let to = match to {
                    Destination::Reference(machine) => (machine, Port::Reference),
                    Destination::Master(machine) => (machine, Port::Master),
                };
                out.push((Port::Reference, to, bytes));
            }
        }
    }

    fn tick_clocks(&mut self, now: Monotonic, out: &mut Vec<Outgoing>) {
        let clocks = [
            (self.master.as_mut().map(|it| &mut it.0), Port::MastersClock, Port::Reference),
            (self.node.as_mut(), Port::Node, Port::Master),
        ];
        for (mut clock, from, to) in clocks {
            while let Some((machine, request)) = clock.as_mut().and_then(|it| it.poll_transmit(now))
            {
                out.push((from, (machine, to), request.to_vec()));
            }
        }
    }

    fn receive(
        &mut self,
        (from, port): (usize, Port),
        to: Port,
        bytes: &[u8],
        now: Monotonic,
    ) -> Option<Vec<u8>> {
        let clock = match to {
            Port::Reference => {
                let master = (port == Port::Master).then_some(from);
                return self.reference.as_mut()?.receive(master, bytes, now, now);
            }
            Port::Master => {
                let (clock, master) = self.master.as_mut()?;
                let (estimate, line_id) = (clock.estimate(), clock.run().line_id);
                let moment = Moment {
                    received: now,
                    now,
                    estimate,
                    line_id,
                    leap: meridian_clock::ntp::LEAP_NONE,
                    source_stratum: 0,
                };
                return master.answer(bytes, from as u64, moment).map(|answer| answer.to_vec());
            }
            Port::MastersClock => &mut self.master.as_mut()?.0,
            Port::Node => self.node.as_mut()?,
        };
        clock.receive(Some(from), bytes, now, now);
        None
    }
}
