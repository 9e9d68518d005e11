# What the fixes since `a56edbc` cost

A node that cannot tell a safe run from an unsafe one waits. These are the waits and refusals that this has brought. Each link leads to the bug, and the [glossary](../docs/glossary.md) has the terms.
What is in bold matters most. This was a page of the manual, and is no longer kept up: the manual now gives each wait with its subject.

## With no fault
| when | what happens now | why |
|---|---|---|
| **Every strong read** | It waits for its group's majority. That takes 1.6 to 3.2 ms more. In the simulator the median rises **from 35 to 73 ms across regions**. A strong journal or audit needs every group, and from round trips of 200 ms most are refused. | [frozen machines](bugs/two-frozen-machines.md) |
| **Every transfer** among four machines or more | It waits for two witnesses, and is never [hasty](../docs/design.md#five-rules). In the simulator (`sim --load peak --nodes 6 --rate 2000`) the median rises from 1.44 to 1.63 ms. Where a region has only two machines up, it waits for the masters instead: with `--regions 3` from 61.3 to 62.8 ms. Stock NTP servers are not asked early, so there it waits for their next poll or for a trip to another region. With neither in reach it is refused. | [a third clock](../docs/design.md#five-rules) |
| **Every decline** of a transfer that spans groups | It waits for one replica of each other group, and a near one will do. In the simulator (`sim --load peak`) that takes 0.4% more CPU on three nodes, and 1.8% on six. | [the check before a decline](../docs/design.md#escrow) |
| A very large credit from another group | It takes one to three more rounds. Those that nearly fill a wallet go one after another. | [false overflows](bugs/false-overflow.md), [a rich payer](bugs/rich-payer-fills-a-wallet.md) |
| A `Now` waits over 30 ms for its second reading, as from another region | Its `earliest` is that much older. | [beyond its stamp](bugs/now-beyond-its-stamp.md) |
| A client opens wallets | Each call makes a lookup first, and a node sorts the wallets of one call at a time. | [two nodes cut off](bugs/two-nodes-cut-off.md), [memory](bugs/peaks-that-added-up.md) |
| Always, on the network | A node sends each master two more datagrams a second, or twenty while one has never answered. It asks a witness twice a second for its health check, and each retired node's address gets six calls a second. | [epochs](bugs/masters-remember-the-epoch.md), [health](bugs/health-without-a-witness.md), [old files](bugs/old-files-never-offered.md) |
| Always, in a node | Each replica hashes each entry once more, and most bytes from callers are copied once more. Neither was measured. A lookup reads a leaf of 8 KB in place of 3.5. The daily scrub reads the log too. | [callers](bugs/pinned-frames.md), [retries](bugs/dear-retries.md), [the log](bugs/log-scrub.md) |

## A clock that starts, steps or is cut off
Joining has the rules.

| when | what happens now | why |
|---|---|---|
| A node restarts, or its counter jumps | Its clock serves after 400 ms and a round trip. It needs two other machines that serve, or all but one. | [two time lines](bugs/two-time-lines.md) |
| All sources step or all nodes restart, with two machines missing | About 18 s, or a minute under real servers. If a group also lacks a majority, **everything waits** for `drain` or `replace`, and a write-off. | the same, [drains](bugs/drained-tellers.md) |
| The same, long after one or both were drained while silent | If they had shared a group, **everything waits** for one of them, or for a write-off. That can be given beforehand. | [drains](bugs/drained-tellers.md) |
| A node is missing, and another comes back rebooted or emptied, and finds no two machines that serve | Without [other evidence](../docs/clock.md#after-a-power-cut), that other counts as missing too. So **every group waits** for a quorum of the rest, or else for the first node's return, a `release` or a write-off. So it is after a power cut, and in a cluster of three. An added node that has yet to join counts as emptied. If no node that is up is a sponsor, retired nodes are waited for too. | [an old disk](bugs/old-disk-begins-a-line.md), [sponsors](bugs/no-sponsor-after-a-step.md) |
| A node has rebooted, and another goes missing before its clock has joined | It counts for the clocks up to 1.4 s later. | [a proof heard late](bugs/proof-heard-late.md) |
| A small step across regions, or a step while a region's nodes are all silent and some are retired | Up to 6.1 s more. | [two time lines](bugs/two-time-lines.md), [a retired node](bugs/retired-late-region.md) |
| A step forward of over 350 ms | The first timestamp waits for a save: up to 200 ms, or 700 with a hung disk. | [a short step](bugs/short-step-unsaved.md) |
| For 6 s after a start or a step, where a round trip between nodes is longer than an interval is wide | Each request takes a round trip more, and no transfer is hasty. | [a small step](bugs/small-step-after-a-restart.md), [a quick answer](bugs/step-in-a-quick-answer.md) |
| A cluster starts on links with round trips of over 350 ms | Its first leaders come after up to 65 s. | [two time lines](bugs/two-time-lines.md) |
| Two disks of three hang | `Now` and reads stop too. | [an unsaved proof](bugs/unsaved-proof.md) |
| A node reaches less than half of every group, and of the cluster | Its clock refuses after 9 to 13 s. | [a forgotten time](bugs/time-told-by-two.md) |
| A node is retired, or newly added | A retired one needs its masters within 300 ms, and two other machines that are not retired, unless no successor has run. An added one needs a node that has had the time. | the same, [successors](bugs/successors-not-started.md) |
| Every old node is drained, and only one successor runs, or an old node has not restarted since a step or a freeze | Payments stop until two successors run. | [sponsors](bugs/forgetful-sponsors.md) |
| `time_offset_s` is set, after a time far ahead was used | Timestamps are ahead of the time of day for good. | [far ahead](bugs/time-far-ahead.md) |
| A reference is wrong | It is right again after 60 to 100 ms and a disk write, where it took 20 to 40. | [old answers](bugs/corrected-references-old-answer.md) |
| References are over 10 ms of round trip apart | They keep no time, where 20 ms could do. One poor link to the active one now costs a takeover. | [a useless reference](bugs/backing-a-useless-reference.md), [one link](bugs/active-reference-with-one-link.md) |
| A cold start | It takes a second more with one reference down, and 22 s more if its founder fails. | [cold starts](bugs/cold-start-a-year-ahead.md) |

## Most of a group's voters restart
| when | what happens now | why |
|---|---|---|
| They reboot, as in a power cut, or a cluster starts for the first time | The group serves 2 s later. It [waits](../docs/promises.md#when-an-operator-is-needed) for a missing voter, or if a third of the machines are missing. | [a missed move](bugs/missed-move.md), [stand-ins](bugs/removed-stand-in.md), [old files](bugs/old-files-wider.md) |
| The same | It also waits for most of its masters, and for any newer cluster file that one of those has heard of. If that file is lost, it takes `release`. | [restored hosts](bugs/masters-remember-the-epoch.md) |
| Their processes restart at the same moment | It waits 2 s for [a census](../docs/replication.md#the-census). With one replica to a group, so does every restart. | [the written-off](bugs/written-off-restart.md) |
| Half of them are drained but not yet removed | The group waits for every node that it was ever listed on, or for a write-off of those. It leaves out those whose retirement it has logged. | [a drain](bugs/power-cut-during-a-drain.md) |
| A node that the group was once listed on is silent, and is only then retired | The group still waits for it, or for an operator. | [a survivor](bugs/survivor-retired-afterwards.md) |

## The operator's commands
| when | what happens now | why |
|---|---|---|
| `release`, while a node that may have a copy is silent, even a retired one | It is refused unless a majority backs the replica, and names the write-off that ends the wait. So **a power cut from which a voter does not return takes a write-off.** | [releases](bugs/release-of-the-written-off.md), [a sole voter](bugs/sole-voter-released.md) |
| `release`, after the node's folder has moved to another machine, or while a restore is recorded | It is refused. It takes the absent node, or a write-off of it. A moved folder takes that only once its old machine is ruled out. | [releases](../docs/replication.md#operator-commands) |
| `release`, if the node's masters have heard from a later state of its disk, its `proved-past` is damaged, or most of them are silent | It is refused, for its replicas and its clock. It takes the absent node, or a write-off of it. | [a restored leader](bugs/release-of-a-restored-leader.md), [its clock](bugs/release-of-an-old-clock.md) |
| A write-off | It adds an epoch to the cluster file, which every other active node must save. Every silent node must be named, retired ones too. A damaged replica on a disk that hangs can be written off only once its node is stopped. | [a better copy](bugs/hold-write-off.md), [installs](bugs/hang-during-an-install.md) |
| It is interrupted, or a survivor restarts meanwhile | Replicas stay frozen until it is run again. | [generations](write-off-generations.md) |
| The only copy is on a retired node | Nodes that the lost would ask must be able to tell them of the write-off, so some may have to be started, if need be on empty folders. | [a retired survivor](bugs/survivor-on-a-retired-node.md), [its file](bugs/retired-tellers.md) |
| A group has been written off, or resumed after a disagreement, or must abort a transfer for what such a group has lost | It is read-only until every other group has read its wallets' postings since the loss. Each half-applied transfer then takes 32 bytes of its memory and checkpoints for good. | [reconciling](../docs/replication.md#reconciling) |
| An attempt is open from before a write-off | It waits until its wallet's history has been read. | [open Prepares](bugs/prepares-after-write-off.md), [a missed Abort](bugs/missed-abort.md) |
| A replica is repaired in a group that has had a write-off | Its old files stay until an operator deletes them. | [a learner](bugs/learner-that-nobody-named.md) |
| `add-node`, `drain`, `replace`, `rebalance` | They are refused without a majority of the nodes. All but `add-node` are refused too if the replicas would not fit in memory or on disk. A change may copy more, to spread a group over machines. | [twins](bugs/parted-twins.md), [memory](bugs/drain-no-room.md), [disks](bugs/move-to-a-full-disk.md), [machines](bugs/stays-on-one-machine.md) |
| `drain` of two nodes or more, or `drain` or `replace` while an active node is silent | The command lasts at least 2 s, unless it has `--no-wait`. | [drains](bugs/drained-tellers.md) |
| A vote on a change has a ballot far above 2^63, or could not be read back | It is refused. After the highest ballot that is taken, the next change can wait for 35 minutes. | [an odd vote](bugs/unreadable-vote.md) |
| The cluster file changes | Each group whose nodes change logs one entry, for which `status --wait whole` waits. A leader with an older file moves nothing, and a relay with one drops the frames of neighbours that know more nodes. | [epochs](bugs/wanted-again.md), [relays](bugs/relays-behind.md) |
| Cluster files have parted, and one lacks a node | That node hands over its groups. If it cannot, or both files added nodes, **transfers between leaders that cannot talk wait until the files are mended**, and `status` exits with 1. | [parted leaders](bugs/parted-leaders.md) |
| The cluster's fixed shape is edited | The node exits with 2. | [edited shards](bugs/edited-shards.md) |

## Slow, sick and damaged nodes
| when | what happens now | why |
|---|---|---|
| One write to a disk fails | The whole node exits with 74. | [a failed write](bugs/failed-write-is-not-damage.md) |
| The log's folder has a `.raftlog` file with a wrong name | All the node's replicas go into quarantine. | [an altered name](bugs/altered-log-name.md) |
| A leader has missed a breach that its followers found | It takes transfers until they have applied that entry and told it, which takes up to a heartbeat and a round trip. With one of two followers down, it takes up to 4 s. | |
| A replica differs before a new copy has been confirmed | If that leaves no majority of separate votes, the group serves nothing until an [operator chooses](../docs/runbook.md#replicas-disagree). A copy is confirmed about 4 s after it has caught up, if the other voters are up. | |
| A repair crosses a cut link | It waits 2 s, and until a majority has borne out the follower that it copies. | [cut links](bugs/repair-cut-link.md), [a wrong follower](bugs/copy-from-a-wrong-follower.md) |
| A write has taken over 250 ms | An idle node gets its groups back up to 5 s later. A group that needed a hung disk can take 0.5 s longer to elect. | [idle slow disks](bugs/elections-on-idle-slow-disks.md) |
| Most of a group's disks stall | Its leader stays for up to 16 s longer, and a slow lane may hold 2 s of writes beyond its limit. A candidate that keeps failing waits up to 5 s. | [slow disks](bugs/slow-disks-stop.md), [a full log](bugs/slow-disks-full-log.md), [slow votes](bugs/slow-votes.md) |
| A read waits 50 ms for an idle disk, or a first checkpoint takes a second during a move | The lane makes up to 20 syncs a second to test the disk, or hands over all its groups. | [a quiet leader](bugs/quiet-hung-disk.md), [a checkpoint](bugs/first-checkpoint-hangs.md) |
| A leader is paused again and again, or its links to most followers are silent for 210 ms | It loses its groups each time. A handover to a node that is over 110 ms late is called off. | [killed again](bugs/killed-again.md) |
| A node is slow in spells that are over 5 s apart | A pipeline forgets each spell, so at the start of the next it moves its work after 110 ms of silence, where it bore up to 320 ms. | [a slow answer](bugs/slow-answer-slows-a-failover.md) |
| A leader is over 400 ms behind | It cannot pay a wallet that is read all the time. A sick one that is 1.5 s late loses its groups by election. | [starved payers](bugs/starved-payers-test.md), [late leaders](bugs/ever-later-leader.md) |
| A node returns to a machine that is short of cores | It may be called sick, and get its groups back 10 s later. The Rust client avoids a node for 0.4 to 2 s after a silence of 500 ms. | [starved nodes](bugs/starved-never-sick.md) |
| A lane is late | It is found sick up to a second later if its peers were just paused, and two round trips later on long links. While its links stall, it pings its node's other lanes four times a second. | [a common pause](bugs/blamed-for-a-common-pause.md), [long links](bugs/pause-on-a-long-link.md), [lanes](bugs/one-lane-left-well.md) |
| A lane is late by its load | It may hand over more groups than it needs to. It takes a second or two longer to notice that a group is no longer hot. | [lending](bugs/lending-stopped-early.md), [a quiet window](bugs/quiet-window.md) |
| A node sends, and hears nothing | Lanes ask the other replicas who leads every 800 ms, and it gets a stand-in like a dead one. | [a leader](bugs/deaf-leader.md), [a voter](bugs/deaf-voter.md) |
| A cut between two nodes loses frames for over 200 ms | For 2 to 4.5 s after it, neither hands a group back to the other. | [a healing cut](bugs/election-across-a-healing-cut.md) |
| Most of a lane's peers are over a second late | Its replicas' polls and its clock's questions are repeated up to 600 ms later. | [starved nodes](bugs/polls-that-kept-a-queue.md) |
| An overload comes during or just after a fault | It is shed some seconds later. | [backlogs](bugs/restart-backlog.md) |
| A leader is overloaded, and regions are over 100 ms of round trip apart | Its load is shed later. Under stock servers, from about 400 ms each way, part of a light load is refused too. | [distance](bugs/distance-taken-for-delay.md) |
| A peer's name has moved to another address | One try still goes to the old one. | [slow names](bugs/slow-names.md) |

## Callers
| when | what happens now | why |
|---|---|---|
| A connection holds 112 MiB | It is refused new work. It is closed above 128 MiB, or once it leaves 32,768 cancelled calls behind. | [memory](bugs/pinned-frames.md), [cancelled calls](bugs/forgotten-streams.md) |
| A call is compressed, or a client offers only the curve P-384 | It is refused. | [encodings](bugs/late-messages.md), [floods](bugs/greeting-floods.md) |
| A flood of greetings | Unfamiliar addresses are held back for 0.4 s in every 1.7 s. A caller at the flood's own address waits for up to 1,024 handshakes. | [floods](bugs/greeting-floods.md) |
| Over 1,024 callers have a wrong token | The oldest lose their connections early. HTTP/2's faults are logged only if `MERIDIAN_LOG` asks. | [strangers](bugs/stranger-memory.md), [the log](bugs/stranger-log.md) |
| A request's turn under its token's rate would come too late | It is refused at once, and not after a second. | [a lockout](bugs/wide-lockout.md) |
| A long answer gets no timestamp within 0.9 s, or four extra scans of the totals are under way | It is refused, and clients try again. | [silent answers](bugs/silent-long-answers.md) |
| Many callers with one token ask at once for the totals or the cluster file | They are answered one at a time. Behind thousands of audits of 17,576 currencies, one waited 32 s. An audit is refused if its connection has no room for the totals. | [totals](bugs/totals-for-every-audit.md), [the file](bugs/file-for-every-caller.md), [one line](bugs/one-line-for-all-audits.md) |
| A transfer is rejected while another of its tries is open | The client waits for that try before it says `unknown`: 0.1 s, or for a newer try twice as long as the rejection took. The other clients wait for 2 s or more, and send no other try. After a slow rejection the pipeline's second copies go up to 4 s later. | [an older try](bugs/rejection-of-an-older-try.md) |
| A node has few file descriptors | Its ports get fewer: 558 of 1,024 with three replicas, where it was 618. | [descriptors](bugs/descriptors-for-runs.md) |
