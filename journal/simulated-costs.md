# Work takes time in the simulator

**Problem.** The worst failures were of queues: waits of seconds in overload, and [a client that collapsed](bugs/starved-client.md). None could happen in a seed, because a turn took no time, and
the client, the relays and the node's threads were not simulated. So they were tuned on noisy hosts, and some could be seen only on 600 machines.

## Choices

- **A price for each kind of work, not a measured time.** Timing the real turn would need no calibration, but a seed would no longer replay.
- **One world, with or without hardware.** The same faults and oracle serve both. Four seeds in five stay without, since a delay before a reply is slack in which a missing commit-wait could hide.
- **`bench` itself makes the load and the report**, without its threads. So a real and a simulated figure mean the same, and every simulated load has its history checked.
- **Decisions are shipped code, and plumbing is not.** The dispatcher, the choice of relay, the planner, the pace and the period are the daemon's own. Connecting, the watch for a silent link and the
  kernel's scheduler are short stand-ins. The alternative, a deterministic async runtime under the whole daemon, would also have covered HTTP/2 and TLS. We did not try it: the daemon's lanes and log are plain threads.
- **A request through the client is recorded twice**: each try at a node's door, and the request as its caller saw it. The oracle checks refusals at both levels. With a planted fault, in which the client
  overlooked one open try and said `refused`, seeds 12, 17 and 22 failed, which are the third to fifth that have a client.

## Calibration

Five runs of `peak` on three nodes of six lanes, on 12 cores with 4M wallets: 500 and 5,000/s with no batching, and 30,000, 120,000 and 300,000/s with the old waves. For each kind of thread we took its CPU time and its
wake-ups from the kernel, and fitted the prices to the node's counters by hand. Waking a thread, at 35 µs, costs as much as 60 messages. Our first guess had been 8 µs.

| no batching | real | simulated |
|---|---|---|
| 500/s: median, cores, entries and packets a second | 1.30 ms, 1.34, 1,525, 9,062 | 1.37 ms, 1.14, 1,503, 9,408 |
| 5,000/s: the same | 1.34 ms, 3.25, 10,389, 38,311 | 1.49 ms, 3.44, 10,507, 41,545 |

## Predictions

The aim was the median and the capacity within 30%, on set-ups that had no part in the calibration. Each prediction was made before the real run, and each real case was run once, for 4 s, while the machine's other
20 cores were overloaded by builds. Nodes and client share the cores named. Capacity is the most confirmed each second at any of a few offered rates, about 1.35 times apart, so it is coarse.

**The first round missed, in six figures of nine.** Each cell is the prediction and then the real figure.

| | median at a light load, ms | median at a heavy one | capacity |
|---|---|---|---|
| 3 nodes of 1 lane, 4 cores, `peak` at 20,000 and 200,000/s | **3.5, 5.4** | **11.5, 24.1** | **259k, 189k** |
| 6 nodes, 6 cores, `uniform` at 50,000 and 280,000/s | 4.2, 6.0 | **5.7, 12.2** | 553k, 448k |
| 6 nodes in 3 regions 20 ms apart, 6 cores, `peak` at 20,000 and 200,000/s | 25.1, 28.3 | **31.7, 50.2** | **362k, 260k** |

All nine were too hopeful. The calibration had cores to spare and these had none, which showed three things that the model lacked. Saving the books takes up to a tenth of the CPU. A sync takes longer with more
bytes. And the log's thread needs a core again before anyone hears of a sync. We added those, and so these three set-ups are now part of the calibration. Letting a thread keep its core for 3 ms, as Linux does,
moved the figures the wrong way, and was left out.

**The second round**, on three new set-ups and the final rule of batching, has every rate at which the real cluster missed nothing. Figures that are out by more than 30% are in bold.

| | median in ms, predicted and real, at each rate | capacity |
|---|---|---|
| 3 nodes of 2 lanes, 3 cores, `merchant` | 30k: **7.0, 4.9**. 150k: 8.5, 11.0. 220k: **11.7, 38.9** | 286k, 234k |
| 9 nodes, 8 cores, `peak` | 30k: 9.4, 8.9. 150k: 9.5, 12.1. 220k: **13.0, 28.8**. 290k: **16.5, 41.5** | 355k, 279k |
| 3 nodes in 3 regions 10 ms apart, 4 cores, `uniform` | 30k: 23.7, 26.0. 150k: 25.8, 31.7. 290k: **29.0, 45.7**. 380k: 53.5, 66.6 | 415k, 368k |

So **capacity is within 30% on all three, and always too high**, by 13 to 27%. **The median is within 30% in five cases of six up to two thirds of the real capacity, and in one of five above it.**
Near capacity that is to be expected, since a cluster that is 20% faster is not yet queueing. The miss at a light load is not explained. Periods come in powers of two, so a small error in a node's load may double one.
The real p99 was up to seven times the simulated one.

Both agree that a host which is offered far more than it can do, with the client on the same cores, confirms less than its capacity. At 500,000/s the first set-up confirmed 191,000 simulated and 166,000 real.

Nothing was checked on separate hosts, or above nine nodes. There the price of a packet is an input, and the [65 µs](packets.md) of our virtual machines is the only figure that we have.

## A third round

These three set-ups were written down before any was run, simulated or real. Nodes of one lane and the client share the cores named.

1. 3 nodes, 9 cores, `uniform`. It is the first with cores to spare.
2. 5 nodes, 3 cores, `peak`.
3. 3 nodes in 3 regions 30 ms apart, 3 cores, `merchant`.

Capacity is what is confirmed each second, after the first two, when 800,000, 300,000 and 300,000 are offered. The median is taken at a quarter, a half and three quarters of the *predicted* capacity.
The third set-up carried 300,000 in the simulator, so it was offered 600,000 instead, before any real run. Each real case ran once, for 3 s, with a release build, on a shared VM whose other cores were overloaded.

| | median in ms, predicted and real, at each rate | capacity |
|---|---|---|
| 1 | 144k: 5.1, 5.2. 288k: 6.1, 7.7. 432k: **7.8, 39.5** | **577k, 413k** |
| 2 | 42k: 8.9, 12.6. 84k: **9.7, 14.8**. 126k: **19.0, 70.8** | 168k, 159k |
| 3 | 86k: 64.9, 73.3. 172k: 67.5, 82.0. 259k: 78.5, 100.4 | **345k, 167k** |

It missed in five figures of twelve, all too hopeful. The third carried 259,000 a second, and lost much of that when the generator made 600,000 on the same three cores.

**A second model.** The real nodes of the first set-up took a third more CPU than the simulated ones at 288,000/s, so we raised the price of a message from 0.55 to 0.8 µs (`--cost message=0.8`). That gave capacities of
450k, 143k and 280k. We then wrote down three more set-ups, and offered the real ones 1.25 times the predicted capacity to find theirs.

| | median in ms, predicted and real, at each rate | capacity |
|---|---|---|
| 3 nodes of 2 lanes, 9 cores, `peak` | 110k: 5.3, 4.8. 220k: **9.3, 6.8**. 330k: 13.1, 11.2 | 440k, 460k |
| 4 nodes, 5 cores, `uniform` | 101k: 4.9, 5.3. 203k: **5.4, 9.6**. 305k: 12.5, 14.0 | 406k, 378k |
| 6 nodes in 3 regions 10 ms apart, 6 cores, `merchant` | 135k: 16.1, 21.0. 270k: **19.9, 39.8**. 404k: **36.7, 201.7** | **539k, 314k** |

**That missed too**, in five figures of twelve, and now on both sides. So the price stays as it was: the higher one fits a crowded host, and no better than the lower fits a quiet one.
The same real cluster confirmed from 205,000 to 298,000 a second in runs of one hour, which is more than the 30% that we aimed for.

Both models are worst for `merchant` across regions in overload. There a lane has tens of thousands of requests under way, and a real one then costs more: 13 µs of the nodes' CPU for each
transfer, against 10 just below capacity. We suspect the cache, which the simulator does not have. A price that rises with the requests under way is the next thing to try.
