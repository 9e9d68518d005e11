# A step that was seen misordered transfers beside a region in holdover

**Who found it.** An independent test of the core under real time servers.

**How it showed.** One region's masters were dead, and all sources stepped back by 18 ms. For 11 s, half of the next region's transfers landed below confirmed ones.

**The cause.** After 6.1 s a quick answer left no doubt, even from a clock in holdover. That clock had not followed the step, and up to the answer's round trip hid in it.

**The fix, and its cost,** are those of [deaf clocks](deaf-clocks.md): the clock in holdover waits out the difference itself. The rule for quick answers stays, since nodes need it to join again while all masters are dead.

**The test** is in `sim/tests/clocks/dead_masters.rs`.
