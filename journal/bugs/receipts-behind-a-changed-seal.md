# Intact seals gave no receipts, and `verify` left out what was signed

**Who found it.** An outside check of 0.5.0.

**How it showed.** After a restore and `seal --recheck --accept-changes`, no seal before the changed one gave a receipt. `receipt` asked for a file that nothing could write again. And without `--json`, `verify` printed no keys, metadata or privilege.

**The cause.** `receipt` searches from the newest seal back, and opened the outcomes of each, changed or not.

**The fix.** It passes over a changed seal whose outcomes are gone, and proves no absence across one. `verify` prints every signed field.

**The tests.** `the_seals_before_a_changed_one_give_receipts…` and `a_chain_goes_on_after_a_restore…`.
