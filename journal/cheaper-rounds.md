# Fewer hops in a round: a second try

## The problem
[The first try](rounds.md) found that wake-ups and packets are the cost of a round, and missed every target. This one went for phases and thread hops.
**The targets are still missed.** A lone caller gained a sixth, 5,000/s a third of its median, and heavy loads a sixth of theirs.

## The method
`65db2505` and `ee015b7f` have the designs behind switches of `MERIDIAN_TRY`, and `scripts/threads.py`, which also prints each thread's time and sleeps.
Runs last 2 s, on a quiet 32-core VM, and every answer was checked. Rates are `peak`, with 200,000 wallets at 5,000/s and 4M above. Callers ran `uniform` at random nodes.
A cell has the transfers' median in ms, and then the nodes' cores if they matter. It is one run unless it has several figures. One setting gave 1.64 and 1.47 a minute apart, so under 12% shows nothing.

## What was kept
| change | case | without | with |
|---|---|---|---|
| The owner's leader is the second clock of a forwarded transfer | lone caller | 1.64, 1.47 | 1.28 |
| | 64 callers, one thread | 2.76 | 2.29 |
| | 64 callers | 2.17 | **2.25**, with slower syncs |
| A zeroed log file after 1,024 small writes, not only after 4 MiB | lone caller, in a new cluster | 1.85, syncs of 400 µs | 1.64, 310 µs |
| Those two together, `79360cca` against `240e8f7a` in turn | lone caller | 1.47, 1.36, 1.41 | 1.19, 1.07, 1.20 |
| | 64 callers | 2.13, 2.12, 2.18 | 1.83, 1.77, and **2.98** on a busy host |
| Crash vectors and checksums off the heap, in the same pairs | 120,000/s, 2,000 groups: cores | 14.4, 13.6, 15.4 | 13.9, 13.0, 13.8 |
| Two batches a period under a heavy load | 600,000/s | 12.2; 10.7, p99 17.2 | 10.3; 10.9, p99 15.0 |
| | 1,000,000/s | 22.7; 18.5, p99 67 | 16.7; 18.8, p99 30 |

**The second clock.** A front that did not lead the owner's group asked a witness, and then sent the transfer to a leader on another machine. That leader's clock will do as well.
It raises its floor to its own `latest`, so its `Begin` is above both clocks. The request keeps its first stamp for all that decides validity, so a late copy gains nothing by being late.
The rest is as for [any hasty transfer](one-round-trip.md), and `models/gate.pml` covers it unchanged. A transfer that is declined or must wait now takes two more hops.
Two scenes of the simulator needed a witnessed transfer, and now pay from two wallets: `on_the_brink`, and `a_copy_with_other_content_does_not_share_a_rejection`.

**The zeroed file** helps only a log's first 4 MiB. Later files were zeroed already.

**Two batches a period** lose at 120,000/s: 5.1 and 5.5 ms on 5.2 and 5.0 cores, against 5.4 and 5.7 on 3.4 and 3.7. The extra frames and entries push the lanes off their one thread.

## What lost
| design | case | without | with | why not |
|---|---|---|---|---|
| Callers' sockets on the lanes' thread | lone; 5,000/s | 1.64, 1.47 and 1.92; 4.2 | 1.51 and 1.82; 3.8 | 64 callers went from 2.17 to 2.92 |
| That, and the log written by the same thread | lone; 5,000/s | 1.19 and 1.59; 3.9 | 1.10 and 4.35; 1.9 | Every hop waits for a sync, and a hung disk would stop the node |
| `O_DIRECT` and `O_DSYNC` for the log | lone; 5,000/s | 1.64, 1.47 and 1.92; 4.2 | 1.45 and 1.88; 4.0 | Within the drift, and the log's end would leave the page cache |
| The log waits 80 µs for company | lone | 1.64, 1.47 | 1.49 | No gain |
| A follower on the owner's node votes early | lone; 5,000/s | 1.64, 1.47 and 1.92 | 1.35 and 1.61 | It doubles the votes, and 120,000/s on one thread went to 13.4. It may pay at a period of 0 |
| Commits wait 50 to 100 ms for an entry | lone; 2,000 groups | 1.64, 1.47 and 14.7; 13.8 | 1.36 and 14.3; 13.3 | A quarter fewer entries for a lone caller, but followers' safe time would lag as long |
| Five passes over the lanes before packets leave | 5,000/s; 64 callers | 1.92 and 2.17 | 1.98 and 2.17 | Two are enough |
| Pipelined rounds: no period, and one wake-up every 0.3 or 0.4 ms | 5,000/s; 120,000/s | 1.82; 3.8 and 6.2; 3.7 | 2.66; 3.2 and 6.6; 4.6 | Each phase waits for a slot, and at 120,000/s entries quadruple |
| A group's state is prefetched when a turn first touches it | 2,000 groups | 14.5; 13.8 | 13.9; 13.2 for the replica, 14.7; 13.8 for all | Within the drift |

The log through io_uring was not built. Writing it inline bounds the gain at about 0.1 ms for a lone caller.

## Bounds
These are no defaults. They show what is left to gain.

| setting | case | result | target |
|---|---|---|---|
| One lane and one group, with callers on its thread | lone | 0.97 | 0.75 |
| | 5,000/s | 1.40; 2.2 | 1.2; 1.2 |
| One lane and one group, period 1.5 ms | 120,000/s | 4.2; 2.0 | 3; 2.1 |
| Each thread pinned to its own core | lone | 1.00, p99 1.6 against 2.4 | 0.75 |
| One thread for lanes and sockets that never sleeps | lone | 0.69; 3.5, p99 1.1 | 0.75 |

With one group there is no Prepare, no vote and one frame for each peer, and every latency target is still missed. So no sharing of frames can meet them on this VM. Only polling met one.

**Four lanes and 12 groups** took 3.2 cores against 3.4 to 3.8 at 120,000/s, 8.9 against 10.7 at 600,000/s, and 15.5 against 18.5 at 1,000,000/s, at about the same latency or better.
Their threads were then 76% busy. One run at 5,000/s was slower, 2.24 against 1.70.

**With 2,000 groups** a transfer makes 1.85 entries, and the lanes spend about 48 µs for each. The profile is flat. Half the CPU would need groups that share entries.

## Two faults that the new timing showed
- **A group had no leader for 0.6 s.** A link healed between C's pre-vote and its vote, and brought voter B entries that C lacked. C unseated the leader and lost, and nobody stood.
  B now stands at once. `a_voter_stands_at_once_if_it_has_outrun_the_candidate_that_it_encouraged` has the scene.
- **`links_cut_down_to_a_ring_cost_only_a_pause` is near its limit.** It failed at `b449cebc`, with a p99 of 7.7 ms in the second of the healing against 7.05 allowed, and passed again with later commits.
  We take the cause to be the packets that pile up in a stalled link before its detour is found. A link whose receipts are overdue could write less often. That is not built.

## What we had wrong
- *The sync is most of a lone transfer.* With no sync at all it took 1.14 ms against about 1.5. The rest is a dozen hops of some 80 µs.
- *BBR paces the peers' packets.* Its pacing rate was over 100 Gbit/s.
- *Many groups are slow at the first touch of their state.* Prefetching that gained nothing.

## What to try next
1. Four lanes by default, if 1,200,000/s fits them.
2. An option to poll, for a node that has its cores to itself.
3. Early votes at a period of 0.
