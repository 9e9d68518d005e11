# Each page of the feed waited for the present

**Who found it.** The main job on 18 machines.

**How it showed.** At 1,200,000/s the feed fell 111 s behind with 108 groups, and never caught up after a region's loss. With 36 groups it fell behind with no fault, by half a second in each second.

**The cause.** Every round asked for its pages as of 15 ms ago, however old their events were. A page waits until its timestamp is safe, which across regions takes 150 to 180 ms.
So a group gave 5.5 pages of 4,096 events a second, or 22,000 events, whether the feed was at the head or an hour behind. The nodes' counters showed just that: `bulk_reads` was 11 a second for two groups.

**Wrong guesses.** `rows_beside_payers` allowed 2.5 million a second on those nodes. The lanes' share for bulk reads allows about 160,000 for each. Reading from the runs adds a few milliseconds to a page.

**The fix.** A round asks for the present only once all groups have been read up to the last timestamp, or if that took under 50 ms (`Feed::begin_round`). Until then it adds a nanosecond, or takes the time of a second ago.
A first version kept the timestamp as it was. Two tests showed that a quiet group was then not asked again, and so did not tell of its losses before its buffered events were sent.
A page that need not wait takes about 25 ms.

`scripts/bench.sh feed --consumers 3 --rate 100000 --seconds 12 --wallets 2000000 -- --nodes 6 --regions 3 --wan-ms 60 --groups 3 --lanes 1` gives each group the 33,000 events a second that it has among 36. On four cores of a very busy machine:

| | behind: median, ms | at most |
|---|---|---|
| before | 3,768, and rising | 6,569 |
| after, three runs | 389, 527, 572 | 613, 1,103, 1,031 |

With a region cut off, six partitions at 10,000/s were at most 1.0 s behind.

**The test.** `a_feed_waits_for_the_present_once_for_all_the_pages_that_are_safe` counts the pages that wait.

**The cost.** None.

## What the feed cost the nodes
- **It sent every run through the page cache.** After each checkpoint a feed reads the last few decisions from the new run. That counted as interest in the past, so all runs of the next minute were written through the cache.
  On 18 machines the kernel's zeroing of fresh pages then took a third of the checkpoints' threads. A feed no longer counts (`a_feed_does_not_make_later_runs_fill_the_page_cache`). It reads ahead by itself.
- **A page was gathered in a B-tree,** with an allocation for each decision. It is now a list and one buffer (`book/first_decisions.rs`), for journals too.
- **Each event missed the cache for its wallet's terms.** Those are now fetched together.
