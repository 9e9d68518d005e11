# Checking every run, in memory

**Problem.** A five-minute `peak` run is 36M transfers and 36M reads. A figure is worth nothing unless
those answers were right, and a check that is slow or cries wolf gets switched off.

**Replay, not search.** A linearizability search is exponential in the requests that are open at once,
and at this rate that is hundreds. But every answer names its timestamp, so the order is given. What
remains is a sort, one replay, and a comparison of the order with real time, which needs only the
latest `start` seen so far. Porcupine stays as a second opinion on a few wallets, since it ignores the
timestamps and shares no code with us.

**Keeping the records.** As Rust values they take well over 100 bytes each, and as JSON 188. They are
kept as variable-length integers, relative to the first of their 256 KiB chunk: 38 bytes, of which a
transfer's random id is 16. Differences from the *previous* record would be a little smaller, but then
no record could be read on its own, and the checker could not sort 16-byte references. The same chunks
are the `.packed` file.

Measured on a synthetic history with 40M wallets, 8 threads, on a machine busy with builds:

| | |
|---|---|
| check of 72M records | 31 s, 5.0 GB at the peak |
| 10M lines as JSON | 1.88 GB, loaded in 2.3 s |
| 10M lines packed | 0.38 GB, loaded in 0.2 s |

The profile then showed the replay waiting for memory, a cache miss for each wallet. Decoding 128
records and touching their wallets first took a check of 20M records from 10.1 and 9.6 s to 6.8 and 5.9 s.

**Where a simple checker raises false alarms.** Each has a test in `crates/history/tests/promises.rs`.

- A retry is answered with the first outcome, so its timestamp is older than its own start. A transfer
  therefore begins with its first request. If its requests came from two hosts, no start is known.
- Counters of two hosts are unrelated. Real times are compared only within one.
- A transfer left `unknown` may or may not be in a balance. Skipping its wallets would blind the check
  to the hot ones after a single timeout. So a read must equal the replay plus some subset of them (or
  lie in their range, beyond ten), and one that a read proves to have happened is replayed from then on.
- A second run finds balances that the first one moved. It records a snapshot and starts from that.

**P4 cannot be seen directly**, because no answer carries an error bound. Its consequence can: stamps
keep pace with the recorder's counter. That is off by default, because a recorder in a paused virtual
machine would break it with no fault of the ledger's.
