# What a limited token sees

**Problem.** Each call of 0.5.0 had its own idea of what a token with `--reads` may be told, and answers to writes had none.
An outside check read a shop's salaries with a checkout's token, and measured any wallet's balance with an empty one: 20 declines for a capped wallet, and 40 errors for any other.

## One rule
`Permit::may_see` in `node/src/service/visibility.rs` takes a *fact*: a wallet, a name, an owner's ids, an operation, an objection, or the cluster. Nothing else reads the token's list.
A write has three ways in, and each passes its reply through `Permit::redact`. A stream keeps a request only if its reply is not enough to decide, so an ordinary payment of two legs stays on the quick path.

## The empty wallet
To hide `cap` is not enough, since `hidden` differs from `funds`.

| option | verdict |
|---|---|
| Hide every reason of a request that names a hidden wallet | A checkout could not tell its customer that the money was lacking. |
| After a hidden decline, read the payer's balance and answer `funds` | The answer would differ from the stored outcome, and from what another token is told. |
| Have a limited token's requests checked in another order | The outcome of one request would depend on who sent it. |
| **Rule on payers first, for every token** | Chosen. The stored reason is then the one that may be told. |

Each group rules on its payers before its payees. If another group's payer is still to be heard, the coordinator keeps the payee's objection and waits. If the objection is its own, it asks those groups in a trial, which claims nothing.
No frame changed. `models/payers_first.pml` found that an objector must stay unprepared: otherwise its later vote passes for that of a group which has not checked its wallets.

We first meant to abort on a participant's objection and ask again in a trial. That takes two more rounds, and so the delay would have told what the reason no longer does.
We also took the legs for the payers. A hold's legs are all zero, so its payers come from what it reserves.

**The cost.** A transfer that is declined for a payee now needs the leaders of its payers' groups, where any replica used to do. One whose owner's group has that payee and not the payer takes one more round. Confirmed transfers take what they did.

## Funded tokens
We tried these on a running cluster. `crates/cli/tests/cluster/visibility.rs` has them.

| probe | what it learns |
|---|---|
| It adds a capped wallet of its own as a second payee, so that no money can move. | Nothing. The reason would have been its own `cap` or `hidden`, by which came first. So with a hidden payee, no payee's reason is told. |
| Several hidden payees | Not which one objected. |
| A refund of a stranger's transfer | Nothing. The errors had told whether it exists, and who was debited in it. |
| A hold that it then voids | Whether the payee takes credits, for nothing. A hold checks no cap, so it tells nothing of the balance. **Open.** |
| A payment | Whether the amount fits under the cap. A decline is free, and a confirmation costs the amount. So it can measure the room by paying all of it. **Open.** |

No fix exists for the last two. Take two ledgers that differ only in the hidden wallet. One must confirm the request and the other must decline it, and the token sees its own balance.

By reading, three more remain:

- Any request is invalid if its payee does not exist or has another currency. A payer needs to know that, and a decline would use up its id.
- A deadline that falls between the owner's stamp and the payee's gives `deadline` only if the payee has not objected. The sender cannot aim that well, and pays when it misses. A token that can make one payee overflow can likewise tell `hidden` the error from `hidden` the decline.
- An answer comes later while a hidden wallet has undecided transfers, and `find` pages more often if a key has many hidden operations.

## What a hidden decline names
A client takes an outcome with no wallet for a confirmation, so the wallet cannot be left out. If only one can be meant, the sender has named it and it stays. Otherwise the decline names the owner, as one does that is about no wallet.
