# Strong reads without an entry or a sync

It was [taken back](#why-it-was-taken-back) once, and has [come back](#what-the-two-failures-were). [far-reads](far-reads.md) builds on it.

## The problem
Since [two frozen machines](bugs/two-frozen-machines.md) served a stale read, a leader had committed an entry for each strong read. So a read waited for a majority's disks, and was slower than a transfer:
a median of 3.1 ms against 2.4 at 5,000/s, and of 7.2 against 6.2 at 120,000/s. The entry only showed that a majority still followed the leader, which they know without a disk.

## The options
- **Trust the lease.** That is the design that failed.
- **The Raft library's ReadIndex.** It rides on heartbeats, and our followers hold every Raft message until their last write is durable. It also cannot take back a twin's answer.
- **Two messages of our own**, which we chose (`replication/src/replica/read_index.rs`). They pass the same checks as any replica's message: boot, nonce, crash vector and checksum.

## What the entry had done without our asking
`models/read_index.pml` has a planted fault for each of the first three. The rest are not modelled.

| the entry | now |
|---|---|
| Raft forgets a follower's progress when it hears of its replacement | So does a round. Otherwise, of five replicas, a twin's answer completes a majority |
| A leader that was restored without a signal collided with its own lost entries | The question names the end of its log, and a follower with more does not answer |
| An acknowledgement from the undone time had another checksum | Rounds are numbered with the counter's nanoseconds, and an answer must match one exactly |
| A voter stops counting when its drop is proposed, and starts once it has saved its promotion | The same two rules |
| It carried the Commit to which a read had moved up | Such a read asks for the entry itself |

## What went wrong
- **A round in every turn that had a read** seemed to bury nodes that were short of CPU. `a_few_starved_payers_do_not_block_the_merchants_reads` served 0%, and a starved node was late in calling itself sick.
  Now the question leaves with the group's entry, and a slow follower gets at most eight. In the simulator that costs reads 0.15 to 0.4 ms, and saves 3 to 5% of the CPU.
- **Questions piled up in a cut link.** When it healed, their receiver stalled for 13 ms, and `links_cut_down_to_a_ring_cost_only_a_pause` failed. So any follower in the leader's region gets at most eight.
  Most of that stall is other frames, and is still there. The test allows 1.5 times the usual p99, so its margin shrinks whenever the usual p99 does.
- **An older fault showed.** A leader called a handover off, and logged more. Its target had the word 2 ms later, stood, unseated it and lost. Nobody stood for 0.6 s, and a ring cost 1.4 s where 1.18 are promised.
  Such a leader now stands again at once (`is_from_outrun_handover_target`). It has no story of its own yet.
- **One story relied on the entries.** `a_write_off_of_two_replaced_machines_prevents_or_ends_the_wait_after_a_step` compared the followers' books right after its reads. It now lets a heartbeat bring them the last commit, and checks the same.

## The gain
Three alternated pairs of `scripts/bench.sh peak --seconds 8` on 32 cores, `5d715ec2` against `bf42726f`, with 1M wallets at 5,000/s and 10M at 120,000/s. Nothing was missed or wrong. Times are in ms.

| rate | figure | an entry | from memory |
|---|---|---|---|
| 5,000/s | reads' median | 3.05, 2.87, 2.92 | 1.95, 1.81, 1.85 |
| | reads' p99 | 7.7, 6.7, 6.9 | 3.6, 3.1, 3.2 |
| | transfers' median | 2.37, 2.26, 2.28 | 2.39, 2.25, 2.26 |
| | cores | 3.94, 3.82, 3.89 | **4.20, 4.08, 4.19** |
| 120,000/s | reads' median | 7.4, 7.0, 7.0 | 5.7, 5.0, 5.7 |
| | reads' p99 | 14.7, 11.6, 11.5 | 9.2, 8.8, 9.2 |
| | transfers' median | 6.4, 6.1, 6.0 | 6.1, 5.5, 6.0 |
| | cores | 4.9, 4.5, 3.9 | 4.7, 3.8, 5.1 |

The target of 2 ms at 120,000/s is missed. A read waits for its batch and its group's proposal, and takes six hops: two for the witness, two to the leader and back, and two for the round.

## Why it was taken back
At `bf42726f`, `a_few_starved_payers_do_not_block_the_merchants_reads` again served 0% in seed 1, and `no_lead_is_given_up_when_all_nodes_lose_packets_alike` failed. Both had passed in three builds before it.
So the bound on questions was not the whole cure, or no cure at all. Neither failure was traced. Begin with the first: four seconds in which no read of a busy wallet is served in time are not a matter of margin.

Of four campaigns of 1,000 fresh seeds on earlier builds, three were clean. The fourth had a capture that shared out its hold ambiguously, which `1bbb5d92` is thought to have mended.
A second reader found no fault, in a build from before voters could be dropped. The fix for handovers stands by itself, and is in the product (`4809c3f5`): the ring in `cut_links.rs` failed without it. Nobody else has reviewed it.

## What the two failures were
**The starved payers.** We counted one starved node's messages in the trace of seed 1. Once it was slow, its appends fell to under 10 in half a second, as they should.
But questions and answers stayed at about 100, each in a frame of its own, and `Saved` at 30 to 40. By their sizes that was about 40% of all that the node could do, so its queue never drained.
A Prepare that the merchant had taken before the delay showed stayed open for over four seconds.
The bound of eight had leaked: each tick gave a place back, and also asked every follower again whatever its places.

- The bound is gone. A follower is now asked only when the gap since its last question is half the age of its oldest unanswered one. That is two or three questions for each of its round trips, however slow it is.
- `Saved` no longer goes to a follower that has not been sent the entry, which ignored it.
- A sick lane answers no front's round.

Seeds 1 to 7 then served 92 to 94%. **Seed 8 still served 42%.** All three replicas of one payer's group are starved there. Its leader began a handover that it could not finish,
and the other 63 nodes asked it who leads over 300 times a second. No bound on our questions mends that, and the merchant cannot take a Prepare back.

**The lost packets.** The test wants no more handovers than leads lost by election. In 12 seeds we saw one handback that was called off, because its own packets stalled. Each such one is tried again, and so counts twice.
We did not trace the seed that failed, so this is the likely cause and no more. A leader at home now waits with a handback until the link has stopped stalling.

## Not done
- A lookup that finds nothing still commits an entry.
- A group that has had no read for 150 ms needs an entry for its lease.
