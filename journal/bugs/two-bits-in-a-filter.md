# Two flipped bits in a filter paid a transfer twice

**How it showed.** Bit 63 of one word in a line of a run's filter was cleared, and bit 28 of the next word was flipped. The leader then took
a retry for a new transfer and paid it again. No replica reported damage.

**The cause.** Each line had a check word of our own making: multiply, rotate by 29, and take in the next word. The top bit of a word
changes only the top bit of the product, and the rotation put that just where a second flip could undo it.

**The fix.** The check word is the 64-bit XXH3 of the line, its number and the digest of the run's history. So a sound line of another
place or another run fails too.

**The other checks.** Blocks, whole runs, copies, entries, labels, the list of staged runs, the mark and `proved-past` use CRC-32, and history's digest
is a sum of XXH3 hashes. Two are our own, and neither guards anything on disk. `pair_digest` checks a run's writer against itself. The ledger's
digest of its wallets in memory is linear so that a posting can update it. It finds any change to one balance, but not a flip of the top bit of two.

**The cost.** The format of runs changes. Their size does not.

**The test** is `two_flipped_bits_in_a_line_of_a_filter_are_damage` in `crates/store/tests/store/imitation.rs`.
