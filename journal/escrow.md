# Escrow in place of locks

## The problem
With locks a wallet takes one transfer for each round of replication and commit-wait: 335 a second, or 140
with wide intervals ([baseline.md](baseline.md)). `peak` sends 30% of its transfers through one fee wallet,
so the whole cluster stopped at about 1,000 a second.

## Options
- **Split a hot wallet into sub-balances.** Not built. It needs someone to know which wallets are hot, it
  makes every read of them a scatter, and a debit can be declined while the money sits in another part.
- **Release locks before commit-wait.** Not built. It still costs a round of replication for each transfer.
- **Escrow.** A Prepare claims an amount and not the wallet. Postings commute, so their order matters only
  when it decides whether a debit can be paid.

Single 6 s runs on a 32-core VM, at the commit that made escrow the default:

| | locks | escrow |
|---|---|---|
| `hot-credit` | 335/s | 199,760/s of 200,000 offered, p99 11.6 ms |
| `hot-debit` | not run | 199,785/s, p99 21.9 ms |
| `hot-credit`, 18 ms intervals | 140/s | 199,285/s, p99 22.5 ms |

The escrow column also has the run store and shared groups, but those cannot lift a lock's limit. Locks
remain as `admission = "locks"`.

## What it costs
Postings resolve out of timestamp order, so a wallet has no "balance after" to store. The book keeps the
present balance and subtracts what lies above t ([books.md](books.md)). And a strong read of a hot wallet
always finds Prepares below its timestamp, so it takes about as long as a transfer. On `peak`, with a read
for each transfer, about 40 in 100 reads wait for one.

## Wrong guesses
We thought that wait-die with a fixed age was enough against starvation. The simulator found five ways in
which it was not: see [bugs-found-by-simulation.md](bugs-found-by-simulation.md).
