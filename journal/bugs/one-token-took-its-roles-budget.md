# One token could use up its role's limits, and shut out the backup

**Who found it.** A review of the code and the journal.

**How it showed.** An auditor with 32 feeds left `backup` no long read. A token that opened many connections had the idle ones of other tokens closed, and one that held memory on many small connections had another's large one closed.
Reads took turns by connection, so a token had as many turns as connections.

**The cause.** Every limit counted the tokens of one role as one.

**The fix.** The limits stay the role's, since a lane's room for transfers and the bound on memory are proved from three budgets. Within one, the token that has the most connections, memory or long reads gives way.
Reads, pages and wide transfers take turns by token first. Reads of the future do not wait, so a token may have three quarters of them.

**What it costs.** One more lock for a request that has to wait, and a count by token when a budget is full. Neither was measured. A running feed can now be ended for another token's sake, and resumes from its cursor.

Ordinary transfers were [mended later](flood-refused-other-payers.md).

**The tests** are in `crates/cli/tests/cluster/shares.rs`, and `tokens_take_turns_however_many_connections_each_has` in `crates/node/src/service/meters.rs`.
