# A revoked host could tell the masters of an epoch that does not exist

**Who found it.** The project's own reading, for 0.5.0.

**How it showed.** With only a revoked node's time keys, `tell_masters` announced a write-off, and the masters kept it. Nodes that ask them would then wait for a file that nobody has.

**The cause.** A master raised its counts for any asker with a key, and a revocation does not end a time key.

**The fix.** A master knows the ids of the revoked nodes' keys from its cluster file. It still answers them, since a restored host must learn that its file is old, but raises no count. To take only signed epochs would have put certificates into a datagram of 48 bytes.

**What is left.** A separate master knows only the file on its own host.

**The test.** `a_revoked_host_tells_the_masters_of_no_epoch`.

**The cost.** None.
