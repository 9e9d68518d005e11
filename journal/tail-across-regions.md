# The tail across regions

**Problem.** With regions 60 ms apart, p99 should be within 25 ms of one round trip, or of two. It is up to about 20 ms over.
These runs are `peak` on 12 nodes with 2M wallets, for 6 to 24 s, once each. Latencies are for wallets in one region.

**Where the 25 ms go.** The median is 12 to 18 ms over the round trip. A transfer makes three round trips inside its region: to its
client, its witness and its participant. Each takes these VMs about 2 ms, and the rest is the wave, the linger and the sync. But
under load a bare UDP round trip between two of them has a p99 of 5 to 20 ms. Three of those leave nothing for us.

| suspect | test | p50 / p99 ms | verdict |
|---|---|---|---|
| TCP's congestion control | BBR, then CUBIC, at 5,000/s on VMs of 2 cores | 72 / 97, 73 / 104 | no |
| | the same on VMs of 4 | 70 / 91, 72 / 91 | no |
| Too few cores | 2, then 4, at 30,000/s | 77 / 103, 75 / 101 | no: larger VMs had more stolen |
| Waking idle cores | an idle-priority loop on each, at 30,000/s | 83 / 105 without, 107 / 159 with | much worse |
| Our write budget | 3,000, then 20,000 a second, at 10,000/s, twice | 74 / 88 and 75 / 94, 74 / 92 and 74 / 98 | no |
| Our waits | that, and half the wave and pace, and a third of the linger | 74 / 93 and 74 / 95 | no |
| Contention | commit-wait and parked debits, by their counters | none | no |
| Other guests | six settings on VMs of which one lost 0.7 to 1 core | 76–79 / 98–111 | **yes** |
| | the VMs that had lost least (the three rows above) | 74–75 / 88–98 | |

Every wait that we remove comes back as packets, each of which is another chance to wait for the host. BBR was my first
guess, because it drains a link every 10 s, and it was wrong. So the defaults stay.

**Not built** then, and [since](one-round-trip.md). A transfer with a participant on another machine could take its second clock from that participant, and skip the
witness. That saves one of the three round trips, about 3 ms at the median. But declines and transfers within one group would still
need the witness, so rule 1 would be kept in two places.
