# Tokens filled the cluster file, and then none could be revoked

**Who found it.** An outside check of 0.5.0.

**How it showed.** Some 30 wide tokens, or 21,000 plain ones, took the file to the size of a message. Revocations and `replace` were then refused.

**The cause.** Only pins left a reserve, and a fixed reserve does not cover the revocations of many tokens anyway.

**The fix.** Every change but a revocation must leave the bytes that it would take to revoke each token and node that is left, one epoch at a time (`cluster/src/room.rs`). Above that, pins and users' tokens leave room for operators' tokens and settings, and those for changes of the nodes.
Old tokens and revocations are folded into lines. That frees 6% to 25% of a file that 0.5.0 has filled, which is enough for all its revocations and for repairs.

A dead token cannot be dropped. Signatures cover all its fields, an old disk may ask about any epoch, and its name must never be used again. So the file can still fill up, and then takes no new users' tokens.

**The tests.** `crates/cluster/tests/room.rs`.

**The cost.** The file takes about a seventh fewer tokens than before. Release 0.5.0 cannot read one with folded tokens.
