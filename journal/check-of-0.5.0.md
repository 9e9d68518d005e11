# The outside check of 0.5.0

[docs/checked.md](../docs/checked.md) has the verdict. The checker, a model, wrote none of the product but two lines that only the simulator uses.

**The problem.** The audit's load had none of the new features, and limits and names had never met a write-off, the archive or a restore. The check also had to be repeated on the final code in 15 minutes.
So the audit gained names, keys and searches, caps, limits on debits, replaced holds, tips, details, HTTP, a webhook, exports and receipts, with 15 new planted falsehoods. A restored cluster now takes more load, and both records are checked as one. `checkers/audit/release` plays the runs.

## What it found

**A payment was called declined after a write-off.** One of 14 runs that lose transfers showed it, among 145,000 tries. It is [fixed](bugs/deposed-leaders-decline.md).
The rule that caught it was old. It had just never met a deposed leader with a decline in its tail, since the runs of a loss were few.

**A refund that 0.4.0 posted late can count twice.** This had only been argued. The first try passed, because the simulator's 0.4.0 had two of today's rules and so never posted late. A count of late postings showed that. Without those rules it fails in the first seed. It [stays open](bugs/late-draw-counted-twice.md).

**An id of the form `milliseconds << 64 | random` has exactly 32 digits,** so HTTP refused every one. That is by design, but the page on HTTP did not say so.

## What was aimed at, and held

| aim | size |
|---|---|
| Caps, limits, replacements and tips on thin wallets, through three write-offs and returning disks | 91 simulated seeds |
| A write-off whose survivor had logged another attempt of a confirmed transfer, capture or refund | 48 simulated scenes |
| The new features across a lossy write-off, and then a restore to another layout | 14 real runs of a loss, two with the restore. One found the decline above. |
| The screens of ids, with 0 MiB, 1 MiB and the default for filters | 2.0 million tries |
| Hubs, forced on among nine nodes | 2 runs |
| Scripts of earlier bugs | 39 of 42. One passed only with Meridian's own masters in place of stock servers. Three can no longer set their scene. |

The changes to the store's filters and merges, the leaders' slices and resent credits, the clock, searches and seals were read as they landed. Reading found nothing.
Of the tests that others changed, each is as strict as before. One change of the simulator's costs [turned a failing test green](short-rows.md).

## Wrong guesses, and the checker's own mistakes

- **Three overdrafts after a write-off** were captures after a chargeback, which the documents allow. The rule now allows just what chargebacks took. A second reader checked that.
- **13,545 violations across an upgrade** came from 0.4.0's references, which keep a time of their own and were 28 ms behind the recorder. That run now uses chronyd.
- **A pause of 86 s** looked like the [unexplained one of 90 s](check-of-the-redesigns.md). But the checker had taken its closing receipts for confirmations, and the same run again had 3.5 s. The earlier pause left no record, and did not come back. Each report now gives its longest time without a confirmation.
- **A write-off was refused** because the script changed a token at that moment. Run again, as its message says, it worked. The episode now does so after that one message, which a second reader checked.
- **A planted falsehood was missed in CI,** since it landed in a webhook's event and not a journal.
- **Ballast reaches no merge** within minutes, since wide transfers are limited. Copies do, as each begins with a checkpoint.

## Two failures that were not traced

The run with a damaged archive judges waits. It failed twice while the host had about 70 to 190 runnable threads for 32 cores, with waits of 3.1 s and 12 s where 3 are allowed. No answer was wrong.
In both, the recorder itself worked in fits and starts. In the second it also kept its connection to a killed node for 30 s, while that node's successor answered over HTTP. So the recorder is the likely cause. With more CPU, one of those episodes waited 55 ms.

## The final code

The build was `c96835b2`, in the profile `everyday`, and the seed 31893. All data was in memory.

**The first attempt was stopped.** The host had 400 runnable threads, and all the recorders shared one session of low priority. Three runs had ended, and all failed, with no wrong answer in 1.5 million tries:

- Twice a node that was shutting down was not seen to have handed over its groups. Once the recorder got no status from it at all.
- Beside a rolling restart, 8 of 370 transfers were not served in time.
- The closing export did not end within the two minutes that it shares with the sink.
- For 30 s the recorder got no progress from a restarted node, whose log shows it leading groups meanwhile.

**The second had the same seed and limits,** and gave each run its own session at ordinary priority. All 20 passed, ten at a time, in six minutes on a host of 32 cores that other work still filled. They had 9,699,670 tries and 169 episodes. The damaged archive's longest wait was 195 ms.
So those failures go with starving the recorder, but their exact causes were not traced.

The second audit passed five scenarios, with 3,050,964 tries and 420 faults. At the first attempt two more could not be played: one could not step its masters together, and another found its port taken.
Played again, the second passed, with 278,280 tries and 139 faults.

**The first ended with all payments stopped,** after 443,892 tries with no wrong answer. It steps the time as 0.4.0 saw that, by making all 15 masters tell one lie, and the last lie, of −416 ms, stays. That is beyond the assumptions, since sources now step behind their masters.
The masters then knew no time, and were still waiting for a quorum 60 s later. By their logs, each heard all its peers 416 ms from its own clock, so no two agreed. Nobody checked that they recover once the lie ends. The audit's own steps of the sources passed, in one region and in three.
