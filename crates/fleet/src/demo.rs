//! A cluster meets the three failures that Meridian was built for, while money moves.

use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use meridian_client::{Client, Options};
use meridian_model::{Leg, NodeId, ReadAt, Terms, Transfer, Verdict, WalletId};
use meridian_time::{Span, Timestamp};
use meridian_timekeeper::cluster::inject;
use meridian_timekeeper::{Fault, Lie};

use crate::fleet::PATIENCE;
use crate::{Findings, Fleet, Goal, Load, Surveyor, Traffic, Workload, block_on};

const LOAD_WALLETS: u64 = 10_000;
const LOAD_SECONDS: u32 = 15;
const OPENING_BALANCE: i64 = 100;
const PRICE: i64 = 25;
const FREEZE: Span = Span::from_secs(3);

/// Alice pays Bob once in each failure. Their wallets are apart from those of the load.
struct Demo<'a> {
    fleet: &'a mut Fleet,
    surveyor: Surveyor,
    client: Client,
    alice: WalletId,
    bob: WalletId,
    paid: i64,
}

/// Tells what happens on stderr. `fleet` must be new and serving.
pub fn demo(fleet: &mut Fleet, rate: u32) -> Result<Findings> {
    let (cluster, alice) = (fleet.cluster(), LOAD_WALLETS + 1);
    let group_of = |wallet| cluster.sharding().group_of(wallet);
    let bob = (alice..).find(|&it| group_of(it) != group_of(alice)).expect("there are many groups");
    let client = Client::new(cluster, Options { deadline: PATIENCE, ..Options::default() })?;
    let terms =
        Terms { currency: "GBP".parse()?, opening_balance: OPENING_BALANCE, overdraft_limit: 0 };
    block_on(client.open_wallets(terms, &[alice..=alice, bob..=bob], drop))?;

    let load = Load {
        workload: Workload::Peak,
        wallets: LOAD_WALLETS,
        rate,
        seconds: LOAD_SECONDS,
        seed: rand::random(),
    };
    let traffic = Traffic::start(fleet, load)?;
    eprintln!(
        "{rate} transfers a second now run between {LOAD_WALLETS} wallets, with every answer"
    );
    eprintln!("recorded. Alice and Bob have {OPENING_BALANCE} each, on different shards.");
    let mut demo = Demo { surveyor: Surveyor::new(cluster)?, fleet, client, alice, bob, paid: 0 };
    demo.pay()?;
    demo.bad_masters()?;
    demo.frozen_leader()?;
    demo.killed_node()?;
    eprintln!("\nWhen the load ends, its whole record is replayed against the promises.");
    traffic.finish()
}

fn date(timestamp: Timestamp) -> humantime::Rfc3339Timestamp {
    humantime::format_rfc3339_micros(UNIX_EPOCH + (timestamp - Timestamp::ZERO).to_duration())
}

impl Demo<'_> {
    fn bad_masters(&mut self) -> Result<()> {
        eprintln!("\n1. One time master loses its GPS signal, and another lies by 5 ms.");
        let cluster = self.fleet.cluster().clone();
        let [unlocked, liar] = [0, 1].map(|index| &cluster.masters[index].name);
        inject(&cluster, unlocked, Fault::LoseReference(Span::from_millis(30)))?;
        inject(&cluster, liar, Fault::Lie(Lie::Offset(Span::from_millis(5))))?;
        // Long enough for the masters' honest samples to age out.
        std::thread::sleep(Duration::from_secs(2));
        let status = block_on(self.client.status(0, false))?;
        for master in status.masters.iter().filter(|master| master.doubted) {
            eprintln!("   {} doubts {}: {}", status.name, master.name, master.verdict);
        }
        if let Some(nanos) = status.error_bound_nanos {
            eprintln!("   It still knows the time to within {:.3} ms.", nanos as f64 / 1e6);
        }
        self.pay()
    }

    fn frozen_leader(&mut self) -> Result<()> {
        let (node, name) = self.leader_of_alice()?;
        eprintln!(
            "\n2. {name}, which leads Alice's shard, freezes for 3 s, and its clock with it."
        );
        inject(self.fleet.cluster(), &name, Fault::Freeze(FREEZE))?;
        let thaw = Instant::now() + FREEZE.to_duration();
        self.pay()?;
        std::thread::sleep(thaw.saturating_duration_since(Instant::now()));
        eprintln!(
            "   It wakes, unaware that any time has passed, and is asked for the time at once."
        );
        match block_on(self.client.now_on(node)) {
            Ok(now) => eprintln!(
                "   It answers, with a second machine's word: it is after {}.",
                date(now.earliest)
            ),
            Err(error) => eprintln!("   It is {error}"),
        }
        self.show_balances()
    }

    fn killed_node(&mut self) -> Result<()> {
        let (_, name) = self.leader_of_alice()?;
        eprintln!("\n3. {name}, which leads Alice's shard, is killed.");
        self.fleet.kill(&name)?;
        self.pay()?;
        let started = Instant::now();
        self.fleet.start(&name)?;
        self.fleet.wait_for(Goal::Whole)?;
        eprintln!("   Restarted, it has rejoined after {:.1} s.", started.elapsed().as_secs_f64());
        eprintln!("   Alice, unsure, sends her last payment again.");
        self.send(self.paid)?;
        self.show_balances()
    }

    fn leader_of_alice(&self) -> Result<(NodeId, String)> {
        self.fleet.wait_for(Goal::Settled)?;
        let survey = self.surveyor.survey();
        let group = survey.topology.sharding.group_of(self.alice);
        let preferred = survey.topology.placement[group as usize].wanted[0];
        let node = survey.leader(group).map_or(preferred, |(node, _)| node);
        Ok((node, survey.name(node).to_owned()))
    }

    fn pay(&mut self) -> Result<()> {
        self.paid += 1;
        self.send(self.paid)?;
        self.show_balances()
    }

    fn send(&self, id: i64) -> Result<()> {
        let legs = [(self.alice, -PRICE), (self.bob, PRICE)];
        let legs = legs.into_iter().map(|(wallet, change)| Leg { wallet, change }).collect();
        let transfer = Transfer::new(id as u128, None, legs, None, "demo".into())?;
        let started = Instant::now();
        let outcome = block_on(self.client.transfer(transfer)).context("Alice could not pay")?;
        ensure!(outcome.verdict == Verdict::Confirmed, "Alice had the money, but was declined");
        let millis = started.elapsed().as_secs_f64() * 1e3;
        eprintln!(
            "   Payment {id} of {PRICE} is confirmed at {} ({millis:.1} ms).",
            date(outcome.timestamp)
        );
        Ok(())
    }

    fn show_balances(&self) -> Result<()> {
        let snapshot = block_on(self.client.balances(&[self.alice, self.bob], ReadAt::Strong))?;
        let expected = [-1, 1].map(|sign| OPENING_BALANCE + sign * PRICE * self.paid);
        let found = &snapshot.balances[..];
        ensure!(found == expected, "Alice and Bob have {found:?}, but should have {expected:?}");
        eprintln!("   Alice has {} and Bob has {}.", found[0], found[1]);
        Ok(())
    }
}
