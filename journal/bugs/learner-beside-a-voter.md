# A second group beside a learner that had taken over

**How it showed.** Two voters of three were written off, and a learner with a better log than the third took over. Before its first entry had reached that voter, the voter's process restarted, and the two
that were written off were started. They rejoined, and went on as one group. The learner and the voter went on as another, and the same money was paid twice.

**The cause.** A voter that has answered a write-off [backs nobody](written-off-restart.md), but it keeps that only in memory. Here that voter and one of the written-off are a majority.

The written-off had a second way in. That voter still answers their polls, so only the learner's silence holds them, and they did not ask a learner whose node the cluster file had ceased to list.

**The fix.** A replica without a vote gives up its takeover, or a write-off that it is still weighing, when it learns that a voter which it counts on has restarted. It takes nothing from a new boot before it has learnt that.
Once it has committed an entry it goes on, because the voter then has that entry, and the written-off cannot rejoin without it.

And a start that hears from a voter which has answered a write-off asks the group's learners too.

**What it costs.** The operator repeats the write-off after such a restart. After a write-off that was refused, a start also waits for a learner that is down, or for `meridian release`.

**The tests** are `a_learners_takeover_ends_when_the_voter_beside_it_restarts` in `sim/tests/membership/written_off.rs`, and `a_start_asks_the_learners_if_a_voter_has_answered_a_claim` in `replica/tests/starts.rs`.
`models/takeover.pml` fails without either rule, with `TAKEOVER_OUTLIVES_A_RESTART` and `CLAIM_IS_NOT_FOLLOWED`.
