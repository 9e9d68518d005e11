# Time went back by an offset that was lost with a disk

**Who found it.** The last check of 0.3.0. The step that keeps the line's id was found by reading.

**How it showed.** A is down while B and C serve with `time_offset_s = 3600`. C dies, and B returns on an old or empty disk, without the offset. A and B told a time that was an hour lower.
The same happened with no offset if two references stepped back alike, and so kept their line's id.

**The cause.** A and B both found an id that they had served, and took that as proof that time had not gone back.

**What was not built.** We meant to put the offset into the cluster file's agreed history. That alone mends nothing: A has missed the epoch, and B's old disk has the old file.
They see just what they would if C had died and B had rebooted, where they must serve. Only a third party can tell, and wherever there is an id, there are masters of our own.

**The fix.** Masters remember two more counts: the highest offset, on disk, and each node's saved time.
- A node joins with an offset only once its masters have it. A node with a lower offset than they remember has no id.
- While a node with a doubted disk is below its remembered time, nobody rules out a step. From format 27 it says so in its answers. Before that it only withholds its own word, which is enough among three machines.

The setting stays each host's own, so there is no step in the upgrade. Masters of 0.3.0 keep the counts too, but only until they reboot.

**The tests** are `an_offset_that_is_lost_with_…`, `masters_remember_an_offset_through_a_power_cut` and `a_step_that_keeps_the_lines_id_…` in `sim/tests/clocks/dead_node.rs`. The model is `offset.pml`.

**What it costs** (reasoned). Two more datagrams a second from each node to each master. An old disk beside a dead node waits until 2.4 s after its last saved time.
Once an offset has been lowered, that region has no id any more, and is as available as under real servers. One master that lies about the offset has the same effect.
At first the other regions then excluded nobody, since they kept their id, and a reboot beside a dead node stopped all payments. An independent test found that. They now follow another node's exclusion (`an_offset_that_one_region_once_had_…`).

## Masters forgot the saved times at a reboot
So two wrong references, an old disk, a dead node and a reboot of the masters still let time go back.
A master now keeps one ceiling over all the saved times on its disk, 1 to 5 s ahead of them. It tells that back for any node whose time it has forgotten. Nothing that is sent has changed.

It costs each master a small synced write every 4 s. Beside a dead node and a master that has just rebooted, a doubted disk waits until up to 7.4 s after the last time that the master had heard.
An independent test measured 6.5 s in place of 1.5. Passing over ceilings once enough other masters had answered was tried, and undone: masters that had only been down outvoted them, and time went back by 11 s in six runs of six.
The test is `rebooted_masters_let_no_old_disk_forget_…`. `offset.pml` already has the rule, as `A_REBOOT_FORGETS`.
The wait is still open, as `known_bug_a_host_with_a_master_reboots_slowly_beside_a_dead_node`. By reasoning, a finer ceiling would not end it: its margin, the time between reminders and the unsaved time add up to 3.4 s. That was not tried.

## What no rule can mend
If no master that answers remembers, A and B see the same in these two runs. In both, C has been down and dropped for a while, and then A loses power.

| | |
|---|---|
| Safe | B and the masters lose power with A. C stays dead. All but C start again. |
| Unsafe | C returns, and B and C tell the time with an offset. C dies. B and the masters start on their disks from when A went down. |

Every disk and every datagram is the same, and the promises have the first run served unaided. It makes no difference if the masters start on empty disks in both, or if those that remember are dead in both.
Masters could be made to show that their disks are empty, and the nodes could then wait. That would stop every cluster whose masters keep no files, and would leave the run above.
The test is `known_bug_an_offset_that_no_master_…`.
