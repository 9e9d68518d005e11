# An outsider reads the page, judges the tests, and prunes again

A maintainer who had written none of the flow control did three things. Every simulated figure is from one seed of `meridian sim --load`, and so has no noise but also no spread.
Real figures are from release builds on 9 cores of a shared VM, whose other cores were overloaded.

## Can one page say why a request waited?
We read only [flow-control.md](../docs/flow-control.md), wrote down what we expected, and then ran `peak` on three nodes.

| situation | expected | seen | |
|---|---|---|---|
| 2,000/s | a median of 1.5 ms, and nothing queued | 2.0 ms, nothing queued | right |
| 120,000/s | a period of 3 ms; 4.5 ms, and 8 at p99 | 3 ms; 5.3 and 7.4 | right |
| a leader 100 ms late | nothing queued or refused; 100 to 200 ms for as long as it lasts | nothing refused, a little queued, and up to 383 ms at p99, until its groups were handed over | half right |
| a leader 600 ms late | `shed_for_delay` | no refusal at all: elections, and waits of a second | **wrong** |
| ten times the load for 0.3 s | queued, with no refusal | more refused as `full` than queued, some as `lasting`, a p99 of 1.5 s, none missed | **wrong** |
| 360,000/s for 5 s on a core each | `lasting`, then the client gives up, then a p99 under 100 ms | just so, at 50 ms, though `full` was the commoner refusal | right |
| one node paused for 300 ms | queued, and 300 ms | queued, elections, and 153 ms | half right |
| one node paused for 80 ms | not written down | 101 ms, and no counter of the page rose | no answer |

**So the claim held for load, and not for faults.** The page knew two reasons for a wait, batching and admission, and sent the reader from the first to the second. But the long waits
of a healthy load come from a leader that is late, and are ended by an election or a handover, which it never named. It also hid that a burst's queue is mostly in the client.
The page now begins with a table of all the reasons, and has a worked example of the period. The new page has not been tried on another stranger.

## The changed tests
| test | verdict | what was done |
|---|---|---|
| The client's lasting surge: 1.3 s of grace had become 2.8 s, with a longer surge and more failures allowed | Looser, and the old test was not wrong. It failed because the client could not tell a surge from a hiccup | The old test is back, unchanged, and the client is mended. See below |
| All disks slow alike | At 600 ms it allowed 5,000 of 5,000 requests to fail, and at 300 ms half, where none did | It now allows none. See below |
| `status` with a group that has no sound majority: exit code 1 in place of 0 | Stricter, and it checks the same text | Nothing |
| `lending.rs` deleted | Right for the old rule of lending, which is gone. The new one has stories of its own. But the file also checked that the heirs are spread, that every lane learns of them without a search, and that a node which restarts under load gets its groups back. Nothing checks that a hot group goes to a much larger node, since it no longer does | Those are in `sick_node.rs` again, and passed at once |
| Seeds delay a node in place of loading it | As strict, but nothing showed that any seed still made a node sick | The seeds must now reach `fell_sick` |
| The journals' rate beside payers | It passed unchecked if the payer was ever held up for 250 ms | A reading that is too quick now fails it, or is repeated if the payer was held up, so it passes only on one that kept to the rate. It still times the reading, since the limit is a rate, and on a very slow machine that shows nothing. With no payer the reading takes 0.1 s, against a bound of about 3. Our first try demanded a reading with no hold-up, and failed on an overloaded host |
| The deposed leader in `paused_leader.rs`, with new timings for the shorter lease | As strict: it still must fail without its safeguard | Nothing |
| `write_off.rs` lost the test of a delay, and says its word twice | Both follow [the new design](write-offs.md), which has no such delay and keeps no word | Nothing |

**A surge and a hiccup do differ.** In a surge the cluster answers as much as it ever did, and in a hiccup less. So the client gives up a second after the first `lasting`, as it used to, if answers have come at 7/8 or more of their best recent rate.
Otherwise it waits for a quarter of the deadline. The old test and the test of hiccups now both pass, for 40 lines more. The price is that a surge of 2 to 3.5 s is refused in part, though it might have been in time.
A node takes a second to say `lasting`, so **the aim of refusing the excess at once is still missed, by 2 s.** It cannot be met beside the aim of queueing a burst, since both begin alike.

**Slow disks were blamed on the lease, wrongly.** At 600 ms a sync and 1,000 requests a second, 3,546 of 5,000 were refused, and those that we looked at within 50 µs. The share by a leader's delay took the sync for a queue. A front now takes the wait
for its own disk off that delay, and all are served. Taking it off at the leader would help fronts with healthy disks too, but the same figure stretches the timeouts, so it would need a second field in every frame.

## Seven mechanisms taken out
Each was switched off by one condition, which was not landed. A cell is the median and the p99 in ms, and after a semicolon the servers' cores.

| without | case | with it | without it | verdict |
|---|---|---|---|---|
| the links' gap | 18 nodes, 60,000/s | 6.7, 13.2; 14.1 | 5.4, 7.4; 14.1 | removed, and [put back](#the-links-gap-came-back) |
| | 48 nodes, 100,000/s, two cores each | 9.9, 13.7; 35.8 | 9.6, 12.8; 34.7 | |
| | the same, one core each | 10.1, 14.2; 34.3 | 10.1, 14.7; 33.3 | |
| | 48 nodes, 30,000/s, `--cost packet=65` | 33, 136; 45.6 | 34, 143; 45.6 | |
| | 96 nodes, so with relays, 60,000/s | 5.7, 10.2; 53.8 | 4.5, 6.7; 55.4 | |
| | 96 nodes in three regions, 30,000/s, `--cost packet=65` | 71, 89; 89.1 | 71, 90; 89.2 | |
| | 12 real nodes, 30,000/s, four runs each | 11.0 to 12.9, 33 to 88; 5.8 to 6.2 | 9.7 to 12.0, 29 to 38; 5.3 to 6.0 | |
| the client's gap | 3 nodes, 120,000/s | 5.3, 7.4; 2.7 | 5.3, 7.1; 2.7 | **removed** |
| | 3 nodes, 60,000/s, `--cost packet=65` | 10.4, 16.5; 2.9 | 10.4, 16.7; 2.9 | |
| | 18 nodes, 60,000/s | 6.7, 13.2; 14.1 | 7.1, 14.4; 13.8 | |
| | 48 nodes, in the three cases above | | the same to the digit | |
| | 3 real nodes, 120,000/s, three runs each | 5.2 to 5.3, 8 to 43; 2.8 to 2.9 | 5.2 to 5.3, 10 to 23; 2.7 to 2.8 | |
| the stamp's advance | reads at 120,000/s | 3.5, 5.5 | 4.4, 7.6 | kept. The reads of `bank` go from 5.4 to 6.7 at p99, and `fundraiser`'s from 5.2 to 6.0 |
| relief | `hot-debit` at 550,000/s on four lanes | 12.8, 19.1, all confirmed | 39, 1,296, and 186,000/s confirmed | kept. At 300,000/s it gains only 7% |
| the share by a leader's delay | a merchant's reads beside three starved payers, in `sim/tests/overload.rs` | 95% served | none | kept. With only its two thresholds and no square, 87% |
| courtesy | p99 in the second second after a surge of six times | 20 | 432 | kept |
| stepping aside after a loss | a dealer's backlog, in `sim/tests/contention.rs` | 12.1, 25.1; 63% confirmed | 10.4, 27.1; 60% | kept: see below |

The links' gap saved at most 15% of the packets and no CPU, since a node that is short of it writes less often anyway. It has not been tried at 600 nodes. The client's gap saved 14% of the *client's* CPU where packets were dear,
but only because `bench` sets no linger. The default of 0.5 ms is longer than the gap was at periods up to 3 ms.

**Stepping aside still shows no gain of 10%,** there or in `near-zero`, `split-bills`, `swaps` and `exchange`, where it acts at most 22 times a second. But a credit that meets a drain must wait for something, so sparing the losers takes more code.
The only way to less code is to let both rest on a timer, with no round of replication. That raised the backlog's median from 12.1 to 15.0 ms, so the round stays.

## batch-job
None of these is its cause. Its p99 was 2.4, 2.9 and 2.1 s at `7f03ef9`, against 3.0, 3.7 and 3.1 s now. With eight times the budget for retries it was 3.1, 2.7 and 2.9 s, and with 32,768 requests outside the windows 3.0, 2.9 and 3.2.
In development builds neither a period of 3 ms at most nor the loss of courtesy helped. In the simulator neither courtesy nor the budget changes it by 2%.

On 9 cores each node has one lane, whose thread is full for the whole job. In one pair of profiles the lanes and peers took 11% more samples than at `7f03ef9`. The largest difference, over a quarter of it, was in applying postings,
which are now [checked and digested](digests.md). The rest of the loss is not explained. In that pair the old build was the slower, 4.5 s against 3.2, so this host's noise is as large as the loss.

## Counts
These are for `crates/{engine,node,client}/src`, by [the same commands](pruning.md#counts). "Without tests" leaves out the files of tests, and each other file from its first test on.

| | `7f03ef9` | `9bf85c6` | before this page | after |
|---|---|---|---|---|
| lines | 21,753 | 27,438 | 30,848 | 30,853 |
| without tests | 19,638 | 24,775 | 27,530 | 27,523 |
| named numeric constants | 307 | 320 | 355 | 354 |
| adaptive mechanisms | 29 | 19 | 22 | 22 |

**The aim of smaller code is missed by two fifths.** What this page removed, its mends put back. By the subjects of the commits, the 9,095 lines that had been added before this page are:

| for | lines |
|---|---|
| mending faults, with the limits on callers | 6,400 |
| a sick machine, quick failover, proved restarts and healing | 1,957 |
| flow control, the rules of money and all pruning, net | 344 |
| unary callers, the store and smaller records | 394 |

The count of mechanisms is a matter of judgment. Detours replaced the old way round relays. Health, the client's window and healing are new, and lending for load has come back as a part of health. The two gaps had been counted as parts of the rule for batching, so their removal does not show.
We found no unused public item or counter, and no twins but the signatures of traits and one list of flags in `wire/packed.rs`. The longest file of these crates has 539 lines, so none was split.

## The links' gap came back
Without it `a_lane_that_is_late_by_its_load_lends_as_much_as_it_must_and_no_more` failed: on 12 simulated nodes, two of them slow, the p99 grew to 2 s where it should fall below 25 ms.
The slow node lends only to peers with two thirds of its load at most. Its peers were prompt, but showed 120% of a core against its 140%, so it lent nothing. With the gap back the test passes as it was.
So the gap stays, but for lending's sake, and that is one mechanism making up for another. The better mend is for lending to ask whether a peer is prompt, and not how busy it looks. The counts above were made without the gap.
