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

## Ten minutes at 1,200,000 a second
That run has 1.4 billion answers on six generators. With excerpts, the one that judges the merchant gets a fifth of all lines on top of its share: about 750 million records, or 48 GB with their index. It has 32.

| option | why not, or why |
|---|---|
| More generators | The merchant's lines still meet in one. |
| Check while the load runs | The generators need a service between them, and it takes their CPU while they are being timed. A transfer left `unknown` is settled only at the end. Not built. |
| Excerpts without ids and times | Half the bytes, but the replay still sorts them all in memory. Not built. |
| **Postings** | Each part checks its own history for identities and real-time order, as before. What remains concerns each wallet alone, so it is written as sorted lines of about 10 bytes, and merged from disk. |

Postings cover only plain transfers and present reads, and are refused for anything else. They leave open the order of writes to one wallet at the very same timestamp, since they have no identities.
Tests compare their verdict with the whole history's, and plant each kind of wrong answer.

At full size a generator took 90 to 135 s and at least 17 GB of memory for its own history, and 30 s to write 4.8 GB of postings. The merchant's judge read 6.0 GB, and a judge took 48 to 107 s.
We took a parallel sort of small stretches to be that time. With one thread it was 68 to 90 s on other machines, which shows no gain.
