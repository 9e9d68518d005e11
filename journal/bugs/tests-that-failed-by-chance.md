# Tests that failed by chance

**How it showed.** Two runs of `.ci/run` each failed on one test that usually passes.

**The search.** We read the tests on real processes, and ran them singly about 7,000 times on 32 cores with 100 to 380 threads waiting.
Some runs also delayed starts by up to 2.5 s and syncs by up to 150 ms. For the tests that hold a measurement against a limit, we printed how near each came.
Most tests ran about 25 times, so one that fails once in a hundred can have been missed. No run was on a quiet machine.

| test | cause | mend |
|---|---|---|
| Those that restore a backup | `restore` chose the ports, and its claim ended with it. Another cluster took them before the start. | The test holds the claim. |
| `the_totals_of_many_currencies…` | The node's fault. An audit's last part waited unencoded, at 3 MB. The node grew by 260 to 600 MiB against a limit of 512, and 3 of 16 runs failed. | The part gets its totals when the connection takes it: 130 to 175 MiB in 20 runs. |
| `a_short_run_of_chaos…` | The command's fault. It struck while the drop of a paused node was under way. | It waits until that is decided. |
| `the_console_shows_a_lying_master…` | With less than a tenth of the host's disk to spare, the console rightly does not say "All is well". | It accepts that one warning if the host bears it out. That branch has not been run. |
| `two_nodes_with_one_number…` | `add-node` ran before the parted node had started. | It waits for that node. |
| `rewinding_every_disk…` | Two restarts had to fit into 30 s of load. | Only the second kill must, since the closing reads wait. |
| `junk_on_the_wire…` | The proxy could stop before the clock served. | It goes on until then. |
| `references_that_all_lost…` | A port that had just been closed was in use, probably by another test's child before its `exec`. | Each test on real sockets has a process of its own. |
| `a_relayed_frame_names…` | It failed once with 375 threads waiting, probably because the starved relay was passed over. | The node's unit tests run before the simulations. |
| `init_lays_out_six_hundred…` | It asked a name server for 600 names, and took 127 s. It was not seen to fail. | It uses loopback addresses. |
| `checkers/restore` | Found by reading: its two cases chose overlapping ports 7 times in 100. | Each has its own share. |
| The audit's old disks | Found by reading: it copied a folder 100 ms after SIGSTOP. | It waits until every thread has stopped. |

**Wrong guesses.** We expected 32 clusters to starve each other, but the whole suite takes about 1,000 core-seconds. It now runs 24 at once, to stay well within the 99 blocks of ports.
We also expected the audit's planted faults to depend on the event that they hit. Up to 400 events for each, in one record, showed no miss.

**What is left.**
- `an_interrupted_write_off_whose_nodes_return…` failed once in a full run on a busy machine, and in 0 of 100 runs afterwards.
  We took it for the test's haste. It was [a race in the command](freezes-that-raced.md).
- `short_calls_are_charged_less…` failed once in about 37 runs, when it took 36 s. One call did not end well.
  The test gave each of 300 transfers one try, and wanted an outcome of each, where a node may rightly answer `unknown` or refuse. Pausing the other two nodes for 6 s fails it at the same line, with `unknown`.
  It now asks again, as any caller must, and passes that pause. A refusal for a limit still fails it.
  Which answer the first failure had was not recorded, and load alone did not bring it back: 164 runs passed, on three cores beside up to 330 busy threads, or with syncs of up to 150 ms.
