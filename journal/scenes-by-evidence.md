# Tests whose scenes raced the product

`test_nothing_that_was_called_refused_is_paid_when_all_nodes_are_killed` failed five times in a row on a quiet host, with "no kill met a transfer under way". Its comment blamed busy hosts, which was the wrong guess.

## The cause

Four clients each sent 16,000 transfers to disks whose syncs took 100 ms. The test read one balance for each client in turn, until it had moved, and then killed the nodes.
But a strong read waits for the prepared transfers on its wallet, so each took about 0.2 s. In one timed run on a busy host the reads ended after 0.97 s, and the Rust client after 0.98 s.
Only the clients that the host had slowed were still sending. So the test passed because the host was busy, and five tries were five of the same race.

## The options

| option | verdict |
|---|---|
| More transfers, or more tries | The same race, until the product is faster. |
| Pause the nodes, or hang their disks, before sending | It cannot miss, but nothing in doubt is ever paid, so a wrong "refused" would not show. |
| Send until the fault, then make syncs outlast the deadline, and kill once the metrics show waiting writes and requests | Chosen. |

In four runs every client ended with 1,918 to 4,096 unknown transfers. In 15 of the 16 cases some of those were paid after the restart.
A stall can by itself put a try in doubt, so a second test kills with no stall. It has the same verdict, and does not insist on an unknown transfer.

## Other tests

| test | what it relied on | now |
|---|---|---|
| `test_every_retry_has_the_same_id…`, and Python's `test_transfers_apply_once…` | A fixed load outlasting the fault. Both would have passed with no transfer under way. | The load goes on until the fault. |
| `wide_reads_and_wide_journals…` | A node answering more slowly than one connection asks. | It adds connections, up to four, until the limit is met. |
| `a_flood_of_wide_transfers…` | Commits being slower than the flood. | After four misses it slows the disks. |
| `reads_of_the_future…` | Sending 100,000 reads within 2 s. | It repeats until the limit is met, and judges each round. |
| `counted` in `limits.rs` | A flooded node answering a survey in time. | It waits for that answer. |
| `checkers/audit/side-by-side` | Ports from 21,500 being free. Local clusters choose theirs from the same range. | Each cluster claims its own. |
| `checkers/porcupine/run` | Refuting a planted read within 60 s, which failed behind a pile-up of 0.5 s. | That record must not be accepted, and one caller's must be refuted. |
| Python's async client | A closed port staying unused. | It holds the port. |

These were found by reading, and are left:

- `cluster.load(seconds)` has a fixed length, so on a slow host a late fault meets no load. Only `rotation.rs` notices, and fails after 20 s.
- `test_a_transfer_that_left…` gives the clients 2 s to send, and `test_an_idle_client…` gives them 11 s to learn of new nodes.
- The two tests of cursors need commits that share a timestamp. An engine that made none would fail them.
- The audit's `…-midway` episodes do not check that the copy is still under way.
- Go's `TestATransferThatNeverLeftIsRefused` needs a closed port to stay unused for 300 ms.
