# Two flipped bits in balances could cancel

**How it showed.** By reading, in a search for checksums like [the filter's](two-bits-in-a-filter.md). A replica checks the balances in its memory against a sum that it keeps from its log.
If the top bit flipped in two balances, that sum stayed the same, and the replica went on serving them. Bits just below the top cancelled now and then.

**The cause.** The sum is of each balance times an odd weight, so that a posting can update it cheaply. It had 64 bits, as a balance does, so the high bits of the products were lost.

**The fix.** The sums have 128 bits (`crates/engine/src/ledger/digest.rs`). What replicas compare with each other is unchanged.

**What it costs.** A checkpoint's state has another format, and a posting takes a wider multiplication.

**The test** is `the_same_bit_flipped_in_two_balances_changes_their_sum`, in that file.
