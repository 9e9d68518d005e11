# The stages of CI

## The problem

The full run took 36 minutes on 32 cores, one step after another, and stopped at its first failure. A release build took four minutes.
No log of that run was kept, so the steps' own times before this change are unknown. The figures below were taken on a shared machine with a load of 30 to 340.
So core-seconds mean more than elapsed times, and **the whole has not yet been timed on an idle machine**.

## Where the time went

| work | cost |
|---|---|
| Compiling the workspace's tests, with the dependencies already built | 42 core-minutes. The node's library took 240 core-seconds, the cluster tests 225, the binary 208, the simulator 149, and the examples 185. |
| Running the unit tests and scripted simulations | About 57 core-minutes. 114 of the simulator's and store's 1,173 tests took four fifths of it. |
| Compiling the previous release | 28 core-minutes, on every run. |
| The cluster tests | 192 s, 24 at a time. |
| The clients, in turn, on four cores | 589 s: Python 137, Go 138, Java 42, the shared suite 272. |
| The audit's self-test, and its general run | 221 s and 55 s. |
| The restored guest, and Porcupine | 42 s and 25 s. |

We had guessed that the gate's cost was the compiler's. To run its tests cost more than to compile them.

## Cheaper compiling, which failed

These are core-seconds in user mode, for the fleet's library and for one program of simulator tests.

| setting | library | tests | verdict |
|---|---|---|---|
| `opt-level = 2`, as it is | 67 | 36 | |
| `opt-level = 1` | 65 | 32 | It saves too little. |
| `opt-level = "s"` | 62 | 33 | The same. |
| 16 codegen units | 70 | 34 | No gain. |
| Not incremental | 84 | 40 | Worse. |
| `lto = "off"` | 48 | 24 | It stops inlining between units, and cannot be set for one package. The simulations cost more than the build, so we did not try it on them. |
| `opt-level = 0` | 11 | 7 | It would do only for the binary and the cluster tests, and would change the loads that those tests make. |

A profile of one heavy simulation was flat, with no function above 5%.
We guessed that the binary's allocator would speed up the simulator's tests, which use the system's. It did not: one program took 426 core-seconds with either. mimalloc misses the cache on its free lists, and took a tenth of the profile where the system's takes a sixteenth.

## What each change gains

| change | gain by itself |
|---|---|
| The gate leaves ten heavy modules of simulations to the stage `sweeps`. | The gate with its linter, on built tests, took 24 core-minutes. Its tests alone had taken 57. The gate checks less, and the full run the same. |
| Each suite builds only its own programs. | The gate no longer compiles the binary, the cluster tests or the examples, which were 10 of 42 core-minutes. |
| `.ci/released` keeps a release's binary. | 28 core-minutes on a later run. On the first, it is built beside the tests. |
| The clients' checks run side by side. | By the times above, 314 s in place of 589. |
| All checks from outside share one queue. | They should take as long as the longest, about five minutes. The five above took 932 s in all, and 15 more runs of the audit followed in three steps. |
| Models, sweeps and seeds run at idle priority beside those. | Not measured. Their 150 or so core-minutes should fill the time that the others spend waiting. |
| The profile `everyday`. | 23 core-minutes from nothing, and 11 s after a file of the engine was touched. It took 215 s at the lowest priority under a load of 100. |

We expected about 16 minutes for the whole: four to compile, seven for the simulations beside the outside checks, and five for the tests that have the machine alone.
That was too hopeful. Two runs from a fresh clone took 1,229 and 1,225 s, against 2,139 for 0.4.0. In the first, the build took 223 s, the seeds 638, the cluster tests about 242 and the upgrade 70.
The cluster tests could join the queue and save three more. They stay alone, since a busy machine is how they have failed by chance.

A later fresh clone took 1,244 s, over the 1,200 that we aim at. Each stage now reports its start and its CPU. In core-seconds the seeds took 6,000, the sweeps 3,600, the build 2,500, the cluster tests 2,400, the models 1,600, the scripted tests 1,500 and the meter 1,200.
So the first three phases are bound by the CPU, and only waits could go. The upgrade now runs beside the cluster tests, which should save its 70 s. Those run 28 at a time, which should save 30 s of their 5,400 in all. To compile while the tools are installed would save little, and apt may then replace programs that the build uses.

Each of the audit's runs has fixed ports below 20,000. A detached cluster holds no claim on its block, so one that is wholly stopped could lose its ports to another that starts.
Clusters also leave their parent's session, so a signal to the process group would miss them. An interrupted run finds its processes by a variable in their environment. In a trial it ended all 94.

## A test that failed by chance

`a_feed_goes_on_with_a_token_that_was_written_just_after…` failed once under load: a call succeeded after its token was revoked.
The nodes were right. `token revoke` deletes the token's file, the client looks at its folder again after 250 ms, and it found a stronger token there.
A pause of 300 ms made the test fail at once. Its client now has a folder with only the auditor's token, and it passes with that pause and without.
