# A master claimed stratum 1 whatever it followed

**Who found it.** A review against RFC 5905.

**How it showed.** A master that followed an NTP server said that it was a primary one. Nodes take no notice of that, but a stock client prefers low strata, and a loop of servers would not count upwards.

**The cause.** The stratum was a constant, from the time when all masters followed references.

**The fix.** It is the server's plus one, and one more in holdover, up to 15. A master that follows references or a PTP clock still has 1. There is no cost.

**The test** is `a_master_is_one_stratum_below_the_server_that_it_follows`.
