# Four clients chose a payer for a hold for zero

**Who found it.** An outside check of 0.5.0.

**How it showed.** A hold whose legs are all zero, with no owner, is invalid at a node. Python, Go and Java made its lowest wallet the payer, and TypeScript its first leg. So a frozen card's hold was confirmed against the shop, and in TypeScript one id had two outcomes.

**The cause.** Each client computes the default owner, to route the request, and sent what it had computed. With no debit each fell back to some leg. The conformance suite hid this: Rust's driver invented an owner too.

**The fix.** With no debit a client sends no owner, and the node judges. Java's `Transfer` has a primitive owner, so `Transfer.of` gives it a wallet that is in no leg, and the codec leaves that out.

**The tests.** `test_a_hold_for_zero_checks_the_payer…`, and `test_differential.py`. The latter sends each random operation through all eight ways in, to the same wallets. A first design gave each way its own wallets, but a decline that meets two rules may name either, so placement would have changed the answers.

**The cost.** A program that relied on the fallback must name the payer.
