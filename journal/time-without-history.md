# Time without a history of steps

**Status: order between regions is built, [in a simpler form](waiting-for-far-clocks.md).** This is the design as it was on paper. Its model, `models/regions.pml`, is in commit 8153ca31.

## The problem

Masters keep order between regions by remembering which steps of their sources another region may lack (`lags.rs`, `series.rs`, most of `absorbing.rs`).
That fails in two ways. Sources that part unseen, as under unequal smears, misorder transfers. And doubt only adds up, so ten of 30,000 seeds stop until an operator settles them. Each new rule for a kind of step has bought a new stop.

We want four properties. Order comes first, then progress, then speed.

1. Order rests on what masters measure of each other.
2. Masters converge unaided. Doubt about the sources may slow payments, but never stop them.
3. One master's word binds nobody.
4. Time is founded once. This one [is built](bugs/added-regions-founded-a-time.md), and `models/founding.pml` has it.

## What no design can do

Messages bound two clocks only to within their round trip. So of two answers in different regions, one after the other, either some wait is as long as that uncertainty, or their order trusts the sources.
The only choice is *which* answers wait. P2 orders everything after a confirmed transfer, so transfers can do all the waiting. Two reads, or two `Now`, cannot then be ordered by their timestamps.

## The options

`models/regions.pml` has all of them, with clocks that part at will. *Seen* means that the region whose sources stepped has noticed.

| design | a transfer and anything else, unseen | two local answers, seen | the same, unseen | leased read or `Now` | transfer |
|---|---|---|---|---|---|
| Today | misordered | ordered | misordered | 7 ms | 61.7 ms; steps can stop it |
| **One flag.** A region in doubt widens its cover to all others. | misordered (`FLAG UNSEEN`) | ordered | misordered | 7 ms, or 62 in doubt | as today |
| **A plain quorum of regions** | ordered (`PLAIN`) | ordered | ordered | 62 ms | 62.1 ms |
| **Writes pay for both,** with leases | ordered | misordered (`KEEPS_LEASE_IN_DOUBT`) | misordered | 7 ms | the farthest round trip |
| **Chosen: writes pay, and a region in doubt gives its lease up** | ordered (`UNSEEN`) | ordered (`ALL_ORDERED`) | misordered (`UNSEEN ALL_ORDERED`) | 7 ms, or 62 in doubt | the farthest round trip |

The times are for three regions 60 ms apart. Today's and the plain quorum's [were measured](order-across-regions.md) in the simulator. The others are inferred from those.

**Why.** The flag alone fails the first property, since a smear raises no flag. The plain quorum has the best order, but makes every leased read and `Now` nine times slower, although healthy ones are to stay within a tenth.
The chosen design is the plain quorum plus a lease that only buys speed. A region without one still answers, by the quorum. So doubt costs a round trip and stops nothing, and a wrong flag cannot misorder a transfer.

**What it leaves.** While sources part unseen, a read or `Now` can have a lower timestamp than an earlier one in another region. It still shows every transfer that the earlier one showed.
That is no breach of P2, but the simulator's oracle orders all replies, and must keep doing so in every other run. An operator who needs that order too turns the leases off.

## The rules, and the trap behind each

A *far* answer is a transfer, or any answer of a region without a lease. A *holder* is a region that holds a lease, has asked for one, or has not yet been left out.

| rule | planted mistake |
|---|---|
| A far answer is stamped above the upper ends of a majority of regions, and of every holder. | `NO_UPPER_ENDS`, `ONE_REGION` |
| It leaves once as many lower ends have passed it. A silent holder is waited for. | `LEAVES_OUT_THE_SILENT` |
| A holder is left out only when its lease has ended, *and* a majority's clocks have passed all that it can have told. | `FORGETS_ITS_TIME` |
| A new holder answers only once its clock has passed a majority's, as read after they knew of it. | `ANSWERS_AT_ONCE` |
| A local answer that shows a transfer waits until that transfer could be confirmed. | `SHOWS_AT_ONCE` |
| A region in doubt gives its lease up. | `KEEPS_LEASE_IN_DOUBT` |
| A region whose clock is beyond a bound counts as silent, and gets no lease. A clock leaps only after a silence that outlasts a lease. | `NO_BOUND` |

- **A region is cut off.** It refuses everything that needs the time, where today it serves the groups that it can. The others' transfers wait until its lease has ended. A lease must therefore fit in the promised 1 s and three round trips, so far polls must go from 900 ms to about 200.
- **Two regions.** A majority is both, so a cut stops both. Instead let one region be the quorum (`HOME`), namely the one with most replicas. The other then stops without it.
- **Unequal distances.** A transfer waits for the farthest holder. With regions 20 and 150 ms away, one that commits in 20 ms today takes 150. So a region gets a lease only if it is not much farther than the majority, and otherwise its reads pay.
- **Groups within one region.** Their transfers go from 7 ms to a round trip, in a cluster of several regions. No design with the first property avoids that.

**Converging** (`models/converging.pml`). A master follows the one time that more than `liars` witnesses share. After one round without a quorum, all propose the highest ceiling (`NEVER_GIVES_UP`, `NO_CEILING`).
It takes over only a doubt that more than `liars` share (`WORST_DOUBT`). Today that would be unsafe, since a liar could hide the one honest master's steps. It is safe once doubt decides no transfer's order.

**Not modelled:** the timing of leases, a writer that learns of a holder late, regions that are added or retired while leases run, and a liar that tells different ceilings. Steps 3 and 5 must model those first.

**Wrong guesses.**
- Writes that pay could order two local answers too, if each reported a time that all regions have passed. But the later region may know only an older such time.
- A lease that has ended can be forgotten. Its region may have been ahead, and the next transfer would be below its last read.

## What to build and delete

Steps 1 and 2 can land alone, but slow local reads across regions until step 3. One region is touched only by step 5.

1. **Tests first,** which is built: see `sim/src/timekeeping/order.rs`. Let the masters' seeds draw smears, even counts, added and retired regions, and unequal distances. Give the oracle two marks: the highest transfer, and the highest answer.
2. **The plain quorum.** Masters already sample far masters. Let each add to `Time` a far interval, from a majority of regions, each by its own quorum and within the bound. Nodes outvote liars on it as on the cover. Commit 51976106 did this with nodes that poll far masters, which 600 nodes should not.
   Derive `COVER_MAX`, `STAMP_AHEAD_MAX` and `LOGGED_AHEAD_MAX` from the largest round trip. Make a region that is provably apart steer toward the majority, so that the far interval stays one round trip wide.
   *Delete* `lags.rs`, `series.rs`, `offsets_in_doubt`, `heed_the_excused`, `Doubts::lags`, and `Source`'s `missed`, `hidden`, `stairs`, `far_sight` and `hideable`. With them go `late.pml`, `series.pml`, `stairs.pml` and four planted mistakes. `Saved` needs a new version that still reads the old.
3. **Leases,** in the masters' reports. `Reading` gets both intervals and the lease's end. Transfers use the far one, and local answers today's cover while the lease runs. A local read waits for the far lower end to pass the newest commit that it shows.
4. **The flag.** A region is in doubt once its booked steps pass 0.5 ms, or it was blind for long enough to miss as much. That ends when all regions report like offsets after a step that none could have missed, or on `--settle`, which then restores only speed.
   *Delete* the simulated operator, and the known issues of smears, unseen steps and covers that stay wide.
5. **Converging.** Replace `follow_witness`'s expectations and `has_parted` by the rule above, and take doubts by `Region::borne_out`. A first try at that [misordered a region](bugs/doubts-spread-by-reboots.md), where doubts still decide order.
   The rule for witnesses is not built. The new seeds found no masters that fail to converge, and the modelled rule would lose the case in which one master of three follows another beside a dead one.
   The two failures to converge that were found later had other causes: [a wait for steps](bugs/slew-kept-masters-waiting.md), and [a changed proposal](bugs/split-founding.md). That rule would have mended neither.

Within a region, [the rule for giving offsets back](bugs/offset-given-back-alone.md) already goes by measurement, and stays. So does the cover of 2f+1 masters, which [nothing but a source or more masters can replace](bugs/liar-among-sourceless-masters.md).
