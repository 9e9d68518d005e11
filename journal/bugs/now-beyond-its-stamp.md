# `Now` told a time that no disk covered

**How it showed.** Seeds 11008892 and 11013940. A `Now` had its stamp and waited at the gate, when its node and one other were paused for 4 s. All sources stepped back meanwhile.
The two woke on the old line, and the reply left with the time of waking. Later transfers were 505 ms below it. A step forward during that wait, and a restart, did the same.

**The cause.** A new line waits until it is above every stamp, since a lane takes none that is far beyond its saved proof. But `Now` told the gate's reading, which can be any distance beyond the stamp.

**The fix.** Its `earliest` is at most 30 ms above its stamp, which is as far as a transfer's may be advanced.

**The cost.** A reply that waits longer than that at the gate, as for a witness in another region, has a wider interval.

**The test** is `a_now_that_sleeps_at_the_gate_is_below_every_later_answer` in `sim/tests/clocks/joining.rs`.
