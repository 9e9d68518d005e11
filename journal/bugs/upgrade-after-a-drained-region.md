# An upgrade after a region was drained stopped all payments

**Who found it.** Two testers, of the record and of the clock.

**How it showed.** Under 0.5.0 the first of two regions with separate masters was drained and switched off. `upgrade check` said that all was ready. After the upgrade no node took a payment, and `move-masters` did nothing.

**The cause.** A region now needs a quorum of the regions' masters, and a drained one is left out only after [an epoch](retired-regions-masters.md) that 0.5.0 never made. `move-masters` made it only in a settled cluster, which needs the time.

**The fix.** A region also counts as retired once all its nodes' certificates are revoked. Every release does that at the end of a drain, and refuses to before the cluster is whole, so the file already had the evidence.
For a drain that revoked nothing, `upgrade check` names the region, and `move-masters` retires it as soon as no group has a member there, with or without the time.

**The cost.** None.

**The test** is `a_region_that_an_earlier_release_drained_is_left_out…` in `cli/tests/cluster/master_quorums.rs`.
