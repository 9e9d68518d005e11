# Who goes first on a wallet

**The problem.** Funds, caps, changes of terms and chargebacks had each brought their own rule for taking turns. An outside check of 0.5.0 stopped a merchant with each of them, in seven ways ([the bug](bugs/one-step-stopped-a-wallet.md)).
The rules shared two mistakes. They asked whether there was a claim of some kind, and not whether its amount mattered. And they put others off for a step that this could not help.

## The rule

1. A step is judged by the best and worst endings of the claims. An undecided void counts with what it releases, and an undecided change with its new terms.
2. A step that is still in doubt puts off the later steps that could keep it so, and no others.
3. An ordinary step that depends on stuck claims puts off nobody. A freeze, a closure, a tighter limit or a chargeback still puts off what it would forbid.

| it replaces | by |
|---|---|
| Every step yields to any undecided change of terms | Judging by both terms |
| No decline beside any undecided release | The sum of what is released |
| A cap, a limit or a chargeback waits for every claim on its side | Waiting only if the worst ending passes the bound |
| A starved credit stops all younger steps | A turn, which stops those that could tip it |
| Nothing ever puts off a chargeback or a change | The same turn, for those that are asked for after it began |

The drain stays as the way in which queued debits put off ordinary steps. It serves a whole queue at once, and [contention.md](contention.md) shows how easily that is made worse.

## What the model found

`models/precedence.pml` plays one waiter against every stream of younger steps, with or without a stuck claim.

**A wrong guess:** that a step could tip a waiting credit only from one side. If the credit fits the posted balance, further debits seemed harmless, and if not, further credits.
Spin found a seesaw in five rounds. A credit commits and makes the waiter too large, while a debit that was harmless is under way. That commits and makes it fit, while a credit is under way.
So a step is let in only if the waiter stays decided by *all* the claims since its turn began. `COUNTS_ONE_SIDE` keeps the mistake.

## When a claim is stuck

| option | what became of it |
|---|---|
| Its owner's group has no known leader | Not built. The silent group may be a third one, and a starved group has a leader. |
| The waiter first waits for the claims that it found, and only then takes a turn | Not built. A group can stop during the turn, which then never ends. |
| A fixed age | Not built. Beside a stream of claims that each last longer, no step would ever get a turn. |
| **An age that doubles whenever such a claim ends after all** | Chosen. It begins at 0.3 s, or 1.45 s across regions. |

A wrong guess about that age costs time and never an answer. When a group stops in the middle of a drain, the wallet's credits wait for that long, once.

A debit that depends on stuck claims leaves the queue and tries again every 100 ms. In the queue it would have to be left out of every question about the oldest waiter.

## Thieves

A sender can keep an old age alive, so a freeze cannot simply go by age. It waits only for a turn that began before the freeze was asked for, by the leader's own clock, and meanwhile puts off all other debits. So at most one earlier step passes it.

A waiting override keeps a turn for up to a second after its request has ended. That closes the gap between resends, and one that nobody sends again soon stops nothing.

## Hopeless credits

With the rule alone, 200 large credits from an empty wallet no longer held up a capped merchant, but they took turns among themselves: 17 were declined in a second. A large credit with real money would have queued behind them.
So a credit that is in doubt by a cap is first tried for its payers' funds, as one that might overflow already was. Then 7,000 were declined in a second, and the merchant's payments took 50 ms at most.

## What is left

- A freeze still waits for a stopped group's debit, and a small credit for one that would fill its wallet to 2⁶³. [No rule can end those waits](bugs/waits-for-a-stopped-group.md).
- Beside a stopped group's debit, a chargeback that the wallet cannot cover stops the wallet's other debits for as long as it is sent again. They would be declined after it.
- Nothing rides on an old claim, but age counts from the group's floor. In a group that has logged nothing since, a debit rides on a stuck credit, and holds the wallet's money for 250 ms, once. Counting from the clock mended that, and was undone: the story of a late copy in `dependency_cycles.rs` needs such a ride to reach its fault.
- The seeds' oracle still checks progress only in the calm. Progress beside a stopped group and beside streams has scripted stories.
