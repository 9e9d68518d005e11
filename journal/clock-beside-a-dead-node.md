# The clock beside a dead node

## The problem
Two machines save each timestamp. If one of them is dead and the other has rebooted, its disk may be an old one, and the sources may have stepped back.
So beside a missing node every rebooted one counted as missing too. A power cut with one node of twelve gone stopped every clock, and so did one reboot in a cluster of three.

## The options
| option | why it was chosen, or not |
|---|---|
| **An id of the references' line** | Built. The references already keep a ceiling and never go back while they keep their files. The id only says that they have. It needs no new message, and no frame changed for it. |
| A ceiling on each master's disk | A time rests on three masters of five, so all five would have to vouch against two liars. Each would also need its disk to serve, and a wait for the holdover after its own reboot. |
| Assume that the references never step | `reference --create` after lost files starts from the system clock, which is usually below the ledger's time. |
| Believe one machine that has seen no step | One line of code, and enough for three nodes under stock servers. But that machine may have been frozen for as long as the sources stepped back, which the promises allow. |
| Follow the groups' drops ([the first design](everyday-failures.md#3-the-clock-follows)) | It needs a verdict over all groups and lanes, an exchange of its own all the same, and a change to support. |
| Refuse to witness for a silent machine | Needs hooks in the gate, the witnesses and the leader's stamp, and the machine cannot serve when it returns. |
| Refuse it support | One hook, but it may stamp for 13 s more, so a quick reboot would wait. |
| **Stop counting its disk** | Built, for stock servers. One hook: the test of whether a stamp is saved. The machine serves as soon as it returns. |

## What the models and tests showed
- We expected a reference to have to drop its id when a peer has another. `line_id.pml` showed that it need not. It also failed twice, until an id was saved together with a ceiling above the present time.
- The simulator's old disks had no saved time at all, so no story had ever put back an old one. They now keep it, or no old exclusion could have been tested.
- The rule of sponsors also held the clocks up after a power cut, until a group had recovered. Either kind of evidence now waives it.
- `exclusion.pml` with two free backups and four times did not end in ten minutes. It has one backup and the first disk, and three times.
- The known stop after a power cut during a retirement is traced. The file before it was still open, so the retired node was missed, and beside it every rebooted one.
  The id ends that, since it counts across one change of the file. It cannot count across two: the file in between may have moved the time up.
- With a fault planted in the code, the stories fail if an exclusion ends alone, one disk is enough, or any id will do. They pass with `AN_OLD_DISK_IS_FREE` and `ANY_PERIODS`, which the model catches. A unit test has the second too.

## Measured
On real processes, a debug build on four busy cores, one run each, until `meridian now` answers:

| story | sources | wait |
|---|---|---|
| One of three is dead for 3 s, and another is shut down and rebooted | chrony | 0.6 s from its start |
| One of three is dead for 26 s, and another loses power | chrony | 0.7 s from its start |
| Twelve lose power, and one stays off | references | 0.14 s from the masters' having the time |

The last failed at first. A clock saved the id only once it had no doubt, which across regions takes 6 s, and that cluster was 5 s old.

## What an attack found
- **A stop, mended.** Under stock servers a lane counted a machine's silence only once its own clock had no doubt. On real processes a node died 2 s after the cluster's start, another was shut down 3 s later, and nobody had excluded the first. Silence now counts from joining.
- **What held.** `no_mixture_of_outages_and_replacements…` told 100 stories on four to six nodes. In each the excluded node returns to only some peers, one of those may be retired and switched off, and an old disk then meets a step back. Time never went back. No rule was taken out to see whether these stories would notice.
- By reading: a stock server's reference time is not taken for an id, and another offset makes another id. The four stories that moved to stock servers kept their assertions.

## Tests that were changed
Four stories asserted that clocks wait, with no step, under Meridian's own masters. The id now shows that they need not. They run under stock servers, with the same assertions:
`no_restart_waits_for_drained_machines_that_were_written_off`, `a_release_lets_a_node_without_replicas_count…`, `clocks_do_not_wait_for_a_node_that_was_replaced…` and `idle_nodes_that_are_drained…`.
On real processes, `a_release_ends_the_wait_of_the_clocks…` changes the offset first, which gives the line another id.
`restored_out_of_reach` made masters forget the epoch by a reboot. They now keep it, so it wipes their disks too.

## What is left
- **The references themselves wait** if one has rebooted while another is dead, and `--create` then changes the id. So if the dead machine had a reference, a power cut still needs `--create` and `release`. The same exclusion among the references would end that.
- Under stock servers only one machine is excluded, and none with over 64 nodes, since every lane pings every node. A set of machines, spread by the six nodes that ask all others, would do for large clusters.
- The 22 s and 2 s follow the groups' drops by their values alone. A cluster of three whose groups do not drop still excludes.
- The third machine that ended an exclusion may later be retired and switched off, while a fourth never heard the excluded one return. One old disk is then enough again.
  `known_bug_an_old_disk_forgets_a_time_once…` shows it when four machines are drained to three. With five, or with a replacement, 36 tellings kept the order. No mend was tried.
- The seeds reach an exclusion only through a clean stop. `no_mixture_of_long_outages…` draws the long ones, and `STORIES` sets how many.
