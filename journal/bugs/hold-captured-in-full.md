# A hold that was captured in full was called settled

**Who found it.** An outside check of 0.5.0.

**How it showed.** After `capture --keep` had taken all of a hold, a tip and a raise were declined as `settled`, which the guide gave only for other causes.

**The cause.** The ledger ends a hold that has nothing left, on purpose, and the guide did not say so.

**The fix.** The guide and the command's message now do. The rule is unchanged: lookups already call such a hold `captured`, and to change it would open again every such hold that is stored.

**The tests.** `a_hold_that_is_captured_in_full_is_settled_though_its_rest_was_kept`.

**The cost.** None.
