# Rust's single calls did not ask for the members as they connected

**Who found it.** A tester of the clients.

**How it showed.** All three nodes had been drained and revoked, and still ran. With the old cluster file `transfer` found the new ones in 0.1 s, but `balance` took over 5 s.
With `--timeout 4s`, `balance`, `lookup` and `open` were refused, and blamed the clocks.

**The cause.** Only the pipeline asked at its first connection. The other calls waited for the poll, which begins with a sleep of 5 s.

**The fix.** The first single call to reach a node asks it for the members too, without waiting for the answer. Calls that an operator aims at one node do not.

**The cost.** One more `Routes` call for each client and node. Where [only retired nodes run](no-node-left-to-call.md), single calls from the old file are refused once that answer has come, and not only after 5 s.

**The test.** `a_single_call_asks_for_the_members_as_it_connects`.
