# Packed records, and what a cache miss costs

## The problem
A transfer put 260 bytes in each replica's log, and every one of them is copied a dozen times, encrypted twice and synced
three times. At 1,000,000/s that would be 780 MB/s on one disk. Applying records was also the largest item in a lane's profile.

## What we did
- Begins, Prepares and Commits are packed by hand, with distances in place of timestamps and numbers. The three logs of `peak`
  at 120,000/s went from 87 to 34 MB/s. The rare records keep their derived encoding.
- An open Prepare stays packed until its Commit, inside its place in the ring. It was 160 bytes and a box of 128.
- An entry's Commits are applied last and together, so that they wait for their wallets' memory side by side.
- A wallet with one claim has no heap memory, and a claim remembers its place among a hot wallet's.
- Frames are copied into the inbox's own buffer, where each had been allocated by one thread and freed by another.

## Wrong guesses
We expected a third off the engine. `lane_cost` first showed nothing: 6.60 µs before and 6.48 after. The samples sat on plain
copies of structs that had just been built. Such a copy waits for every earlier store, and those were missing the cache.
Building in place and prefetching what is about to be appended gave 6.67 to 6.24, in a harness whose runs differ by 15%.
So the proven gain is in bytes. The profile is now flat, with no function above a tenth.

## Two bugs on the way
The backlog of unsaved history was counted in log bytes, so packing silently let it grow 2.3 times as large. A fault test
noticed (`a_follower_that_cannot_save_its_books...`), and each record now counts for its size in memory too.

A prefetch looked up a Prepare that an Abort in the same entry had already removed, and the leader panicked. It was on
main from `f2e842c` to `82ae76e`, because that one change went in without a run of the simulator, which finds it at once.

## What limits the rate now
At 850,000/s the nodes and the load take 23 of the machine's 32 cores, and the two lanes with the fee wallet and the merchant
are about 90% busy. Offered more, it confirms about 815,000/s, with 6 lanes or with 8. Preparing a wave's credits to one
wallet as one record would relieve those two lanes, but little else, so 1,000,000/s needs a cheaper transfer everywhere.
One costs about 5 µs in `lane_cost` and 12 to 16 in a busy cluster, where its memory crosses between cores.
