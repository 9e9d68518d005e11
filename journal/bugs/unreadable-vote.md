# One odd vote could block every later change

**How it showed.** `VoteOnChange` was sent a valid change that named one node 20,000 times, with no spaces between the names. The node accepted it, and from then on refused every vote on that epoch: "a table has over 50000 tokens".
Had a majority taken it, the cluster could not have been changed again. And after one node had promised the ballot 2^64 - 1, `meridian drain` gave up with "others keep proposing changes". The commands send neither.

**The cause.** A text is [read in bounded pieces](offered-files.md). The caller's fitted one, but the node writes a space after each comma, and its own did not. Ballots were said to be below 2^63, and that was not checked.

**The fix.** A node reads its vote back before it saves it, and refuses the call if it cannot. It also refuses a ballot that is too far above that limit. The margin lets a command outbid a caller that was just below it.
A fixed margin only moved the fault, since its last ballot could be promised. So it grows with the host's date, by what a command needs in 35 minutes at most. Safety does not depend on that date.

A limit on the leap above the promised ballot was thought through and dropped. Repeated calls still reach the top, and can leave the nodes so far apart that no ballot suits a majority.

**What it costs.** A vote is parsed once more.

**What is left.** An operator who means harm can hold changes up for as long as it keeps sending the highest ballot, and then until the dates of a majority have passed that of the host which took it. That token can also write off every node.

**The tests** are `a_vote_that_could_not_be_read_back_is_not_cast` and `a_ballot_that_leaves_no_room_to_outbid_it_is_refused`, in `crates/cluster/tests/file.rs`, and `the_highest_ballot_that_is_taken_can_be_outbid_within_the_hour` in `crates/cluster/src/ballot.rs`.
