//! A payer's ordinary unary calls take a short way through a node. No caller can tell, and the limits hold on it.

use std::collections::HashSet;
use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use http_body::Frame;
use http_body_util::{BodyExt, StreamBody};
use meridian_api::{failure_of, pb};
use meridian_cluster::Role;
use meridian_fleet::{PATIENCE, block_on};
use meridian_model::limits::{ADMITTED_BYTES, CALL_BYTES, SHORT_CALL_BYTES};
use meridian_model::{Failure, Invalid, Overload, Refusal};
use prost::Message;
use tonic::body::Body;
use tonic::codegen::{Service, http};
use tonic::transport::Channel;
use tonic::{Code, Status};

use crate::access::{channel, endpoint, token};
use crate::harness::{Cluster, eventually, transfer};
use crate::raw::*;

fn framed(message: impl Message) -> Vec<u8> {
    [&[0][..], &(message.encoded_len() as u32).to_be_bytes(), &message.encode_to_vec()].concat()
}

fn payment(id: u128, payee: u64, amount: i64) -> Vec<u8> {
    framed(pb::Transfer::from(&transfer(id, &[(1, -amount), (payee, amount)])))
}

/// Whether a host that stalls can cause it. A refusal for a limit, or for want of memory, is what these tests look for.
fn comes_of_a_stall(failure: &Failure) -> bool {
    match failure {
        Failure::Refused(Refusal::Overloaded { cause, .. }) => *cause != Overload::Full,
        Failure::Refused(
            Refusal::Clock(_) | Refusal::NoWitness | Refusal::Expired | Refusal::Unavailable,
        ) => true,
        other => *other == Failure::Unknown,
    }
}

/// Returns once the response has begun. Like any caller, it asks again after a stall.
async fn begin(channel: Channel, token: &str, pieces: Vec<Vec<u8>>) -> http::Response<Body> {
    let deadline = Instant::now() + PATIENCE;
    loop {
        let response = try_once(channel.clone(), token, pieces.clone()).await;
        match Status::from_header_map(response.headers()).as_ref().and_then(failure_of) {
            Some(failure) if comes_of_a_stall(&failure) => {
                assert!(Instant::now() < deadline, "a transfer got no outcome: {failure}");
            }
            _ => return response,
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

/// After the first piece of the body the caller hesitates.
async fn try_once(mut channel: Channel, token: &str, pieces: Vec<Vec<u8>>) -> http::Response<Body> {
    let body = stream::iter(pieces).enumerate().then(async |(number, piece)| {
        if number == 1 {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        Ok::<_, Status>(Frame::data(Bytes::from(piece)))
    });
    let request = http::Request::post("/meridian.v1.Ledger/Transfer")
        .header("content-type", "application/grpc")
        .header("authorization", format!("Bearer {token}"))
        .body(Body::new(StreamBody::new(body)));
    std::future::poll_fn(|context| channel.poll_ready(context)).await.unwrap();
    channel.call(request.unwrap()).await.unwrap()
}

async fn finish(response: http::Response<Body>) -> (Code, Option<Failure>, Bytes) {
    let (head, body) = response.into_parts();
    let body = body.collect().await.unwrap();
    let status = Status::from_header_map(body.trailers().unwrap_or(&head.headers)).unwrap();
    (status.code(), failure_of(&status), body.to_bytes())
}

#[test]
fn a_transfer_gets_the_same_answer_whether_it_comes_whole_or_in_pieces() {
    let cluster = Cluster::start();
    cluster.open(2, 10);
    let [payer, auditor] = [Role::Payer, Role::Auditor].map(|role| token(&cluster, role));
    block_on(async {
        let channel = channel(&cluster).await;
        let ask = async |token, pieces| finish(begin(channel.clone(), token, pieces).await).await;
        let mut answers = Vec::new();
        let no_id = framed(pb::Transfer::default());
        for body in [payment(1, 2, 3), payment(1, 2, 4), payment(2, 2, 99), payment(3, 9, 1), no_id]
        {
            let whole = ask(&payer, vec![body.clone()]).await;
            assert_eq!(whole, ask(&payer, body.chunks(3).map(Vec::from).collect()).await);
            answers.push(whole);
        }
        assert_eq!(answers[1].2, framed(pb::TransferReply::CONFLICT));
        assert_eq!(answers[3].1, Some(Invalid::UnknownWallet { wallet: 9 }.into()));
        assert_eq!((answers[2].0, answers[4].0), (Code::Ok, Code::InvalidArgument));
        // Each call is judged by its own token, whoever opened the connection.
        assert_eq!(ask(&auditor, vec![payment(4, 2, 1)]).await.0, Code::PermissionDenied);
        assert_eq!(ask("wrong", vec![payment(5, 2, 1)]).await.0, Code::Unauthenticated);
    });
    assert_eq!(cluster.balances(&[1, 2]), [7, 13]);
}

/// What node0 charges the payer's token.
fn charged(cluster: &Cluster) -> usize {
    let mut scrape = TcpStream::connect(cluster.fleet.cluster().nodes[0].http.to_string()).unwrap();
    let (token, mut page) = (token(cluster, Role::Auditor), String::new());
    write!(scrape, "GET /metrics HTTP/1.0\r\nAuthorization: Bearer {token}\r\n\r\n").unwrap();
    scrape.read_to_string(&mut page).unwrap();
    let line =
        page.lines().find_map(|it| it.strip_prefix("meridian_token_bytes{token=\"payer\"} "));
    line.unwrap().parse().unwrap()
}

#[test]
fn short_calls_are_charged_less_but_until_their_answers_are_read_or_cancelled() {
    assert_charged_as_short(false);
}

/// Of calls that begin together, a client sends all the headers first.
#[test]
fn short_calls_that_begin_together_are_charged_as_short_calls() {
    assert_charged_as_short(true);
}

fn assert_charged_as_short(begin_together: bool) {
    const CALLS: usize = 300;
    let cluster = Cluster::start();
    cluster.open(2, 1_000);
    let payer = token(&cluster, Role::Payer);
    // All on one thread, so that a lone call leaves in one piece.
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let (_channel, mut unread) = runtime.block_on(async {
        let channel = endpoint(&cluster).initial_stream_window_size(4).connect().await.unwrap();
        let call = |id| begin(channel.clone(), &payer, vec![payment(id as u128, 2, 1)]);
        let unread = match begin_together {
            true => join_all((0..CALLS).map(call)).await,
            false => stream::iter(0..CALLS).then(call).collect().await,
        };
        (channel.clone(), unread)
    });
    let bytes = charged(&cluster);
    assert!((CALLS * SHORT_CALL_BYTES..CALLS * CALL_BYTES / 2).contains(&bytes), "{bytes}");

    unread.truncate(CALLS / 2);
    let read = runtime.block_on(join_all(unread.into_iter().map(finish)));
    assert_eq!(read.iter().find(|answer| answer.0 != Code::Ok), None);
    // A connection that has been closed is charged nothing.
    let open_and_idle = 1..CALLS * SHORT_CALL_BYTES / 4;
    eventually("the memory is given back", || open_and_idle.contains(&charged(&cluster)));
    assert_eq!(cluster.balances(&[2]), [1_000 + CALLS as i64]);
}

/// Sends a payment in one piece with its headers, or after them and a wait. Returns whether it was
/// answered with a message, as every outcome is.
fn pay_by_hand(cluster: &Cluster, id: u128, header: Vec<u8>, wait: Option<Duration>) -> bool {
    let mut raw = Raw::connect(cluster, 65_535);
    // A stranger's call is begun before its message is read.
    raw.begin(1, &head(cluster, Role::Payer, EXCHANGE)).and_then(|()| raw.settle()).unwrap();
    let head = [head(cluster, Role::Payer, TRANSFER), header].concat();
    let mut unsent = frame(HEADERS, END_HEADERS, 3, &head);
    if let Some(wait) = wait {
        raw.send(&std::mem::take(&mut unsent)).and_then(|()| raw.settle()).unwrap();
        std::thread::sleep(wait);
    }
    raw.send(&[unsent, frame(DATA, END_STREAM, 3, &payment(id, 2, 1))].concat()).unwrap();
    if !raw.ended.contains(&3) {
        raw.wait_for(|it| (it.kind, it.stream) == (HEADERS, 3) && it.flags & END_STREAM != 0)
            .unwrap();
    }
    raw.answered.contains(&3)
}

#[test]
fn a_deadline_runs_from_the_headers_however_late_the_message_comes() {
    let cluster = Cluster::start();
    cluster.open(2, 10);
    let pay = |id, timeout| {
        let wait = Duration::from_millis(600);
        pay_by_hand(&cluster, id, crate::raw::header("grpc-timeout", timeout), Some(wait))
    };
    assert!(!pay(1, "500m"));
    eventually("one that has time left is paid", || pay(2, "1H"));
    assert_eq!(cluster.balances(&[1, 2]), [9, 11]);
}

#[test]
fn an_encoding_that_the_node_lacks_is_refused_on_both_ways() {
    let cluster = Cluster::start();
    cluster.open(2, 10);
    for (id, wait) in [(1, None), (2, Some(Duration::ZERO))] {
        let pay =
            |id, name| pay_by_hand(&cluster, id, crate::raw::header("grpc-encoding", name), wait);
        assert!(!pay(10 + id, "gzip"));
        eventually("one that is not encoded is paid", || pay(id, "identity"));
    }
    assert_eq!(cluster.balances(&[1, 2]), [8, 12]);
}

#[test]
fn callers_that_leave_with_calls_under_way_end_no_node_and_leave_no_memory() {
    let cluster = Cluster::start();
    cluster.open(2, 10);
    let (head, payment) = (head(&cluster, Role::Payer, TRANSFER), payment(1, 2, 1));
    // Whole calls, unfinished ones and cancelled ones.
    let call = |stream: u32| {
        let begin = frame(HEADERS, END_HEADERS, stream, &head);
        let (whole, cancel) =
            (frame(DATA, END_STREAM, stream, &payment), frame(RST_STREAM, 0, stream, &CANCEL));
        match stream / 2 % 50 {
            0 => [begin, whole, cancel].concat(),
            1..10 => [begin, frame(DATA, 0, stream, &payment[..9])].concat(),
            _ => [begin, whole].concat(),
        }
    };
    let calls: Vec<_> = streams(500).flat_map(call).collect();
    let come_and_go = |callers: u32| {
        for caller in 0..callers {
            // Half of them give the answers no room.
            let mut raw = Raw::connect(&cluster, caller % 2 * 65_535);
            raw.send(&calls).and_then(|()| raw.settle()).unwrap();
            if caller % 20 == 1 {
                cancel_behind_a_full_window(&cluster, &mut raw, 1_001, 2_000).unwrap();
            }
        }
        eventually("their calls have ended", || charged(&cluster) == 0);
        resident(&cluster)
    };
    let (before, after) = (come_and_go(40), come_and_go(200));
    // A connection that stayed in memory would keep over half a MiB.
    assert!(after < before + (48 << 20), "{before} bytes became {after}");
    assert_eq!((cluster.balances(&[1, 2]), cluster.fleet.missing()), (vec![9, 11], vec![]));
}

/// Makes calls from that stream on, whose answers fill the connection's window, and cancels them.
fn cancel_behind_a_full_window(
    cluster: &Cluster,
    raw: &mut Raw,
    first: u32,
    count: u32,
) -> io::Result<()> {
    let head = head(cluster, Role::Payer, "/meridian.v1.Ledger/Routes");
    let streams = || streams(count).map(|stream| first - 1 + stream);
    let call = |stream| {
        [frame(HEADERS, END_HEADERS, stream, &head), frame(DATA, END_STREAM, stream, &message(&[]))]
    };
    raw.send(&streams().flat_map(call).flatten().collect::<Vec<_>>())?;
    let mut unanswered: HashSet<_> = streams().collect();
    raw.wait_for(|it| {
        it.kind == HEADERS && unanswered.remove(&it.stream) && unanswered.is_empty()
    })?;
    raw.send(&streams().flat_map(|it| frame(RST_STREAM, 0, it, &CANCEL)).collect::<Vec<_>>())?;
    raw.settle().and_then(|()| raw.send(&frame(WINDOW_UPDATE, 0, 0, &1u32.to_be_bytes())))?;
    raw.settle()
}

#[test]
fn a_connection_is_closed_before_its_cancelled_calls_leave_it_no_memory() {
    let cluster = Cluster::start();
    let mut raw = Raw::connect(&cluster, 65_535);
    for round in 0..120 {
        if cancel_behind_a_full_window(&cluster, &mut raw, 1 + 1_000 * round, 500).is_err() {
            assert!(metric(&cluster, "over_limit_total{limit=\"connection_memory\"}") > 0);
            break;
        }
        let bytes = charged(&cluster);
        assert!(bytes < ADMITTED_BYTES / 3 * 2, "an idle connection is charged {bytes} bytes");
    }
    drop(raw);
    eventually("the memory is given back", || charged(&cluster) == 0);
    assert!(cluster.fleet.missing().is_empty());
}
