# A census passed over the one node that had gone on

**Who found it.** An independent test under chronyd, on real processes. Four stories had shown it since the census began to do without a third of the machines, and were enlarged until they passed.

**How it showed.** Of four nodes, one voter is dropped. The other three go off, the dropped one returns, and they are written off. They boot again on their own disks, out of its reach, form a second group, and spend the same money again.

**The causes.** The last two were found while the first was mended, and need no stock servers.

1. The census did without any third of the machines, and left the rest to the masters. Stock servers remember nothing.
2. A node tells only the masters of its own region. So ours said nothing of a survivor that was alone in another.
3. While the masters did name a newer file, a plain `release` still ended the wait for the dropped node. The operator's statement was true: every disk was good.

**The fix.** A census does without a node only if the masters of that node's region are known to have heard of no newer file (`models/unheard.pml`). Nodes pass their masters' word on with their answers, from format 27.
A node now also tells masters that are too few for it to go by, since others may. And no release passes over a node that has had a copy, while the masters know more.

| other options | verdict |
|---|---|
| Wait only for nodes that have had a copy. | Enough for good disks. Restored hosts do not know who has had one since. |
| Do not wait after a proved start. | The proved voter may be the one that missed the move, beside two that were put back. |
| Ask every region's masters directly. | Nodes need not reach those, and a region whose nodes are all silent is mostly a third anyway. |

**The cost,** reasoned and not measured. Under stock servers, voters that start together wait for every active node, and so does each restart with one replica. So after a power cut one dead node holds all groups, until it is retired or an operator releases them or writes it off.
Masters that `follows=` the same servers avoid that. A region with no node up holds them too. Until `upgrade finalize`, so does any silent node of another region, which [stays open](masters-word-in-the-census.md).

**The tests.** `second_groups.rs` in `sim/tests/membership`, and the four stories at their old sizes, which end in `_under_stock_servers`. Each failed without its rule.

## What is left
Each has two runs that look alike, so only a wait could mend it.

- **Every master that knew has lost its disk, or was replaced while the old ones came back.** The nodes see just what they would after a power cut beside a dead node. To wait would give every cluster the cost above.
  `known_bug_written_off_voters_form_a_second_group_if_every_master_has_forgotten` shows it.
- **No machine of the old file is left that knows,** and no master does. That is a power cut on the day of the backup, and no wait helps. A write-off that is given the old file, and names the nodes that know as lost, is the same.
  `known_bug_a_former_cluster_restored_with_its_old_file_serves_an_old_ledger` shows it.
- **One of two voters is put back with its old file, beside a twin of the other, under stock servers.** In the safe run B is dead and dropped, C pauses, and A reboots. In the other, a second process of C took B back and replaced A while the first was paused.
  A and that first process have the same disks and messages in both, so they serve in both or in neither. To wait would make every reboot beside a dropped node need an operator, which is what dropping is there to prevent. We did not.
  `known_bug_one_of_two_voters_put_back_with_its_file_joins_a_twin_under_stock_servers` shows it.
