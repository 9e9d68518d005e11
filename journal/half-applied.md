# A resend after a write-off

**The problem.** A write-off can take a confirmed transfer from its owner's group, while other groups have posted their legs. A resend then looked new, and the payee was paid twice.
[missed-abort.md](bugs/missed-abort.md) shows that no rule in the owner's group alone can stop that. The participants have to be asked.

**The choice.** They are asked once, right after the loss, and not before every later vote. The group is read-only until each has listed the legs that it has posted for it since the
survivor's safe time. Each listed transfer that has no outcome is logged as half applied. The [design](../docs/replication.md#reconciling) has the rules.

| option | why not |
|---|---|
| The command runs `audit --transfers` and sends the identities to the group | It needs the command to live to the end, and every group to be safe at one timestamp. The simulator would run a copy of the logic. A release can lose entries too. |
| A participant looks for the identity before each vote | A change of the commit protocol and an index in every book, for a case beyond the assumptions. |
| The owner refuses only the transfers that have a leg in a group that is yet to answer | No resend pays twice, and no operator is needed beside a dead group. But a lost id could be used again for other legs. It is what `resume --group` allows. To make it the rule [went wrong](bugs/read-only-beside-a-stopped-group.md). |

So it runs in the leaders, and the only hook in the takeover is the one that `recall.rs` already used: a tenure whose term has skipped may follow a loss. A later takeover need only replace `may_have_lost_entries`.
The lister keeps nothing between pages, so neither side's failover needs code of its own. A resume after a [disagreement](groups-disagree.md) takes the same path.

**What a caller is told.** No existing answer was true:

| answer | what would be false |
|---|---|
| confirmed | The payer has not paid, and the journal lacks the transfer. The group cannot even tell whether the resend has the same legs. |
| declined, invalid, conflict, or "nothing" for a lookup | Each says that nothing was posted, and invites a new id, which pays twice. |
| unknown | Nothing, but the caller would send it again for ever. |

To post the missing legs on a resend was no better: the payer may have spent the money, and snapshots since would change or be wrong.
So there is a new class of failure, with the timestamp of the legs that were posted. A client that does not know it takes it for "unknown".

**The model** is `agreement.pml` with `WRITE_OFF`. It needs both of the lister's rules: a late Resolve from the lost leader can post an open Prepare after the list (`LIST_BESIDE_OPEN_PREPARE`),
and a deposed leader lacks postings (`DEPOSED_LISTS`).

## What it costs
Three nodes on four shared cores, in the dev profile. One node falls a second behind under `peak`, and the other two are written off, so every group asks every other.

| lister | 18 groups, 2 million wallets |
|---|---|
| The first: every wallet's statement, once for each asker and each repeat of a question | Not done after 120 s, and it starved a node until its clock was refused. |
| Now: only wallets that have changed, once for all who ask for the same page, and a bounded amount in each tick | `release` took 7 s in all, and no group was still read-only. |

The three changes were made together, and not measured apart. With 2,000 groups on those nodes, which is four million pairs, all were whole 26 s after `release` began.
After the restore of six folders, `resume --all` took 0.7 s and recorded 328 transfers, just as many as `audit --transfers` called "posted but not in the journal".

## The attack: groups that were not written off
Only the group that lost history reconciled. But a leader posts a commit ahead of its log, so a write-off can also change what *another* group's next leader decides.
That takes no extra fault if the two dead machines also led that group. `sim/tests/commit/lost_votes.rs` has the stories.

| what the write-off took | what followed |
|---|---|
| A participant's vote, in a transfer among three groups | The owner's successor aborted what the third group had posted. Both healthy groups then stopped for a disagreement, and a resend that came first paid twice. |
| A credit that a confirmed transfer had ridden on | The same, and the resend got a final *decline*, although its payee had been paid. |

The first story paid twice in none of 30 seeds at first: among three idle groups the comparison won the race by some tens of milliseconds. With the first sums lost it did. Under load no such help is needed, as the last paragraph shows.

| mend | |
|---|---|
| The successor commits if any participant has posted | It would have to wait for all of them in every failover, and a rider would overdraw. |
| Every group reconciles at any write-off | No frames change, but the order between that and the abort is a race, and one dead group would stop all. |
| **The group that lost history says so with its "no"** | Chosen. It adds two kinds of message and no record. Without a write-off or a resume neither is ever sent. |

The price is that a healthy group can turn read-only after another's write-off, until all have answered or it is resumed. It also begins its sums again.
A story of 180 transfers with riders, one write-off and two lost leaders failed in 20 of 60 seeds without the mend: 19 in which groups stopped or did not settle, and one with a wallet paid twice. With it, 500 seeds pass.

## What is left
- A lane reads about 40,000 changed wallets a second. A loss of hours in a large ledger keeps its group read-only for minutes.
- The identities are kept in the group's state, at 32 bytes each in memory and in every checkpoint. A survivor that was hours behind under a heavy load would have millions. They belong in the book's runs, whose layout this release keeps.
- A transfer that only a participant has lost is found by [a second listing](bugs/lost-legs.md).
- A transfer that every group has lost is unknown, and a resend posts it once.
