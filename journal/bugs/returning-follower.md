# A follower that came back and got nothing for 48 s

**How it showed.** On 12 VMs in three regions at 20,000 transfers/s, one node's power was cut. Its group
elected a leader within a second, yet transfers waited 7.3 s, until the node was back. Cutting a
node off later in the same run cost 1.5 s, and `kill` on one machine costs under 1 s.

**Wrong guesses.** That a power cut, which closes no connection, confused the client. Then that a
follower was catching up too slowly over the WAN, from the region's outage 18 s earlier.

**What it was.** A second run showed `status --groups` every 3 s. After the region had healed, and
`status --wait settled` had said so, its followers did not move at all: one stayed at entry 33,382 while
its leader went from 51,535 to 63,711. The other follower made the majority, so nothing showed until
that one failed.

During the outage the leader had filled the follower's window with 512 appends that were lost. Once
the follower was far behind, we narrowed its window to 32, to spare the disk. Raft frees one place for
each heartbeat, and sends only when the window has room: 480 heartbeats, or 48 s.

**Fix.** A window that holds more than its new size is dropped, and the leader probes again from what
the follower has. `crates/sim/tests/returning_follower.rs` fails without that.

**Why no test saw it.** No answer was wrong. It takes 4 MB of log during one outage, and then a second
failure within 48 s.

**Afterwards.** On VMs again, the followers were level 3 s after the healing, and the same power cut cost
1.0 s. `whole` had meant only that every replica votes. Since `1620fc6` it means caught up too.

**Also met.** A replaced host was by mistake given a newer build, which panicked on the first checkpoint that it
copied. The ledger's encoding had changed between the two, and nothing had refused the mix.
