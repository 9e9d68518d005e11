# A voter that committed its own removal

**How it showed.** It did not. The [review](../review.md) suspected a corner in which a follower might serve a
past read from entries that were later replaced. Working out that schedule gave a simpler and worse one.

**What it was.** Of three voters, P lags and R restarts without hearing from P. After 5 s R asks to be
re-admitted, and the leader L proposes its removal. Then P's report arrives, R takes entries again, and L and
R commit the removal. The voters are now L and P, and all that P lacks is on one of them. If L comes back on an
old disk, R's report sets no bar, since R cannot be elected, and L and P carry on from P's log.
`crates/sim/tests/removed_voter.rs` tells that story. Before the fix the group went on from about entry 270
while R stood at 1,106: confirmed transfers were lost after one bad disk, which P1 allows for. With L's
disk empty instead, the group stopped with those commits on a replica that could never lead.

The bar was not at fault. The rejoin rule assumes that what is committed is on a majority of the voters, and
Raft does not keep that across a removal: it only needs the two majorities to overlap.

**Options.**
- *Let a removed replica set the bar.* It may hold entries that were never committed, so no one might ever
  reach it. It also does nothing for an empty disk, or once the removed replica has been dropped.
- *Remove only while the others are caught up.* Entries that are committed between the check and the
  removal have the same fault, and so does a removal that a new leader inherits.
- *Never count a voter towards its own removal.* With four voters, as in every move, one dead node would
  then stop the group. It is not needed there: three of four, less any one, are two of three.
- **Chosen:** the same, only when the voters are odd in number. A replica that is not a follower and has the
  removal in its log sends that voter no entries and asks for no vote. So it never holds its own removal,
  whoever leads.

This costs no availability: a group that cannot commit the removal without R would have had no majority after
it. `status` and `release --write-off` count R as absent, so that case still has its way out.

A leader also forgets a request for re-admission as soon as the replica answers it again. That spares a copy
and a spell with two voters. It is not what makes it safe: the test has the removal proposed first.

**Why no seed found it.** It takes a follower that answers heartbeats but lags, a hold that ends while the
removal is in flight, and a bad disk before that follower catches up.

**Afterwards.** Seed 1799 then stopped a group of five voters, two of them surplus: one surplus node was down, a
wanted one had just lost its disk, and the leader removed the surplus node that was alive. That leaves two of four
with or without the fix, but the simulated operator still counted five and did not step in. Dead voters are now
removed first. Seed 1886 of the next commit met the same with no choice to make, so the operator now leaves the
departing voter out of its count too, going by the logs on disk ([review](../review.md)).
It still releases only replicas that wait for a lost disk.
