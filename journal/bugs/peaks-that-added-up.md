# Three tokens cost a node more than 2.5 GiB

**How it showed.** Three tokens on 12,000 connections went through kinds of call whose answers they did not read. The node's resident memory grew by 2,654 MiB, although no token was charged over 512.

**The causes.**
- `OpenWallets` sorts its wallets on a thread of its own, which cannot be cancelled. Once the connection had closed, that memory was charged to nobody, and every new call got another thread. One connection at a time took up to 1.4 GiB.
- The node [never gave freed memory back](../hot-path.md#the-allocator), and the allocator does not reuse all of it for blocks of another size. So the peaks of different kinds added up. With only the first cause mended, one order of kinds still cost 2,552 MiB.

**The fix.** One opening sorts at a time. And a thread that no request waits for looks at the resident memory every 20 ms. When that is 64 MiB above the most that the node has needed, it gives all free pages back (`cli/src/heap.rs`).
The first attack then cost 1,691 MiB, and the other order 1,873.

**The cost.** Openings on one node wait for each other's sorting. A node that grows touches some pages twice, and may give back part of the heap that it warmed at its start. The effect on latency was not measured.

## What is left

A page of the allocator has blocks of one size, and is free only when all of them are. A caller can fill pages with calls of one size, cancel all but one call in each, and go on to the next size.
One token's calls then took about 640 MiB against their 512, and those of three tokens 1,872. With full ports that would be about 2.4 GiB, and the attack was not tuned, so a better one can probably pass 2.5.

No fix was built. To charge a call for its whole page would refuse ordinary clients. A limit on cancelled calls would not help, nor would charging a connection for the most that it has had. When the calls that stayed had a connection of their own, and the others' were closed, one token took 637 MiB and cancelled nothing.
A cure needs a heap of the callers' own, whose size the limit goes by.

**The tests** are `openings_whose_connections_have_closed_do_not_pile_up`, `what_one_kind_of_call_has_freed_does_not_add_to_the_next_kind` and `known_bug_a_few_calls_of_each_size_keep_the_pages_of_many`, in `cli/tests/cluster/memory.rs`.
