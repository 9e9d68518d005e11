# Spending a credit before it is decided

Real figures are single runs of 3 s on a 32-core VM that was busy with builds. [The runs of uneven traffic](runs-of-uneven-traffic.md) have quieter ones.

## The problem
A credit could be spent only once it was decided, so money [turned over once a commit](contention.md). Wallets that held less than
that queued and were drained, and a drain aborts credits. `bank`, `ping-pong` and `split-bills` had a p99 of 43, 48 and 54 ms.
`chains` confirmed 13,740 a second of 31,504: a payment in the same wave as its funding was ruled one hop before the money came.

## Options
- **Prepare everything, and work each verdict out from those below it.** Not built. A verdict is then a snapshot read, which is
  neat, but every link of a chain costs two hops, and a wallet that needs more links than time allows has no way to shed them.
- **Ride, and decide a rider by a logged Commit.** Not built. Recovery is trivial, but a link costs a round again.
- **Ride, and log what on.** A debit borrows from particular undecided credits, and commits if they do. The ledger keeps how they
  ended, so every leader finds the same result and a commit is still one round. We built this.

## Three more things were needed
**Declining in the past.** [Escrow](escrow.md) found that this cannot work, since at every timestamp a busy wallet holds a round's worth
of credits. With riding it no longer does. A round later its lows are known, and each declines all who had asked by then.
Drains remain for credits that lend nothing.

**Hoping.** A decline waits for the lane's linger anyway, so we rule it again at the end of that, or when a credit comes.

| trace | p99 ms | confirmed/s |
|---|---|---|
| `bank` | 43 → 9 | 26,717 → 28,603 |
| `ping-pong` | 48 → 8 | 12,858 → 29,353 |
| `split-bills` | 54 → 29 | 16,577 → 16,883 |
| `chains` | 10 → 8 | 13,740 → 29,453 |
| `near-zero` at 100,000/s | 26 → 11 | 78,050 → 79,071 |

**Guests.** At first only an owner's debits rode. Then we wrote `swaps`, in which two thin wallets pay in other owners' transfers. It had
always collapsed, to a median of 7.8 s with 8,610 missed, and riding left it at 4.7 s. Wait-die killed nearly every guest, and each doomed
attempt meanwhile claimed a credit that could be neither spent nor ruled out. Now guests ride too, and after a loss a group sends
credits only once the debits are admitted. `swaps` then had a p99 of 17 ms and confirmed 98%.

## Several payers
That left `split-bills`, where two in five transfers are declined, many of them after they have claimed a busy wallet's money.
An Abort now frees that money when it is put in the batch, and not a round later. What is admitted because of it is logged behind it.
p99 in ms of `several_busy_payers_share_a_transfer` in `crates/sim/tests/contention.rs`, one seed, which confirms 54 to 56% in every cell:

| drain after | freed when committed; a careful guest waits 24 ms | 6 ms | freed at once; 24 ms | 6 ms |
|---|---|---|---|---|
| **12 ms** | 27 | 32 | 23 | **17** |
| 8 ms | 24 | 22 | 19 | 18 |
| 5 ms | 34 | 28 | 17 | 16 |
| 3 ms | 27 | 31 | 18 | 16 |

At 3 ms the dealer's test fell from 98% confirmed to 84 and 88%, so we left the drain alone. On real processes `split-bills` went to 16 ms.

## Beyond what the money can carry
At 90,000/s `swaps` collapsed again, with 40,691 missed: each of its two drains turned away the other's payments. An owner's debit has always
taken its drain's age to prevent that, and a guest's did not. Now it does. The other ideas are behind switches in `123b417`.

| `swaps` at 90,000/s, on a busy machine | p99 ms | confirmed/s | `split-bills` at 90,000/s, p99 ms |
|---|---|---|---|
| guests in a long queue are more patient | missed | 1,784 | 72 |
| and the floor jumps, to make a gap in the credits | missed | 1,214 | 110 |
| and funded credits pass a drain for 96 ms | 78 | 59,463 | 130 |
| **only the drain's age** | 127 | 15,051 | 34 |
| that, with more patience | 216 | 9,597 | 44 |

The third confirms four times as much, and deserves another look. We kept the one that slowed nothing else.

## What it costs
Three alternated pairs each of `peak` and `uniform` at 300,000/s, on a busy machine, could not tell the first version from the build before it.
A credit that is stuck now holds up its riders, and through them the readers of other wallets. So nothing rides on a wallet whose oldest
claim is 24 ms old, and an owner gives up a ride after 250 ms. The simulator found [two bugs](bugs-found-by-simulation.md#riders).
We then planted three more by hand: a successor that ignores rides, a guest that votes its own stamp, and lows that overlook small credits.
The seeds found each within 114.
