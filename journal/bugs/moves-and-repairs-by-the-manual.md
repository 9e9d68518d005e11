# Four procedures of the manual that failed

**Who found it.** An outside check of 0.5.0.

| how it showed | cause | fix | test |
|---|---|---|---|
| A successor joined in the folder of a node that still ran. That node's next start was the empty successor's, and payments stopped beside one dead node. | `join` took over the folder of any retired node. | It refuses while that node has the lock on its data. | `a_successor_takes_the_folder…` |
| A moved node could not be called over HTTPS. | Its certificate named the old host. | `set` and `invite` renew it, if the authority that signed it is at hand. A newer one may not be trusted yet. | `a_moved_node_gets_a_certificate…` |
| Every `rebalance` failed once a region with a pinned group was retired. | It wanted to note by a pin that the group had cooled, and no pin may be outside a group's home. | Such a group gets no pin, also not as a slow node's handicap. | `a_hot_group_is_pinned_although…` |
| With four or six replicas, `--wait whole --without NODE` never passed. | It waited for a drop, which an even group makes only with a stand-in. | It passes if a start can leave the absent voters unheard, by `Quorums::unheard_max`. | `an_even_cluster_is_restarted…` |

**The cost.** The refused `join` has used up its invitation. In a leader's status, `voters_heard_nanos_ago` now leaves out the `unheard_voters`.
