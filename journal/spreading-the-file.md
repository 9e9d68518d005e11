# A cluster file that needs no copying

**Problem.** Across regions a group has one replica at home, so [lending](lending.md) has no one to lend to. Load moves there only by
a new epoch of the cluster file, which an operator had to copy to 600 hosts.

| | |
|---|---|
| Keep the file in a Raft group | It would rule out two epochs with one number. But that group must be placed by the file, and its loss would block the `drain` that mends it. |
| Put the epoch in every frame | Prompt and free, but a node that has no groups in common with anyone hears nothing. |
| **The writer offers it to all, and each node asks a random peer every 5 s** | One short connection for each node, whatever the size. It works with any number of nodes down. |

Only the last was built. A node takes just the history from an offered file, so the operator's token cannot turn off its keys or
move its data folder.

**Two writers** both offer to the first node that answers, and it takes one. That is no consensus: if they reach different nodes, both
win. Nodes then count and log it, `status` names the node, and no command makes a further epoch. We did not let one history win by
itself, because the two may have given one node number to different hosts. The watcher writes only when every node has just answered.

**A bug on the way.** A node saved an offered epoch at once, but followed it at its next look at the file, up to 0.5 s later. A command
run in between built on the old epoch and was refused, and `status --wait` waited for the old placement for ever. Now a node follows before
it answers, and a wait goes by the newest file that it finds.

## The watcher
`rebalance --watch` copies data when it acts, so it needs two measurements that agree. Two hot groups that were alike could also have changed
places on unequal nodes whenever noise changed their order. They are now ranked by their pinned sizes, which change only by a quarter or more.

Twelve processes in three regions 60 ms apart, 96 groups, `peak` at 60,000/s for 50 s, with `--seconds 3 --above 10` (`98b4fe5`, once):
it wrote one epoch, 8 s in, and no other. Every group was in place 5 s later, and the hottest groups' nodes led 5 or 6 groups and not 8.
Nothing was missed. p99 was about 100 ms before and after, and 155 to 261 ms in three seconds of the move. No node was short of
CPU, so this shows that it settles, and not that it helps.

## Later: a node that had nobody to ask
Nodes only pulled. A node restored from a backup, after both peers that its file named had been replaced, asked two dead hosts
for ever, and refused the new nodes' connections as strangers'. The new nodes did ask it for news, and ignored that it was behind.

It could have fetched from any caller with a valid certificate, but it has no address for a node that it has not heard of. So the
answer now says "I am behind", and the asker offers its own file. That is one more field and no more calls in a healthy cluster.
A node that the newest file has retired is still asked by nobody.

Both have since changed: see [parted twins](bugs/parted-twins.md) and [old files](bugs/old-files-never-offered.md).

## Not done
- It goes by the nodes' weights, which are fixed, so across regions nothing moves work off a machine that is merely slow.
- It does nothing while any node is down.
- Epochs are never folded together, and every process replays them all when it reads the file.
- Clients still learn of new nodes only from a new file.
