# A stopped group got requests refused that did not need it

**Found by** the run at full size, in which a stalled disk beside a lost region cost up to 70% of all requests. A tester found the case of captures.

**How it showed.** Twelve local nodes carried `peak` at 120,000/s with one region cut off, and one disk hung for 16 s. Of the transfers that needed no stopped group, 24% were missed. So were 60 to 80% of such reads.

**Causes.** [The trace](../beside-a-stopped-group.md) has the figures.
1. A lane told its peers the backlog of its slowest group, so fronts shed all the groups that it led.
2. A read of a wallet that the stopped group was paying stayed in its healthy leader's window for 5 s.
3. So did a capture without legs, whose front cannot see that its payee's group has stopped.
4. A request moved to the stopped group's window only if that group had no leader, and a read never did.
5. The Rust client's retries for the stopped group used all its budget, so any other request that failed once was lost.
6. That client kept its windows by the payer's group, so an overloaded payee held back its payers' other transfers.

**Fix.** Frames name the groups that have no part in a backlog. A leader answers `Stuck` for what waits for another group, and the front takes that out of its window.
The client's retries take turns by the kind of failure, and an item counts against whichever of its groups is refused most.

**Tests.** The four in `crates/sim/tests/load/stopped_group.rs`, `an_overloaded_payee_holds_back_no_other_transfers_of_its_payers` and `retries_for_a_stopped_group_leave_some_budget_for_others`.

**Cost.** Two new messages, sent only beside a backlog. Blocked requests get half of a lane's free room. Beyond that a read is refused as `slow_leader` at once, and a capture ends `unknown` before its 5 s are over.
Healthy reads can still be held up for the first 3 s.
