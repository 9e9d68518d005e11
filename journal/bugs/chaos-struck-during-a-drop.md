# `chaos` killed one of two voters

**How it showed.** On a host with six times more work than cores, the round `old-disk-beside-dead` stopped all groups in two long runs, and once in `a_short_run_of_chaos_breaks_no_promise`.

**The cause** was in `chaos`. It pauses a node to copy its folder, and sets `heal_after_s` to 2. The copy took 3 to 5 s, so the groups dropped the paused node. `chaos` then killed another at once, which was one of two voters.
That is the first of [the cases that need an operator](../../docs/promises.md#when-an-operator-is-needed), and the round had not meant to draw it.

**The fix.** It waits until the cluster is whole again before it kills. A group looks whole while a drop is only proposed, so it also waits until all that was logged is decided, there and at the end of every round.
The faults, their order and the limits are as before.

**The same fault in `status`.** A review found that `status --wait whole`, which the rolling restart goes by, had not got that rule. The wait itself now has it, and `chaos` has none of its own.
The test is `a_group_is_waited_for_until_all_that_its_leader_has_proposed_is_decided`. Under load the wait takes one more survey.
