# A group whose terms had gone back could not pay into others

**How it showed.** In the simulator a group is written off, and its survivor pays into a second group. The survivor is lost, and is written off in turn while all sources are two minutes back.
From then on, a transfer from the first group into the second ends `unknown`, also once the time is right again. No wrong answer was seen.

**The cause.** An attempt is named by its owner's term, and a participant ignores those below the owner's watermark. A write-off counts its term from the time, and those that make the second know nothing of the first.
So their term is the lower, and elections raise it by only one each. A Prepare that the first survivor had left open stayed so too, since only a leader of its term or a later one may end it.

**The fix.** The participant still ignores the attempt, and answers with the term of its watermark (`Vote::Outdated`). An inquiry about an open Prepare names such a term too.
A leader that has merely been deposed hears the same, but can commit nothing more. So the leader logs an entry, and if that commits, it skips past the term and stands again (`hear_of_term` in `engine/src/leader/mod.rs`).
The group's last change of members is then still below the first survivor's. That their logs have [parted](written-off-in-turn.md) takes [a rule of its own](passed-without-a-change.md).

Only a leader whose own term comes from a skip does this. Any other may be one that was written off while it ran, or one of a second group on restored hosts, and must stay ignored.

**What else was weighed.** A write-off cannot wait for a clock that has joined, since [that clock may wait for the write-off](write-off-without-a-clock.md). To count from the time that is proved past would help only those who had heard of it.

**What it costs.** One election, and a new kind of vote. If an operator writes off nodes that are only cut off, which the runbook forbids, and their group has had a write-off before, its two leaders now pass each other's terms in turn. The older used to be shut out of other groups.

**The tests** are in `sim/tests/membership/terms.rs`, from `a_group_whose_terms_have_gone_back_pays_into_others` on. No model has two write-offs that part.
