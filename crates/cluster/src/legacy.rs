//! What the cluster files of earlier releases mean.

use meridian_model::NodeId;

use crate::{ClusterFile, Restored, Result};

impl ClusterFile {
    /// Whether the cluster is older than release 0.4.0. Its `[restored]` was then free to change, and every
    /// row's cursor was only a position.
    pub fn is_from_before_format_27(&self) -> bool {
        self.formats_until(0).all(|it| it.format < 27)
    }

    /// As much of its origin as the cluster's first labels had. Signatures cover no more than that.
    pub(crate) fn first_origin(&self) -> Option<&Restored> {
        self.restored.as_ref().filter(|_| !self.is_from_before_format_27())
    }

    /// What the label of a node's folder has before its migration.
    pub fn first_shape_for(&self, node: NodeId) -> String {
        let identity = self.nodes[usize::from(node)].identity();
        format!("{}; {identity}", self.shape_with(self.first_origin()))
    }

    /// As [`ClusterFile::check_unedited`], but such a cluster's `[restored]` may have been removed or put back.
    pub fn check_unedited_before_migration(&self, earlier: &Self, whose: &str) -> Result<()> {
        if !self.is_from_before_format_27() {
            return self.check_unedited(earlier, whose);
        }
        if let (Some(now), Some(was @ Restored { series, ts, .. })) =
            (&self.restored, &earlier.restored)
            && now != was
        {
            return Err(self.faulty(format!(
                "{whose} was restored from series {series} at {ts}, and `[restored]` names another \
                 time. Nothing was changed. If `meridian upgrade check` has passed, its peers have \
                 repaired it: delete its file `cluster-seen`. Otherwise empty it, and restore again"
            )));
        }
        self.check_unedited(&Self { restored: self.restored.clone(), ..earlier.clone() }, whose)
    }
}
