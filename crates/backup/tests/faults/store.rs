//! An object store in memory, which can be slow or fail, also after a request has taken effect.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use futures_util::future::BoxFuture;
use meridian_backup::{Error, Listed, Objects, Result};
use meridian_time::Timestamp;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::time::sleep;

pub struct Store(Mutex<State>);

pub struct State {
    random: SmallRng,
    pub objects: BTreeMap<String, Vec<u8>>,
    pub millis_max: u64,
    pub failures: f64,
    /// Every read of this object fails.
    pub unreadable: Option<String>,
    /// How many versions an object that is written again has left behind, where none can be deleted.
    pub overwritten: usize,
    /// Of every object.
    pub modified: Timestamp,
}

impl Store {
    pub fn new(seed: u64) -> Self {
        let random = SmallRng::seed_from_u64(seed);
        Self(
            State {
                random,
                objects: BTreeMap::new(),
                millis_max: 20,
                failures: 0.0,
                unreadable: None,
                overwritten: 0,
                modified: Timestamp::MAX,
            }
            .into(),
        )
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap()
    }

    async fn travel(&self) -> Result<()> {
        let (millis, fails) = {
            let State { random, millis_max, failures, .. } = &mut *self.state();
            (random.random_range(1..=*millis_max), random.random_bool(*failures))
        };
        sleep(Duration::from_millis(millis)).await;
        if fails { Err(Error::Store("it is down".into())) } else { Ok(()) }
    }

    fn request<'a, T: Send>(
        &'a self,
        effect: impl FnOnce(&mut BTreeMap<String, Vec<u8>>) -> Result<T> + Send + 'a,
    ) -> BoxFuture<'a, Result<T>> {
        Box::pin(async {
            self.travel().await?;
            let answer = effect(&mut self.state().objects);
            self.travel().await.and(answer)
        })
    }
}

impl Objects for Store {
    fn list(&self) -> BoxFuture<'_, Result<Vec<Listed>>> {
        let modified = self.state().modified;
        self.request(move |all| {
            let listed = all.iter().map(|it| Listed {
                name: it.0.clone(),
                bytes: it.1.len() as u64,
                modified,
            });
            Ok(listed.collect())
        })
    }

    fn get(&self, name: String) -> BoxFuture<'_, Result<Vec<u8>>> {
        let fails = self.state().unreadable.as_ref() == Some(&name);
        self.request(move |all| match all.get(&name) {
            Some(_) if fails => Err(Error::Store("input/output error".into())),
            found => found.cloned().ok_or(Error::Deleted(name)),
        })
    }

    fn put(&self, name: String, bytes: Vec<u8>) -> BoxFuture<'_, Result<()>> {
        let is_there = self.state().objects.contains_key(&name);
        self.state().overwritten += usize::from(is_there);
        self.request(|all| {
            all.insert(name, bytes);
            Ok(())
        })
    }

    fn delete(&self, name: String) -> BoxFuture<'_, Result<()>> {
        self.request(move |all| {
            all.remove(&name);
            Ok(())
        })
    }
}
