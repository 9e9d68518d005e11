# A write-off on the last machine seemed to fail, and its peers could not be replaced

**How it showed.** Two nodes of three were lost, and were written off. The survivor took over, but the command failed with "cannot serve yet". `replace` then refused, for want of the votes of the very nodes that had been written off.

**The cause.** It came with the rule that [a clock needs support](time-told-by-two.md). A machine that is alone now loses its time after 13 s, so its replicas show as elected and not as leaders. Both commands looked only for leaders.

**The fix.** `replace` learns who was written off from elected replicas too. On a lone machine, a write-off has succeeded once the survivor is elected and has removed the lost. Such a machine could commit nothing before either.

**The tests** are `with_most_replicas_gone_the_survivor_serves_only_once_they_are_written_off` and `nodes_that_never_started_or_were_written_off_do_not_block_a_change`, in `crates/cli/tests/cluster`.
