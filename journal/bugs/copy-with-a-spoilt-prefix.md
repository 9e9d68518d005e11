# A copy with a spoilt prefix never ended

**How it showed.** A node lost power half-way through copying a large run, and with it one sector of what it had staged. Every later round timed out in the same way.

**The cause.** The source sent the rest, found that the checksum of the whole was wrong, and read its own run again to see whose fault that was. The run's last piece
stayed in its buffer meanwhile. The receiver gave up after 10 s, never saw the whole run, and so kept its spoilt part.

**The fix.** The source sends all that it has read before it checks itself. The receiver then finds the checksum wrong and throws the run away, and the next round fetches it afresh. It costs nothing.

**The test** is `a_copy_with_a_spoilt_prefix_ends_although_its_source_is_slow_to_check_itself` in `crates/store/src/testing/reads.rs`.
