# One bad object lost the history of all three replicas

**Found by** an independent test of the archive, on real processes.

**How it showed.** Two disks were replaced in turn, and `status --wait whole` passed each time. One flipped bit in the store then made a confirmed transfer's lookup, resend and statement fail on every node.
If the bit flipped first, the replacements copied the bad name over two sound replicas.

**Cause.** A copy took a stub like any file. Nothing read its object or stored it again, and the scrub read only the stub.

**Fix.** Each node keeps its own copy of every object that it names, is not whole until it has, and scrubs and mends them. [The design](../archive-copies.md) has the options and the cost.

Reading the code showed a second way to lose an object. Its id was only random, and a machine that is restored from memory draws the same numbers again, so it could write another run over it.
The id now covers the run and the base, so the same id means the same bytes.

**Tests.** `store/tests/store/archive_copies.rs`, `no_history_depends_on_one_object` in the simulator, and `rebuilt_replicas_do_not_depend_on_their_sources_objects` on real processes.
`a_cluster_of_format_26_opens_whole…` upgrades replicas that share objects, and then deletes all that the release wrote. `a_machine_that_draws_its_secrets_again_writes_over_no_object` is for the id.
