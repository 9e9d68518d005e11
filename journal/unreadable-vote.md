# A node saved a vote that it could not read

**How it showed.** `VoteOnChange` was sent a valid change that named one node 20,000 times, with no spaces between the names. The node accepted it, and from then on refused every vote on that epoch: "a table has over 50000 tokens".
Had a majority taken it, the cluster could not have been changed again. The commands send no such change.

**The cause.** A text is [read in bounded pieces](offered-files.md). The caller's fitted one, but the node writes a space after each comma, and its own did not.

**The fix.** A node reads its vote back before it saves it, and refuses the call if it cannot.

**What it costs.** A vote is parsed once more.

**What is left.** A caller with the operator's token that ignores the documented limit of 2^63 on ballots can have nodes promise the highest one, which no command outbids. A node cannot refuse ballots from that limit on, since a command must be able to outbid one just below it.

**The test** is `a_vote_that_could_not_be_read_back_is_not_cast`, in `crates/cluster/tests/file.rs`.
