# A cluster file was closed between an addition and a drain

**Who found it.** The stop, a review of restores. The wrong time, a test that was written for [another fix](step-after-two-were-replaced.md).

**How it showed.**
- Two of four machines are cut off, and serve on. A node is added, and then the two are retired by later files. The sources step back by 5 s. The rest began a new line within 6 s, while the two still told the old one.
- Under real servers a dead node is replaced, and both survivors restart at once. The clocks waited for the dead one.

**The cause.** A lane closed a file as soon as none of the nodes that lagged behind it was retired, which is so after any addition. By the next file, two of five were no support, so nobody waited for them.
And the successor's empty disk then counted as a lost one, since the file before it was closed.

**The fix.** That condition is gone. A file stays open for as long as those that may go by it could serve by themselves.

**The tests** are `two_replaced_machines_that_serve_on_…` and `under_real_servers_restarts_just_after_a_replacement_…` in `sim/tests/clocks/retiring.rs`.

**What it costs.** An addition followed by a drain of two silent machines now needs their write-off, as `replace` already did.

**What is left.** The stop still happens if both survivors have shown each other the addition and not the drain, and restart before the successor has first joined (`known_bug_under_real_servers_restarts_between_…`).
