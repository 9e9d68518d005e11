# What a retired host's keys, and a revoked token, could still do

**Who found it.** A review of the documents and the code.

## A revoked node was sent the operator's token
**How it showed.** Every `status` called each node that the file had ever listed, with the operator's token. Whoever kept a retired host, with its key and its address, had only to listen.

**The fix.** Commands do not call a node that their file has revoked. `release` still does, since that node may have the last copy of a group. So `status` no longer shows whether a revoked node runs.
The test is `commands_take_no_token_to_a_revoked_nodes_address`.

**`bench` still called it.** An independent test on real processes found that: a listener with the old key got the operator's token, and made itself another.
Each command had to leave revoked nodes out by itself, and the one that asks nodes for their usage did not.
Now the client refuses to connect to a node that its file has revoked (`client/src/dial.rs`), unless it was made `with_revoked`. Only `release` asks for that, and nodes that pass the cluster file on, which have no token.
The cost is that `fault` can no longer cut a revoked node's links or sicken its disk. The same test now runs `bench` too.

`bench --callers` has connections of its own, which took a retired node's key at an active node's address. They now use the check below. The test is `a_caller_takes_no_retired_nodes_key_at_an_active_nodes_address`.

## A client took a revoked key at any address
**How it showed.** Every node's certificate names `api.meridian`. So a thief with a retired host's key, who could also divert traffic, collected tokens until the authority was replaced.

**The fix.** The Rust client, and so every command, refuses the certificate of a node that it knows to be retired, unless it dialled that very node (`secrets/api_verifier.rs`). It knows from its file, or from the nodes.
To insist on the dialled node's own name would refuse a successor on the same host. The cost is a pass over the nodes for each connection. The test is `a_client_takes_no_revoked_key_at_an_active_nodes_address`.

**What is left.** Take a client whose file is from before the retirement, and whose first call reaches the thief. It sees the same bytes as if that node were still active, so no rule helps it.
Only certificates that expire would, by the system clock that Meridian does not trust.
To hear several nodes before sending a token would not do: the client would then need a majority for `status`, and one that is given a single address has nobody else to ask.

**The other clients** checked no retirement at all. They now have the same rule, by the members that they have been told of. The test is `test_another_nodes_key_gets_the_token_unless_that_node_is_retired`, in the suite that all four share.

## `ntp.key` could not be replaced without a pause
**How it showed.** A process knew one key, so the only way to shut out a retired host's copy was to stop the cluster.

**The fix.** The file may have a second key, which is accepted and does not sign. Three rolling restarts replace the key.
The test is `the_time_key_is_replaced_one_process_at_a_time_and_the_old_one_stops_working`. It was not run under stock servers.

**What is left.** Until then a retired host can answer for every master. A key for each node, derived from one that only masters have, would not end that: the documented layout has a master on every node's host.
Nor can the cluster change the key by itself, since masters and stock servers hold no other secret under which to be sent the next.
It takes a key for each pair, or NTS, and so another way to hand out keys. One was tried, as below. A master still asks its own source with no key.

**Two runs that look alike.** A master's host has `cluster.toml` and `ntp.key`, and no other secret. A retired node's host has both.
In one run master0's host is rebuilt. In the other it is cut off, and the thief starts `meridian master --name master0` at its address, with a source of their choice. The same program runs on the same files, so no question tells the two apart.
So no release can mend a cluster that exists, unless its operator takes a new secret to every master. That is what replacing the key does. Keys that `init` makes for each pair would spare a new cluster that step, and remain untried.

### An attempt: keys from the nodes' own keys
The documented layout has a node on each master's host, so most masters do have a secret of their own at hand. A prototype of about 100 lines used it, with no step for the operator:

- A master takes a seed from the private key of the node on its machine. Its key for node N is the AES-CMAC of N under that seed, and a request's key id names N. It still answers under `ntp.key` too.
- From format 27, each node asks the master's neighbour for its key, over the peer port, which refuses a revoked certificate. It keeps the key on disk, and takes no other from that master.
- The neighbour first checks that its master answers under that key. If it answers only under `ntp.key`, the *lenient* form tells the nodes to go back to that. The *strict* form does not.

It ran on three loopback hosts, each with a node, a master, a reference and only its own files. All nine pairs got their keys. Each cell is one run, and says whether wallets could be opened 50 s after the change.

| change | should | before | strict | lenient |
|---|---|---|---|---|
| master0 and master1 are replaced by ones that run on node2's files | refuse | serves | refuses | **serves** |
| The references are replaced by ones that run on node2's files, and begin a time of their own | refuse | | **serves** | **serves** |
| Two masters go back to 0.3.0 | serve | | **refuses** | serves |
| Two masters run from a folder with only `ntp.key`, as the manual allows | serve | | **refuses** | serves |
| node0 dies, master0 goes back to 0.3.0, and master1 dies | serve | serves | | **refuses** |

With the references dead and not replaced, it refused. So in the second row the time did come from the false ones.
In the first row the false masters also got the neighbour's check, as they had the very address. The lenient form should stop a thief who can only divert traffic between hosts, but that was not run.

**Why it was dropped.**

- Either form can take the time from a sound cluster. `upgrade finalize` does not look at the masters' release, and a shared `machine` does not mean a shared folder.
- The thief still sets every master's time, one step further up. The references use `ntp.key`, and an NTP source is asked with no key. Only masters that follow a PTP clock would have been safe.
- By reasoning, a master on a host with no node gains nothing, nor does a stock server or `clockbound`.

The same keys could be carried up to the references, which was not built. That would leave the first and last of these.

## Fault ports kept a revoked token
**How it showed.** A port read `operator.token` once, at its start.

**The fix.** It reads that file for each order, and ignores a token that the host's cluster file has revoked. The test is `a_fault_port_drops_a_revoked_token_and_takes_the_one_that_replaces_it`.

Nothing brings the cluster file to a host that has no node, so a master there went on obeying. It now asks the nodes' fault ports before each order (`timekeeper/src/fault_token.rs`), and an expiry counts too.
To ask over gRPC would need `ca.pem` there, and would send the token to whatever hosts its old file lists. So the question is under `ntp.key`, and has only the token's hash. Nodes of 0.3.0 ignore it.
The test is `a_master_on_a_host_with_no_node_takes_no_faults_from_a_revoked_token`. By reasoning, an order there takes 10 ms longer, or 1 s while most nodes are silent.
If no node that it lists answers it obeys, since faults are given to clusters that are down. It is then like [a node that missed the revocation](stale-node-serves-a-revoked-token.md).

## Not changed
Who gave a command is only in the nodes' logs. To keep it is a new field in every stored posting, and one in the cluster file that 0.3.0 could not read.

The other tests are in `crates/cli/tests/cluster/old_keys.rs`, with a `known_bug_` for each thing that is left.
