# A second freeze lifted the first

**Who found it.** A tester.

**How it showed.** `wallet set --freeze credits` after `--freeze debits` let the wallet be emptied.

**The cause.** The API sets a whole status, and each flag stood for one.

**The fix.** The command reads the status, and adds its freeze to that. With `--id` it first looks that up, so a resend has the same content. `--unfreeze --freeze SIDE` sets exactly that side.
The read and the write are two requests, so of two commands that freeze different sides at the same moment, the later can still win. To close that takes a new kind of amendment.

**The tests.** `a_second_freeze_keeps_the_first`.

**The cost.** One or two reads. A token that may not read the wallet must add `--unfreeze`, or freeze `all`.
