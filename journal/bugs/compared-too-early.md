# A restored leader compared its tail too early

**How it showed.** In two stories, written from the source. A leader of five was restored and logged [a second entry](two-futures-of-a-term.md). While it recovered, three peers reported that they had nothing in that place.
The fourth had the first entry. It led them, confirmed that transfer, and came back on an old disk before it had reported. The restored node kept its second entry, led again, and answered strong reads
without the confirmed transfer. That took two bad disks of five, and no operator. Of three, the same came of writing off the peer that had the first entry.

**The cause.** Each peer compared the tail once in a start. Its later reports counted as they were, although its log had by then got the first entry.

**The fix.** A peer that lacked some of the tail compares it again whenever its log has changed (`compare_tail` in `engine/src/replica/tail.rs`). Until then its new reports do not count.
`models/tail.pml` compares at every report.

**The cost.** One more poll for such a peer, each time.

**The tests** are `of_five_a_peer_that_has_caught_up_compares_the_tail_again` and `a_write_off_compares_the_tail_again`, in `sim/tests/membership/second_entries.rs`.
