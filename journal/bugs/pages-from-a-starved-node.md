# A seed's own client kept asking a starved node

This is a fault of the simulator, and is mended.

**How it showed.** In seed 16333074 one follower of three passed 4 kB/s, and the reading of a journal was unfinished after the 30 s that the seed allows. No answer was wrong, and transfers at the other two nodes went on.

**The cause.** The simulator's plain client (`sim/src/run/clients.rs`) draws a node at random for each page and each retry, and this journal was read three rows at a time.
The two healthy nodes answered every page that they were asked within 6 ms. But 13 of the 24 tries fell on the starved node, which answered none, and mostly took 5 s to refuse.
[The promise](../../docs/promises-in-detail.md#one-sick-node-or-link) holds for callers that leave a sick node, so the check asks for more than is promised.

**What was not traced.** Why that node refuses a transfer at once, but a read only after 5 s. Nor was a real client's journal tried in this state: the simulator sends it only transfers and reads of balances.

**The fix.** That client now asks for the next page at the node that answered its last.

**The test** is `a_client_that_reads_pages_stays_away_from_a_starved_node` in `sim/src/run/clients.rs`. Before the fix it had read 21 of its 60 pages after 30 s.
