# An original's id was printed in a form that the commands refuse

**Who found it.** An independent test of [the fix for ids of 32 digits](uuid-of-digits.md).

**How it showed.** `lookup` and `journal` printed the id of a draw's original without its leading 0. `--refunds` and `--hold` then refused it.

**The cause.** That place formatted the bare number.

**The fix.** It formats an `Id`, as the others do.

**The test.** `an_originals_id_is_printed_as_the_commands_take_it`.
