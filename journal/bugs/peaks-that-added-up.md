# Three tokens cost a node more than 2.5 GiB

**How it showed.** Three tokens on 12,000 connections went through kinds of call whose answers they did not read. The node's resident memory grew by 2,654 MiB, although no token was charged over 512.

**The causes.**
- `OpenWallets` sorts its wallets on a thread of its own, which cannot be cancelled. Once the connection had closed, that memory was charged to nobody, and every new call got another thread. One connection at a time took up to 1.4 GiB.
- The node [never gave freed memory back](../hot-path.md#the-allocator), and the allocator does not reuse all of it for blocks of another size. So the peaks of different kinds added up. With only the first cause mended, one order of kinds still cost 2,552 MiB.

**The fix.** One opening sorts at a time. And a thread that no request waits for looks at the resident memory every 20 ms. When that is 64 MiB above the most that the node has needed, it gives all free pages back (`heap/src/lib.rs`).
The first attack then cost 1,691 MiB, and the other order 1,873.

**The cost.** Openings on one node wait for each other's sorting. A node that grows touches some pages twice, and may give back part of the heap that it warmed at its start. The effect on latency was not measured.

A caller could still [keep many pages with a few calls](few-calls-kept-many-pages.md).

**The tests** are `openings_whose_connections_have_closed_do_not_pile_up` and `what_one_kind_of_call_has_freed_does_not_add_to_the_next_kind`, in `cli/tests/cluster/memory.rs`.
