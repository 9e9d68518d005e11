# A node served for 9.2 s without its masters, where 10 are promised

**Who found it.** The project's own tests. The promise had been reworded to fit.

**How it showed.** All masters fell silent, and the node refused 9.2 s later. With a longer poll period it was sooner still. If one master went on answering, it lasted 9.9 s.

**The cause.** An agreement expires 10 s after its oldest sample was asked for, and only an answer made a new one. So the last rested on a whole window of samples.

**The fix.** After a round without a new agreement, the clock agrees again on what is left. A master's last sample is by then kept alone. So it serves for 10 s from the last poll that a quorum has answered.
To lengthen a sample's life would also lengthen the masters' silence after a reboot, and the time for which a written-off node goes on.

**The test.** `a_node_serves_for_ten_seconds_after_the_last_poll_that_a_quorum_has_answered`.

**The cost.** In holdover the interval is that of the last samples, and not the best of eight.

**What is left.** An interval that is over 2 ms wide to begin with passes the error bound sooner. Among three regions the masters' word on the others can end up to 0.15 s sooner, which only more frequent polls between regions would mend.
