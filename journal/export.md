# Export and totals

## The problem

To close a day took a program and a second database. `journal --json` was one line of 285 MB that DuckDB refused, and its plain transfers named no currency.

## The source

The journal lacks the currency of a plain transfer, and the feed has it. So both commands read the feed up to a timestamp that a read has picked.
`totals` takes its two balances from audits, so it also checks the wallets against history. Sums that each shard keeps would make it instant, but belong on the commit path and wait for classes of wallets.

## Speed

2.4 million transfers, or 4.76 million rows. Three nodes and the command shared three cores of a busy host, in the tests' profile.

| | one stream | six partitions, merged |
|---|---|---|
| CSV | 8.4, 7.7, 7.6, 8.8, 9.5 s | 4.6, 4.6 s |
| `totals` | 7.4, 8.2, 8.8 s | 4.0 s |
| Parquet, its library not optimised | 8.5, 8.4, 12.1 s | 11.5 s |

I expected formatting to be the limit. CSV took 1 s of CPU, and the rest was one node reading its rounds of pages in turn. The command now merges six partitions, which is a million rows a second. The first version was never committed.

The `parquet` crate takes over two minutes of CPU to build optimised, even without Arrow. So only the release profile optimises it, and in the others it is the limit: 7 s of CPU here.
With it optimised, 2.0 million rows from `meridian dev` took 2.2 and 2.7 s, with 1.3 s of the command's CPU, and CSV took 3.3 s. That is 0.6 to 0.9 million rows a second, from two nodes of one lane. No release build has been timed.

## What readers do to a CSV

| value | what happens if it is written plainly | what is written |
|---|---|---|
| An id of 39 digits | DuckDB and spreadsheets round it. | A UUID, always. To write small ids as numbers would give one column two types. They get a column of their own. |
| `OWNER:ID`, as the commands take it | `10:15` passes for a time. | Two columns. |
| A timestamp of 19 digits | A spreadsheet rounds it. | Only the date, with nanoseconds. |
| A wallet of over 15 digits | A spreadsheet rounds it into another wallet. | An apostrophe before it. |
| `a;=1+1` | A spreadsheet that splits at semicolons ignores our quotes. | An apostrophe before the `=`. |

The tests read both formats with DuckDB. The rules for spreadsheets follow their known behaviour.

## On 32 cores

`checkers/integrations/run --timings close` ran once, in the everyday build with the Parquet library optimised, on a host whose load average was about 60. DuckDB counted and summed both files.

| | 5.2 million rows | 2 rows |
|---|---|---|
| CSV | 2.0 s, or 2.6 million rows a second | 25 ms |
| Parquet | 3.0 s, or 1.7 million | 30 ms |
| `totals` | 1.6 s | 55 ms |

No code changed. The earlier miss came from two nodes of one lane on three cores. With the library not optimised, as in that build by default, Parquet wrote 0.7 million rows a second.
