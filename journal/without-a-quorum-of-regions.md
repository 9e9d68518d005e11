# Without a quorum of regions

**The problem.** Once replies [waited for far clocks](waiting-for-far-clocks.md), a region that heard no quorum of regions served only the past after 10 s. That hit the second of two regions, and one whose peers had lost only their masters. Release 0.5.0 went on there, by trusting the sources.

## What cannot be had

Take two runs in which B hears nothing of A for a time T. In one A is dead. In the other A confirms transfers, and its counters run 400 ppm faster than B's, with sources to match. B sees the same in both, so it must stamp 400 ppm × T above its clock. By the mirror image it must wait until as much below has passed.
So any design that trusts no source waits at least 0.8 ms for each second of silence, on one side or split between the two. After 104 minutes that is longer than a request lasts. `a_region_cannot_tell_dead_masters…` plays both runs.

The wait can only be made to grow slowly, and be put on the side that has no quorum.

## What is built

A master keeps one interval, the *hull* of all regions' covers, and renews it while it hears them all. Without a quorum it carries that on at 900 ppm each way. A request is stamped above the hull, waits at the gate until that time has passed at home, and only then goes to its groups. Its reply waits for the hull's lower end.
Both sides may lack a quorum, since the rule needs nothing of the other side. `models/carrying.pml` has it.

| trap | what is done |
|---|---|
| Stamps that are seconds ahead would close every log that far, and break the bounds that leases rest on. | No stamp enters a log before its time. |
| A front's clock may be wrong. | The witness gives its own lead, and two clocks end the wait. |
| Requests that wait would fill their leaders' windows. | They leave the window meanwhile. |
| A master of ours reboots or is replaced. | It takes the hull from a quorum of its peers. With fewer it takes its own from the disk, which lies around its clock and so widens by 1.4 ms a second at each end meanwhile. |
| A far region reboots or is added, and takes a third's time, give or take one way. | It widens its own stamps and waits by that much, until all have sampled it or 40 minutes have passed. |
| A far region follows a witness that lies, while its sources step. | The same, by how far another region or two nodes that ran on allow that time to be off. |
| A far region restarts the time. | That takes our masters too, or `--release`, which says that we are down. |

## What it costs

On real processes, two regions of three nodes 60 ms apart were parted wholly, under eight callers who checked the order. The second answered 138 ms later than usual after 40 s, and 643 ms after 320 s. The first was not slowed, and nothing was out of order.
With the first region's masters killed, the second took 500 transfers a second from the Rust client for half an hour, and missed none.

- The wait is a round trip and 1.8 ms for each second since *every* region was heard. At 4 s, after 36 minutes, the region refuses as before. So it refuses after 10 s if another region had been silent for that long already.
- Such a region's requests take the general path and not sections. Its admission also sees the load late, by the first half of the wait. Neither was measured.
- **One stop is new.** The first of two regions does not hear the second, most of its masters reboot, and no two nodes have run on. The one witness may then be lying about a step, which looks the same as an honest one after a longer outage. It waits for the other region, `--release`, or 40 minutes. We chose that over a wrong order.

## Not taken

- **Slewing less while a region is unheard.** A master must still follow an honest source and a smear, which takes 300 ppm. So the wait would grow by 1.4 ms a second for 1.8, and each side would have to know that the other does not hear it.
- **Far nodes, or masters that do not serve, as evidence.** They could promise not to answer for a while, and so end the wait where only masters or sources are lost. That is a second kind of lease, which must outlast their restarts.
- **Stamping ahead,** as a region without a lease does. It hides part of the wait behind the commit, but fits the bound on covers for only a minute.
- **Waiting before the stamp, by the counter.** One clock that jumps would end the wait.

## Wrong guesses

- A sample for each region will do. A region that follows a third needs *that* one's sample to be as old as its own, and one that follows us needs our clock in the hull. `LEAVES_OUT_ITS_OWN` shows the second.
- Peers will do for a master that reboots. A tester rebooted two of three, and one beside a dead one, and the region stopped.
- A lone witness can simply wait for the silent region. That brought back a mended stop, of two masters that reboot beside a liar. The nodes' clocks now stand in.
