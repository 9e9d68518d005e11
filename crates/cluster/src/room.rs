//! The file only grows, and must fit one message. So changes are refused in order, the least urgent first.
//!
//! **Every change but a revocation leaves room to revoke each token and node that is left, one epoch at a time.**

use std::collections::BTreeSet;

use crate::secrets::NAME_BYTES_MAX;
use crate::{Change, ClusterFile, Error, Result, Role};

/// A file and a change travel in one message of 4 MiB. Other hosts' copies of the file may be a little longer.
const TEXT_BYTES_MAX: usize = (4 << 20) - (64 << 10);

/// For the newest revocations and authors, which are not [folded](crate::Folded), and for [`GRACE_BYTES`].
const UNFOLDED_BYTES: usize = 96 << 10;
/// What changes of settings and new operators' tokens leave for changes of the nodes.
const REPAIR_BYTES: usize = 64 << 10;
/// What pins and other tokens leave for both.
const OPERATOR_BYTES: usize = 416 << 10;
/// A node's share of the signatures that later epochs can add.
const SIGNATURE_BYTES: usize = 1 << 10;
/// A folded revocation and its author, without the names of the author and of a node.
const REVOCATION_BYTES: usize = 28;
/// A voter allows so much more than a command. Otherwise a change that one voter has accepted could be too long for the
/// others once it comes with that one's signature, or from another host. It would then block all later ones.
pub(crate) const GRACE_BYTES: usize = 16 << 10;

impl ClusterFile {
    /// Whether a command may propose this change.
    pub fn check_room_for(&self, change: &Change) -> Result<()> {
        self.check_room_with(change, 0)
    }

    pub(crate) fn check_room_with(&self, change: &Change, grace: usize) -> Result<()> {
        let (next, text) = (self.with(change)?, change.to_text().map_err(|it| self.faulty(it))?);
        let (file, text) = (next.to_text()?.len(), text.len());
        if self.is_new_revocation(change) {
            return self.check_fits_a_message((file + text).saturating_sub(grace));
        }
        let is_first_list = self.tokens.is_empty() && !change.revoke.is_empty();
        let adds_users = change.tokens.iter().any(|it| it.role != Role::Operator) && !is_first_list;
        let is_repair = change.tokens.is_empty()
            && (change.add.len() + change.retire.len() + change.survivors.len() > 0
                || change.start_masters.len()
                    + change.stop_masters.len()
                    + change.write_offs.len()
                    > 0);
        let is_routine = adds_users || !change.pin.is_empty();
        let (reserve, left) = match () {
            () if is_routine => (
                OPERATOR_BYTES,
                "revocations, operators' tokens, settings and changes of the nodes",
            ),
            () if !is_repair => (REPAIR_BYTES, "revocations and changes of the nodes"),
            () => (0, "revocations"),
        };
        // An operator that is yet to come may have any name.
        let owed = next.bytes_to_revoke_all(if is_routine {
            NAME_BYTES_MAX
        } else {
            Role::Operator.name().len()
        });
        if file + text.max(owed) + reserve > TEXT_BYTES_MAX + grace {
            let problem =
                format!("it would be too long, and the room that is left is kept for {left}");
            return Err(Error::BadChange { problem });
        }
        Ok(())
    }

    pub(crate) fn check_fits_a_message(&self, bytes: usize) -> Result<()> {
        let problem = "with this change it would be too long to pass between nodes";
        (bytes <= TEXT_BYTES_MAX).then_some(()).ok_or_else(|| self.faulty(problem.into()))
    }

    /// Whether it does nothing but revoke, and nothing twice.
    fn is_new_revocation(&self, change: &Change) -> bool {
        let Change { by, revoke, .. } = change.clone();
        let mut named =
            BTreeSet::from_iter(self.revocations.iter().map(|it| (&it.token, &it.node)));
        !revoke.is_empty()
            && change.revoke.iter().all(|it| named.insert((&it.token, &it.node)))
            && *change == Change { by, revoke, ..Change::default() }
    }

    /// By the operator with the longest name, or by one whose name has `least` bytes.
    fn bytes_to_revoke_all(&self, least: usize) -> usize {
        let revoked = self.revoked_tokens();
        let left = || self.tokens.iter().filter(|it| !revoked.contains(&*it.name));
        let operators = left().filter(|it| it.role == Role::Operator).map(|it| it.name.len());
        let each = REVOCATION_BYTES + operators.fold(least, usize::max);
        let nodes: usize = self.nodes.iter().map(|it| each + it.name.len()).sum();
        UNFOLDED_BYTES
            + SIGNATURE_BYTES * self.active_nodes().count()
            + each * left().count()
            + nodes
    }
}
