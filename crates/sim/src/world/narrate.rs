//! The readable trace. Telling it draws no dice, so it never changes what happens.

use std::fmt;

use meridian_engine::{GroupStatus, LogBatch, LogWrite};
use meridian_model::Endpoint;

use super::{START, World};

impl World {
    /// Lines open with true time. Its seconds and nanoseconds are the tail of a timestamp.
    pub(crate) fn narrate(&self, what: fmt::Arguments) {
        if self.options.trace > 0 {
            let elapsed = (self.now - START).to_duration();
            eprintln!("{:3}.{:09} {what}", elapsed.as_secs(), elapsed.subsec_nanos());
        }
    }

    pub(super) fn narrate_roles(&mut self, me: Endpoint) {
        if self.options.trace == 0 {
            return;
        }
        for it in self.replicas_on(me.node) {
            let role = role_of(&it);
            if self.narrated.insert((me.node, it.group), role.clone()).as_ref() != Some(&role) {
                self.narrate(format_args!(
                    "node {} group {} is {role} (applied {} of {})",
                    me.node, it.group, it.applied_index, it.last_index
                ));
            }
        }
    }

    pub(super) fn narrate_frame(&self, from: Endpoint, to: Endpoint, frame: &[u8]) {
        if self.options.trace > 1 {
            let (Endpoint { node, lane }, what) = (from, meridian_engine::describe_frame(frame));
            self.narrate(format_args!("  {node}.{lane} -> {}.{}: {what}", to.node, to.lane));
        }
    }

    pub(super) fn narrate_batch(&self, me: Endpoint, batch: &LogBatch) {
        if self.options.trace < 2 {
            return;
        }
        for (group, write) in &batch.writes {
            let what = match write {
                LogWrite::Append(entries) => {
                    format!(
                        "{:?}",
                        entries.iter().map(|it| (it.index, it.term)).collect::<Vec<_>>()
                    )
                }
                other => format!("{other:?}"),
            };
            self.narrate(format_args!("  node {} group {group} writes {what}", me.node));
        }
    }
}

pub fn role_of(replica: &GroupStatus) -> String {
    let mut role = format!("{:?} in term {} of {:?}", replica.role, replica.term, replica.voters);
    for (name, nodes) in [("learners", &replica.learners), ("waiting for", &replica.waiting_for)] {
        if !nodes.is_empty() {
            role += &format!(" {name} {nodes:?}");
        }
    }
    role
}
