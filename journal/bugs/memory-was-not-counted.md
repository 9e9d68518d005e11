# Wide payouts and open holds ran nodes out of memory

**Who found it.** An outside check of 0.5.0.

**How it showed.** 25 s of transfers of 1,000 legs took a node past 4 GiB, and its restart took as much again. With 1 GiB, 96,000 holds of 64 legs ended all nodes, which then ended at every start.

**The cause.** Unsaved history was counted by its bytes in the log, where a posting takes 3 and not 64. Nothing held a replay back. Of what stays in memory only wallets were counted, and not holds, changed terms, or the 32 bytes of each opening.

**The fix.** [One budget](../memory-budget.md). A book counts its memtable, a replica stops applying beyond its share, and a leader refuses holds and first changes of terms that do not fit. A restore counts in the same way.
Expired holds are now swept by time, since none would come to sweep them once they are refused. A node of under 4 GiB lets callers keep less.

**The tests.** `memory_budget.rs` on a confined process, and `operations/memory.rs` in the simulator.

**The cost.** Holds can be refused. Nodes of under about 20 GiB save smaller checkpoints, and those of under 8 GiB keep less log.
