# A resent capture was paid twice after a write-off

**Who found it.** An independent test of write-offs, on real processes.

**How it showed.** A write-off took confirmed captures from their owner's group while the payer's group was down. After `resume --group`, the captures were sent again.
When the payer's group returned it posted them a second time, past the wallet's limit.

**The cause.** A resumed group refuses transfers that have a leg in a group which has yet to list what it posted. It looked at the legs of the request, and a full capture or a void has none.

**The fix.** `Leader::plan` applies the same rule to the planned legs. An operation that cannot be planned is not called invalid while any group is awaited, since an earlier try may have been posted there.

Every other reader of a request's legs was checked:

| rule | finding |
|---|---|
| Admission: which leader's window a request counts against, and whether that leader is too slow | A request without legs counted against none. It now counts against its owner's and its original's. This has no test of its own. |
| Weights and the limit on wide transfers | The same mistake, which is [a bug of its own](wide-captures.md). |
| Which wallets a token must be allowed to debit | Right: for a capture or void that is the hold's owner. |
| Stamps from two clocks without a witness | Right: no operation takes that path. |

**The test.** `a_lost_capture_without_legs_is_not_posted_again_in_a_group_that_was_silent`.

**The cost.** While a resumed group awaits another, an invalid operation ends `unknown` instead of `invalid`.
