# A rich payer's offers could hold up payments to a wallet

**How it showed.** In the simulator, a payer with 2^62 sent thousands of large offers to one merchant. Each also needed one coin, which was taken away once they had passed [their trials](false-overflow.md).
So none was paid, but together with small offers they claimed all the merchant's room. Honest payments of 1 took up to 9 ms, and not 2. They would wait for as long as such offers stayed undecided. No answer was wrong.

**The cause.** A trial claims nothing, so the same money can pass any number of them.

**The fix.** Large credits together may not take the last eighth of a wallet's room, which is as much as all small ones can need. One that would do so beside another steps aside, and is tried again (`Funds::crowds_out_small`).

**What it costs.** Large credits that together nearly fill a wallet go one after another.

**What is left.** One credit of over three quarters of the room, from a payer who holds that much, can still make others wait until it is decided. So can large credits make other large ones. Whether they fit then really depends on it.

**The test** is `a_rich_payer_whose_offers_pass_their_trials_holds_up_no_small_payment` in `crates/sim/tests/commit/overflow.rs`.
