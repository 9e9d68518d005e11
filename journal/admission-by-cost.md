# Admission by cost, and refusals that fall on their cause

**The problem.** Admission counted requests, and judged a whole lane at once. So one token's holds of 64 legs or its JSON batches [stopped another's payments](bugs/dear-requests-stop-payments.md), one slow leader [shed the queues of healthy ones](bugs/slow-leader-sheds-healthy-groups.md), and groups without leaders [kept out those that had one](bugs/recovery-feeds-itself.md).
All figures are single runs of `everyday` builds on a shared host, or of the simulator.

## What a request costs
Three nodes of one core each and 18 groups were kept busy with one kind at a time. The time is that of all three, in µs. A plain payment took 17 in this run, which did not quite fill the nodes, so take a unit as about 13.

| request | µs | weight before | weight now |
|---|---|---|---|
| plain transfer of 2, 4, 16, 64 legs | 17, 23, 80, 326 | 1, 2, 5, 17 | 1, 1, 7, 31 |
| the same with all legs but one debits: 4, 16, 64 | 30, 92, 299 | 2, 5, 17 | 1, 7, 31 |
| hold of 2, 8, 64 legs | 46, 110, 500 | 1, 3, 17 | 4, 10, 66 |
| the same with all legs but one debits: 16, 64 | 350, 1,190 | 5, 17 | 18, 66 |
| hold of 2 legs with a kilobyte of keys and metadata | 148 | 1 | 11 |
| strong read of 2, 16 wallets | 4, 14 | 1, 5 | 1, 5 |
| opening, for 4,096 wallets | about 6,000 | 65 | 257 |

The weight need only be right within a factor of two or so, since windows follow what leaders finish. It matters in the room that a lane gives before a leader has shown anything, and in the turns that tokens take.

## Beside a flood, another token pays 5,000 times a second
| the flood | the design | missed | median, ms |
|---|---|---|---|
| holds of 64 legs | count requests | 34,011 | 1,466 |
| | count the weight that the limits already had | 2,045 and 45 | 453 and 289 |
| | **count the measured weight** | 0 | 115 |
| JSON batches on 200 connections to each node | tasks in the order of their waking | 39,757 | 3,981 |
| | **tokens share the thread by time** | 0 | 171 |

At 10,000 a second it missed nothing beside plain transfers of 2 to 1,000 legs, holds of 2 to 1,000, metadata, captures, reads of 2 to 5,000 wallets, reads of the past, openings by number and by name, statements, or unary calls on 2,000 connections. Those were single runs, on successive builds. Holds of 16 legs took one more change, which is among the wrong guesses, and then missed nothing in four runs of four.

## What we did not take
- **Refusing a JSON batch before it is translated.** Its cost is known only afterwards, and a bound on the bytes under way has no good size. One that protects a node of one core halves the rate across regions, and beside a stopped group each batch keeps its place for 5 s. Sharing the thread by measured time needs no estimate, and covers every other call too. Its price is that a flood still uses the CPU that nobody else wants.
- **Parking a transfer at its leader** until the other group has one. The leader would then keep what no front wants any more, and need its own bound, expiry and handover for it. The front already has all three.
- **Charging wide requests a second time, in the lane.** Their limit already keeps 8,192 of weight under way at most. In the lane as well, they filled its room and held up their own token's ordinary transfers, so there they count as one.
- **Wholly separate windows for reads and writes.** Reads are quicker, so in an overload their window would grow and the writes' would close. A read therefore counts both, and a write may go by its own.
- **Counting a request against the fullest of all its windows.** The lane's own group is in nearly every request, so its window would draw them all once it was full. It is left out unless it is the only one.
- **Capping the node's hint in the Rust client.** The hint is documented as a least wait. Instead nodes call no queue lasting for 2 s after its group has a new leader.

## Wrong guesses
- We took the resends after a power cut for the overload. They were a sign of it: the lanes were half idle, and their room was full of transfers that could not end.
- We took a token's present share for enough. A flood that rests after each refusal holds little between its bursts, and a light token was then shed with a hint of seconds: one payment waited 6.9 s. A token's peak now counts for about a second.
- We gave four legs a weight of two. That halved the room for a backlog of exchanges, and the p99 of `a_dealer_gets_over_a_backlog_at_six_times_the_rate` went from 32 to 54 ms.
- We took turns in each leader's queue for fairness between tokens. But where all leaders are slower than the target, the lane's free room is dealt out among the queues. A token that sent a fifth of its payments to one merchant got half of an eighteenth, and missed 8,000 to 17,000 requests beside holds of 16 legs in four runs of six. It may now start as much as the heaviest token has under way.
- We let a transfer that waits for a leader do nothing. But its resends had been what kept the search for that leader going, and one seed of a ring of cut links waited 1.3 s. It now looks for the leader itself.

## What is still poor
- The light token's median is about 100 ms beside a flood, where it is 7 ms alone. The flood keeps 4,096 of weight under way in each lane, and leaders take work in the order of its arrival.
- Blocked reads kept out their group's other reads, and an overloaded payee held back its payers' other transfers. Both are [since mended](beside-a-stopped-group.md).
