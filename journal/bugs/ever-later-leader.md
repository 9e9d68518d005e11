# A node whose frames were ever later stopped the others

**How it showed.** In the simulator, a node could pass only a few kilobytes a second, which is less than its heartbeats take, so its frames queued without limit. It was never silent.
Transfers then failed for 30 s and more, also at the healthy nodes and also after it had lost its groups. No answer was wrong.
A node beside busy loops is not like this: it falls silent between its turns, and loses its groups by election.

**There were five causes.** The tests are in `crates/sim/tests/late_leader.rs`, one for each, from `followers_desert_a_sick_leader_whose_word_to_its_heir_comes_too_late` on.

| Cause | Fix |
|---|---|
| It found itself sick and handed over, but its word to the heir expired on the way, and its old heartbeats kept its followers loyal. | A follower that is well takes a sick leader with a lag of over 1.5 s for silent (`is_hopeless` in `replica/elections.rs`). Fronts send it nothing by then. |
| Its old frames still said that it was fit, so the new leader handed the group back, and nobody served for 4.5 s. | No group goes back to a node whose lag is 400 ms above the usual one and twice its distance (`replica/handover.rs`). |
| It called off a handover that had worked, and announced itself again in its old term. Fronts believed that. | A front keeps a leader of a newer term until it has cause to doubt that one (`lane/routes.rs`). |
| A front that took it for the leader refused every request for a `slow_leader`, and so never learnt better. | While a sick leader's lag is over 400 ms, such a front asks the other replicas who leads, every 800 ms (`check_route`). |
| Among three nodes it sent half of all frames. Its round trips so became the *usual* one, which stands in for a lane's own slowness, and healthy nodes refused each other's work. | A round trip counts towards the usual one only up to twice another node's, plus 400 ms (`lane/lag.rs`). |

**What it costs.** A sick leader that is 1.5 s late loses its groups by election, even to another region. A lane that has work for a sick and late leader sends each other replica a question every 800 ms.

**Two more causes** kept a group still for up to 17 s, where 5 are promised. Followers go by the leader's own word that it is sick, which is late too, so they give it up at different times and the first election often fails. The second then waited for the starved node's lag.

| Cause | Fix |
|---|---|
| After a split vote, a candidate waited up to five times the lag of its slowest voter. | It goes by the voter whose pre-vote completed its majority, and an heir by the usual lag (`awaits_votes`). |
| A follower kept the 6 s that it had granted the late leader into the next term, though only its log could win. | A new term cuts the timer to what the usual lag warrants (`enter_term`). |

In 2,240 simulated runs, of five layouts and 62 to 400 µs a byte, none then had a stretch of failures that reached past the fifth second.
Six had failures in one later second. In the three that we read these were one or two refusals for a `slow_leader`: once as the sick node was tried again after its probation, and twice for a cause that was not sought.
The cost is that an heir that needs one slow voter may give up its first candidacy, and stand again.
Also, a late voter no longer buys time for slow disks. With syncs of 600 ms and one voter 800 ms late, an idle group of five had no leader for 12 s of the minute after its leader died, against 5 s before.

To go by the lag alone was not tried, since it would also unseat a leader that is only overloaded by a busy group, and then each of its successors.

The seeds' lasting starvations have the whole range, 20 to 1,000 µs a byte, and allow 30 s.

## The word that waited in the queue

A change of frames retold the seeds of `it_is_not_handed_its_group_back`, and 23 of 80 missed its 3 s. The traces showed why. The leader found itself sick after 1.5 s, and its followers measured a lag of 1.5 s after about 2 s.
But they also wanted its word that it was sick, which lay in the same queue for up to 2 s more.

They can do without that word if they have the evidence that it would go by (`seems_sick` in `lane/health.rs`). Its last frame said that it has little to do, so it is not the leader of a busy group that was feared above.
Its delay has lasted, so it is not one pause. A third node answers promptly, so the fault is not the follower's, or everyone's.

| what the followers go by | seeds over 3 s | slowest |
|---|---|---|
| its word alone | 23 of 80 | 4.3 s |
| three late windows in a row | 10 of 80 | 4.3 s |
| its delay averaged over 2 s | 0 of 400 | 2.5 s |

The windows failed because so starved a leader leaves some of them empty. The story below passes too now, in all 520 tellings, as `a_starved_leader_that_has_just_been_paused_loses_its_group`.
A starved leader that says that it is busy is still believed until its word comes, and round trips of over 20 s are still ignored. No real cluster was tried.

**An attack on that mend.** With five replicas in three regions, a follower has a prompt fellow in its own region. All links between regions were raised over 10 s to 850, 1,000 or 1,300 ms each way, on 6 and 9 idle nodes, with one seed.
Every leader then seemed sick: the groups' terms rose by 36 to 72 in a minute, and a group had no leader for 30 to 55% of the time. With `seems_sick` off there was no election. Nor was there with three replicas, or at 700 ms.
So a leader in another region is now judged only against a third node that is in another region too. One slow region among prompt ones was not tried.

## What is left

Before that mend, in seed 16229978, a leader that passed 5 kB/s kept its group, which served nothing for the 30 s that the seed allows. No answer was wrong.
`is_hopeless` needs the leader's word that it is sick and a lag of over 1.5 s, both at once. This leader took 12 s to find itself sick, for a cause that was not found, and by then its queue was long.
Its word came just after its round trips had passed 20 s. Those are taken for echoes from an earlier boot (`ROUND_TRIP_MS_MAX` in `lane/lag.rs`), so its lag faded to nothing, and its old heartbeats kept its followers loyal.

Killing the node ended the wait in under 3 s, in one replay that is not kept as a test. No mend was tried.

**The story.** 240 stories of a starved leader did not come to this. What they lacked was the seed's two pauses, one of the leader and one of a peer, which had ended just before the starving began.
With those, at 400 to 1,000 µs a byte and 850 ms after the leader's pause began, about one seed in twelve keeps its group for 26 to 29 s. In about 3,000 runs none kept it for good, as the seed's leader may have.
Once frames had become two bytes shorter, it no longer showed at 600 µs and seemed mended. At 450 µs it showed in 41 seeds of 80, so the test now tries many rates.
So the story shows the slow discovery and the late word, and probably not the last step, in which the lag fades. It is in `sim/tests/late_leader.rs`.
