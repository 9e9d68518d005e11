# Clients cancelled tries that were making progress

**Who found it.** A tester, and for Python and Rust an outside check of 0.5.0.

**How it showed.** Go never read a row of the feed over 4 Mbit/s, nor Java over 1 Mbit/s. Python and Rust never resolved 1,000 new names across regions, which takes 5 s.

**The cause.** Go and Java took only whole messages for signs of life, and their probe waited behind the data. Python and Rust cancelled a read in order to send the next try, after 1, 2 and 4 s.

**The fix.** Go notes every byte of a connection, and Java every frame of an answer. Python and Rust let the earlier tries of a read run, and take the first answer.

**The tests.** `clients/conformance/test_networks.py`, on all five clients.

**The cost.** A slow read may run on up to four nodes at once, as it did in the other clients. Java still needs a frame of 16 kB within 400 ms, which is about 0.4 Mbit/s.
