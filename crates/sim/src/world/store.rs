//! What the real store's threads would do: each of its steps is an event.

use std::time::Duration;

use meridian_model::{GroupId, NodeId};
use meridian_store::{Chore, Job};
use meridian_time::{Span, Timestamp};

use super::{Event, Loss, START, World};
use crate::Check;
use crate::dice::{micros, millis};
use crate::disk::{NodeDisk, RealStore};

/// So many threads save checkpoints, and may finish together.
const JOBS_AT_ONCE_MAX: usize = 4;
const FETCHES_AT_ONCE_MAX: usize = 32;

#[derive(Clone, Copy)]
pub enum StoreStep {
    Job(Job),
    Chore(Chore),
}

fn since_start(at: Timestamp) -> Duration {
    Duration::from_nanos((at - START).as_nanos() as u64)
}

impl World {
    pub(super) fn real_store(&self, node: NodeId) -> Option<&RealStore> {
        self.nodes[usize::from(node)].disk.real()
    }

    pub(super) fn wanted_on(&self, node: NodeId) -> Vec<GroupId> {
        let file = self.nodes[usize::from(node)].own_file.as_ref().unwrap_or(&self.topology);
        (0..).zip(&file.placement).filter(|it| it.1.wanted.contains(&node)).map(|it| it.0).collect()
    }

    pub(super) fn start_chores(&mut self, node: NodeId) {
        if self.real_store(node).is_some() {
            for chore in Chore::ALL {
                self.schedule_step(node, StoreStep::Chore(chore), self.now);
            }
        }
    }

    /// The step is taken at the end of the time that it would need.
    fn schedule_step(&mut self, node: NodeId, step: StoreStep, from: Timestamp) {
        let most = match step {
            StoreStep::Job(Job::Checkpoint | Job::Union) => self.shape.checkpoint_delay,
            StoreStep::Job(Job::ShortMerge | Job::LongMerge) => self.shape.checkpoint_delay * 4,
            StoreStep::Job(Job::Read) => self.shape.sync_delay,
            StoreStep::Job(Job::Upload | Job::Fetch) => {
                self.archive.as_ref().map_or(Span::ZERO, |it| it.delay)
            }
            StoreStep::Job(Job::Disposal) | StoreStep::Chore(_) => millis(5),
        };
        let at = from + micros(10) + self.disk_dice.up_to(most);
        self.schedule_for(node, at, Event::Store(step));
    }

    pub(super) fn step_store(&mut self, id: NodeId, step: StoreStep) {
        let paused_until = self.process(id).paused_until;
        let node = &self.nodes[usize::from(id)];
        let mut free_at = paused_until.max(node.disk_stalled_until);
        if let StoreStep::Job(Job::Checkpoint | Job::ShortMerge | Job::LongMerge) = step {
            free_at = free_at.max(node.books_stuck_until);
        }
        if let (StoreStep::Job(Job::Upload | Job::Fetch), Some(archive)) = (step, &self.archive) {
            free_at = free_at.max(archive.hung_until);
        }
        if self.now < free_at {
            return self.schedule_step(id, step, free_at);
        }
        let store = node.disk.real().expect("only the real store takes steps");
        match step {
            StoreStep::Job(job) => {
                let most = if job == Job::Fetch { FETCHES_AT_ONCE_MAX } else { JOBS_AT_ONCE_MAX };
                let steps = 0..=self.disk_dice.below(most);
                let take = || steps.for_each(|_| store.step(job));
                if matches!(job, Job::Upload | Job::Fetch) {
                    self.among_peers(id, take)
                } else {
                    take()
                }
                self.process(id).store_jobs.retain(|it| *it != job);
                #[cfg(test)]
                self.keep_specimens_of_books(id);
            }
            StoreStep::Chore(chore) => {
                if chore == Chore::Deletion {
                    self.archive_old_history(id);
                }
                let rest = Span::from_nanos(store.step_chore(chore).as_nanos() as i64);
                self.schedule_step(id, step, self.now + rest);
            }
        }
    }

    /// Before anything that may use the node's store.
    pub(super) fn enter_store(&mut self, node: NodeId) {
        let Some(store) = self.real_store(node) else { return };
        store.set_time(since_start(self.now), self.spite);
        self.connect_archive(node);
        if !self.entered_stores.contains(&node) {
            self.entered_stores.push(node);
        }
    }

    /// Whether the process has ended inside its store, so that what it is doing now is void.
    pub(super) fn has_ended_in_store(&self, node: NodeId) -> bool {
        self.real_store(node).is_some_and(|store| store.outage().is_some())
    }

    /// After each event: takes up what the node's store has been given to do, and what has come of it.
    pub(super) fn attend_to_store(&mut self, node: NodeId) {
        let Some(store) = self.real_store(node) else { return };
        let (outage, queued) = (store.outage(), Job::ALL.map(|job| store.has_queued(job)));
        self.hear_complaint(node);
        if let Some(length) = outage {
            self.narrate(format_args!("node {node} ends inside its store"));
            return self.crash(node, Loss::Unsynced, length);
        }
        for (job, is_queued) in Job::ALL.into_iter().zip(queued) {
            if is_queued && self.is_up(node) && !self.process(node).store_jobs.contains(&job) {
                self.process(node).store_jobs.push(job);
                self.schedule_step(node, StoreStep::Job(job), self.now);
            }
        }
    }

    pub(super) fn hear_complaint(&mut self, node: NodeId) {
        if let Some(what) = self.real_store(node).and_then(RealStore::take_complaint) {
            self.object(Check::Store, format!("node {node}: {what}"));
        }
    }

    pub(super) fn fill_disk(&self, node: NodeId, length: Span) {
        let store = self.real_store(node);
        store.inspect(|store| store.fill_until(since_start(self.now + length), length));
    }

    /// For a disk that is about to be given up.
    pub(super) fn count_store_paths(&mut self, disk: &NodeDisk) {
        for (path, times) in disk.real().into_iter().flat_map(RealStore::coverage) {
            *self.coverage.entry(path).or_default() += times;
        }
    }
}
