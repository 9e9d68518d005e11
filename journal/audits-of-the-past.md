# Audits of the past

## The problem
Only present balances are stored. So an audit of an old instant looked up every wallet that had changed since, in every run that had been written since.
It did that twice: on a thread that paged the blocks in, and then on the lane. After 25 million transfers it took 50 s.

## Options
| option | verdict |
|---|---|
| Save all balances at intervals | Not built. An instant between two still needs the postings between, which a merged run has by wallet and not by time. It would also write every wallet again and again. |
| Keep each run's totals and fingerprints by time | Not built. It is exact only at the edges of its steps, and an audit would no longer read the balances that it vouches for. |
| **Read the totals that each run already has** | Chosen |

A run has the sum of each wallet's postings, in a few bytes, for restarts. If the run lies wholly above the instant, that sum is all that an audit needs.
So a run's summary now has its oldest posting's timestamp. Only a run that has the instant within it has its postings read: three columns of them, and at most two leaves of a busy wallet.

A page of 16,384 wallets is read at once, into an array. The thread that pages it in leaves that array for the lane, which reads no run unless a checkpoint has come between. If under one wallet in 16 has changed, each is still looked up.

## The figures
`measure --no-log --follower --wallets 1000000 --groups 1 --lanes 1 --rate 1200000 --seconds 4 --unsaved 120000` writes 4.8 million transfers to one book.
These are ns for each wallet, from the page cache, in three alternated pairs on a quiet machine. Both builds gave the same fingerprints.

| history since the instant | before | after |
|---|---|---|
| A tenth | 278, 259, 282 | 65, 66, 69 |
| Half | 1,100, 1,100, 1,100 | 77, 78, 91 |
| All | 1,600, 1,700, 1,800 | 88, 84, 98 |

Statements, lookups, the journal and a restart did not change beyond the noise. An audit through a whole cluster was not timed.

## What is left
- It still grows slowly: with the number of runs, which is logarithmic, and with the size of the run that has the instant, up to a leaf or two for each wallet.
- A run from before format 28 has no oldest timestamp, and nor has one that is merged from it. Its postings are always read.
- An instant that is in the archive, and a listing of every balance, still go wallet by wallet.
- **A restart still grows with history.** It reads every run's totals, and every filter of which it keeps any part in memory. Loading the filters afterwards would send a new leader's ids to the disk meanwhile. That was not built.
