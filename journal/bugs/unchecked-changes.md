# Changes that did not fit, or could not be taken back, were made

**Who found it.** An outside check of 0.5.0. A tester of the clock found the third row.

| how it showed | cause |
|---|---|
| `replicas 5`, or `set` of zones, gave a node more than its memory took. The cluster never became whole, and opened no wallet. | The check of room refused only a change that retired or pinned, and `set` did not call it. |
| `set restores=signalled` was taken where no node had a generation ID. Each then exited at its next start. | Nothing asked the nodes. They also did not say whether they had one while the setting was `never`. |
| `set time_floor_s` beside a dead node stopped all payments until that was back. | A floor above the present restarts the time, which waits for masters that are silent. |
| A paused successor held `drain` for two minutes, whatever its timeout. | The wait for nodes that are starting had a fixed length. It now ends with the timeout, but not before 10 s. |

**The common cause.** Each command called the guards that its author had thought of.

**The fix.** There is one check, in `fleet/src/check`, and the function that puts a change to the vote calls it. So no command can leave it out, and it runs again if another command came first.
It refuses only what the change itself brings about, so a revocation or a write-off still passes in a cluster that is in trouble.

**What it does not judge.** The room of a node that is silent or yet to start. And whether a floor is the one that was meant, since an operator may rightly put it ahead of the sources.

**The cost.** `set` of zones or of `restores` asks every node for its status. The status has one more field.

**The tests** are in `cli/tests/cluster/checked_changes.rs`, with `restores_are_called_signalled_only…` in `settings.rs`.
