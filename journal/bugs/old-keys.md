# What a retired host's keys, and a revoked token, could still do

**Who found it.** A review of the documents and the code.

## A revoked node was sent the operator's token
**How it showed.** Every `status` called each node that the file had ever listed, with the operator's token. Whoever kept a retired host, with its key and its address, had only to listen.

**The fix.** Commands do not call a node that their file has revoked. `release` still does, since that node may have the last copy of a group. So `status` no longer shows whether a revoked node runs.
The test is `commands_take_no_token_to_a_revoked_nodes_address`.

**What is left.** A client accepts any node's certificate at any address, so a thief who can also divert traffic collects tokens until the authority is replaced.
Calls about the cluster file now ask for the one node's name. Clients cannot: one that knows only addresses, or whose file is older than a successor on the same host, does not know which name to expect.
A list of revoked certificates would have to reach all four clients by some way that the thief cannot cut, which is the way that a new `ca.pem` takes already.

## `ntp.key` could not be replaced without a pause
**How it showed.** A process knew one key, so the only way to shut out a retired host's copy was to stop the cluster.

**The fix.** The file may have a second key, which is accepted and does not sign. Three rolling restarts replace the key.
The test is `the_time_key_is_replaced_one_process_at_a_time_and_the_old_one_stops_working`. It was not run under stock servers.

**What is left.** Until then a retired host can answer for every master. A key for each node, derived from one that only masters have, would not end that: the documented layout has a master on every node's host.
It takes a key for each pair, or NTS, and so another way to hand out keys. That was not built. A master still asks its own source with no key.

## Fault ports kept a revoked token
**How it showed.** A port read `operator.token` once, at its start.

**The fix.** It reads that file for each order, and ignores a token that the host's cluster file has revoked. The test is `a_fault_port_drops_a_revoked_token_and_takes_the_one_that_replaces_it`.

**What is left.** Nothing brings the cluster file to a host that has no node, since a master has no credential with which to ask. Only a cluster with `allow_faults` has these ports.

## Not changed
- Who gave a command is only in the nodes' logs. To keep it in the ledger is a new field in every stored posting.
- A huge ballot blocks changes for 35 minutes. That takes a valid operator's token, which could as well revoke all the others. A revoked one reaches only the votes on an epoch that is over.

All these tests are in `crates/cli/tests/cluster/old_keys.rs`, with a `known_bug_` for what is left in each of the first three sections. The last two items have none.
