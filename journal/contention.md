# Busy wallets near zero

## The problem
[Escrow](escrow.md) cannot decline a debit while undecided credits might cover it, so a starving debit turned
younger credits away. The first [traces](runs-of-uneven-traffic.md) showed that this was not enough: at 30,000 transfers a
second `near-zero` had a p99 of 66 ms, `bank` 90 and `split-bills` 478.

## The obvious fix made it far worse
A transfer that lost went back to its front and waited up to 10 ms for a sweep. We had the coordinator try again as
soon as the Abort had committed. p99 became 3.3 s, 1.0 s and 7.3 s.

A credit was turned away only if it was younger than the *present* head of the queue. As the head moved on, the
credits of that age came back, and paid for the next few debits. So the wallet was never empty, nothing could be
declined, and the queue moved at the speed of the money. The sweep had been hiding this, by leaving gaps.

## What we do
- **A drain.** When the head starves, its age becomes a fixed cut-off for credits, until all who were queued then are
  decided.
- **Its debits take its age.** Otherwise two wallets that pay each other can each wait for the other's drain.
- **Starving is time in this queue**, not age, so that a delayed transfer does not start a drain wherever it goes.
- **A loser steps aside** for one more round with nothing claimed, and is then tried again by its coordinator.

Runs on real processes were too noisy to compare these, so `crates/sim/tests/contention.rs` plays four such loads in
simulated time. Each cell is p99 in ms and the share confirmed, as means of three seeds. The switches are in `0ff9707`.

| rules | near zero | several payers | ten wallets | two wallets |
|---|---|---|---|---|
| all four, starving after 8 ms | 12, 83% | 55, 55% | 25, 87% | 26, 38% |
| debits keep their own age | 11, 83% | 58, 55% | two seeds failed | all failed |
| starving by age | 11, 83% | 105, 53% | 39, 83% | 28, 35% |
| no stepping aside | 11, 83% | 76, 54% | 72, 58% | 33, 31% |
| stepping aside for three rounds | 12, 83% | 69, 54% | 34, 86% | 25, 44% |
| starving after 4 ms | 10, 83% | 77, 54% | 45, 71% | 23, 31% |
| starving after 14 ms | 13, 83% | 69, 54% | 18, 93% | 28, 47% |
| **starving after 12 ms** | 14, 83% | 54, 55% | 18, 93% | 27, 45% |

A seed fails if any transfer gets no outcome at its first request. We had expected a quicker drain to be better. But a
drain stops money moving, so it declines more and starves other wallets in turn.

Three more ideas changed too little to pay for their code: waiting longer when the money in sight covers the whole
queue (`0ff9707`); letting a young participant wait 4 or 10 ms before it dies; and letting a covered debit pass the
queue (both `6d72a7a`). The last two together took several payers from 54 to 47 ms.

## What is left
Money turns over once a commit, and no rule of admission changes that. With a 5 ms sync in place of 1 ms, the ten
wallets confirm 15%. The cure would be to prepare every transfer at once, and work its verdict out from those with
lower timestamps, so that a chain costs a message a link and not a round of replication. That changes the commit
rule, its recovery and its model, and was not built. [riding](riding.md) later found a smaller cure.
