# A leader without a clock kept its group from nodes that a parted file lacks

**How it showed.** A review of [the handover for parted files](parted-leaders.md) found it, and the simulator bore it out. A group's other voters were all missing from some peer's file. Its leader lost its clock and went on leading,
so the group stopped for as long as that lasted. A leader that was told to stop found no heir either. One old host that runs with a parted file can put every node in that state, once all have been replaced.

**The cause.** Such a node called itself unfit, like one that cannot tell the time, and no leader hands over to those.

**The fix.** It has a rank of its own, `Unknown`, just above unfit. It is given the lead by a leader that cannot serve and has no better heir, or by a sick one that is unknown too. It stands for election as soon as any other.
It hands over only to a higher rank otherwise, so two such nodes do not pass the lead to and fro.

**What it costs.** The ranks in a frame's header have other numbers. Such a node may win an election and then hand over.

**The tests** are `a_leader_without_a_clock_hands_over_to_such_a_node` and its neighbours in `sim/tests/membership/parted.rs`.
