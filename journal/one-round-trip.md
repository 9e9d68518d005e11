# One round trip between regions, and no trip to a witness

**Problem.** With regions 60 ms apart, p99 was 86 to 104 ms for wallets in one region and 149 to 166 for wallets in two, against
85 and 145. [No setting helped](tail-across-regions.md): each hop is a chance to wait for a busy host. So hops had to go.
All runs here are `peak` with 2M wallets on 12 VMs of 2 cores, for 8 to 12 s.

## A follower votes for its leader

A Prepare went to the payee's region, its entry came back to the payer's region to be copied, the acknowledgement went to the
payee's region, and the vote came back. That is four crossings, and after the second the fact already lay on a disk next to
the coordinator. Only nobody there knew that the leader had it on disk too.

Now the leader says so, and of three voters that makes a majority. The follower commits, applies, and sends the vote itself
([`early_commit.rs`](../crates/replication/src/replica/early_commit.rs)). The leader's own vote still comes, and covers every case in which
the follower does not dare: five replicas, a change of members, a restart.

| 10,000/s, wallets in two regions | p50 / p99 ms | reads, p99 |
|---|---|---|
| `f3cd425` | 129 / 154 | 175 |
| `6df1dad` and later | 72 / 95 | 120 |

- **How the leader tells.** It could hold its appends until they are on its disk, and flag them. That costs no packet, but puts two syncs
  in a row for every transfer. A separate notice costs the others nothing, is sent only for an entry with a far guest, and is not
  urgent, so it mostly shares a packet. Only that was built.
- **Within one region** the second sync in a row would cost about what the hop saves, so it is not used there.
- **What it broke.** A participant ignored a commit of a Prepare that it had not yet seen committed, as proof that it no longer led.
  Now that is the usual order, and the result is kept until the entry is applied.

## The second clock comes from a participant

Rule 1 cost a round trip to a witness before anything else began. Most transfers visit another machine anyway, and the commit's
timestamp is the highest of the Prepares'. So that machine's `latest` can be the second
([`haste.rs`](../crates/ordering/src/haste.rs)). The earlier objection was that rule 1 would then be kept in two places. It is,
but narrowly: a hasty transfer may only commit, and all else goes back for a witness.

| wallets in one region, p50 / p99 ms, alternated | 2,400/s | 5,000/s |
|---|---|---|
| with a witness | 67.8 / 77.8, 68.6 / 86.7 | 71.0 / 93.0, 70.8 / 96.1 |
| hasty | 66.8 / 80.3, 66.6 / 75.7 | 69.1 / 84.4, 68.1 / 82.6 |

At 10,000/s one pair of runs showed no gain: 71.7 / 90.7 and 71.3 / 90.4. With the participant's reading left out, 11 of 308 simulated
seeds broke a promise, so the simulator does watch this path.

**Ways that are wrong.**
- Ask the witness while the entry replicates, and abort if the stamp was too low. If the coordinator dies first, its successor commits.
- Have witnesses push their readings at each wave. A paused VM wakes with an old reading in its socket, and an old clock to match.

**A wrong guess.** A participant refuses if its clock is 25 ms past the stamp, so that a clock in the future poisons no log. I
took refusals to be rare, and let each pause haste for a second. Among 600 starved nodes 1,088 of 1,494 hasty transfers a second
were refused, and each lost a round. Now any frame that took 15 ms pauses it, which costs nothing to learn.

## What is left

The tail is still the hosts'. An hour after the runs above, the hasty build with its cadence left free gave, on the same VMs, 104 ms at 5,000/s, with one
VM losing 0.6 cores throughout. A group has one replica in its home region, so nothing can take over from a leader that is merely slow.
Without waves, p99 at 10,000/s was 85 and 87 ms against 93 and 82 with them, which decides nothing.
