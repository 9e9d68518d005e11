# Peers refuse a fork

**The problem.** Restores are now known only from the host. If the host is silent although the cluster file says otherwise, the restored process runs on with a second history.
A peer that heard the undone time has evidence of that, and it should be used without a clock. A false alarm is costly, since the accused node drops entries.

## Evidence in frames

| option | result |
|---|---|
| Only what Raft already saves: terms, logs and crash vectors. | Not enough. In the usual story the third replica is cut off before the transfer, so it has heard the undone time only in frames that changed no log. |
| Frame numbers, as before. | They came from the counter, which a host can set forward. Counted by the frame, a machine that is alone for a while sends its way past them. |
| A random number in each frame, and a question after each gap. | Exact, even on a link that works one way. But the receiver must drop Raft's messages for a round trip after each gap, and relays make gaps all the time. The sender must also keep every number that is not yet echoed. Not built. |
| **A token that advances only when it has been echoed.** | Chosen. The sender is never more than one round ahead, so the receiver can judge each frame by itself, after any gap. Each end keeps two tokens for a link. |

The price is that a peer has no evidence until a frame has gone each way after the snapshot. Two followers of an idle group exchange digests every 2 s, so between them that can take 4 s.

**Where tokens are kept.** The sender must never forget a token that it has sent, or a crash would look like a fork. A sync for each round would cost an idle node a hundred a second for each link.
So they are in shared memory, like the mark, and count only under the same mark. That write is a system call, which is why a link draws at most one token in 10 ms.
What a node has *heard* may lag without harm, so it is copied to the disk each second. The first version lacked that copy. A rebooted peer that an operator then released would have formed a majority with the forked machine.

**What the model showed.** `models/tokens.pml` first failed twice, and both times the property was too strong. A peer that has lost its tokens, and has taken one from after the restore, cannot be helped by a late frame from the undone time.

## Evidence in logs

Tokens miss a leader that logs second entries and then reboots, since its own tokens are gone. So entries have chained checksums.

- **The chain starts anew in each term.** Checkpoints of format 24 already had that very checksum, for the comparison of tails. And a migration ends every term. So no replica needs to know where another stood.
- **It is saved in the entry's `context`,** which the log had always stored and nobody used. Worked out in memory only, it would be unknown below the checkpoint after each start, just where a returning leader needs it.
- **It is not sent with each entry.** Each replica hashes the data itself, as it did before when it applied them.
- **Both ends compare,** since only the one with the longer log can (`BARE_REPORT` in `models/chain.pml`).

A forked node drops its whole uncommitted tail, and does not look for the place where it differs. One reason is that a second entry may have no first: the leader only served a read in the undone time, and then logs a transfer below it.
The earlier design had to keep such tails, because it only suspected a restore. With proof, the node simply counts as the one old disk.

**The process replaces itself.** Recovering in place would have to reach every lane, front and open call. An exit leaves a node without a supervisor down, and two restarted peers then wait for it.

## What it cost

Tokens add 20 bytes to a header of 64. The first version also added 25 to each append and acknowledgement. `a_starved_cluster_carries_what_it_can_across_far_regions` noticed. These are its confirmed transfers, over eight seeds:

| version | confirmed |
|---|---|
| tokens, and checksums in 25 bytes (one seed) | 341 |
| checksums packed into about 11 | 159 to 658 |
| the same, with 26 bytes of each frame not charged, which is about as before | 1,369 to 1,461 |
| Raft's own numbers packed too, which saves about 50 bytes a message | 1,715 to 1,915 |

`it_is_not_handed_its_group_back` also failed. It required that a starved leader lose its group within 3 s, and its four seeds had met that by luck. Of 40 seeds, 7 missed it before this change and 9 after. The slowest took 4.7 s and 4.2 s.
For a while the test allowed 5 s. That was wrong: [the system is now mended](bugs/ever-later-leader.md#the-word-that-waited-in-the-queue), and the limit is 3 s again.

## Seeds

No seed may find a fork or a differing entry, since their hosts give the signal. None of 1,000 did.
With the signal switched off by hand, 700 seeds found 150 forks, and none panicked or stalled. Four broke the rule of one log. Three of those cut a replica off at the instant of the snapshot. The fourth undid only 0.1 s of a follower. That is the first case below.

## The attack

Someone who had written none of this read it for losses and for false alarms.

**A peer that joined after the snapshot had no evidence.** Each link drew its own line. C replaces a voter after B's snapshot, and hears B for 20 s. The restored B has no link to C, so it draws a new line, which C takes for a reboot.
B then elects C without a confirmed transfer (`restores/newcomers.rs`; it took a restart of B's process, before or after the restore). The model had begun with the link in place.

| mend | result |
|---|---|
| One line for each process. | Misses just the runs with a restart (`LINE_FOR_EACH_PROCESS` in `models/lines.pml`). |
| The mark's id as the line. | By argument: a token file that is lost beside a sound mark would look like a fork. |
| One line, and every link kept. | Not built. A large cluster would write and copy a record for every pair of lanes. |
| One line, and links that are not kept stand still. | Not built. Nodes outside the group would lose their evidence. |
| **One line for a lane's kept links, recalled from any of their records.** | Chosen. A bit in the line tells it from a passing one, which may not displace it. A failed write removes the file, or the next process would begin that link again. |

A link is now kept from the first replica's message or digest that it *sends*, too.

**One false alarm, by reading alone.** A leader's append takes its checksum when it leaves. If the leader was deposed in that turn and replaced the entry, the checksum is of another term, and the receiver chained from it.
That needs a receiver which led the earlier term and already has the entries. It now ignores such a checksum.

**Read, and found sound:** old and torn copies of the token file, a token file that is missing or cannot be opened, twins, late and relayed frames, a sole voter's unsaved term, and replicas of format 24 with checkpoints at different indexes.

## What is left

- A peer that heard nothing of the undone time, or heard it on a link that worked only one way, takes the forked machine for a paused one.
- Tokens are kept for each pair of lanes. Another lane of the forked node can serve until the first has heard an echo.
- A leader that logs a second entry with no first, and reboots before any echo, keeps that entry.
- If both entries were committed, the side with a leader wins, and the other's book is kept in quarantine.
- A follower whose memory garbles an entry can make its leader believe in a fork. That costs one restart.
- A node's record of a fork stands until all its groups have caught up. A restart before that drops its uncommitted entries again, also in a group that had caught up and that it has led since. So it counts as an old disk for all of them until then.
