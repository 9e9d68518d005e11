# One snapshot that was restored twice took the same incarnation

**How it showed.** A replica that may have lost something takes a new *incarnation*, by which its peers void its earlier votes and acknowledgements. If one snapshot of a machine's memory was restored twice, both took the same, and two starts passed for one.

**The cause.** An incarnation is a count and a random salt, and the snapshot had the state of the generator.

**The fix.** The machine's counter is in the salt. It is in the nonce of a question to the time masters too, for the same reason. That costs nothing.

**The test** is `one_snapshot_that_is_restored_twice_takes_two_incarnations` in `engine/src/replica/tests/starts.rs`.
