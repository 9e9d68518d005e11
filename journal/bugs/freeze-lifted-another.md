# A freeze lifted another that was sent at the same moment

**Who found it.** A review of the commands. It was a known issue.

**How it showed.** `wallet set W --freeze debits` and `--freeze credits` ran together. Both were confirmed, and the wallet was frozen on one side.

**The cause.** The API set only a whole status. The command read the status and then sent the sum, with nothing to tie the two together.

**The fix.** An amendment can say `keep_freezes`, and the wallet's leader makes the sum. If the status changes while the request waits, it is planned again.
It is recorded as the whole status that it gave, so no log, feed, seal or backup has a new kind of event.

| other way | why not |
|---|---|
| The command reads again afterwards, and repairs | Money can pass in between, or the command can be killed. |
| Record it as an addition | Every consumer of the feed would have to work out the status. |

**The tests** are `a_freeze_keeps_another_that_is_sent_at_the_same_moment` and `freezes_of_both_sides_that_wait_together…`.

**The cost.** One field of the API, and one variant in frames. The command makes one call fewer.
A resend matches any recorded status that includes its freeze, as the command's did before.
