# Why thin wallets collapsed

Real figures are single runs of 2 s on a 32-core VM that was busy with builds and other clusters. Simulated ones are one seed of the loads in
`crates/sim/tests/contention.rs`, at 180,000/s with hops of 0.5 to 1 ms and a linger of 0.9 ms. Time is free of CPU there.

## The problem
Two wallets that hold 80 payments between them can pay about 80 for every two hops. When more is asked, the rest must be declined. Instead
`swaps` at 180,000/s confirmed a few thousand a second, after waits of seconds. A trace with modest balances and a fee wallet did
likewise at 360,000/s, once anything had held it up. Profiles were flat. Printing one wallet's sums every few milliseconds showed five causes.

## The causes
**Chains of riders grew faster than they were decided.** A link is admitted as soon as its quickest path allows, which within a node is at
once, and is decided by its slowest. After a backlog, the dealer admitted 70 times its money in 10 ms and took 160 ms to decide it. Nobody
can be declined meanwhile, so the next backlog was larger. Now a Prepare carries its *depth*, and a wallet stops lending when its
deepest claim is 20 beyond the deepest that has ended.

**Money was saved up for the head of the queue.** So the wallet was never seen empty, and a drain took a round for each of its last few
coins. Now money goes to the oldest waiter that it covers, and all who want more than there can be are declined at once.

**Guests were thrown out of the queue.** A careful guest was held to wait-die after 6 ms, and so missed the moment at which it could
have been declined: 274,000 evictions a second, for 180,000 transfers. Now one that holds up nobody stays about seven times as long,
and a wallet's lows outlast its queue.

**Losers multiplied the load.** A credit that met a drain was tried again after a round of its owner's log, however long the drain
took. Every try also went to the fee wallet, whose backlog was why drains were long. Now a transfer that is 24 ms old rests for half its age.
After a stall of 0.3 s at 360,000/s, losses fell from 616,000 to 111,000 a second, and confirmations rose from 270,000 to 342,000.

**Drains spread to innocent wallets.** A transfer queues on each wallet that it takes from, and drained those with plenty too.

## What was tried
Simulated p99 in ms, and the share confirmed. The switches are in `608d9fa`, `517d373` and `12e661c`.

| | ten wallets | several payers | dealer |
|---|---|---|---|
| before | 48, 76% | 148, 38% | 187, 24% |
| credits wait out a drain, and are not aborted | 119, 69% | 281, 37% | 115, 27% |
| no eviction while the queue moves | 48, 76% | 383, 34% | 140, 28% |
| the smallest waiter first | 36, 62% | 81, 45% | 215, 36% |
| the oldest that is covered | 19, 97% | 50, 46% | 234, 37% |
| that, with depth counted from the chain's start and at most 16 | 33, 51% | 55, 47% | 53, 27% |
| **all that was kept** | 12, 98% | 77, 47% | 68, 33% |
| that, and a hopeless queue is drained after 4 ms | 32, 44% | 66, 46% | 57, 31% |

Several payers swing between 47 and 78 ms on changes that should not matter to them. A plain depth fails because it grows for ever in a
healthy wallet too. Declining an old request at a known low although money has come, and waiting a whole round before a drain, changed nothing clearly.

## What went wrong on the way
- We first stopped riding when the oldest claim was 4 ms behind the log. The simulator liked it. Real processes then confirmed 421 a second,
  which was the worst run of all: a chain is built before any claim is old.
- That run had two more faults of our own. A guest counted as harmless although its owner had claimed a credit on the dealer's other wallet,
  which was a deadlock until its patience ended. And each waiter that left made us search the whole queue again.
- Without a linger, two wallets fell from 71 to 38% confirmed: one was now emptied exactly, and declined a whole wave before its money
  came back. So a wallet that has lately had both waiters and credits declines nobody for 4 ms. They now confirm 99%.
- The same 4 ms for every wallet of a group whose hopes are often met (`dcc3792`) did nothing for `chains`: 29,342 and 29,353 confirmed a second.

## What it costs
A small payment can now take the money that an older, larger one waits for. No order was promised, and a drain that has lasted 48 ms goes
strictly by age, so the oldest is still decided. Three alternated pairs of `peak` at 300,000/s took 7.1, 6.0 and 6.3 cores before and 6.0, 6.2 and 6.6 after.

With bursts about seven times as large and shorter, and chains cut at 3, 2,500 seeds gave no wrong answer in 214,100 rides and 212,027 declines in the past.
Six ran out of time, all with `admission = "locks"` across regions, where a wallet commits a few times a second. Nine did on the build before.
