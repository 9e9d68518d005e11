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
            // A successor may have the address of a retired master. The nonce tells them apart.
            for place in (0..answers.len()).filter(|&it| addresses[it] == Some(arrival.from)) {
                if let Some((echo, said)) = answer(place, arrival.bytes())
                    && echo == nonces[place]
                {
                    answers[place] = Some(said);
                }
            }
        }
    }
    Ok(answers)
}

#[test]
fn the_later_of_two_processes_with_one_address_is_heard() {
    let server = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    let address: Address = server.local_addr().unwrap().to_string().parse().unwrap();
    std::thread::spawn(move || {
        let mut question = [0; 9];
        while let Ok((_, from)) = server.recv_from(&mut question) {
            if question[0] == 1 {
                server.send_to(&question[1..], from).unwrap();
            }
        }
    });
    let question = |place, nonce: u64| [&[place as u8][..], &nonce.to_le_bytes()].concat();
    let answer = |_, said: &[u8]| Some((u64::from_le_bytes(said.try_into().ok()?), ()));
    let (both, patience) = ([address.clone(), address], Duration::from_secs(20));
    let answers = ask_until(&both, question, answer, patience, |it| it[1].is_some());
    assert_eq!(answers.unwrap(), [None, Some(())]);
}
