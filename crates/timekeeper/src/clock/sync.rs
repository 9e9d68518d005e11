//! The clock's background threads: one carries the client's datagrams, one looks up names.

use std::hash::{BuildHasher, RandomState};
use std::mem::discriminant;
use std::os::fd::AsFd;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use meridian_clock::client::{Diagnostics, Doubt};
use meridian_clock::reminders;
use meridian_time::{Monotonic, Reminder, Span};

use super::{Shared, State};
use crate::detour::Kind;
use crate::os::socket::StampedSocket;
use crate::os::worker::Bell;

/// However long the poll period, a counter that stalls or goes back is noticed this soon.
const WAIT_MAX: Span = Span::from_millis(250);
const WAIT_MAX_REMINDING: Span = Span::from_millis(100);
/// A flood of datagrams must not keep requests from leaving, or the lock from being released.
const DATAGRAMS_PER_TURN: usize = 64;
/// Doubts are logged when they change, and looked at this rarely so that flapping makes no noise.
const LOG_PERIOD: Duration = Duration::from_secs(1);

pub(super) fn run(shared: &Shared, mut socket: StampedSocket, bell: &Bell) {
    let mut logged: (Instant, Option<Diagnostics>) = (Instant::now(), None);
    let mut slept_from = None;
    while !bell.stopping() {
        let mut state = shared.lock();
        let now = state.counter();
        if slept_from == Some(now) && state.client.agreed().is_some() {
            // The kernel's timer ran and our counter did not. It would never reach the next poll.
            state.client.resync(now);
        }
        if let Some(next) = state.next_socket.take() {
            (socket, logged.1) = (next, None);
        }
        let answers = exchange(&mut state, &mut socket);
        shared.publish(&state);
        let now = state.counter();
        let mut wait = (state.client.next_deadline() - now).min(WAIT_MAX);
        let news = (logged.0.elapsed() > LOG_PERIOD).then(|| state.client.diagnostics(now));
        drop(state);

        if let Some(reminding) = shared.reminding.get().and_then(|it| it.upgrade()) {
            answers.iter().for_each(|(master, answer)| reminding.hear(master, *answer));
            if let Some((due, masters)) = reminding.reminders(now) {
                remind(&shared.lock(), &socket, &due, &masters);
            }
            wait = wait.min(WAIT_MAX_REMINDING);
        }
        if let Some(news) = news {
            log_changes(logged.1.as_ref(), &news);
            logged = (Instant::now(), Some(news));
        }
        slept_from = bell.wait(Some(socket.as_fd()), wait).then_some(now);
    }
}

/// Each master is asked under a secret shift of the round, which it only echoes. So one master's
/// answer, sent again from another's address, answers no question that was asked.
fn shift_for(master: &str) -> u64 {
    static SECRET: LazyLock<RandomState> = LazyLock::new(RandomState::new);
    SECRET.hash_one(master)
}

fn send(state: &State, socket: &StampedSocket, source: usize, question: &[u8]) {
    state.addresses[source].inspect(|&address| socket.send(question, address));
    if state.silences.is_silent(source)
        && state.silences.answering() < state.strong_quorum
        && let Some(detours) = &state.detours
    {
        detours.ask(&state.sources[source].name, Kind::QuestionOfClock, question);
    }
}

fn remind(state: &State, socket: &StampedSocket, due: &[Reminder], masters: &[String]) {
    for (place, source) in state.sources.iter().enumerate() {
        let all = state.first_reminders.iter().chain(due);
        for &question in all.filter(|_| masters.contains(&source.name)) {
            let round = question.round.wrapping_add(shift_for(&source.name));
            let question = Reminder { round, ..question };
            send(state, socket, place, &reminders::encode_question(question, source.key.as_ref()));
        }
    }
}

/// Returns the answers that are for the [`Reminding`](super::Reminding).
fn exchange(state: &mut State, socket: &mut StampedSocket) -> Vec<(String, Reminder)> {
    let mut answers = vec![];
    while let Some((source, request)) = state.client.poll_transmit(state.counter()) {
        state.silences.note_question(source);
        send(state, socket, source, &request);
    }
    for arrival in std::iter::from_fn(|| socket.receive()).take(DATAGRAMS_PER_TURN) {
        let source = state.addresses.iter().position(|address| *address == Some(arrival.from));
        source.inspect(|&it| state.silences.note_answer(it));
        answers.extend(take(state, source, arrival.bytes(), arrival.at));
    }
    if let Some(detours) = state.detours.clone() {
        for relayed in std::iter::from_fn(|| detours.for_clock.take()).take(DATAGRAMS_PER_TURN) {
            let source =
                state.sources.iter().position(|it| detours.host_of(&it.name) == Some(relayed.from));
            answers.extend(take(state, source, &relayed.bytes, relayed.at));
        }
    }
    answers
}

/// Gives a datagram to the client, or returns it if it answers a reminder. `at` is on the raw counter.
fn take(
    state: &mut State,
    source: Option<usize>,
    datagram: &[u8],
    at: Monotonic,
) -> Option<(String, Reminder)> {
    if let Some(master) = source.map(|place| &state.sources[place])
        && let Some(mut answer) = reminders::decode_answer(datagram, master.key.as_ref())
    {
        answer.round = answer.round.wrapping_sub(shift_for(&master.name));
        return Some((master.name.clone(), answer));
    }
    state.client.receive(source, datagram, state.oscillator.read(at), state.counter());
    None
}

fn log_changes(before: Option<&Diagnostics>, now: &Diagnostics) {
    for (place, source) in now.sources.iter().enumerate() {
        let was = before.and_then(|before| before.sources[place].doubt);
        match source.doubt {
            doubt if doubt.as_ref().map(discriminant) == was.as_ref().map(discriminant) => {}
            Some(doubt) => tracing::warn!("time source {} {doubt}", source.name),
            None => tracing::info!("time source {} is no longer doubted", source.name),
        }
    }
    if now.resyncs > before.map_or(0, |before| before.resyncs) {
        tracing::warn!(resyncs = now.resyncs, "the clock was found wrong and dropped its samples");
    }
    match (before.is_some_and(|before| before.offset != Span::ZERO), now.offset) {
        (true, Span::ZERO) if now.serving => {
            tracing::info!("the masters have absorbed their offset")
        }
        (_, Span::ZERO) | (true, _) => {}
        (false, offset) => {
            tracing::warn!(%offset, "time stepped at the sources, so the masters have booked a step")
        }
    }
    match (before.is_none_or(|before| before.serving), now.serving, now.error_bound) {
        (true, false, Some(bound)) => tracing::warn!(%bound, "the clock is too unsure to serve"),
        (true, false, None) => tracing::warn!("the clock is not synchronised"),
        (false, true, _) => tracing::info!("the clock is serving"),
        _ => {}
    }
}

/// A name may move, or not exist yet. Lookups block, so they stay off the sync thread.
pub(super) fn resolve(shared: &Shared, bell: &Bell) {
    loop {
        bell.wait(None, Span::from_secs(1));
        if bell.stopping() {
            return;
        }
        let state = shared.lock();
        let (sources, heard) = (state.sources.clone(), state.client.diagnostics(state.counter()));
        drop(state);
        for (place, (source, heard)) in sources.iter().zip(heard.sources).enumerate() {
            if heard.doubt == Some(Doubt::Silent)
                && let Ok(address) = source.address.resolve()
            {
                let mut state = shared.lock();
                // The sources may have changed during the lookup.
                if state.sources.get(place).is_some_and(|it| it.address == source.address)
                    && let Err(error) = state.move_source(place, address)
                {
                    tracing::warn!(%error, "no socket can reach time source {}", source.name);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;
    use std::sync::{Arc, mpsc};

    use super::*;
    use crate::{Clock, ClockOptions, Reminding, TimeSource};

    struct Asker(mpsc::Sender<(String, Reminder)>);

    impl Reminding for Asker {
        fn reminders(&self, _: Monotonic) -> Option<(Vec<Reminder>, Vec<String>)> {
            Some((vec![Reminder::default(); 4], vec!["a".into(), "b".into()]))
        }

        fn hear(&self, master: &str, answer: Reminder) {
            let _ = self.0.send((master.into(), answer));
        }
    }

    #[test]
    fn a_source_whose_name_comes_to_have_an_ipv6_address_is_asked_there() {
        let old = UdpSocket::bind("127.0.0.1:0").unwrap();
        let Ok(new) = UdpSocket::bind("[::1]:0") else {
            return eprintln!("SKIPPED: this host has no IPv6");
        };
        let sources = vec![TimeSource::at("a", old.local_addr().unwrap(), None)];
        let clock = Clock::start(ClockOptions::new(sources, 0, WAIT_MAX)).unwrap();
        clock.shared.lock().sources[0] = TimeSource::at("a", new.local_addr().unwrap(), None);
        new.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
        new.recv_from(&mut [0; 128]).expect("no request came");
    }

    #[test]
    fn an_answer_counts_only_for_the_master_that_was_asked() {
        let sockets = ["a", "b"].map(|name| (name, UdpSocket::bind("127.0.0.1:0").unwrap()));
        let sources =
            sockets.iter().map(|it| TimeSource::at(it.0, it.1.local_addr().unwrap(), None));
        let clock = Clock::start(ClockOptions::new(sources.collect(), 0, WAIT_MAX)).unwrap();
        let (sender, heard) = mpsc::channel();
        let asker = Arc::new(Asker(sender));
        clock.carry_reminders_of(Arc::<Asker>::downgrade(&asker));

        let local = crate::bench::LocalMasters::start(1, false).unwrap();
        let relay = UdpSocket::bind("127.0.0.1:0").unwrap();
        let (answer, node) = loop {
            let mut bytes = [0; 512];
            let (length, node) = sockets[0].1.recv_from(&mut bytes).unwrap();
            relay.send_to(&bytes[..length], local.masters[0].address()).unwrap();
            let length = relay.recv(&mut bytes).unwrap();
            let answer = bytes[..length].to_vec();
            if reminders::decode_answer(&answer, None).is_some() {
                break (answer, node);
            }
        };
        for (name, socket) in &sockets {
            socket.send_to(&answer, node).unwrap();
            let (master, question) = heard.recv().unwrap();
            assert_eq!(master, *name);
            assert_eq!(question == Reminder::default(), master == "a");
        }
    }
}
