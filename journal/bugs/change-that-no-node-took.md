# A change that no node took was reported as done

**Who found it.** An independent test of [signed epochs](../signed-epochs.md), which caused it.

**How it showed.** After `cert new-authority`, and before `ca.pem` was copied, `replace --without-majority` printed "No node took it" and exited with 0. The operator's file then had an epoch that no node would take.

**The cause.** The command checked that it had `ca.key`, and not that the nodes trusted it. It also took a refusal by a running node for the silence of a cluster that has never been started.

**The fix.** A change that depends on `ca.key` first asks the nodes which authorities they trust, and changes nothing if one lacks it. Any change fails if some nodes run and none takes it.
A node that refuses a write-off for the same reason now asks for `ca.pem`, and no longer for the `ca.key` that the operator has.

**The tests** are `a_change_without_a_majority_waits_until_the_nodes_trust_a_new_authority` and `a_change_that_no_running_node_takes_fails`. **The cost** is one more survey while most nodes are silent.
