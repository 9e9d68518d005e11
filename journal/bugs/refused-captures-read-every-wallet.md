# Refused captures read every held wallet

**Who found it.** A rerun of the case for [wide captures](wide-captures.md), on real processes.

**How it showed.** With no fault, one batch of 4,096 captures of wide holds made other payers wait for 4 to 9 s.

**The cause.** [The fix for restored holds](restored-holds.md) read what is reserved of each held wallet as part of reading the hold. The limit on wide draws comes after that, since it needs the hold's width. So each refused capture took hundreds of reads.

**The fix.** Those reads come after the limit (`Leader::with_reserved`). No plan changes.

**The test.** `a_capture_over_the_limit_is_refused_before_its_held_wallets_are_read` counts the leader's reads.

**The cost.** None.
