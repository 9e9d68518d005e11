# Payments that were called an overflow

**How it showed.** An empty wallet kept offering a merchant 2^62, 2^61 and so on down to 1. All those offers were declined. Meanwhile over half of the honest payments of 1
ended as invalid, with "the balance would overflow", although the merchant never held 500.

**The cause.** A credit is claimed in its group while its payer's group is still deciding. `Funds::fit` counted every such credit as if it would commit, and called the sum an overflow.
The simulator missed it twice over. Its oracle accepted an overflow of any rich wallet, and its clients never offered much.

**The fix** has two parts.
1. A credit is an overflow only if it is one however the undecided legs end. If that depends on them, the transfer steps aside and is tried again.
2. That alone would turn the wrong answer into a wait without end, since the offers keep the wallet full. So a *large* credit, of over 2^-20 of the room left in its wallet, is claimed only once its
   payers have been seen to hold the money. A group has at most 2^17 open Prepares, so small credits can never take more than an eighth of the room.

The payers have been seen if their debits are already claimed, or after a *trial*. In a trial the owner logs a Begin with no legs, and each participant says whether it would prepare, without doing so.
An offer from an empty wallet is declined there, and never touches the merchant's wallet. A trial cannot commit, since nobody prepares it, so a new leader simply aborts it.

**The cost.** A transfer with a large credit and a payer outside the owner's group takes one more round of replication. It takes three more if the credit is outside that group too.
For a wallet that is far from full, large means over about 8.8 × 10^12. A Prepare has two more flags in a byte that it already had, and there is a new kind of vote.

**What is left.** A payer who really holds a good part of a wallet's room can pass many trials with the same money, and so delay large payments to it. [Small ones now have room of their own](rich-payer-fills-a-wallet.md).
And a payment of over seven eighths of the room can be kept waiting by small offers. Neither gets a wrong answer.

**Tests.** `crates/sim/tests/commit/overflow.rs` has the attack, as `an_empty_wallet_that_offers_a_merchant_fortunes_holds_up_no_payment`, and each of the four ways in which an undecided leg can end. The unit test in `money.rs` tries every ending.
The oracle now demands a moment during the request at which the wallet could not have held the credit, and the seeds' clients offer nearly 2^63.
