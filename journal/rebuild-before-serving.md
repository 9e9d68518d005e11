# Rebuilding before serving: modelled, and not built

**The problem.** A group that is written off serves first, and learns of its losses afterwards. All the aftermath follows from that order: marks, notes, lost draws, late postings and reports.
Three faults there had only been suspected or seen once. All three were then reproduced: [a late note that counts twice](bugs/late-draw-counted-twice.md), [a void that leaves money held](ended-holds.md), and [a restore that forgets draws](bugs/captures-lost-in-turn.md).
A random search found [two more](bugs/captures-lost-in-turn.md). That was to be the sign to reverse the order.

**What was done instead.** Four of the five came from inferring what could have been recorded, and each now has its record. The restore's was [mended later](bugs/captures-lost-in-turn.md), by keeping those records in the backup. A rebuild could not have mended what earlier releases had already lost. It changes every Prepare, the write-off's command and what callers are told, and could not be finished in the time that was left. Only its model exists.

## The design
1. Each Prepare carries the whole transfer, to at most two participants.
2. Written-off groups stay closed, to reads too.
3. The command *fences* each live group, which logs that it ignores the closed groups' old frames. It then reads what that group has since the survivors' safe time, and the backup.
4. It writes each transfer into all the closed groups or none, at its own timestamp, with the builder of a restore. It tells live participants the result, audits, and opens the groups in a new generation.

## What the model shows
`models/rebuild.pml` has one transfer in three groups, late frames, and two write-offs that take any groups to any state that they have had.
The design holds in its 26,575 states: a transfer ends posted everywhere or nowhere, and a confirmed one is lost only if one write-off takes it from all its groups. Each of these is needed:

| rule | without it |
|---|---|
| Fence before reading | A live group prepares on an old frame after it has said that it has nothing. |
| A live owner ends its attempt first, and then only its word counts | It commits on a vote that it had counted, after the command has read "undecided". |
| Live groups overrule a survivor | A written-off disk brings back a leg that the live groups have served snapshots without. So the rebuild must be able to *remove* a survivor's postings, which the plan had not foreseen. |
| If the owner is closed and every live group is prepared, commit | A transfer that was confirmed, and that live groups still have, is lost. |

**The last rule has a price, which no design avoids.** The owner may just as well have declined the transfer, and lost that with its Abort on the way. The live groups' disks are the same in both runs.
So a rebuild can post a transfer whose caller was told "declined", and a lost debit that was never claimed can overdraw. The command must list those transfers. The model finds this with `DECLINE_IS_FINAL`.

## What the builder must still settle
- A live group that is down holds up the rebuild, where `resume` lets a group go on today. Either the closed groups wait, or the marks stay for that case.
- If more than two participants exist and every whole copy is lost, the missing side needs a suspense wallet, and the fingerprints must count it.
- Lost transfers that no other group shared can leave a rebuilt transfer without its funds, its wallet's opening or its hold. The model has no amounts.
- Feeds and backups have passed the lost time, so rebuilt events must keep their positions. A decline that is lost is still forgotten.
- The code that reads old marks, lost draws and late postings must stay, for stored data. What could go is the writing: `reconcile.rs`, `lost_legs.rs`, both listings, `lost_votes.rs`, `histories.rs` and the notes. [The review](repairs-of-old-data.md) uses some of that.

`sim/tests/commit/several_write_offs.rs` is the test to start from. With a rebuild it should be able to ask for more: that every draw is in all its wallets' statements or in none.
