# An election committed a restored leader's second entry

**Who found it.** Seed 510000546, in a sweep that was run for the clock. It fails on 0.5.0 too.

**How it showed.** Six replicas, whose leader was put back to a snapshot with no signal, which six are promised to survive. Four had committed its first entry 257, and it gave two others a second one. At the next election, one of those two applied the second entry.

**The cause.** The Raft library lets a request for a vote, and a refusal, tell the sender's commit by term and index. Each such message named the *last* entry of its sender's log, with its checksum. That entry was 258, which the receiver lacked, so nothing was compared, and the commit was matched by term and index alone.

**The fix.** A commit from an election counts only if the receiver has the named entry, and that is at or above the commit. A refusal names its commit, so a candidate that is behind still learns of it. `models/told_commit.pml` has both rules. Deleting the library's shortcut was simpler, but it is what lets voters learn of a change of members whose leader has gone.

A report of a recovery commits a change of members in the same way. It now does so only if the receiver's entry there is such a change.

**The tests.** `an_election_commits_only_an_entry…` and `a_report_of_a_change_of_members_commits_no_other…`. The seed passes.

**The cost.** None on a transfer's path. A voter no longer learns a commit from a candidate whose log it does not have.

**Two different changes** at one index still passed for each other, and so did two like changes after different entries. No seed showed that: it was found by reading.
The members now keep the checksum of the entry that last changed them, and a report commits only an entry with that checksum. To read it from the log at each report would fail once the log is compacted.
`a_report_commits_its_own_change_of_members_and_no_second_one` shows both. Checkpoints and reports grow by eight bytes once a group's members have changed. A change that was applied under format 28 has no checksum, and is judged as before.
