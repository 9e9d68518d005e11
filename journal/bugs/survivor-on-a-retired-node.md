# Written-off voters did not wait for a survivor on a retired node

**How it showed.** A node was retired while it was down, so it kept its copy. Later all three voters of the group went down. The retired node was started, the voters were written off, and it took over and confirmed a transfer.
The three were then started with their data while it was cut off. They formed a second group without that transfer.

**The cause.** A start waits only for the nodes that the file has listed since [the epoch in its log](wanted-again.md). A write-off could hand the group to a node that was dropped before that.
To wait for every node that was ever listed would bring back [the wait for retired nodes](waits-for-retired.md) after each power cut.

## The fix

A start's [census](old-files-wider.md) finds a copy on any active node. One on a retired node takes over only if the lost would come to ask it. Either a listed voter has answered its claim, and tells them so, or the file has retired them.
A start that finds half of its voters retired waits for every node that has ever been listed, unless the file [shows that it cannot have taken over](power-cut-during-a-drain.md). One that lacks that file learns of it by its census, and is not released while the census and a node that the group has left are both unheard.

Such a survivor may have missed whole moves, and so may never have heard of the lost. That showed three more ways to a second group:

- It answered the polls of replicas that it did not know. While it takes over, it now answers only its own members, and other claims.
- The members with the highest index counted as the newest, and the lost had those. The term now comes first.
- It served before its log had removed anyone. If it restarted then, it gave way to the lost and erased its copy, with the transfers that it had confirmed. It now serves only once it has removed the lost.

## What it costs

- Before such a write-off the operator must `replace` the lost nodes. A refused command says so.
- A group that is taken over serves a few heartbeats later.

## If every node that they know of is lost

The lost may be all the active nodes of their own file. They were then retired without a majority, and their census asks nobody. With no newer file in 2 s, they still formed a second group.
They could wait for the retired node, but so would every group after every power cut, once a dead node had been replaced. So the retired node waits instead.

It takes a census too, and takes over only once the file that retires the lost has reached, for each epoch since the survivor was dropped, [a node that was active in it](retired-tellers.md).
By a file from before then the lost ask the survivor itself, and by any later one they must count such a node. It then gives them the newer file.

If no such node is left, the write-off is refused until most of the lost have been started, with their data or on empty folders. The refusal says so. That is the cost: it falls on a cluster that has lost every active node of one of its files.
`a_retired_node_does_not_take_over_from_voters_that_no_newer_file_need_reach` plays both ends, and the model fails with `ONLY_NEW_NODES_ARE_TOLD`.

## If only one is silent

A retired node used to take over unasked if fewer than half of the configured number were silent. But a write-off that it has missed may have left one voter, which then led alone when it was started.
Now every silent node must be retired, however few they are. `a_retired_node_does_not_take_over_from_a_single_node_that_is_still_wanted` shows it.
A named node that is up on an empty disk is not silent, so the round [waits for such answers](write-off-before-the-answers.md).

## Tests

They are in `crates/sim/tests/membership/ghosts.rs`, from `a_retired_node_does_not_take_over_from_voters_that_are_still_wanted` on. `models/takeover.pml` has the rules, but for the two about members that the survivor never knew. Those have tests in `replica/tests/starts.rs`.
