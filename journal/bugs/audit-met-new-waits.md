# Two steps of the audit did not allow for new waits

**How it showed.** Three runs of `checkers/audit` ended before they gave a release, because a node did not serve. And the control `all-disks-old`, which must be caught losing data, never reached its verdict.

**The cause** was in the audit both times.
- It demanded that every node serve before the release. But beside a missing node, the clocks rightly wait for that release.
- The time masters remembered the later disks, and rightly held some groups back. So the closing read of the journal never ended.

**The fix.**
- The audit releases once each node serves, or is up while a clock waits for a node which is in fact not running. That must take under 10 s. All must serve within 10 s after it, which was not demanded there before.
- The control reboots the masters too.

**What it costs.** The control is as strict as it was: it must still be reported as breaking P1, and it only removes a defence that lies outside what it tests.
The release is checked as strictly for its outcome. In the three episodes that release, a clock may now wait beside a missing node, which is [a price](../costs-of-the-fixes.md) of the mends. Every episode without a release still demands service with no operator.

One more run ended early on a busy host, because the id of a killed node's process had gone to another, and the audit waited for that node. It now remembers whom it has killed.

**The tests** are `checkers/audit/run self-test`, and the episodes `empty-disk-kill-all`, `lost-then-restart` and `down-and-reboot`.
