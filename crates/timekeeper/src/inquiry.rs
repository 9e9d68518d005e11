//! Asks some processes one question each, over UDP.

use std::io;
use std::time::{Duration, Instant};

use meridian_cluster::Address;

use crate::clock::socket_for;
use crate::os;

const ASK_FOR: Duration = Duration::from_millis(300);
const RESEND_AFTER: Duration = Duration::from_millis(10);

/// What each process at `addresses` says, if it answers soon. For the one at a place in that list,
/// `question` makes a datagram from a nonce, and `answer` gives the nonce that a datagram echoes.
pub fn ask<T>(
    addresses: &[Address],
    question: impl Fn(usize, u64) -> Vec<u8>,
    answer: impl Fn(usize, &[u8]) -> Option<(u64, T)>,
) -> io::Result<Vec<Option<T>>> {
    ask_until(addresses, question, answer, ASK_FOR, |it| it.iter().all(Option::is_some))
}

/// The same, until the answers so far are enough.
pub fn ask_until<T>(
    addresses: &[Address],
    question: impl Fn(usize, u64) -> Vec<u8>,
    answer: impl Fn(usize, &[u8]) -> Option<(u64, T)>,
    patience: Duration,
    is_enough: impl Fn(&[Option<T>]) -> bool,
) -> io::Result<Vec<Option<T>>> {
    let addresses: Vec<_> = addresses.iter().map(|address| address.resolve().ok()).collect();
    let mut socket = socket_for(&addresses)?;
    let nonces: Vec<_> = addresses.iter().map(|_| os::random()).collect();
    let mut answers: Vec<_> = addresses.iter().map(|_| None).collect();
    let began = Instant::now();
    while !is_enough(&answers) && began.elapsed() < patience {
        for place in (0..answers.len()).filter(|&place| answers[place].is_none()) {
            addresses[place].inspect(|&to| socket.send(&question(place, nonces[place]), to));
        }
        std::thread::sleep(RESEND_AFTER);
        while let Some(arrival) = socket.receive() {
            if let Some(place) = addresses.iter().position(|&it| it == Some(arrival.from))
                && let Some((echo, said)) = answer(place, arrival.bytes())
                && echo == nonces[place]
            {
                answers[place] = Some(said);
            }
        }
    }
    Ok(answers)
}
