# A journal failed on a drained or cut-off node, beside healthy ones

**Who found it.** An independent test of the clients, on real processes. [An earlier fix](clients-that-hung.md) caused it.

**How it showed.** The node that served a journal of 200,000 rows was drained, or cut off. The export waited there for its whole 10 s and failed, 11 times of 11. The client of 0.3.0 went on elsewhere after 10.4 s.

**The cause.** A node retries a page for about 10.4 s, also when the fault is its own. Its signs of life are `stalled` meanwhile, and those no longer earn time. So the client's deadline came first.
Only the feed checked whether its node was cut off.

**The fix.** Every long answer now checks that twice a second while it is stalled (`until_cut_off` in `node/src/service/long.rs`). It ends with a refusal, and the client resumes on another node.
The feed's check only asked for the time, which two nodes that are cut off together still tell each other. A feed in a cut-off region of two nodes stood still for 9.7 s. So a node that hears a majority of none of its groups gives up too. That covers a region, but [not every pair](#two-nodes-that-are-cut-off-together).

A list of balances or postings has no cursors, and cannot go on elsewhere. Once it has sent rows it waits as before, so that a short cut does not end it.

**The test** is `a_long_answer_sends_its_client_on_once_its_node_is_cut_off`. The first case now waits 1.1 s after a cut, and 0.9 s after a drain. The region's feed moves on too, which was checked only on real processes.

**The cost.** A stalled answer asks its node for the time twice a second. An audit of the totals starts again on another node after a cut of about a second, which it used to wait out.

## A security bug that this fix caused

A tester of the fix revoked an auditor's token while its feed ran on a node that could not get the new cluster file. The feed delivered 100 of 100 later transfers.
The feed's own check had run all the time, and the shared one ran only while an answer was stalled. Replication went on, so the feed never stalled.

A feed again asks for the time twice a second, stalled or not, and ends if its node has no witness. That is what it cost before.
The test is `a_node_that_missed_a_revocation_ends_that_tokens_feed`.

## Two more flaws of this fix

**Empty pages counted as rows.** A tester cut a node off during a list of a quiet period's postings. It had sent only empty parts, and still held the call for 10.1 s.
Now only a part with rows keeps a list on its node. The test is `a_list_that_has_had_only_empty_pages_sends_its_client_on_once_its_node_is_cut_off`.

**One lane spoke for its node.** The same tester suspected this. With five nodes and six groups, one group had a lane to itself, and two of its nodes were killed.
The third then counted as cut off. Over links delayed by 300 ms it refused the statements of all four healthy groups, which it had finished before the fix.
Now a node gives up only if no lane hears a majority. The test is `a_slow_statement_is_finished_although_the_only_group_of_another_lane_has_stopped`.

A lone survivor of three was suspected of ending slow reads of the past that it used to finish. It does not begin them, with or without the fix, since no reply leaves without a second clock.

## Two nodes that are cut off together

A tester cut two of five nodes off together. They witness for each other, and are the majority of some groups, so neither counts as cut off.
A statement of another group stood still there for 10.1 s and failed, although the other three could give it. No answer is wrong.

The node now judges by the group that the stalled page asks. If the page is refused, and no frame has come from most of that group's nodes meanwhile, the answer ends and the client goes on elsewhere (`node/src/lane/heard.rs`).
That costs one store for each frame. A caller with no retries of its own now sees the refusal after about 3 s, and not 10, if most of the group is really down.
The test is `a_statement_leaves_a_node_that_is_cut_off_with_the_majority_of_another_group`.
