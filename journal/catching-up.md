# Catching up and copying take what payments leave

## The problem
On scarce cores, a region's return cost more than its loss: the p99 rose from 0.1 s to between 3 and 10 s. Reading the code showed three causes.

- **One slow voter hurried every follower.** With a region dropped, a group has two voters. If the second fell behind, the leader lifted its limit for all, also for the replica that was returning.
- **In that hurry the lane waited for the disk,** so every group on it waited too.
- **The limit ignored the load.** A group could send 2.5 MB a second however busy its lane was. For a node's 18 groups that is many times all live traffic.

Copies had a fixed 128 MiB/s, which is too much on a busy node and too little on an idle one.

## The design
- A leader hurries only the followers that a majority needs: those that answer, and of them the furthest on. Raft now tells its storage for whom it reads.
- No lane waits for the disk to send an entry, even to those. Another thread fetches it, and Raft asks again.
- The others get three times the log's growth, so they catch up in half the time that they were away. They get more only while the leader's lane and their own want under 75% of a core. That extra grows by up to a half with each heartbeat, and is halved when either lane is busier.
- Copies share a rate at each end. It grows by a quarter every 100 ms, and is halved if a lane wants over 60% of a core, or the log's syncs take twice their usual time. It is at least 16 MiB/s, and four times what the log writes.

## Measured
Nine nodes in three regions share three cores, under `peak` at 25,000/s. They carry 60,000/s with a p99 of 0.4 s. A region is off for 30 s. These are single runs on a crowded machine, and the changes were not measured apart.

| | p99 in the 8 s before the return, ms | worst second after it | whole after |
|---|---|---|---|
| before | 116 to 158 | 1,556 | 8 s |
| twice the log's growth, and more under 60% | 178 to 283 | 281 | 31 s |
| **three times, and more under 75%** | 118 to 179 | 246 while it caught up, and 362 later | 15 s |

The last row is a debug build at 20,000/s, with the region off for 25 s. **Its 362 ms is more than twice the usual p99.** That came in the 3 s in which 36 groups went back to their leaders, so we take it for the handovers, but did not show that.
The second row's load ended before its handovers. The loss itself cost 540 to 770 ms in all three.

## What it costs
**A busy cluster is short of a replica for longer.** With the first setting, an emptied node of three was whole after 10.8 s beside 20,000/s, where it had taken 1.6 s. Nearly all of that was the log since the checkpoints.
Batching keeps a lane near 60% even at a modest load, so the first threshold seldom found time to spare. That is why the second setting is bolder.

The pace of copies is checked only by a unit test. The copies in these runs were of 18 MB, which is too small to show it.

## An unexplained failure
On a base from before reads went in slices, `a_few_starved_payers_do_not_block_the_merchants_reads` failed with this change: one seed of 16 served none of the merchant's reads, where 45% are required.
That base was not run without the change. On the present base the test passes, and in all its seeds the allowance holds a follower back 16 times. We take the failure for the known bug beside that test at its worst, but did not show it.

## Not built
- **Steering by the payers' own latency.** It is what matters, but there is no baseline: the loss of a region changes it too.
- **A lower priority for the thread that catches up.** A lane is one thread, and applying entries is its work.
