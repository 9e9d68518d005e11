# What the fixes of 0.6.0 cost the main job

The release build now checks sums for overflow, each turn has a budget, and memory is counted more closely. Each is on a transfer's path.

**By count,** a transfer with its reads takes 37,937 instructions, where 0.5.0 took 37,055. The checks for overflow are 2.3% of that, and the budget 0.1%. Bytes, frames, syncs and the median wait did not rise.

**By time,** no difference shows. These are three runs of each in turn, on an otherwise idle VM of 32 cores, by `scripts/bench.sh peak --rate 600000 --seconds 10 --wallets 10000000 --warmup 1`. No run missed a request or gave a wrong answer.

| | 03aa805f | baa66daf |
|---|---|---|
| thousands confirmed for each core-second | 83.6, 84.8, 87.2 | 89.9, 83.9, 87.3 |
| the servers' cores | 6.8, 6.7, 6.5 | 6.3, 6.8, 6.5 |
| median, ms | 10.2, 10.4, 10.2 | 10.0, 10.3, 10.3 |
| p99, ms | 15.3, 15.6, 15.5 | 15.0, 15.8, 15.1 |

Each bug's own entry has what its fix cost elsewhere.

## Fixes that made a new bug

Each batch of fixes went to a tester who had not written it. Ten of their finds came from a fix, or from a fix that stopped short.

| the fix | what a tester found | now |
|---|---|---|
| The lead of a former cluster | A second restore dropped it. | mended |
| A draw in the wrong currency is invalid | Its error named the legs of a hidden transfer. Two fixes met that were each right alone. | mended, by a list of the errors that may be shown |
| The budget of memory | Plain transfers under way counted as holds. | mended |
| Witnesses that differ count as parted | A new stop while the far region is down. | mended |
| An offset shrinks only with enough masters | It stays beside a master that has lost its source. | open |
| Nodes make up 3f+1 masters without sources | Separate masters keep the old list after a drain. | open, and kept, since the old bug misordered transfers |
| A new master counts only once it serves | One with a retired master's address was never heard. | mended |
| Masters are placed by zone | A forced move made a second quorum. | mended |
| `move-masters` gives up a dead node's master | It gave up a whole zone's during an outage. | narrowed |
| A Kafka sink names where to go on | With `--part`, that place was too early. | mended |

## A test that was changed

`a_copy_that_outlasts_the_log…` failed once with "the copy began again", although the file that it had begun was there, and whole. The test took the receiver's largest run for that file. Checkpoints now go by memory, so under this test's wide transfers the source merges a second run of about the same size meanwhile, which may be the larger. The test now looks at the begun file itself.

## Leads that nobody tried

- A master that returns after `--settle`, beside a two-faced liar, may misorder.
- A node's clock gives an answer to the first master with its sender's address, as the operator's inquiry did. A replacement on the same host worked, but no story aims at it.
- `set NAME.master=learner` is accepted beside separate masters. A poller of limited statements that goes by timestamps may never advance if more lines tie than its limit.
- An older cluster without sources that has a spare machine could run a fourth master, and does not.
- The Kafka sink may retry one dead broker for ever as it creates a topic. A marker that is acknowledged with no offset may end its search for a place early.
- Each wide refund or capture adds tallies by legs times groups: 20 to 60 MB a node with 900 legs and 512 groups.
- A restore writes `Tally::Replaced` with no date. A restore to fewer groups may merge openings into an event with more names than are paged in.
- An opening that ends `OTHER_TERMS` may have opened other wallets, although "invalid" is said to have no effect.
- A connection keeps the thread and budget of its first token, so a proxy's pool can put payments on the auditors' thread.
- TypeScript sends `refunds: null` as a plain transfer. The console shows no cap or limit.

## What was run on the result

- **1,500 fresh seeds** from 540000000 tripped no check of safety. Seed 540001302 fails progress, and does so alike on 0.5.0. It has four replicas, a leader that is rolled back with no signal, and followers with different entries, like `known_bug_a_restored_leader_splits…`. It was not traced further.
- **The outside check's scripts** were run again for crashes, wrong answers, leaks, sinks, the clock, the masters, wallets and the API, and for the earlier losses and wrong orders. Three still show their bug, and each is a known issue: the flapping source, the ring, and the narrow capture. A fourth, of wide captures, missed its limit of 3 s, as 0.5.0 does at times: [the check of reservations took up the lanes](bugs/check-of-holds-took-the-lane.md). Those for load and for the operator's commands were not run.
