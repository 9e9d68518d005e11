# A few starved payers blocked a tenth of a merchant's reads

**How it showed.** `a_few_starved_payers_do_not_block_the_merchants_reads` in `crates/sim/tests/overload.rs` starves three of 66 nodes of CPU, and wants 90% of
the strong reads of one busy wallet to be served. It passed only by the luck of its seed: three seeds gave 89, 92 and 89. Any change of the frames could fail it.

**The cause.** A strong read waits for every open Prepare on its wallet, also for those whose owner is on a starved node. The test starves a node by the byte,
and most of that node's frames are small, so their headers took much of what CPU it had. A header had 69 bytes.

**The fix.** The header no longer names the receiver's boot, which saves 7 bytes. It already named the newest frame that the sender had heard from the receiver,
and each boot numbers its frames from a random start. So that number names the boot, and one flag says whether the sender believes that boot.

**What it costs.** The frames changed. After a late frame from a peer's earlier boot, that peer ignores our replicas until we have heard it again. It greets us when it does so.

**The tests.** The test above now runs three seeds, which give 95, 94 and 95. `a_frame_counts_only_for_the_boot_that_its_sender_believes` in
`crates/engine/src/lane/links.rs` shows that a frame still counts for one boot only.
