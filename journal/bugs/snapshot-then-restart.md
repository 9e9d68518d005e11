# A restored snapshot of a running node

**How it showed.** A virtual machine was put back to a snapshot that included its memory. In the time that was undone, it had confirmed a transfer with one other node, which was now down.
The node logged that its counter had jumped, and then voted with its old log. It did so too if it was restarted first, and then it logged that its disk was proved. The transfer was gone for good.

**The cause.** The node's [mark](../restart-proofs.md) holds a reading of the counter and the time, and a start compares that with a new one. But a running node wrote a new reading over the old one every second, and compared nothing.

## The fix

**A mark is judged by every reading.** If the counter and the time have parted by over 100 ms since the last one, the mark goes on in a new era, which proves nothing that was saved before.
Each lane is given the era before each turn. When it changes, every replica takes a new incarnation and recovers, as after a reboot. A leader first tells its best follower to stand, so that a mere jump of a counter costs no election timeout.

**It counts either way.** A restore only ever loses time. But if the time sources step back by as much, the restored machine sees nothing, and if they step further it sees a gain.
Other machines' counters [tell the two apart](proof-thrown-away.md), and a mere step ends no era.

**The peers cover the moments before the clock notices.** That takes a poll of the masters and the pause after a step, or much longer if they are silent. Every frame says when it left, and a replica takes nothing from one that left over 100 ms after now.
A lane whose clock refuses sends the time that it reckons from its counter instead, in a new message.

**A node with no time [does not rejoin](restored-without-a-time.md).** It could neither be judged nor see that a frame is from its future.

## What it costs

- After a reboot, recovery begins only when the masters have first answered. A node that hears no master does not vote until it does.
- A freeze of a virtual machine, a jump of a counter, or so long without a clock that drift adds up to 100 ms, now makes replicas recover. That is brief while their peers are up.
  If a voter is down, the group waits for it or for `meridian release`.
- The replicas of a node whose clock is wrong by over 100 ms are cut off one way until it is corrected.
- Seventeen more bytes go with each frame while the sender's clock refuses.

## What is left

- A host that sets the counter forward to the present hides the restore [if no machine remembers the undone time](counter-set-forward.md).

That can lose a confirmed transfer (`known_bug_a_restore_that_no_machine_remembers_is_hidden_by_a_counter_set_forward`). [The README](../../docs/known-issues.md) has the other restores that are missed.

## Tests

`models/mark.pml` now has a process that goes on inside the snapshot, and finds the old rule with `KEEPS_ITS_ERA`. The stories are in `sim/tests/membership/snapshots.rs`, from `a_node_that_finds_that_it_has_lost_time_recovers_and_voids_its_mark` on, and lose the transfer with `--without mark-time` or `future-frames`.
The seeds put running machines back too. What a restored machine *says* meanwhile, as a leader or behind a late link, is [held by its peers](two-futures-of-a-term.md).
`cluster/marks.rs` makes a real node's counter lose time. No real hypervisor was tried.
