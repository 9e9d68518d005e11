# `status` hangs behind a starved process of the host

**Found by** the last check of 0.4.0, on an overloaded host. Release 0.3.0 has it too.

**How it shows.** `status --wait whole --timeout-s 1` of a healthy cluster had not ended after 8 s, and `up` once sat for 81 s. No payment waits.

**The cause.** To find a cluster's local processes, `running` in `fleet/src/process.rs` reads the command line of every process. That takes the lock on the process's mappings, which a starved one can hold for long.
`down` and changes of the cluster file search too.

**The fix.** A process's `exe` takes no such lock. Programs that are named like Meridian, or are the caller's own, are read directly. All others are read by a thread that is waited for at most a second, since
passing them over would hide a cluster that a renamed binary has started. It became urgent once CI ran its simulations at idle priority beside real clusters: tests then sat in the search for 120 s.
A starved process whose program is named like Meridian still holds the search up.

**The test** is `a_starved_stranger_does_not_hold_up_the_search_for_processes`.

**What is left.** The thread reads the others in turn. So beside a starved process, a node that a renamed binary has started can be missed, where the search used to wait.
