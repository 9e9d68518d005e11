# Two frozen machines served a stale strong read

**How it showed.** Two virtual machines were paused for 3 s with their counters, and woke cut off from the rest. One of them had led a group. Meanwhile the others had elected a new leader and confirmed a transfer.
A strong read at the old leader then missed that transfer. So did a statement, a journal and an audit, and a wallet that had been opened meanwhile was said not to exist.
A frozen machine did the same beside [one that had missed a step of the sources](gaps-in-joining.md).

**The cause.** A strong read was a read at a timestamp from two clocks, under the leader's lease. The two clocks were behind alike, so the timestamp was in the past, where the old lease did hold. The snapshot was whole, but old.

**The fix.** A strong read trusts no clock for its freshness. The rules are in `models/strong.pml` and `engine/src/leader/strong.rs`.

1. The leader answers only once it has committed an entry that it proposed after the read arrived. So no later leader had confirmed anything when the read began.
2. That alone is too little. A true leader may hold a Prepare that another group has committed, and confirmed, above the read's timestamp.
   So it waits for the Prepares on those wallets that can have had a vote when the read arrived, and moves the read up to the newest of their commits. The front then asks the read's other groups again at that timestamp.
3. A statement gets its timestamp by a strong read of its wallet. A journal, an audit and a read of no wallets get theirs from every group in the same way.
4. A transfer looks its wallets up as of its stamp. If one was opened above that, the transfer is now refused, where it was called invalid.

A first version waited for every Prepare that the leader had seen. Across regions four reads in five then moved up, mostly for the transfer that was sent with them, and
`a_few_starved_payers_do_not_block_the_merchants_reads` served 89% in time where it needs 90%. But nobody votes for an entry before the leader has applied it or announced it as saved.
With that bound one read in five moves up, which is the share that names the busy merchant, and the test passed, on its worst seed with 90.9%.

It also proposed an entry for every turn that had a read, which made a third more entries under load. `a_lane_that_is_late_by_its_load_lends_as_much_as_it_must_and_no_more` failed,
since no peer then had the room to take a third group from the late lane. So while a node batches and a group has an entry under way, a read waits for the group's next entry, or at most 20 ms.

**The tests** are in `sim/tests/clocks/frozen.rs`, from `two_frozen_machines_serve_no_stale_strong_read` on. Each story is told a second time without the safeguard `read-round`, and must then end in a wrong answer.
`far_participant.rs` has a read that comes after a follower has voted and before its leader has applied the Prepare.
The seeds now freeze two machines together. The oracle holds every strong read to all that any client had been told or shown of its wallets, however many clocks were wrong.

**What it costs.** A strong read takes a round of replication, so it needs a majority of its groups at that moment, with disks that work. One that names a busy wallet and another group takes a second trip.
A strong journal or audit is refused unless every group has answered within 0.9 s, and the clients then try again. These figures are from `meridian sim --load peak`, which has one strong read for each transfer:

| | reads' median, ms | reads' p99, ms | transfers' median, ms | cores |
|---|---|---|---|---|
| One region, 2,000/s | 1.5 to 2.4 | 2.1 to 10 | 2.0 to 2.1 | 2.25 to 2.25 |
| One region, 60,000/s, 6 lanes | 3.1 to 4.9 | 4.8 to 6.6 | 4.8 to 4.9 | 2.41 to 2.26 |
| Three regions 60 ms apart, 9 nodes, 2,000/s | 35 to 73 | 96 to 178 | 61 to 61 | 4.11 to 4.92 |
| The same, 20,000/s | 58 to 116 | 93 to 186 | 65 to 64 | 5.45 to 6.00 |

Each cell has the figure before the fix and after it. The p99 of the first row is the wait for the next entry: with an entry for every read it was 3.0 ms.

In a simulated cluster under load, a strong journal's timestamp took 0.2 s with regions 60 ms apart, also with 2,001 groups, and 0.45 s at 150 ms. At 200 ms, where every frame seems late and is
[held](two-futures-of-a-term.md), its median was 1.2 s. Such a cluster refuses most strong journals and audits. Those at a timestamp, or `stale`, wait for no group before they begin.

## The order of transfers
The same two machines could give a transfer B a timestamp below that of a transfer A which was confirmed while they were frozen. Two ways to that were closed first.

**A healthy leader took their stamp.** No link had to be cut, and neither machine needed a replica. If B's group had been idle since the freeze began, B landed 3 s below A.
But their frames are late by the length of the freeze. So a transfer in a late frame is now held like a Prepare, and dropped when its sender finds that it has lost time.
That front also ends the transfers that it had stamped as `unknown`. It used to send them again with the old stamp, in frames that were on time.

**They were a majority of B's group, and had been cut off for some time.** They knew that, and could have asked their masters. A lane that has heard no third machine for 200 ms now holds each transfer,
until one speaks or its masters have checked its clock since the transfer came (`lane/company.rs`). With three machines it does not, since the third can confirm nothing by itself.

What these cost:
- A transfer that crosses a link of over 100 ms one way waits for its front's next poll of the masters, as Prepares and answers do.
- After a freeze or a step forward of over 100 ms, a node's transfers under way end as `unknown`, and their clients send them again.
- With four machines or more, a lane that has been idle pings its witnesses before its first transfer. Two machines that are alone add up to one poll period to each transfer.
  They refuse transfers while their masters are silent too, and most of them if `clock_poll_ms` is well over 500.

The tests are in `frozen.rs`, from `a_leader_takes_no_transfer_that_two_frozen_machines_have_stamped` on.

### What was left
The pair could still be a majority of B's group, and lose touch less than 200 ms before the freeze. Or any two could be frozen for under 100 ms, so that their frames seemed no later than a slow link's.
[A third clock](../third-clock.md) has since closed both, in a region of three machines or more, and has taken the place of the pings above.

The timestamp of a strong read, and `Now`, can be too low after any such freeze.
