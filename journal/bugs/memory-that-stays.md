# Memory that stayed

**Who found it.** A review of the journal.

**Expired holds** left memory only when a wallet among the same 32,768 got a new one. Each new hold now also sweeps the next such part in turn, and a table that has emptied shrinks.
The test is `expired_holds_leave_memory_although_no_wallet_near_them_gets_a_new_one`. It costs four more entries looked at for each hold. A group that gets no new hold at all keeps them until its next start.

**The rest is open,** and was worked out on paper only.

| what | what it would take | test, after `known_bug_` |
|---|---|---|
| Half-applied transfers, at 32 bytes each | They would go in the book, where every new transfer would have to look for them. So they must be a kind of outcome, which the journal, the feed and backups pass over. | `half_applied_transfers_stay…` |
| Every start reads all changes of terms | Old ones answer reads of the past. A start could seek past them, which is slower unless a wallet has hundreds. | `every_start_reads…` |
| Closed wallets keep their 56 bytes | The log and the runs name wallets by their place in memory, and a closed one must still refuse an opening. | none |
