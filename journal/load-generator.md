# A load that stays the same, and cannot hide a stall

**Open loop.** A generator that waits for answers slows down with the server, so a 3 s pause shows in
only the few requests then in flight. Ours keeps its schedule and measures from the intended time. It
holds up to 10 s of requests, and sheds the rest as misses. `sender_lag_max_ms` shows when the generator
itself was late; that lateness counts against the server, never for it.

**Steady declines.** `peak` wants 5% declined for funds, for minutes. With modest balances that cannot
hold: payers and payees are skewed independently, so the busiest payer (0.6% of all transfers at 40M
wallets) pays far more often than it is paid, runs dry, and the share of declines climbs for as long as
the run lasts. Topping it up would add transfers that the workload does not have. So balances are ample
and 5% of transfers ask for more than anyone holds. The price is that `peak` never makes a debit wait
for undecided ones. `contended` exists for that path, and the fault tests use it.

**Reads** take a payer and a payee drawn afresh, so a fifth of them read the merchant and wait for its
Prepares. Reading the wallets of the transfer just sent would find them all in the cache.

**Ids** are 128 random bits, as a client's UUIDs would be. Counting up would pack better, but would
flatter any index of identities.

**Rates under overload.** Dividing all confirmations by the load's length credits a backlog that was
cleared afterwards. Dividing by the time of the last answer lets one straggler halve the rate. Answers
count if they come within 1 s of the end, over the time up to the last of those.

**Server CPU** is read from `/proc` four times a second rather than at the two ends, so that a node that
is killed during the run is still paid for.

**Its own cost**, on `peak` with 40M wallets and a busy machine: 210 ns to generate a request (490 ns
when confined to one of three regions, as it draws until a wallet fits) and 185 ns to record and count
its answer. A million transfers and a million reads a second thus take 0.8 of a core besides the client's.

**One thread a sender.** A sender used to hand its requests to a pipeline on a second thread. At 500,000
transfers and as many reads a second, `perf` put 75% of the sender's time in the `memmove` of that handover.
Now the sender is the pipeline's `Feed`, and runs on its thread. On a busy machine the generator went from
0.36 to 0.23 cores at 45,000 requests a second, and from 1.28 to 1.05 at 600,000. That is less than we had
hoped. What is left is flat, and its largest part, a tenth, is the cache miss on an item when its answer comes.
Offering a million transfers and a million reads a second to a cluster that could not keep up took 4.0 cores.
