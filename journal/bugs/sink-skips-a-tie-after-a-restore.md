# The manual's advice after a restore skipped payments

**Who found it.** An outside check of 0.5.0.

**How it showed.** An operator resumed from the time of the last delivered event, and payments with the same timestamp never came.

**The cause.** A request can end among events of one timestamp, and `--after TIME` passes them all.

**The fix.** The error prints a cursor of the restored cluster, at the saved position or at the restored time if that is earlier. The advice for a write-off and for changing the number of parts now names both `--after` and the new name.

**The tests.** In `checkers/integrations/test_webhook.py`: `test_after_a_restore_it_names_the_exact_place_to_go_on_from`.

**The cost.** None.
