# The audit asked to correct a leg whose money was right

**Who found it.** An operator's run through the manual. It was a known issue.

**How it showed.** After a write-off, a lost leg was posted late. `audit --transfers` listed it as missing at one time and as unrecorded at another, and said that each needs a correcting transfer.
With `--after` between the two times only the second showed, and an operator who obeyed took the money back.

**The cause.** The audit compares by position, and never joined two positions of one identity.

**The fix.** It pairs such legs. If the period has only the posting, it finds the transfer by its owner's mark, and compares that time too. They are listed as `posted late`, and JSON has them in `late` too. The exit code stays 1, since snapshots in between are wrong.

**The test** is `an_audit_asks_to_correct_no_leg_that_was_posted_late`.

**The cost.** One list from each group that owns an unrecorded leg. An audit `--at` a time between the two still names the leg as not posted, which it then was.
