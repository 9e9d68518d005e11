//! The nodes that may stand in for a group's dead one. A write-off must ask every node that ever could,
//! so they are few, and each stays one for as long as it can.

use meridian_model::{GroupId, NodeId, scatter};

use super::Placer;

impl Placer<'_> {
    /// In each region of the group there are enough for a minority of its replicas, and one more. The first are in their zones.
    pub(super) fn choose_spares(&mut self, group: GroupId) {
        let (wanted, enough) = (self.wanted(group), self.replicas / 2 + 1);
        let before = &self.topology.placement[group as usize].spares;
        let mut spares: Vec<NodeId> = Vec::new();
        for (region, active) in (0..).zip(&self.active) {
            if self.in_region(group, region) == 0 {
                continue;
            }
            let kept = before.iter().filter(|node| active.binary_search(node).is_ok());
            // From a place of the group's own, so that a dead node's groups scatter.
            let (tail, head) = active.split_at(scatter(group.into()) as usize % active.len());
            let (first, candidates) = (spares.len(), kept.chain(head).chain(tail).copied());
            let is_free = |node: NodeId, spares: &[NodeId]| {
                wanted
                    .iter()
                    .chain(spares)
                    .all(|&it| self.info(it).machine != self.info(node).machine)
            };
            for replica in wanted.iter().map(|&it| self.info(it)).filter(|it| it.zone.is_some()) {
                let is_near = |&it: &NodeId| self.info(it).shares_a_zone_with(replica);
                if !spares.iter().any(is_near) {
                    spares.extend(
                        candidates.clone().filter(is_near).find(|&it| is_free(it, &spares)),
                    );
                }
            }
            for node in candidates {
                if spares.len() >= first + enough {
                    break;
                } else if is_free(node, &spares) {
                    spares.push(node);
                }
            }
        }
        let it = &mut self.topology.placement[group as usize];
        it.former_spares.append(&mut it.spares);
        it.former_spares.retain(|node| !spares.contains(node));
        it.spares = spares;
    }
}
