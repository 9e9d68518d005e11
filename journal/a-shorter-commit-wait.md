# What the slewing clock gained for callers

**The problem.** In 0.4.0 every commit-wait included the cover, which took a lone caller from 1.2 ms to 3.6. [Masters that slew](masters-that-slew.md) leave it out while a strong quorum answers.

**The method.** 8915b2b6 and the slewing clock took turns on a quiet machine of 32 cores, three runs each, with fsync and TLS. Each figure is a median in milliseconds.

| case | 0.4.0 | the slewing clock | target |
|---|---|---|---|
| One caller, three nodes | 3.68, 3.62, 3.60 | 1.37, 1.26, 1.23 | 1.3 |
| One caller, nine nodes in one region | 3.90, 3.76, 3.84 | 1.99, 2.09, 1.92 | 1.6, which is missed |
| `peak` at 120,000/s | about 7.1 | 6.2 to 6.5 | |

The gain is largest for a lone caller, since under load the wait for a batch had hidden most of the commit-wait.
