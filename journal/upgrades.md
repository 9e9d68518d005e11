# Rolling upgrades

This was the design of releases 0.3.0 and 0.4.0. [One format at run time](one-format.md) replaced it.

## The problem
A new build could neither read the old one's data nor talk to its nodes, and both called themselves 0.1.0. Every upgrade was a stop.

## What was chosen
**One number, the format, versions folders and frames, and the cluster file says which is in force.** Finalizing is an ordinary epoch of that file, so it needs no agreement of its own.
A node relabels its folder before it follows a new format, and takes no request, frame or copy of a newer one than it follows. So a folder with the old label holds nothing new.

`models/upgrade.pml` lets any node restart on either release, with an old file or disk, and lets the upgrade be finalized at any moment. Each of six rules is needed.
The command's check that all nodes run the new release is not among them: it only keeps nodes in service.

A frame has the format's low four bits in a byte that had them spare, so no frame grew. That byte now comes first, which leaves a later format free to change the rest.
The check is in the engine, so the simulator runs it, and it holds across relays.

The first feature behind it is `--freeze credits`. Release 0.2.0 cannot decode that status in a log.

## Options that lost, on paper
- **Two phases: every node first pledges never to go back, and then the format rises.** No frame would be dropped while the file spreads. But it needs every node to be up,
  and a restored disk forgets its pledge, so the rule for frames is needed anyway. That rule is enough by itself.
- **A version agreed in each link's greeting.** A link outlasts a finalization, and a relay would have to know both ends.
- **A record in each group's log.** Prepares pass between groups, which would then have different formats.
- **Calling a request "invalid" before the upgrade is final.** Clients take that as "it never took effect", but an earlier try may have gone through a node that had the new file. So it is a refusal.

## What it costs
- While the file spreads, which takes milliseconds, frames from the nodes that have it are dropped by the rest, and are sent again.
- A node whose folder is newer than its cluster file refuses to start. With any other old file it would fetch the new one. Starting would let it send new data under the old format (`STARTS_ON_A_STALE_FILE`).
- Masters and references have no format, since their hosts' files are not kept up to date. Their packets may only gain fields.

## How the formats are frozen
`.ci/upgrade` builds 0.2.0 from a pinned commit, and runs it beside the present code. A change to what nodes store or send in format 25 fails there, if the test's load comes to it. Rare messages are not covered.

Until 0.2.0 is published, such a change is still possible. Make it, revert the commit that adds format 26, apply that again, and pin the commit in between.

## What an attack found
By reading, no way for new data to reach the old release. But `finalize` asked only the active nodes. Say that a cluster is upgraded by replacing its machines, and the old ones are still most of a group's voters.
Finalizing shut them out, and stopped that group. It now counts a retired node that answers and has replicas.
