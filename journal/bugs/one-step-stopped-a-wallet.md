# One stuck or hopeless step stopped a wallet

**Who found it.** An outside check of 0.5.0. The last two were known issues.

**How it showed.** Beside a stopped group:
- A harmless cap, limit or chargeback waited for a stuck claim, and all the merchant's payments waited behind it.
- A debit of a thousand times the balance was never declined, because a void of 1 was undecided. It then stopped the wallet, as did a debit that needed a stuck credit.
- A credit that fitted the cap only if a stuck one failed held up even debits, for 5 to 9 s.

With no fault:
- One payer with no money delayed a capped merchant's payments by seconds.
- A stream of changes of terms starved a payment of 1.
- So did a stream of declined chargebacks.

Also, debits passed a waiting freeze between its resends.

**The cause.** Each kind of step had its own rule for taking turns. None looked at amounts, or at whether the claims that it waited for could end.

**The fix.** [One rule](../precedence.md), in `escrow/step.rs` and `escrow/precedence.rs`.

**The tests.** `commit/stuck_claims.rs` has the stopped group, and `operations/precedence.rs` the streams. The models are `precedence.pml`, `limits.pml` and `terms.pml`.

**The cost.** A change of terms or a chargeback can now wait for one earlier payment that has starved. A credit near a cap, whose payer is in another group than its owner, takes a round more.
