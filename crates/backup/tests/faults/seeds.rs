//! Two writers, two that prune and one that restores, each killed at random, under random faults.
//! Whatever is restored must be a history that the cluster really had, and an instant never gives two.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::future::join_all;
use meridian_backup::{Error, Record};
use meridian_time::{Span, Timestamp};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::time::{sleep, timeout};

use crate::World;
use crate::cluster::{START, told_by, unlabelled};

struct Run {
    world: World,
    seed: u64,
    random: RefCell<SmallRng>,
    restored: Cell<u32>,
    refused: Cell<u32>,
    /// What each instant gave when it was first restored.
    given: RefCell<BTreeMap<Timestamp, Vec<Record>>>,
}

impl Run {
    fn below(&self, limit: u64) -> u64 {
        self.random.borrow_mut().random_range(0..limit)
    }

    fn time_below(&self, millis: u64) -> Duration {
        Duration::from_millis(self.below(millis))
    }

    async fn fault(&self, damages: bool) {
        sleep(self.time_below(6_000)).await;
        let (mut cluster, span) = (self.world.cluster.state(), self.time_below(8_000).into());
        match self.below(9) {
            0 => cluster.restarts += 1,
            1 => cluster.write_off(span),
            2 => {
                cluster.put_back(span);
                cluster.restarts += 1;
            }
            3 | 4 => {
                self.world.store.state().failures = [0.0, 0.0, 0.1, 1.0][self.below(4) as usize]
            }
            5 => self.world.store.state().millis_max = [20, 20, 2_000][self.below(3) as usize],
            _ if damages => self.damage(),
            _ => {}
        }
    }

    fn damage(&self) {
        let names = Vec::from_iter(self.world.store.state().objects.keys().cloned());
        let pick = || names.get(self.below(names.len() as u64 + 1) as usize);
        let (Some(name), Some(other)) = (pick(), pick()) else { return };
        let objects = &mut self.world.store.state().objects;
        let (mut bytes, others) = (objects[name].clone(), objects[other].clone());
        let at = self.below(bytes.len() as u64 + 1) as usize;
        match self.below(4) {
            0 => return drop(objects.remove(name)),
            1 => bytes.truncate(at),
            2 => bytes.iter_mut().skip(at).take(1).for_each(|it| *it ^= 1 << self.below(8)),
            _ => drop(objects.insert(other.clone(), std::mem::replace(&mut bytes, others))),
        }
        objects.insert(name.clone(), bytes);
    }

    async fn restore(&self, at: Timestamp) -> Result<(), Error> {
        let records = self.world.restore(at).await.inspect_err(|error| {
            self.refused.update(|it| it + u32::from(matches!(error, Error::Gap { .. })));
        })?;
        let state = self.world.cluster.state();
        let former = state.former.iter().filter(|it| at <= it.1).map(|it| &it.0);
        let is_real = former.chain([&state.records]).any(|history| told_by(history, at) == records);
        let (seed, names) = (self.seed, self.world.names());
        assert!(
            is_real,
            "seed {seed}: the cluster never had what was restored at {at}: {names:#?}"
        );
        let (mut given, records) = (self.given.borrow_mut(), unlabelled(records));
        assert!(
            *given.entry(at).or_insert(records.clone()) == records,
            "seed {seed}: {at} has changed"
        );
        self.restored.update(|it| it + 1);
        Ok(())
    }

    async fn act(&self, role: u8, damages: bool) {
        let world = &self.world;
        loop {
            match role {
                0 | 1 => world.follow(self.below(15_000)).await,
                2 | 3 => {
                    let pruning = world.repository.prune(self.time_below(20_000).into());
                    let _ = timeout(self.time_below(1_000), pruning).await;
                }
                4 => {
                    let age = (world.cluster.state().now - START).as_nanos() as u64;
                    let _ =
                        self.restore(START + Span::from_nanos(self.below(age + 1) as i64)).await;
                }
                _ => self.fault(damages).await,
            }
            sleep(self.time_below(2_000)).await;
        }
    }

    async fn run(&self) {
        let (world, seed, damages) = (&self.world, self.seed, self.seed % 4 < 2);
        let all = join_all((0..6).map(|role| self.act(role, damages)));
        timeout(Duration::from_secs(90), all).await.unwrap_err();

        world.store.state().failures = 0.0;
        let newest = world.back_up().await;
        for at in world.reported.take().into_iter().step_by(5).chain(newest.iter().copied()) {
            let restored = self.restore(at).await;
            // Pruning gives up only the instants at which the cluster has since lost something.
            let state = world.cluster.state();
            let mut former = state.former.iter().filter(|it| at <= it.1);
            let is_pruned = matches!(restored, Err(Error::SeriesGone(_)))
                && former.any(|it| {
                    unlabelled(told_by(&it.0, at)) != unlabelled(told_by(&state.records, at))
                });
            assert!(
                damages || restored.is_ok() || is_pruned,
                "seed {seed}: {at} is lost: {restored:?} {:#?}",
                world.names()
            );
        }
        let given = Vec::from_iter(self.given.borrow().keys().copied());
        for at in given {
            let _ = self.restore(at).await;
        }
        if !damages {
            world.assert_restores_the_cluster(newest.unwrap()).await;
        }
    }
}

#[test]
fn no_fault_of_the_store_the_writers_or_the_cluster_gives_a_wrong_restore() {
    let seeds = std::env::var("MERIDIAN_BACKUP_SEEDS").unwrap_or("0..300".into());
    let (first, end) = seeds.split_once("..").unwrap();
    let seeds: std::ops::Range<u64> = first.parse().unwrap()..end.parse().unwrap();
    let count = seeds.end - seeds.start;
    let (mut restored, mut refused) = (0, 0);
    for seed in seeds {
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        runtime.enable_time().start_paused(true).build().unwrap().block_on(async {
            let (world, random) = (World::new(seed), SmallRng::seed_from_u64(!seed).into());
            let run = Run {
                world,
                seed,
                random,
                restored: 0.into(),
                refused: 0.into(),
                given: RefCell::default(),
            };
            run.run().await;
            restored += u64::from(run.restored.get());
            refused += u64::from(run.refused.get());
        });
    }
    println!("{restored} restores were right, and {refused} were refused");
    assert!(restored > 20 * count && refused > count, "the seeds reach too little");
}
