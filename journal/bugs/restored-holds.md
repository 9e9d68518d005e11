# After a restore on another layout, holds released money that they did not reserve

**Who found it.** An independent test of [the fix for holds after a write-off](holds-after-a-write-off.md).

**How it showed.** A write-off took a hold from the payer's group, or a partial capture from the shop's. A restore then put both wallets in one group. There a void cancelled the payer's next hold, and a capture took the whole hold again. The payer was overdrawn.

**The cause.** Only another group's releases were checked against what is reserved. Within a group, the two counts were taken to agree.

**The fix.** The hold's leader reads what its own book reserves of its own wallets, and plans within that, as it does with other groups' reports. Only plans change.

**The test.** `holds_release_only_what_they_reserve_once_a_restore_has_joined_their_groups`.

**The cost,** by reasoning. Each plan of a capture or void reads the tallies once more for each held wallet in the hold's group. That read can wait for the disk.
At first [refused draws paid it too](refused-captures-read-every-wallet.md).
