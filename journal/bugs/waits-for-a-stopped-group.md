# Four waits that no rule in the healthy group can end

Group A owns a transfer with a leg on a merchant in group B. B has voted, and then hears nothing from A. There are two runs.

1. A's Begin was committed, it got the vote, and it confirmed the transfer. Its machines then stopped, or starved, before the Commit left.
2. A's Begin was never committed, or A timed the attempt out. The transfer has no effect.

B's replicas have received the same messages in both. So they must act alike, and any answer is wrong in one of the two.

| request | right in the first run | right in the second | test, after `known_bug_` |
|---|---|---|---|
| A strong read of the merchant | With the credit | Without it | `a_stopped_payers_group…`, `a_starved_payers_group…` |
| A payment of 1, if the credit fills the wallet | An overflow | Confirmed | `an_undecided_credit…` |
| A freeze, if the leg is a debit | Only above its timestamp, which a third group's stamp may have raised | At any timestamp | `a_freeze_waits…` |

A fifth voter or a longer wait changes nothing, since only a majority of A knows. The brief allows such a read to wait or be refused, and a settled read gives both balances at once.

| option | why not |
|---|---|
| Send Prepares only once the Begin is committed | It passes the tests whose group stops first. But a group can stop a moment later, and every transfer would take a second round. |
| Let B decide alone, and A follow | A could then confirm nothing before B had logged the result. That is two-phase commit with B as the coordinator, and the same wait at A. |
| Keep room free for small credits | A wallet could not reach 2⁶³ − 1 in one step, so a valid transfer would be invalid. |
| Hold back debits after the freeze has ended `unknown` | An operation that nobody waits for, and that may never take effect, would stop a wallet with no way to call it off. |
