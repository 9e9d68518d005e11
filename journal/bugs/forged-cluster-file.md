# A revoked token, or one node's key, made an operator's token

**Who found it.** An independent test of the credentials, on real processes.

**How it showed.** node2 was down when an operator's token was revoked. As it started, that token offered it a cluster file with a new operator's token. Every node took the file, and the new token moved money.
A drained node's certificate did the same with no fault at all, and revoked the real operator.

**The cause.** A node took any history that continued its own, and passed it on. The vote was only a courtesy of the commands. A stale node also obeyed `Release`, `WriteOff` and `Resume` from a revoked token.

**The fix.** Nodes and commands take an epoch from the network only with proof that it was chosen. [The design](../signed-epochs.md) has the rules, the costs and what is left.
A node checks the caller's token again after it has taken the base of a vote. It gives up data only if most nodes confirm that it has the newest file, or `ca.key` has countersigned the token.
Calls about the file check which node answers, and not only that one does.

A node's certificate is good for three more calls, `Status`, `Routes` and `GetClusterFile`, which change nothing. Masters know no certificates.

**The tests** are in `crates/cli/tests/cluster/forged_files.rs` and `crates/cluster/tests/proof.rs`.
