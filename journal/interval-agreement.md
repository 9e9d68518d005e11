# Agreeing on an interval when masters lie

## The problem
Five masters each give an interval, and two may lie. The ledger's order rests on the result holding
true time, so a narrow wrong answer is far worse than a wide right one.

## What was tried
`narrow_liars_fool_the_textbook_rule_but_not_ours` draws five masters 100,000 times. Honest ends lie
20 to 200 µs either side of true time. A liar is 4 µs wide and 5 to 100 µs off. Trials that missed true
time or gave no answer, with the mean width:

| rule | no liar | one | two |
|---|---|---|---|
| intersect them all | 0, 98 µs | 100,000 | 100,000 |
| the textbook's: most overlap, then smallest | 0, 98 µs | 81,076, 20 µs | 95,817, 7 µs |
| the third best of each end (f = 2) | 0, 218 µs | **0**, 186 µs | **0**, 144 µs |

The textbook rule fails because a narrow lie inside the honest intervals has everybody's overlap. It
then claims to be surer than ever, so nothing downstream would be warned.

## The choice
Fix f beforehand and take the (f+1)-th best of each end. In this draw it costs 2.2 times the width when
nobody lies. With real masters, which are much alike, the cost is small: `meridian clock` showed a bound
of 48.9 µs beside a best master's 48.3 µs. One master unlocked at 30 ms and another lying by 5 ms moved
`clock-bench`'s p99 from 139 to 145 µs.

It matches a brute-force twin on all 161,051 arrangements of five masters over four points, for f of
0, 1 and 2. The whole client served 2.9 million readings over 1,000 seeds of lies, loss and lopsided
delay without a miss, and the same check does object to a third liar. The textbook rule stays in the
code behind the `sabotage` feature, for `sim --without liar-filter`.

## Decided by argument, not measurement
- **Suspects are not thrown out.** It is tempting to drop a master that disagrees and lower f. But
  the one that disagrees may be the honest one, so doubt only feeds diagnostics.
- **Samples expire; the agreement does not.** If a master's last samples were kept until it spoke
  again, one that lied once and then died would count toward f for as long as it stayed dead. Samples
  go after 8 periods. If too few are left, the last agreement ages on.
- **A new agreement replaces the old, and is not intersected with it.** Intersecting is sound and a
  little narrower. But a small error of the local counter would then outlive the window, and masters
  that all admit to 30 ms would be ignored for 50 s. The price is that `earliest` can step back a
  little between two readings, both of them true.
- **One master cannot cause a resync.** Reacting to the first contradiction would find a broken
  counter sooner, and would let one liar stop every node. Only the agreement can.
