# Late links made each other later

**Who found it.** A start of [600 processes](../nations-peak.md#the-full-runs), which never settled.

**How it showed.** 150 nodes on three cores logged 8,150 changes of detours in two minutes, and their links took 35% of the CPU.

**The cause.** A node that is short of CPU is late with its receipts, which its peers take for a cut. Each then sought it through four others, twenty times a second, and went on seeking by any detour that answered.
After 2.5 s each also hung up, which cost a handshake and all the frames that waited. So the work grew with the number of late links.

**The fix.** A node earns 120 seeks a second, whatever is late, and its links take turns at them. Each hang-up on a link doubles the wait for the next, until a receipt comes in time.

**The cost,** reasoned: a node with over six cut links notices a failed detour later, once it has used the 1,024 seeks that it can save.

**The first case.** On 32 cores, 600 processes now [settled in each of three runs](../cost-of-0.4.0.md). The start on 18 machines has not been repeated. An idle node takes about 3% of a core, so 600 need over half of 32 cores before any fault.

**The tests** are the two on slow neighbours in `links/src/relay/tests.rs`.
