# One transfer's debit was committed with another's credit

**How it showed.** A leader began a transfer across groups, and only the other group heard of it. The leader's machine was put back to a snapshot of its memory, began another transfer, and was restarted.
The next leader found that one in the log, and asked the other group, which said that it had prepared. The debit of the second was then committed with the credit of the first.

**The cause.** An attempt was known only by its group and its *serial*, and the restored leader gave out the same serial twice.

**The fix.** A successor's question has a digest of the participant's part of the transfer. A participant whose Prepare differs refuses, and the successor counts only votes that answer its own question.

**The cost.** A new leader does not count votes that were sent to the old one, or by followers. It asks each participant at once, as it did before.

**The tests** are `a_prepare_from_the_undone_time_is_no_vote_for_another_transfer` and `nor_is_it_when_the_masters_have_forgotten_that_time` in `sim/tests/membership/undone_answers.rs`.
