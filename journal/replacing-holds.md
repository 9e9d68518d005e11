# Raising a hold, and what an app shows of one

**The problem.** A hotel raises and extends its holds, a restaurant adds a tip, and a shop checks a card with a hold for zero. None was possible.
An app also needed a lookup for each line of a statement, and could not learn whether a hold had been captured.

## A raised hold is a new hold

| option | what became of it |
|---|---|
| The hold keeps its id, and its amount and expiry change | Not built. "What is left never grows" is why a decline as `exceeded` is final whatever its timestamp, and the repairs after write-offs count on it too. The expiry is also part of each tally's key. |
| A void and a new hold, sent apart | Another debit can take the money in between. |
| **One operation ends the old hold and places a new one** | Chosen. For the old hold it is a void, so notes, lost draws and backups carry it as they do any end. The caller must capture the new id, which a lookup of the old one gives. |

Only what a replacement or a tip adds needs funds. But it claims the whole amount, since the old hold may expire while it is undecided, and a debit would then find the money free. `models/replace.pml` finds that in 8,263 states.

A participant may decline a transfer as early as its request's stamp. That would be wrong here: an earlier capture of the same hold may lie above that stamp, and below the capture less would have been added.
So these two kinds are prepared no lower than their owner's stamp, and must have their hold's owner. That was found by reading, and the model leaves it out.

Both take a token that may debit the payer. A shop that owns a hold could otherwise take any amount from its customer.

## Details are read, and not stored

A line's kind, counterparty and original come with the lookup that already fetched its reference. So postings stay as they were, old lines have details too, and a plain statement does no new work.

What is left of a hold comes from sums that have no timestamps. Giving each draw a dated tally would have added rows to every capture, on every replica.
Instead the lookup reads the owner's wallet strongly, and then takes the sums as they are. Draws on one hold take turns, so those sums were true at some timestamp at or above the read's, and the answer waits until the wallet's newest has passed.

Measured through the commands, with an `everyday` build on a busy host, as medians of five:

| milliseconds | before | after |
|---|--:|--:|
| a plain statement of 100,000 lines | 170 (121 to 229) | 112 (111 to 206) |
| 20,000 lines with references | 502 | 172 |
| `lookup`, which now also tells what is left | 13 | 21 |

The first row is noise, and shows only that nothing got much slower. Lookups were the worst gap: 64 at a time spent their time in flight, so a role's statements now share 1,024.
Through the five clients, 1,000 lines with details took 4 to 9 ms more than without, and a replacement or a tip took as long as a hold.

## What the seeds missed

120 ordinary seeds confirmed only 19 captures, 6 replacements and 4 tips, since most of their holds expire or are named too early. `operations/mixed.rs` draws only on holds that have been confirmed.
It confirms about 33 replacements and 16 tips in each seed, beside 170 declines for limits, and 134 seeds found nothing wrong.
