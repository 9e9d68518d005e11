# The console stayed green while its node hung

**Who found it.** An independent test of the console, in a browser.

**How it showed.** It said "All is well" 20 s into a total outage.

**The cause.** Its poll had no timeout, so it never ended and the last verdict stayed.

**The fix.** A poll fails after 4 s, which marks the page as stale.

**The cost.** None.

**The test** is `the_console_says_when_its_own_node_hangs` in `cli/tests/cluster/truthful.rs`.
