# A refusal for a full disk sometimes ended as unknown

**Who found it.** `with_every_disk_full_new_writes_are_refused…`, which failed once in the full checks.

**How it showed.** Every answer was `DISK_FULL`, and the Rust client called the transfer unknown. That was true, but of no use to the caller.

**The cause.** The client resent until its deadline, so a last try could still be on its way then. The longer commit-wait made that likelier.

**The fix.** After that refusal it sends no try that would have less time left than its own wait, which is 250 to 500 ms. The failing test is unchanged.

**The cost.** Such a transfer ends up to 1 s before its deadline.

**The test** is `a_full_disk_ends_as_a_refusal_whenever_the_deadline_falls` in `client/src/pipeline/tests`.
