# One entry larger than a frame

**Problem.** A leader proposed its records once they reached 256 KiB, but looked only after each message. Some steps log many records with
no message between them: a wallet's whole queue being served, or every hopeful transfer being declined at the end of a linger. A declined
transfer of 1,000 legs takes 16 kB, so 4,500 of them made one entry of over 64 MiB. The transport dropped each append that carried it, and only
added one to a counter. Heartbeats still passed, so nobody else was elected. In a run with a link cut for three seconds, the group had confirmed nothing 33 s after
the link healed, with 605 frames dropped. A burst that its wallet cannot afford needs no fault at all to do the same.

**Options.** None of the losers was built, since each fails on paper.
- *Let a frame be of any length, in fragments.* The entry would still be one write, one apply and one allocation of a size that a payer picks.
- *Check the size in each loop that logs.* There are several, and the next one would be forgotten.
- *Cut entries where records are written.* Every record passes through `Draft`, so no caller can get round it. This was chosen.

**What was done.**
- `Draft` starts a new entry before any record once it has 256 KiB. Two pairs must commit together, a Prepare with its Ride and an Abort with
  its verdict, so the second of each is *attached* and never starts an entry. A rider whose Ride was lost would spend money that it does not have.
- A Ride named a credit once for each wallet that it borrowed on, so it could grow with legs times Prepares. It now names each once.
- Cutting alone would put the same 72 MB on a link whose queue takes 32 MiB. The limit on work under way was a count, of 65,536, which with wide
  transfers is a gigabyte. So a leader now also starts nothing while its open Prepares and unapplied entries take 16 MiB. That applies to parked
  transfers when their turn comes, too. They go back to their fronts, which ask again.
- Adding up the limits in `sizes.rs` showed a second message that did not fit: a journal page of 4,096 wide transfers. Pages are cut by legs too.
  With every message under 6 MiB, the frame's limit went from 64 MiB to 8. The sums are checked by the compiler.
- A transfer that waited for a wallet stayed at its leader until the wallet was decided, long after its front had given up. It is now handed back after 5 s.
- The transport logs the frames that it drops, and frames between a node's own lanes are counted too.

**Result.** In the same run, an unrelated transfer was confirmed at its first try, 2.0 s after the link healed. The burst of 24,000 with no fault left the group
working, and no frame was dropped. `sim/tests/wide_transfers.rs` has both, and they fail with the cutting taken out. Its other checks fail
without the expiry, the 16 MiB limit and the cut pages.

**Left.** A checkpoint's state is one record of the log, which may be of any length up to 4 GiB, and is copied in frames of 256 KiB. Its open Prepares are now
bounded in bytes. What it remembers of other groups' attempts is bounded only by their timeouts.
