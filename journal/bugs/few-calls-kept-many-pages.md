# A few calls of each size kept the memory of many

**Who found it.** The author of [the fix before](peaks-that-added-up.md).

**How it showed.** A caller made many calls of one size, cancelled all but a few, and went on to the next size. Its calls took about 640 MiB against their 512.

**The cause.** A page of mimalloc has blocks of one size, and is given back only when all of them are free. The caller chose the sizes, and which blocks stayed.

**The fix.** On the threads that serve callers, blocks of over 4 and up to 512 KiB come from a heap of their own (`heap/src/buffers.rs`). It has seven sizes, and lists free blocks outside them.
Once a size has 4 MiB to spare, a freed block goes back to the kernel whole. Unread frames are kept in pieces of one size, so that they cannot be spread over the smaller ones.

A first try left the blocks in mimalloc, and gave back all but the first page of each, which has its link. That passed the known case, at 322 MiB.
But idle calls, whose two buffers have 8 KiB each, then took 695 MiB beside unread frames.
With the new heap they took 534 MiB, since a call's task and stream are small blocks that stay in mimalloc. So unread frames now count for half as much again, which leaves room for those: that case takes 365 MiB, and the known one 270.
The allocator is in a crate of its own because Rust 1.95 crashed on compiling it within the program.

**The tests** are the three in `cli/tests/cluster/memory.rs` that end in `do_not_keep_the_pages_of_many`.

**The cost.** A lock for each such block, a comparison of addresses in every free, and no huge pages for these buffers. None was measured. A node reserves 14 GiB of addresses, which take no memory.
Where the kernel refuses those, as under strict overcommit, it logs that and uses mimalloc alone.
A connection's new calls are refused from 104 MiB, where it was 112.
