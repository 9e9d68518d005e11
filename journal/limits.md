# No caller may stop payments

Every queue in a node had a limit, and yet eight short scripts each stopped or slowed payments, two of them without any token. The limits
counted items, and a caller picks how large an item is, how long it stays, and what it collides with. They were also shared, so whoever
came first took everything. This entry says what replaced them. The numbers are in `crates/model/src/limits.rs`, and
[api.md](../docs/api.md#limits) lists them for callers.

## Before and after
Three nodes of one lane, the payers and the attacker all shared six cores. "Before" is a release build on a fairly quiet machine. "After"
is the optimised debug build while compilers kept the machine's load between 30 and 180, on 32 cores. **So the later latencies are
noisy**, and often the control's own p99 varied by more than a factor of two. Each is one run. Misses, memory and refusals can be trusted.

| attack | before | after |
|---|---|---|
| 8,192 silent TLS connections | Nobody could connect for as long as they stayed | 8,300 stayed, and every new call was served |
| Silent connections, with 4,096 descriptors | The store could not open a file, and the node stopped after 15 s | It ran on, and displaced over 20,000 |
| 300,000 reads a second, 1.95 s ahead | 11,417 of 100,000 transfers missed | None missed. p99 14.7 ms, and 15.0 in the control |
| A batch of 50 old reads of 10,000 wallets, to each node | p99 2,363 ms, 12 elections | No election. p99 17 to 40 ms in the seconds of the attack, and 9 to 28 in the others. 47 of each 50 were refused |
| 16 journals over 20,000 transfers of 1,000 legs | p99 5,050 ms, 24 elections, 3.0 GiB | p99 41 ms against about 15 before they began, and 580 MiB. The journals took 20 s, not 12. There were 16 changes of leader |
| 32 journals that are never read | No statement or audit was served | Both were served |
| 500 unfinished requests of 4 MiB | 2,135 MiB | 157 MiB |
| 8,000 ids a second with one hash | Others' p99 183 ms, and 12.6 with random ids | 34 ms, and 29 with random ids |
| `open 1-10000000000` with 2 GiB a node | All three nodes in a crash loop | Refused at once, with nothing opened |

The journals miss the aim of twice the control's p99 in that run. Sixteen clients formatting JSON used the same six cores. In a second run
the log showed that the changes of leader were handovers: a lane that waits for a core counts as loaded, and lends its groups.

Variants kept up each attack on all three nodes, beside 5,000 transfers a second. No transfer was missed and no leader changed.

| sustained attack | p99 in ms: control, attack | refused for |
|---|---|---|
| Silent connections to all three ports | 14, 16 | `strangers` |
| TLS handshakes on all three ports | 16, 20 | nothing |
| Small strong reads | 20, 27 | `small_reads` |
| Small old reads | 17, 33 | `past_reads` |
| Wide old reads | 39, 49 | `wide_reads` |
| Wide strong reads | 102, 50 | `wide_reads` |
| 48 journals | 15, 26 | nothing: they slow down |
| New connections that ask for everything and read nothing | 15, 35 | `token_memory` and four others. The nodes grew by 440 MiB at most |

Honest use: 10,000 connections on one token each made two transfers, and cost the node 366 MiB. 40 million wallets still open. In four
alternating pairs of runs at 100,000 transfers a second, a core-second confirmed 38,150 to 43,016 before and 38,325 to 42,829 after. Bulk
reads are slower, as intended: an audit of 40 million wallets took 0.4 to 0.5 s and not 0.3, and a journal of about 450,000 transfers
0.58 s and not 0.40. The top rate was not measured again.

## The decisions
Only the chosen designs were built. The others fell on the arguments below, and have no numbers.

**A full port displaces, and never refuses.** A limit for each address fails when the attacker shares an address with honest callers,
and a short timeout only sets the rate that a flood needs. So the oldest stranger of the most crowded address makes room. Strangers may
use every free place, which makes that take as long as possible. A flood can still slow a new honest handshake, but no open connection.

**Strangers and auditors have threads of their own.** A handshake or a 4 MiB batch costs its thread time before any limit can look at
it. A connection starts on the accepting thread, and its task and socket move once it has shown a token.

**Memory is charged, and the heaviest connection is closed.** Refusing the newest call would let an attacker keep a token's whole
budget, and lock out everyone who shares the token. The HTTP/2 library does not say what it buffers. A small window would bound that, but
would slow a batching client across an ocean, so we count the bytes that have left the socket and not reached a call.

**Bulk reads are limited by measured time, in the lane that has the wallets.** A fixed price for a wallet cannot be right: one that has
not changed is a cache miss, and one that must be found in the runs took about 5 µs. Cutting reads up at the node that was asked would
not help a lane that many nodes aim at. The engine does one small step when told to, and the driver looks at the clock, so the simulator
runs the same steps. The share is a fixed quarter, and follows nothing.

**A journal's page counts legs, and declines too.** Otherwise a payer could make a million declines, which one page had to pass over.

**The tables keyed by a transfer's id use SipHash, with a key from the lane's seed.** The simulator chooses that seed, so it still
replays. The faster `foldhash` takes a seed too, but with only that seed secret, some inputs collide whatever it is. Slots get a cheaper
keyed hash. The store's indexes were keyed already, but for its table of hot wallets. The node and the client have no such table.

**The leader refuses wallets, by the smallest replica's memory**, which peers state when they greet each other. That alone would let a
mistyped range fill the ledger for good, since wallets are never closed. So clients also say how large the whole job is.

## Wrong guesses
- *Refusing is free.* Three attackers had 329 million reads refused in about a quarter of a minute, each of them decoded first. A stream
  without transfers is now not read for as long as its refused reads would have taken, and the same attack got 8 million refusals.
- *Pages and wide reads can share a queue.* Under a flood of old wide reads, a control and an attack that should take 25 s took 141. We
  put that down to the load generator's own audit waiting behind them. With a queue for pages, such a pair took about 25 s.
- *A nearby replica that is silent for 200 ms is gone.* A bulk read may wait that long for its turn, and was then sent to the leader too.

## What is left
- Callers that share a token share its limits. A payer's flood of transfers or small strong reads is overload, and is not limited here.
- The limits on small reads are for each node. An auditor who aims many nodes at one group can still load that group's leader.
- The UDP ports of the clocks got no new limit.
- Old wide reads are slow. One batch of 500,000 wallets used to be served in 2.4 s, by stopping the cluster. Now most of it has to be sent again.

## Later: a flood of wide transfers
The limits first covered only reads, on the ground that a payer's load is plain overload. A [review](reviews-of-the-api.md) showed
otherwise. Admission counts requests and a lane's inbox counts their weight, so a few hundred legal transfers of 1,000 legs filled the inbox
while the lane never looked overloaded, and everyone was refused alike. A second admission window for wide transfers was tried once, and did not help.

Transfers of more than 64 legs now wait their turn as wide reads do: about 16,000 legs under way for each token on each node. That needed
no new mechanism. One payer flooded three nodes of one lane for 10 s, beside others who sent 2,000 transfers a second (one run each, on a busy machine):

| | the others missed | their p99 | wide transfers confirmed |
|---|---|---|---|
| before | 16,499 | missed | 17,389 |
| with the limit | 0 | 25 ms | 26,625 |

That p99 is still more than twice the quiet one, since a lane's turn now has up to 16 wide transfers in it. The price is paid across regions,
where 16 at a time in a commit of 130 ms is about 120 of the widest a second for each node (by arithmetic).

Both misses led to [a second design](bulk-beside-payers.md).
