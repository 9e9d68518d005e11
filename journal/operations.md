# Holds, refunds, terms and deadlines as one kind of step

## The problem
A card product needs holds, captures, refunds, freezes and deadlines, across shards. A commit's timestamp is the highest of its Prepares' stamps,
so another shard can lift a capture past its expiry, or a debit past a freeze. And commit is about to be batched: a path through it for each feature would have to be batched five times.

## What was chosen
`crates/money` turns every operation into a *plan*, and commit needs to know only that:

| piece | where it is kept | what it is |
|---|---|---|
| `Step` | each wallet's group | post, reserve, expect, settle or amend |
| `Draw`, at most one | the group that owns the hold or refunded transfer | how much of each leg it takes |
| two bounds | the owner's Begin | the deadline and the expiry |

Each step votes at its stamp. A yes holds for every later timestamp, and a no holds at the stamp. `Plan::decide` needs only the votes and stamps, so a successor finds the same outcome.
A plain transfer is a plan of `Post` steps with no draw and no bound, so a batch's columns for the rest can be absent.

What commit and the store must provide:

- **Stamps above the floor,** and a floor that rises with every commit, decline, read and lookup. The model plants the first and the last (`COMMIT_LEAVES_THE_FLOOR`, `LOOKUP_LEAVES_THE_FLOOR`).
- **A rider's final stamp** in `decide`, not the one that it logged (`BOUND_IGNORES_RIDING`). A lender that misses its bound is declined, which is an abort to its riders.
- **A wallet's `held` as of the stamp.** Expiry needs no record in the log: whoever stamps above it takes the reservation off. Followers must do so at logged stamps only, or their digests differ. A past snapshot needs each reservation's history, as a balance needs its postings.
- **The plan's legs with the outcome,** for a capture that gave none. A refund of that capture draws on them.
- **Past declines.** Escrow can decline at a past timestamp at which the wallet was short, and `balance_needed_for` assumes fixed terms. With holds and terms that is right only back to the wallet's last amendment, reservation or expiry.
- **Loans.** A rider may draw on a claimed `Post`, but not on what a void would free: `Claims` adds both into `credits`.

## Options that lost
- **A hold as an open Prepare.** It pins the safe time for weeks.
- **The hold's state on each wallet alone.** A void and a capture could then each win on a different wallet and both be retried for ever, and nobody would know what "all that is left" is. Refunds needed a tally in the owner's group anyway, so holds use the same one.
- **Escrow on that tally,** so that several refunds of one transfer run at once. Taking turns gives the same outcomes with one flag.
- **A check of the bound at each wallet.** The wallet does not know the other stamps (`BOUND_IS_CHECKED_AT_THE_WALLET`).
- **New fields on `Transfer`.** A node of the last release ignores them, and would post a transfer past its deadline. `proto/meridian/v1/operations.proto` has new messages.
- **An absolute expiry only.** `hold --expires 10s` would then have other content on each try, and its retry would be a conflict.
- **Currency codes of eight bytes.** They would change the runs' layout, the packed transfer and the digests. Five letters fit in the three bytes that are stored, beside the old codes: 12.3M values of the 15.1M that are free. Codes with digits do not.

## What the checks found
`models/holds.pml` holds in 7,001 and 16,529 states, and catches ten planted faults. `crates/money/tests/rules` races random operations through groups with wrong clocks, 20,000 seeds of 400 steps, and replays the outcomes one at a time.

Nine rules were then removed from the code in turn. Eight removals failed within 101 seeds. The ninth passed: a capture without legs did not have to notice that the hold had changed since its plan.
The twin had taken the plan's legs on trust. Once it did not, it found a real fault at seed 74. Such a capture waited at the hold's owner for a partial capture, which the wallet had applied already.
The wallet said that too little was left, and "capture the rest" was declined for good. It is now planned again whenever another draw is undecided.

Two rules were added on paper, before any check ran:

- **A privileged debit that passes the limit waits for undecided debits.** It could otherwise commit below one of them, and overdraw a payment that was promised its money (`PRIVILEGE_DOES_NOT_WAIT`).
- **A void passes a closed wallet.** Of two held wallets, one may have been captured to zero and closed.

## What an attack found
Reading the rules found no run that overdraws, or captures or refunds too much. But they leave these to whoever serves them:

- **Anyone could capture a hold into a wallet of their own.** A capture may credit any wallet, and one without legs, like a void, names no debit. So a token's `--debits` must be checked against the *plan*, and a hold should name who may settle it.
  The held wallet's token is the wrong one for that, since a shop captures its customer's hold. A privileged posting and a change of terms need roles too.
- **A freeze can wait for ever.** It waits while any claim is open, and `Claims` has only steps that had a yes, so a waiting freeze holds nobody back. A thief who keeps two debits in flight is never frozen.
  The same goes for a chargeback that passes the limit. Escrow must queue later steps behind them. The model checks no progress.
- **A chargeback must wait for riders too.** It waits if `Undecided::debits` is above zero, and the engine's escrow counts that less what was drawn from credits. A wallet has 0, a credit of 100 is undecided, and a debit of 100 rides on it.
  The sum is 0, so a chargeback of 50 passes, may commit first, and overdraws the rider. `Claims::before` counts the whole debit, and must go on doing so. Neither the model nor the races have riders that spend.
- **Two captures can wait for each other,** one claimed at the wallet and the other at the hold's owner. The order of age must cover draws.
- **All prepared no longer means committed.** Everything that infers an outcome from Prepares must call `Plan::decide`, also the search for half-applied transfers.
- **A capture can take a wallet below its limit with no mark,** after a chargeback has spent the held money or the limit was lowered. That is meant, and the promise "no wallet passes its limit" must say so.
- **An exchange can be refunded or captured in one currency alone,** since each leg has its own tally. A caller that wants both must send both.
