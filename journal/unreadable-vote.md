# One odd vote could block every later change

**How it showed.** `VoteOnChange` was sent a valid change that named one node 20,000 times, with no spaces between the names. The node accepted it, and from then on refused every vote on that epoch: "a table has over 50000 tokens".
Had a majority taken it, the cluster could not have been changed again. And after one node had promised the ballot 2^64 - 1, `meridian drain` gave up with "others keep proposing changes". The commands send neither.

**The cause.** A text is [read in bounded pieces](offered-files.md). The caller's fitted one, but the node writes a space after each comma, and its own did not. Ballots were said to be below 2^63, and that was not checked.

**The fix.** A node reads its vote back before it saves it, and refuses the call if it cannot. It also refuses a ballot above one and a half times that limit. The margin lets a command outbid a caller that was just below it.

**What it costs.** A vote is parsed once more.

**What is left.** Any bound has a highest ballot, which an operator who means harm can send. That token can also write off every node.

**The tests** are `a_vote_that_could_not_be_read_back_is_not_cast` and `a_ballot_that_leaves_no_room_to_outbid_it_is_refused`, in `crates/cluster/tests/file.rs`.
