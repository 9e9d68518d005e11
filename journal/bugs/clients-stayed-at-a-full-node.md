# Clients stayed at a node whose limit they were over

**Who found it.** An independent test of the clients.

**How it showed.** With 32 feeds on one node, a statement by the Python, Go or Java client was refused after 10 s, while two other nodes were idle. So was a feed that another token's had displaced.

**The cause.** They took every refusal with a `retry_after` for an overload of the leader, which no other node can cure. A limit on callers is each node's own.

**The fix.** A refusal that names a limit counts as a failure of that node, as it did in the Rust client.

**The cost** is none. **The test** is in `clients/conformance/test_limits.py`.
