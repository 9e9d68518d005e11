//! Places holds that stay open beside the load. Each is of one minor unit, and none is in the history.

use std::sync::mpsc;
use std::time::Instant;

use anyhow::{Context, ensure};
use meridian_client::{Answer, Client, Item};
use meridian_history::{Kind, Operation};
use meridian_model::{Expiry, Few, Leg, Transfer, Verdict};
use meridian_time::Span;

const AT_ONCE: u64 = 8_192;
const LASTING: Expiry = Expiry::After(Span::from_secs(3_600));

pub(super) fn place(client: &Client, count: u64, wallets: u64) -> anyhow::Result<()> {
    let hold = |number: u64| {
        let leg = |number, change| Leg { wallet: number % wallets + 1, change };
        let legs = Few::from_iter([leg(number, -1), leg(number + 1, 1)]);
        let hold = Transfer::try_from(&Operation::new(rand::random(), Kind::Hold(LASTING), legs))?;
        anyhow::Ok(((), Item::Transfer(hold)))
    };
    let (completed, completions) = mpsc::channel();
    let pipeline = client.pipeline(move |done| drop(completed.send(std::mem::take(done))))?;
    let (began, mut sent, mut placed) = (Instant::now(), 0, 0);
    while placed < count {
        let next = count.min(placed + AT_ONCE);
        pipeline.submit(&mut (sent..next).map(hold).collect::<Result<_, _>>()?);
        sent = next;
        for completion in completions.recv()? {
            let answer = completion.result.context("cannot place the open holds")?;
            let is_confirmed =
                matches!(answer, Answer::Transfer(it) if it.verdict == Verdict::Confirmed);
            ensure!(is_confirmed, "the wallets cannot afford so many open holds");
            placed += 1;
        }
    }
    eprintln!("{count} holds are open, after {:.1?}", began.elapsed());
    Ok(())
}
