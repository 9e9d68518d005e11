# After a new authority, the console showed a total outage

**Who found it.** An independent test of the credentials.

**How it showed.** The console had been opened once, and then the authority was replaced. From then on it showed every node as silent, while payments went on.

**The cause.** A node rightly stops trusting a certificate that it checked under an authority which it has since dropped. But it answered with a denial, after which the console kept the connection for ever.

**The fix.** It answers `UNAVAILABLE`, since a new connection may well succeed, and the console tries a second time. A dead node is so dialled twice for each overview.

**The test** is `a_console_that_was_open_sees_every_node_after_the_authority_is_replaced`, in `crates/cli/tests/cluster/rotation.rs`.
