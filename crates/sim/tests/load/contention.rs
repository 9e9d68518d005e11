//! Busy wallets that are nearly empty must not slow each other to a crawl, nor stop money moving.
//!
//! Time here is simulated, so the figures are exact for a commit and do not depend on the machine.
//! `--nocapture` shows them, which is how the rules in `leader/escrow` were compared.

use meridian_model::*;
use meridian_sim::{Options, Shape, Violation, World};
use meridian_time::Span;
use rand::rngs::SmallRng;
use rand::seq::index::sample;
use rand::{Rng, SeedableRng};

const TRANSFERS: usize = 40_000;
/// 30,000 transfers a second, in waves.
const USUAL: Arrivals = Arrivals { per_wave: 120, backlog: 0 };
const WAVE: Span = Span::from_millis(4);

struct Arrivals {
    per_wave: usize,
    /// So many come at once at the start.
    backlog: usize,
}

struct Figures {
    p99: Span,
    confirmed_percent: usize,
}

fn found(wallets: u64, opening_balance: i64) -> Result<World, Violation> {
    let (lan_delay, sync_delay) = (Span::from_micros(200), Span::from_millis(1));
    let shape = Shape { groups: 24, lan_delay, sync_delay, ..Shape::default() };
    let mut world = World::new(shape, 1, Options::default());
    world.run_for(Span::from_secs(3))?;
    let sharding = world.topology().sharding;
    let terms = Terms { currency: Currency(*b"EUR"), opening_balance, overdraft_limit: 0 };
    for group in 0..sharding.groups {
        let wallets = (1..=wallets).filter(|&wallet| sharding.group_of(wallet) == group).collect();
        world.ask(Endpoint { node: 0, lane: 0 }, Request::Open { terms, wallets });
    }
    world.run_for(Span::from_secs(1))?;
    Ok(world)
}

/// `parties` draws a payee and then its payers, who each pay up to 100.
fn trade(
    world: World,
    parties: impl Fn(&mut SmallRng) -> Vec<WalletId>,
) -> Result<Figures, Violation> {
    play(world, USUAL, |random| {
        let parties = parties(random);
        let debit = |&wallet| Leg { wallet, change: -random.random_range(1..=100) };
        let mut legs: Few<Leg> = parties[1..].iter().map(debit).collect();
        let change = -legs.iter().map(|leg| leg.change).sum::<i64>();
        legs.push(Leg { wallet: parties[0], change });
        legs
    })
}

fn play(
    mut world: World,
    arrivals: Arrivals,
    draw: impl Fn(&mut SmallRng) -> Few<Leg>,
) -> Result<Figures, Violation> {
    let (random, before) = (&mut SmallRng::seed_from_u64(1), world.calls().len());
    for id in 0..TRANSFERS {
        let transfer = Transfer::new(id as u128, None, draw(random), None, "".into()).unwrap();
        let group = world.topology().sharding.group_of(transfer.identity.owner);
        let to =
            world.topology().endpoint(world.topology().placement[group as usize].wanted[0], group);
        world.ask(to, Request::Transfer(transfer));
        if id % arrivals.per_wave == 0 && id >= arrivals.backlog {
            world.run_for(WAVE)?;
        }
    }
    world.run_for(Span::from_secs(6))?;
    let (mut latencies, mut confirmed) = (vec![], 0);
    for call in &world.calls()[before..] {
        let Some((end, Reply::Transfer(outcome))) = &call.end else { panic!("{call:?}") };
        latencies.push(*end - call.start);
        confirmed += usize::from(outcome.verdict == Verdict::Confirmed);
    }
    latencies.sort_unstable();
    let (p50, p99) = (latencies[TRANSFERS / 2], latencies[TRANSFERS * 99 / 100]);
    let confirmed_percent = confirmed * 100 / TRANSFERS;
    println!("p50 {p50}, p99 {p99}, {confirmed_percent}% confirmed");
    Ok(Figures { p99, confirmed_percent })
}

fn evenly(random: &mut SmallRng, wallets: usize) -> Vec<WalletId> {
    sample(random, wallets, 2).iter().map(|index| index as WalletId + 1).collect()
}

/// Distinct wallets of 50,000, by Zipf's law.
fn skewed(random: &mut SmallRng, count: usize) -> Vec<WalletId> {
    let mut wallets = vec![];
    while wallets.len() < count {
        let wallet = (100_000f64.powf(random.random()) / 2.0).round().max(1.0) as WalletId;
        if !wallets.contains(&wallet) {
            wallets.push(wallet);
        }
    }
    wallets
}

#[test]
fn busy_wallets_near_zero_pay_and_are_paid() -> Result<(), Violation> {
    let figures = trade(found(50_000, 100)?, |random| skewed(random, 2))?;
    assert!(figures.p99 < Span::from_millis(10) && figures.confirmed_percent >= 80);
    Ok(())
}

#[test]
fn several_busy_payers_share_a_transfer() -> Result<(), Violation> {
    let parties = |random: &mut SmallRng| {
        let count = random.random_range(2..=5);
        skewed(random, count)
    };
    let figures = trade(found(50_000, 100)?, parties)?;
    assert!(figures.p99 < Span::from_millis(30) && figures.confirmed_percent >= 50);
    Ok(())
}

#[test]
fn ten_wallets_keep_their_money_moving() -> Result<(), Violation> {
    let figures = trade(found(10, 1_000)?, |random| evenly(random, 10))?;
    assert!(figures.p99 < Span::from_millis(10) && figures.confirmed_percent >= 90);
    Ok(())
}

#[test]
fn two_wallets_pay_each_other_more_than_they_can() -> Result<(), Violation> {
    let figures = trade(found(2, 1_000)?, |random| evenly(random, 2))?;
    assert!(figures.p99 < Span::from_millis(10) && figures.confirmed_percent >= 90);
    Ok(())
}

fn swap(random: &mut SmallRng) -> Few<Leg> {
    let (customer, amount) = (2 * random.random_range(0..5_000), random.random_range(1..=100));
    let (sold, bought) = if random.random() { (1, 2) } else { (2, 1) };
    let wallets = [customer + sold, 10_000 + sold, 10_000 + bought, customer + bought];
    let changes = [-amount, amount, -amount, amount];
    wallets.into_iter().zip(changes).map(|(wallet, change)| Leg { wallet, change }).collect()
}

#[test]
fn a_dealer_with_two_thin_wallets_owns_none_of_its_trades() -> Result<(), Violation> {
    let figures = play(found(10_002, 2_000)?, USUAL, swap)?;
    assert!(figures.p99 < Span::from_millis(25) && figures.confirmed_percent >= 80);
    Ok(())
}

/// Far more is asked than the dealer's money can carry. The rest must be declined, and soon.
#[test]
fn a_dealer_gets_over_a_backlog_at_six_times_the_rate() -> Result<(), Violation> {
    let figures = play(found(10_002, 2_000)?, Arrivals { per_wave: 720, backlog: 15_000 }, swap)?;
    assert!(figures.p99 < Span::from_millis(45) && figures.confirmed_percent >= 40);
    Ok(())
}
