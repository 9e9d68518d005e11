# What the slewing clock gained for callers

**The problem.** In 0.4.0 every commit-wait included the cover, which took a lone caller from 1.2 ms to 3.6. [Masters that slew](masters-that-slew.md) leave it out while a strong quorum answers.

**The method.** 8915b2b6 and the slewing clock took turns on a quiet machine of 32 cores, three runs each, with fsync and TLS. Each figure is a median in milliseconds.

| case | 0.4.0 | the slewing clock | target |
|---|---|---|---|
| One caller, three nodes | 3.68, 3.62, 3.60 | 1.37, 1.26, 1.23 | 1.3 |
| One caller, nine nodes in one region | 3.90, 3.76, 3.84 | 1.99, 2.09, 1.92 | 1.6, which is missed |
| `peak` at 120,000/s | about 7.1 | 6.2 to 6.5 | |

The gain is largest for a lone caller, since under load the wait for a batch had hidden most of the commit-wait.

## The targets, near the release

These are three runs of 3 s on the same kind of machine, with the `everyday` build and 100,000 wallets. They alternated with the code from before [order came to rest on young samples](late-steps.md#liars-in-turn).

| case | before | after | target |
|---|---|---|---|
| One caller, three nodes: median ms | 1.42, 1.42, 1.29 | 1.34, 1.25, 1.43 | 1.3, met in one run |
| One caller, nine nodes | 2.25, 2.13, 2.18 | 2.06, 2.16, 2.27 | 1.6, missed |
| 64 callers on a hot wallet: thousands a second | 32.6, 37.3, 37.5 | 35.0, 36.2, 35.4 | |
| The same beside an unlocked master | 32.8, 32.2, 33.5 | 37.9, 37.6, 34.7 | within 5% |
| 1,000 clock clients: p99 of the width, µs | 243, 244, 266 | 274, 244, 245 | 400 |

The runs of one case differ by up to 14%, so they cannot show a cost of 5%. At 100,000 a second, the unlocked master cost no transfer.
Intervals are 0.13 ms wide, so the clock is not what nine nodes wait for. We did not trace what is.

Three nodes could do without the cover even beside bad masters, since any two pairs of their clocks share one. That is not built. A strong quorum gives a healthy cluster the same gain at any size, and the argument has not been made for clocks that restart.
