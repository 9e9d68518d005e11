# The company's own names and keys

**Problem.** An app built on the ledger needed a second database only to map its customers to wallets' numbers, and its orders to transfers' ids.
That table is written in another transaction than the money, so a crash between the two loses a wallet or pays twice. Support could not find a payment by anything that a customer knows.

Only the chosen designs were built. The others were set aside by reasoning, and have no figures.

## Names

| option | why not |
|---|---|
| A directory in the group of the name's hash, which hands out numbers | An opening would span two groups, and a restore onto another layout would have to move the directory. |
| The number is the name's hash | Two names could get one wallet, and a numbered opening could take it first. |
| **The first free one of 32 numbers that the name's SHA-256 gives, with the name stored beside the wallet** | Chosen. |

An opening is one record in one group, so that group's log settles every race. Wallets are never removed, so the numbers that a name has passed over stay taken, and each caller ends at the same one.
The one exception is a write-off, which the guide states. The numbers have 15 digits, so JavaScript and spreadsheets keep them whole.
The commit path still sees only numbers. Names are rows of the table of tallies, which checkpoints, copies, digests and the archive already handle. Backups carry them in the feed's openings.

## Keys

Keys and metadata are bytes behind the reference, marked by values that UTF-8 never has. So sections, the log, the comparison of a retry and backups carry them unchanged.

| index | why not |
|---|---|
| In the group of the key's hash | `find` would ask one group, but every keyed commit would have one more participant, and a busy key would be a hot spot. |
| Built from the feed, outside the books | It lags, so "none" would have to wait for it, and it would need its own replicas and recovery. |
| Built at each checkpoint, with a scan of what is newer | It takes the work off the lane, but that scan grows with the load. |
| **A tally in the owner's group, added when the decision is filed** | Chosen. |

A key costs a commit no message and no round. It does cost the lane a hash and an insert, so the index is off the protocol's path, but not off its thread.
The price is that `find` asks every group: it fails while one is down, and its cost grows with their number. A hit is checked against the decision, so equal hashes do no harm.

## Figures

Release builds, with three nodes and the client on one quiet machine of 32 cores.

| | result | aim |
|---|---|---|
| CPU for a transfer and its read in `peak` at 600,000/s, which uses none of this. Medians of four runs. | 12.58 µs before (12.45 to 13.04), 12.62 after (12.20 to 12.92) | 3% more at most |
| Filling with 100M keyed transfers | 713,000/s, none of which left its section; 27 GB for three replicas | |
| `find` among them, idle | 5.2 ms at the median, **10.4 at p99** | 10 |
| The same beside 76,000 keyed payments a second | 7.9 and **13.0** | 10 |
| Listing a key of about a million operations | **not finished** in about three minutes | |

All but the first are from one run of the client's example `find_latency`. It checks 5,000 answers in each case, and half of its keys do not exist.

So `find` misses its aim, narrowly. It has not been profiled. The suspects are that a strong snapshot must be closed by every group, and that each group then searches each of its runs.
A busy key comes 32 rows from a group at a time, and each row is a search for a decision. Keys suit orders and tickets, and a shop's whole history is better read as its statement.

The new rows of `clients/conformance/check --timings` were run once, for Rust, Python and the commands, with a test build on an overloaded host. So only their proportions tell anything.
Through Rust, 10,000 names open in 150 ms, but resolve in 700, since each name takes a strong read and a scan of its own. That is the worst gap, and it is not mended.
One `find` took 10 ms where a lookup took 0.6, and 100,000 operations with one key were listed in 0.9 s.

## Three gaps, looked at again

These ran on a host whose load average was 80 to 360, in the everyday build, so only large ratios count. Each change acts on its own figure. The searches were among 4M operations, in two pairs of runs.

| gap | cause | change | before | after |
|---|---|---|---|---|
| Listing a busy key | Each of nine groups read 256 decisions, of which 256 in all were kept. | A group is asked for its share, and for more only if it has most of the rows. | 2,700 and 2,900 a second | 17,600 and 10,100 |
| The slowest search, idle | The first in a memtable sorted all its keys on the lane, while payers waited. | The lane hashes them, as it does holds. A key with 16 or more unsaved rows still causes the sort. | 1,800 and 143 ms | 59 and 46 ms |
| Resolving 10,000 names | A name's scan weighed as much as a page, which allows one in 64 µs. | It weighs 3, not 16. | 762 to 1,766 ms | 872 to 2,063 ms |
| The same | Each scan had a new timestamp, and so waited for a new entry in its group's log. | A call's names share one snapshot. Only an absent one needs a strong read. | 872 to 2,063 ms | 219 to 421 ms |

The limit of 64 µs matched the 70 that had been measured, so I took it for the whole cause. Alone, the lower weight gained nothing. The last row could not have passed 640 ms without it.

**The p99 of `find` is not fixed.** A search at a past timestamp took 1.3 to 2.1 ms at the median where a strong one took 9 to 12, so the index is a small part.
The rest is two rounds of log entries: one to pick a timestamp that every group confirms, and one to close every group at the highest answer. One round would need leaders to answer a search directly, which is a change of protocol.

## Wrong guesses

- A strong snapshot was taken to hold every outcome that had been told. But a decline can have its place a nanosecond above all that its group has closed, so `find` reads that much later.
- Whether an id was given as a UUID is not stored, since the same id in digits must not be a conflict. It is shown as one if it has a UUID's marks or over 96 bits.
