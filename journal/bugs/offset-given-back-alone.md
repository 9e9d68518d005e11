# A master gave a step back that its peers had not had

**Found by** an outside check of 0.5.0, twice.

**How it showed.** A step reached one of two honest masters, and a two-faced liar bore each out. Transfers were misordered by 9 ms after 150 s, and that grew.
With no liar, a leap second that reached half of the live masters late stopped payments for 4 s each minute, or for good beside a dead master.

**The cause.** A master gave its offset back without regard to its own region. It relied on the quorum to pull it back, which does nothing if a liar or half of the masters go along.

**The fix.** It gives back only while enough masters are measured to be at most 0.3 ms behind it. Its cover keeps as much as they could be behind within their intervals. The rule looks at no steps, and holds with several regions too. `models/lead.pml` has it.

**Wrong guesses.**
- A strong quorum is enough. Four of five, with two liars, leave an honest master out. Those who keep up must share an honest master with *every* quorum, which among 2f+1 takes all.
- Peers must be near. Then the half that is behind never catches up when its step comes. A peer that is ahead counts.
- Overlapping intervals are enough. A peer whose source is 15 ms wide was left 11 ms behind.

**The cost.** Among 2f+1 masters, an offset stays while one is silent or lies. A step of up to 40 ms then lengthens commit-wait by its size until that master returns, or [an operator settles](settle-beside-a-dead-master.md) the others.
After a step, a cover can stay as wide as the widest master's interval. Each cover reaches at least 0.15 ms beyond its interval, which shows only for a counter at the edge of its drift.

**What is left.** A master measures from the ends of its own interval. If its source is wide, and moves within that width while it is cut off, that much is lost. Any change within a source's bound has that limit.

**The tests.** `two_faced_liars_do_not_part…` and `a_master_allows_for_what_it_has_absorbed…` in `sim/src/timekeeping/one_time_line.rs`, and `a_step_that_reaches_half…` in `converging.rs`.
