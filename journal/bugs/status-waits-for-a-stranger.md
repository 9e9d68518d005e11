# `status` hangs behind a starved process of the host

**Found by** the last check of 0.4.0, on an overloaded host. Release 0.3.0 has it too. **It is open,** and no fix was tried.

**How it shows.** `status --wait whole --timeout-s 1` of a healthy cluster had not ended after 8 s, and `up` once sat for 81 s. No payment waits.

**The cause.** To find a cluster's local processes, `running` in `fleet/src/process.rs` reads the command line of every process. That takes the lock on the process's mappings, which a starved one can hold for long.
`down` and changes of the cluster file search too. A fix could pass over strangers by their `exe`, which takes no such lock.

**The test** is `known_bug_a_starved_stranger_holds_up_the_search_for_processes`.
