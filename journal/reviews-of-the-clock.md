# Reviews of the clock

Each round is by a reviewer who did not write the code, and who attacks it from the source. A fault counts only when a script or a
scenario shows it within the [written assumptions](../docs/promises.md#what-is-assumed).

## Round 1, at `f9870ad`: one wrong answer and one stall

### Found: a short poll period shortened the pause after a step
When all sources step, a node's clock refuses until every other node has left the old time too. That pause was four poll periods.
But the promise lets sources step up to 275 ms apart, and that does not shrink when nodes ask more often. Every test and the simulator
polled at the default of 100 ms, although `clock_poll_ms` may be as low as 1.

The proof used real processes: two regions of two nodes, with payments in one and strong reads in the other. The first region's masters
stepped forward by 300 ms, and the second's 200 ms later.

| `clock_poll_ms` | strong reads that missed a confirmed transfer |
|---|---|
| 100 | 0 of 881 |
| 10 | 45 of 1,004 |
| 10, after the fix | 0 of 715 |

The pause is now never under 400 ms. The test is `after_a_step_no_node_serves_the_new_line_while_another_region_serves_the_old`, which
tries periods from 1 ms to 1 s. Nothing changes at the default.

### Found: two clocks wrong in turn started a read before its time
A read at a future timestamp waits at the gate, which keeps any second reading taken after the read arrived. If one machine was 3 s ahead for a moment, and
then the front's own, the gate opened. Nothing is promised to that read, since it met two wrong clocks. But it then closed its group's log up to 2 s ahead,
and every payment there waited for that time. The hint came from a checked history in which such a read was answered 159 ms early.

Such a read now starts only once its timestamp is proved past, which two clocks in turn cannot fake. That may cost it one more trip to a witness.
The scenario is `two_clocks_that_are_wrong_in_turn_start_no_read_before_its_time`.

### What held
Each row is one run of 45 s under `peak` at 2,000 transfers a second on three nodes, with the history checked. None had a violation or a missed request.

| attack | faults | longest wait |
|---|---|---|
| With `liars = 1`, whole hosts (a reference, a master and a node) jump by 5 ms, 150 ms or 3 s either way, or freeze, in turn and about a second apart | 48 | 499 ms |
| All sources step by up to 1 s and back, polled every 10 ms | 20 | 1,806 ms |
| The same, polled every 500 ms | 8 | 2,617 ms |

- **Two clocks wrong in turn, with a delayed link.** A jump of 40 s now makes a clock refuse at once, so the old reproduction no longer reaches
  its race. With jumps of 8 s the transfer is confirmed, at the right time, in three runs of three, and no group stalls.
- **A stream of late frames.** Each frame that raises the time proved past resets its age, however old the frame is. So two nodes behind a deep
  queue might believe that they are up to date, and answer from below after a step back. It did not happen in 80 simulated schedules with delays of
  1 and 2 s. The likely reason is that a node's patience with its witness grows with the same lag, so it reaches the other only after time has caught up.
  Whoever shortens that patience should try this again.
- **By reading only:** pledges across restarts, the ceiling, the wait before a cold start, the file of the proved past, leases and lookups.

### Suspicions that were not proved
- A master's wrong sample stays in a node's window for eight polls if that master then falls silent, as [clock.md](../docs/clock.md#what-it-promises) says. With
  `liars = 1`, a second host that goes wrong alike within that time is one liar too many. A clock that has a narrow agreement drops both samples, so it
  would take one that has just started.
- One wrong clock on the reference that leads a cold start can begin the new line far ahead, since it ages the masters' last word by its own counter. No order is broken.
- A witness's answer is compared with the front's clock when it asked and when it heard, and not in between. If the front is far ahead at both moments, and right
  only while the witness is ahead alike, that time gets into a log. It takes three faults within one round trip.
- A hasty stamp can be 75 ms ahead where `STAMP_AHEAD_MAX` says 70, if the front's interval is at its widest and the participant's clock is wrong. No answer rests on that limit.

### The tests that had been changed

| test | verdict |
|---|---|
| `sockets/outages.rs`, `cluster/clock.rs` | As strict. They take away three references where they took one. |
| `membership/old_copies.rs` accepts `OneLeader` | Sound. It is the run without the safeguard, and either check means a second group. |
| `cluster/write_off.rs` sleeps for 2.5 s | Stricter, since the refusals would otherwise be for the wrong reason. But `release` told an operator who was merely early to write off more nodes. It now says to try again first. |
| The simulator's `unsettled()` waits for clocks | Stricter. |
| The oracle's excuse for two wrong machines | Narrower than the promise allows: it counts only readings that were taken and missed true time. |
| The excuse for an unseen step of a reference | **Too loose.** It was twice the widest interval, and a counter that has jumped by an hour has one of seconds. It now ends at the promised 40 ms, and 2,000 seeds pass. |
| Steps of all sources | **Too gentle.** Sources stepped within 100 ms, and now within the promised 275. 500 seeds pass. |
| `--without fresh-reading` within 500 seeds | **It passed for the wrong reason.** That switch also removes the floor, so seeds that step the sources failed for lack of that. Of 1,312 other seeds, 5 showed a wrong order. The test now ignores the stepping seeds, and has the 5,000 that so rare a fault needs. |

## Round 2, at `53ab457`: two wrong answers, one stall and a time far ahead

Both wrong answers need a step back of all sources, together with a second fault that the seeds never draw beside a step.

### Found: two stopped nodes took a step back for their own fault
A clock skips the pause after a step if it saw its counter leap by about the size of that step. But a process that is stopped for 2 s, while
the sources step back by 1.94 s, sees exactly that. Two such nodes served the new line at once and vouched for each other, while the leaders were still on the old one.
The time that they had proved past was from before their sleep, so it held nothing back.

The proof used real processes: three regions of five nodes, with payments in one and strong reads in another, whose masters stepped about 230 ms before the rest.
Over five such steps, 12 of 499 strong reads missed up to 147 confirmed transfers. After the fix, none of 551 did. Two earlier forms of the script showed nothing.
In one the stopped nodes held replicas, whose logs would tell them how far time had come. The other had a single region, and so very little time.

Always pausing would have mended it too, but would make every jump of one counter cost that node's callers 400 ms. So a clock that blames itself still serves, and is nobody's
second clock until the pause would have ended. If the fault is its own, the others are witnesses enough. `models/step.pml` had left the skipping out. It now has it, and
fails with `ALL_WITNESS`. The scenario is `two_nodes_that_sleep_through_a_step_back_do_not_vouch_for_each_other`.

### Found: a growing queue hid how old a proof was
This was a suspicion of round 1, whose schedules delayed frames by a fixed time. Such a delay begins with a silence, the lane pings a witness, and all is well. A delay
that *grows* leaves no silence. Two nodes that read old history through such a queue got a newer proof with every frame, and so never asked each other, although the proof was over a second old.
After a step back of 700 ms, `Now` on one of them was 148 ms below what another node had said.

A lane now also pings when its proof is old by its own clock. A wrong clock can only cause a ping that way. The scenario is
`nodes_behind_a_growing_queue_do_not_take_its_time_for_the_newest`. Nodes to which *every* frame is that late cannot know, and promises.md now says that what counts is when a frame was sent.

### Found: three faults in turn put a future time into a log
Also a suspicion of round 1. The front is 40 s ahead when it asks, its witness is when it answers, and the front is again when it hears. No two were ever wrong
together, and yet later payments on those wallets went unanswered. A front now drops the answers to all that it asked before its clock last fell back against its counter, or refused. The scenario is
`a_clock_that_is_wrong_before_and_after_its_witness_puts_no_future_time_in_a_log`.

### Found: one wrong counter began time an hour ahead
Another suspicion of round 1. With real processes, the masters and two references were killed, and the third's counter jumped by an hour. The cold start
that it then led began 3,625 s ahead, since it aged the masters' last word by that counter. No order was broken, but time can never come back, so a later move to real servers would wait out that hour.
That word is now aged by at most the length of the wait, and the same script ends within 40 ms of the system clock. The test is `one_counter_that_jumps_does_not_begin_time_far_ahead`.

### The other two suspicions, by reading
- **A silent master's wrong sample** misleads a clock only if more than `liars` masters have lied within eight polls. That was always clock.md's condition, and promises.md now repeats it.
- **A stamp 75 ms ahead** is only ever a hasty participant's own. `may_predate_tenure` looks at the front's stamp, which keeps the limit, and the
  time that a log proves past allows 450 ms more. The comment on the limit was wrong, and is mended.

Nothing was found by reading pledges, `--create`, the file of the proved past, changes of sources, leases and lookups.

### The changes of round 1

| change | verdict |
|---|---|
| A read in the future waits until its time is proved past | Sound. It only delays, and the gate goes on asking a witness meanwhile. |
| The pause is at least 400 ms | Sound. It exceeds 275 ms and one jittered poll at every period. |
| An unseen step is excused only up to 40 ms | Stricter. Below that cap it still takes the widest of all three references, where the promise names the wider standby. |
| Sources step up to 275 ms apart | Stricter. But those seeds only restart nodes. They stop none and delay no frame, so they could find neither wrong answer above. |
| `fresh-reading` has 5,000 seeds, and ignores those that step | Sound. It allows more seeds, and in return accepts only a failure that the missing safeguard explains. |

## Round 3, at `520f28d`: one wrong answer

Every wrong answer so far had needed a step of all sources and a second fault, so this round began by teaching the seeds to draw both. Around
each step, nodes now crash, sleep, starve and are partitioned, and frames are delayed and repeated. One machine may also be deaf to its masters, frozen or wrong.

### Found: the margin after a step back was shorter than the promise
A node waited until its clock was 500 ms above its last proof. But the promise covers nodes that lose touch half a second *before* a step. Their proof
is then up to 400 ms old already if it comes from the disk, and other nodes may serve the old line for 400 ms *after* the step. The three add up, and the compiler's check counted only one.
Two such nodes that later found only each other answered `Now` from below what had been said. Sleep did not count towards the margin at all.

| proof | before | after |
|---|---|---|
| Seeds cut down to their two steps, with no storm before | 8 of 5,500 failed, by up to 90 ms | 0 of 6,000 |
| Real processes: two of fifteen nodes are cut off, and all masters step back by 3 s about 450 ms later | 3 of 4 steps, by up to 133 ms | 0 of 4 |

A fixed margin of 1.4 s would have mended it, but every step back would then cost more than the promised second. So the margin now runs on the lane's counter until its
clock has ended its pause, when all others must have noticed too, and 1.4 s is only its limit. A sleep of up to 900 ms counts, and so does the time that a frame was on its way.
`models/step.pml` had assumed that every proof is new. It now lets two nodes lose touch, and fails with `FIXED_MARGIN`. The scenario is
`nodes_that_lose_touch_just_before_a_step_back_wait_for_all_that_others_may_have_said`. Whole seeds meet this fault only about once in 5,000, so the scenario is the guard.

It has two costs. A node that was down or asleep cannot tell when the step came, and may wait up to a second longer than the others, as promises.md now says. And a jump of
the counter by under 900 ms looks like a sleep, so that node waits as long if its masters correct it before any peer has answered. With 27 jumps of whole hosts under load, the longest wait was 482 ms before and 686 ms after, in one run each.

The first form of this fix had two faults of its own, each now with a test. Nodes that had long been down took a peer's old proof for a new one, and answered 29 ms too low.
They now know its age from their counters. And what a jump had added to the margin was carried from each proof in a log to the next, so that a node could have waited for as long as its logs grew.
It now ends with the margin. The figures above are from the first form.

### What held, on real processes

| attack | result |
|---|---|
| 32 times under checked load, a reference, mostly the active one, is stopped, killed, loses its file, or is given `--create` and then jumps, or two are killed together | No violation, nothing missed, longest wait 81 ms |
| 51 edits of the masters in the file under checked load, every third with a step of up to 600 ms | No violation, nothing missed, longest wait 1,118 ms |
| Everything is killed, the references lose their files, and `--create` starts time from system clocks that are 8 s slow | The nodes wait, and no read is stale |
| A leader with a lease is cut from its followers while all sources step, 8 times by 100 ms to 3 s, either way | None of 2,193 strong reads and 749 lookups there is stale |

### The changes of round 2
All four are sound by reading, and the wider seeds found nothing in them. They are aimed at instances, though: the sleepers and the growing queue were both cases of a proof that is older than the margin allows.

### Suspicions that were not proved
- A frame from a waiting node carries its proof and not its margin. Two nodes that have rebooted or lost their disks, and hear only from a node that had itself lost touch, may add just 500 ms to that proof.
- Two nodes that sleep for over 900 ms across a step back, and wake cut off from the rest, do not count that sleep. They are the nodes that do not hear of a step, which promises.md leaves outside.

## Round 4, at `2fa5a2a`: two wrong answers

A reviewer who did not write the code read the third round's fix, and followed its first suspicion. Both faults need a step back of all sources, and two nodes that
were away before it and are cut off after it. Both showed in `Now`. The promise excuses such nodes only if they have heard nothing, and these had heard a peer.

### Found: a node whose clock was starting learnt nothing from its peers
A frame carried either its sender's reading or its proof. A reading is of no use to a node whose own clock refuses, as it does for 400 ms after each start. Two nodes came up
350 ms before a step back of 3 s, heard their peers, and were cut off. They then answered 1.9 s below what had been said. The scenario is `a_node_whose_clock_refuses_still_learns_how_far_time_has_come`.

### Found: a peer's old proof was still taken for a new one
Round 3 dated a peer's proof by the node's own counter, which works only if that counter has run since the node's own last proof. Otherwise the margin fell to its least, 500 ms.

| the two nodes | their first `Now`, against what was said before the step |
|---|---|
| have lost their disks | 33 ms below |
| have restarted, and already wait for an older proof of their own, because the step was 10 s | 44 ms below |
| have slept for 6 s | 7 ms above, where others may serve for 400 ms more |
| are real processes without their file of the proved past, and the regions' masters step 200 ms apart | below in 2 of 3 steps, by up to 255 ms, and in 0 of 3 after the fix |

The first three are the scenarios whose names contain `learn_how_old`. Earlier forms of the script stopped the two nodes instead, and showed nothing. They seem to have answered from the old line as they woke.

### The fix
Every frame now carries the reading, the proof and the sender's margin, which is 9 bytes more. A lane takes the margin only with a proof that is over 300 ms beyond its own.

- *Taking every margin* was rejected by reasoning. A margin rests on one counter, so one jump would hold up the whole cluster.
- *Assuming the greatest margin for any proof from a peer* was too. It would cost a node 1.4 s whenever it came back while a peer was refusing.
- *Forgetting where the bar may stop,* on taking a margin, was the first form. Nodes that are in touch also fall 300 ms behind during their pause, and 2 of 2,000 seeds then paused for over the promised second. That point now only rises to the peer's.

With the final form seeds 0 to 2,000 pass, and so do the 1,500 stepping seeds below 12,000. `models/step.pml` is unchanged, and has no messages: a node that takes a peer's proof and margin is that peer there.

What is left is in promises.md. A late frame does not say how late it is, and a node within 300 ms of the proof takes no margin. Either may still answer from
between the peer's proof and the last answers of the old line. That follows from the code, and was not tried.

### What held, by reading
- **Batches and windows.** A request that waits has no stamp. Its first frame and its round of witnesses are chosen when it is admitted, which is later than its
  arrival, so waiting only makes the gate stricter. The driver reads the clock after it has collected a turn's requests, and reads share a question only at the very same timestamp.
- **The third round's seeds** are stricter than before. They keep nodes in touch until 500 ms before a step and never empty a disk, so they could find neither fault above.

References, masters, leases and lookups were not read again. The reproductions of the paused and the forgetful reference, and of two jumps in turn, showed no fault.

## Round 5, at `0e0d4e2`: two wrong answers, and a stall

A reviewer who did not write the code read the fourth round's fix. All proofs are scenarios in the simulator, and none was tried on real processes.
Both wrong answers come from round 3's second suspicion: a sleep of over 900 ms did not count towards the margin at all.

### Found: long sleepers confirmed a transfer below an earlier one
Two nodes that are a majority of one group fall asleep for 2 s, and all sources step back by 3 s some 480 ms later. They wake cut off with a third node, whose proof is
no newer than theirs, so they do not take its margin. Their next transfer was below one that the other side had confirmed in 7 of 20 schedules, by up to 226 ms, and by 46 ms
when the sources stepped at one instant. With a sleep of 700 ms it never was. So the fault was not confined to `Now`, as promises.md had said.
The scenario is `nodes_that_sleep_for_long_confirm_no_transfer_below_an_earlier_one`.

### Found: a long sleeper passed on too small a margin
Two nodes without their disks heard only from such a sleeper, and took its word. `Now` was 35 ms below what had been said before the step.
The scenario is `a_peer_that_slept_for_long_says_how_old_its_proof_may_be`. Its first form showed nothing, since the two were still starting when they heard it.

### The fix
After a long leap, a lane is nobody's second clock until its own is a second beyond where it was, and its frames carry that margin. After a true sleep with no step, that time has all but come.
Counting the leap into the lane's own bar was rejected by reasoning: every large jump of a counter would then hold up that node's callers and groups.
Seeds 0 to 2,000 pass. The cost is that a node whose counter has jumped is no witness for a second, where it was 400 ms. That was not measured under load. `models/step.pml` is unchanged, and has neither this rule nor round 4's.

### Found: one wrong counter prolongs another node's pause
One of three nodes has no good time and a counter that runs fast, so its frames carry the greatest margin. A second node pauses for 400 ms, hears it first, and takes that margin.
The third, which has no fault at all, then has no witness. Its `Now` was answered 2.1 s after the pause had ended, where round 4 had written 1.4 s on one node. With a right counter
on the first node, none of 40 such pauses cost a second. No source stepped. The scenario is `one_wrong_counter_does_not_prolong_a_short_pause_of_another_node`. It was mended by a [new design](two-bounds.md), which replaces the margins of rounds 3 to 5.
The fix above lets a node whose counter has just jumped far do the same, for a second.

### The two limits of round 4

| limit | verdict |
|---|---|
| A node may answer from below the second that followed a peer's proof | Needed for a late frame, which nothing dates. The other half named the node's *clock*, where the code compares *proofs*, and was too wide: sleepers can do better, and now do. By reading, what is left needs a counter that stood still. |
| One wrong clock can hold up a node that has been out of touch | **Wider than it must be.** A node whose own counter ran through its absence knows the age of the proof, and needs nobody's margin. Only one that has lost its disk, has rebooted, has slept for long or already waits does. That rule was not built. |

### What held
- **One wrong clock and no other fault.** One of seven idle nodes jumped by 800 ms, once or twenty times, or ran 90% fast, with and without its masters. No other node refused when it was asked.
- **By reading,** a margin never raises the time that is proved past, and `least_stamp` keeps it out of every log and file. No strong read was found that misses a transfer, but none was tried in a scenario.

## Round 6, at `18a6fb1`: two wrong answers, and a refusal

This was the first attack on the [two bounds](two-bounds.md), and on keeping the last agreement while masters are slow.

### Found: one slow master hid a step of any size
A node kept its last agreement unless more than `liars` masters answered within 4 ms. But a slower answer can show a step perfectly well. On real processes, one of two regions had two
masters dead, one that stayed on the old line and one that was 6 ms away. All other sources stepped forward by a second. That region went on with the old line, and its `Now` was about 990 ms
below the other's in 4 runs of 4, and in 0 of 3 after the fix. An answer that has left the node's line now counts however slow it was. The test is `a_slow_answer_that_shows_a_step_counts_as_heard`.

### Found: blind machines outvoted a node that had seen the step
A node that has restarted, lost its disk or slept for long gives up its wait on the word of others. It did so even when it had seen its own clock far below a new proof, which only a step back explains.
In the simulator it then answered `Now` 350, 368 and 373 ms below what had been said. The promise had been reworded to excuse this, although its older text covered it.
No vote now lowers the second bound for such a proof. The scenario is `blind_machines_do_not_outvote_one_that_has_seen_the_step`, and the model fails with `SEEN_STEP_IS_OUTVOTED`.
The first fix was that nothing outvotes a restarted node. It left the other two cases open, and a node that came back after the step could have waited 1.4 s longer than the others.

### Found: a refusal just before the second vote
One of three nodes jumps by 40 s while its link to a second is held up. It has one vote at once, and the other as soon as its frames find a detour. But the jump itself used 200 ms of its half second
of patience, so it refused first. It had served at `9bf85c6`, on one machine's word. Requests now wait 600 ms from the first vote. On real processes `Now` was answered within 0.4 s of the jump in 7 runs of 7.
The scenario is `a_request_waits_for_the_second_vote_on_a_counter_that_has_jumped`. One vote might do among three machines, since every answer involves the voter or the node. That was rejected, because neither may know of a fourth.

### What the promise excuses
Three cases are left that the text at `9bf85c6` promised. In each, the node sees the same in two runs, and must serve in one of them.

| the node | the other run | the older text |
|---|---|---|
| slept for long through a step back, never has its clock below a proof, and hears two blind machines | Its counter jumped, and the two are right. | It was false. It also promised that one wrong clock causes no wait, and the code then stamped on one machine's word. |
| was down, and is otherwise in the same state | The step is long over, or there was none. | It held only by taking a peer's margin, with which one wrong counter held up other nodes. |
| gets answers from its masters that fit both lines | The masters are slow and nothing has stepped. | It held, since the node refused in both runs. This is the price of serving while masters are slow. |

### What held
- **By reading,** a detour changes no header. A reading counts by the frame of ours that its sender had heard, in whatever order frames arrive. A lease is a timestamp in the log, so its length bears on no answer.
- On three real nodes under `contended` at 1,000 transfers a second, 23 times a link was cut, and then a counter jumped, froze or stalled, or all masters stepped back by 300 ms. The history had no violation, and nothing was missed.
- Seeds 0 to 1,500 pass with the mends, and so does `step.pml`, with two faults and with a late answer.

### The checks that had been changed

| check | verdict |
|---|---|
| The shared set-ups of `sim/tests/clocks.rs` | Stricter. Faults, times and limits are the same, and the oracle now judges them too. |
| `check_order` in the oracle, and so `judge_timing` | Stricter. It compares with all earlier replies, and in scenarios too. |
| Sleepers in stepping seeds wake 150 ms apart | Sound. That step is new, and the older promise also left out two that wake together. It never has two blind machines, so it could not find the second fault above. |
| `step.pml` and its cases | Stricter than the old model. But it excused an outvoted lane by the rule's own variable, so the rule could not fail. That excuse now has a variable of its own. |
| The deleted unit test of `past.rs` | **Weaker.** Nothing else judged a jump of under 900 ms. It is back, and passes. |

## Round 7, at `9b0a8c5`: four wrong answers

Each is a near neighbour of something that round 6 had mended or suspected, and each needs a step of all sources.

### Found: a slow liar still hid a step of any size
Round 6 counted a slow answer that had left the node's line. But the slow master can just as well be the one that stays on the old line. On real processes, one of two regions was cut off,
had two masters dead, and had one that was 30 ms away and did not step. All others stepped forward by a second. Its `Now` was about 990 ms below the other region's in 3 runs of 3, and in 0 of 3 after the fix.
Without the cut it showed nothing, since the other region's proofs made it refuse. A node now drops its last agreement if any answer has left its line and overlaps the new agreement.
Liars whom the slow masters rule out still cost nothing. The test is `a_slow_liar_on_the_old_line_does_not_hide_a_step`.

### Found: one blind vote made a node deaf to a newer proof
This was round 6's suspicion. A node with no fault but cut links took a blind machine's vote, which stopped its wait at an old proof. A recent proof then came when it was already behind the node's clock.
In the simulator `Now` was 298 ms below what had been said. After a vote the second bound may now rise by 1.4 s more, so any proof that comes within the wait counts in full.
The price is a wait of up to 2.8 s, where it was 1.4 s, for a node that has jumped or been away and is heard by one machine only, if that one reaches a third.
The scenario is `a_newer_proof_prolongs_a_wait_that_a_blind_vote_has_stopped`, and the model fails with `VOTE_STOPS_THE_BOUND`.

Some limit must stay, and the promise now names it. The proofs of two blind machines rise without end, and so do those of two right ones beside a counter that ran fast. The node must serve in the second run.

### Found: a node that saw the step late was outvoted again
A node stopped waiting, and only then saw its clock far below a recent proof. It took that for time that its counter had lost, so two blind machines outvoted it, and `Now` was 219 to 237 ms too low in the simulator.
The promise covered the node that had lost its disk. It excused one that had restarted or slept, though that could know as much. A lane now remembers the reach that it gave up, and takes it back on seeing such a proof.
A counter that did lose time shows it by a leap ahead of the clock. The scenario is `a_node_that_was_outvoted_and_then_sees_the_step_is_not_outvoted_again`. The rule is in `step.pml`, but no case there fails without it, so the scenario is the guard.

### Found: the same after a step forward and back
A node that was cut off through both steps had never followed the higher line, so it too took a proof from there for lost time. `Now` was 138 ms too low in the simulator. No vote now lowers the second bound
for such a proof, unless the clock leaps ahead. The scenario is `a_node_that_missed_the_proofs_of_a_higher_line_is_not_outvoted`. The model has only one step, and cannot show it.

### What held
- On three real nodes under `contended` at 1,000 requests a second, 19 times a counter jumped, froze or stalled, a node's frames were delayed, or all masters stepped back by 300 ms, also while a node was stopped.
  With the mends there was no violation, nothing was missed, and the longest wait was 1,288 ms before the last mend and 1,192 ms after it. Seeds 0 to 600 pass.
- **By reading,** sickness only changes which witness is asked first, and no check on its answer. A counter from another boot is never believed. Nothing was found in the gate, the masters' answers or the references' checks of each other. Pledges and leases were not read again.

### Suspicions that were not proved
- A strong read whose group has a blind majority should be as low as a transfer there. The promise now says so.

### The checks that round 6 changed

| check | verdict |
|---|---|
| The excuse in `step.pml` has a variable of its own | Stricter. But a second excuse still read the rule's own `limit`, and hid the second fault above. The rule can now differ from it. |
| `SEEN_STEP_IS_OUTVOTED` | Sound. It takes out the rule and leaves the excuse, and it is caught. |
| The restored unit test of `past.rs` has one vote | As strict. A new lane now needs that vote to serve at all, and it comes before the jump, so it cannot end the wait that is judged. |

## Round 8, at `37cc4b5`: four wrong answers, and two rules with arguments

Rounds 6 and 7 had mended two rules a condition at a time. This round wrote down why each should be right, and attacked where that failed. The arguments now head
`client/mod.rs` and `lane/past.rs`. All proofs are simulated, and none was tried on real processes.

### Found: what masters had said before a step hid it
The argument that slow masters hide no step needs an agreement that holds true time. But samples are kept for eight polls, so one from before a step is a lie afterwards.
With one master that stayed on the old line and two that died at the step, a node that heard three masters still served the old line after 400 ms, when other regions serve the new.
When an answer leaves the line, all that was asked earlier is now dropped once it is two polls old. A lasting liar costs nothing. One that keeps leaving and returning shortens the window to two polls.
The test is `what_masters_said_before_a_step_does_not_hide_it`. No model has masters' samples.

### Found: three ways to forget a step that had been seen
The promise says that a machine which sees its clock below a recent time is no longer blind. The code kept that fact in four variables, each under its own conditions.

| the node | its `Now` | the scenario |
|---|---|---|
| had its wait cut by votes to the bound for its saved proof, and then saw a recent proof just below that | 298 ms too low | `a_wait_that_votes_have_shortened_grows_again_with_a_recent_proof` |
| saw the proof, and then slept for 1.4 s | 383 ms too low | `a_sleep_does_not_make_a_node_forget_that_it_saw_the_step` |
| saw the proof, and was then carried just past it by a step forward | 193 ms too low | `a_step_forward_does_not_make_a_node_forget_that_it_saw_a_step_back` |

Now votes never touch the reach. A proof that is seen ahead cancels them, and sets a bound that no vote lowers. That deleted `given_up`, `doubted_bound` and `has_missed_time`.
The first form never dropped that bound, and `a_leader_frozen_with_its_counter_is_corrected_by_a_witness` failed. So it goes when the clock leaps ahead and blames its own counter,
as it does once two serving machines have contradicted it. If its masters correct it first, that looks like a step forward, and it now waits up to 1.4 s from the proof.
The new rule is in `step.pml`, but with three lanes and two faults the model also holds when votes lower the reach, so the scenarios are the guard. The model leaves out that a lane which has lost time drops the bound.

### Round 7's narrowings
All three stay, by reasoning. The 2.8 s and "the time that it knew then" are one limit: without it, a counter that jumped by an hour and is heard by one machine would wait for an hour.
A strong read under a blind majority has no machine in it that knows better.

### Not proved, and not mended
- A master that steps late, answers on the old line after others have stepped, and then dies, counts for two polls from that answer. With a liar beside it that may outlast the others' pause.
- A node that sleeps through a step forward and a larger step back has a reach that is too low. It finds that out only from a proof beyond that reach.
- A node that has seen a step back, and then misses a step forward for so long that two others serve and contradict it, blames its counter and drops the bound. It has not heard of that second step in time.
- The references' pledges were read, and nothing was found. Leases were not read.

### The checks that round 7 changed

| check | verdict |
|---|---|
| The rules of `step.pml` | They matched the code. But the excuse `misled` kept a lane blind after it had seen a recent proof, which the promise does not, and `owed` was set under the rule's own conditions. The first is gone, and every proof seen ahead now sets the second. |
| `VOTE_STOPS_THE_BOUND` | Sound. It changes the rule and leaves the excuse. |
| `blind_machines_do_not_outvote_one_that_has_seen_the_step` | Its text is unchanged, but node 5 did not serve before the wait was over, so there was no second vote. `blind_machines_that_both_serve_do_not_outvote_one_that_has_seen_the_step` gives it the time. |

## Round 9, at `b54a988`: five wrong answers, of which three were left open

All that is called open from here on has since been mended, by [joining](bugs/two-time-lines.md) and by [saving a proof before it is used](bugs/unsaved-proof.md).

This round attacked round 8's two arguments. All proofs are simulated, and none was tried on real processes.

### Mended: slow masters hid a step of any size
Round 8 caused this one. An answer that took over two polls was dropped as it arrived, by the very suspicion that it raised. Too few samples were then left, so the node kept its last agreement.
With all five masters 210 ms away it went on serving the old line after a step of a second. The argument had assumed that there would be an agreement.
A clock now refuses if enough masters answer and too few samples are left. The price is that one liar can stop a node whose masters are all that slow.
The test is `answers_that_take_over_two_polls_still_show_a_step`.

### Mended: the reach left out a line that the node had followed
The reach was said to be sound whenever the counter is right. But a lane followed a clock that had leapt ahead only once a proof bore it out. Two nodes that heard their masters and no peer followed a step forward of 800 ms,
and then the step back. Their `Now` was 253 to 341 ms too low in 14 phases of 20. A lane now always follows the line on which a pause ends, as `step.pml` already did.
Following every leap is simpler, but three scenarios of one wrong clock then failed. The scenario is `a_node_that_followed_a_step_forward_without_a_proof_waits_for_that_line`.

### Open
- **The node never sees the higher line.** The same, but the step back comes after 425 ms, when some nodes have resumed and these two still pause. `Now` was 306 to 331 ms too low in 5 phases of 150.
  The clock knows that line and the lane does not. A mend would pass on the highest line of a pause with the reading that ends it.
- **The step forward is 4 s.** The reach is now right, but the second bound rests on a proof from before both steps, which the promise calls recent. `Now` was about 1.68 s too low in 14 phases of 20.
  That bound would have to grow by every step forward that no proof has borne out. It is also what limits the wait of a wrong clock, so this needs a model with two steps first.
- **Masters that step late and die.** This was round 8's first suspicion, and it is worse than was thought. What they said after the first answer left the line counts for all eight polls. The node served the old line until 1,155 ms after the step.
  Keeping samples for only two polls while any master is off the line would shorten that, but not to 400 ms, and one lasting liar would then end a node's holdover. The pause may have to be longer than 275 ms and the life of a suspect sample together.

### What held
- **Round 8's second suspicion,** a sleeper that misses both steps, is by reading a node that does not hear of a step. Its neighbours that do hear are above.
- **The third** was tried in five timings. The waiting node never blamed its counter, and its answer was right. So the story did not reach that path, and it stays a suspicion.
- **Leases, by reading.** A tenure reads only under a lease that it has committed itself, and begins above every earlier one. It raises its floor before it serves a read. It cuts its lease to that floor only as it ends, and drops that record if it no longer leads.
- **By reading,** votes cannot lower the bar below `kept_bound`, as steps 1 to 3 of the argument say.

### The check that round 8 changed
`step.pml` is stricter. Without `misled` a lane stops being excused in more states, and `owed`, which takes an excuse away, is set in more and never lower. No assertion changed, and no planted fault was removed.
It differs from the code in two ways that can hide a fault: it follows every leap of a clock, and it never drops the bound for a counter that has lost time.

### After round 9: two of the three, and two waits without end
These mends are by the project's own hand. The model has none of them.

**A step forward and back.** The first two open faults have one cause: the clock saw a higher line of which its lanes had no proof. So the clock now waits for it. A step back within 1.4 s of a step forward
lengthens the pause by as much as it takes back. It only ever refuses more. Both scenarios pass, and are no longer ignored. A wrong counter can cause that wait only for as long as it had first stood still.
The price, by reasoning, is that a lane which did have a proof now waits out its second bound, so such a step back costs its size and about 1.5 s. To hand the higher line to the lanes with each reading would avoid that, and was not built.

**Two of 100,000 seeds at `1c65ad6` never came to rest,** with a right clock that refused as `Behind` for good. A lane's wait ends only once a machine that serves has voted, since the proofs go on rising.

| seed | why no vote counted | the mend |
|---|---|---|
| 67594 | Two votes had ended an earlier wait within its pause. The mark above which an answer may be from the old line was then never cleared, and every later vote was above it. | It is cleared when the pause ends. The test is `votes_still_count_after_a_pause_that_votes_cut_short`. |
| 70005 | The first lane of every node waited, and those are each other's witnesses. The second lanes served, and kept the proof rising. | A lane that waits also pings any lane of a witness. |

Both seeds pass when replayed with these mends switched on after 20 s. Three tries at a scenario for the second did not reach the fault, so a unit test in `front/witness.rs` guards the rule itself.

### A short review of those mends: a sixth wrong answer
- **The clock's wait is lost in a restart.** Only the clock's memory holds the higher line. Two nodes that were cut off, and restarted 130 ms after the step back, gave a `Now` that was 238 ms too low.
  It is open, as `a_restart_does_not_make_a_node_forget_a_higher_line`. If the lanes had that line, it would be saved with their proof, though a restart can come before the next saving.
- **That mend weakened a promise.** P2's wait of the step and a second is now the step and a second and a half in this case. No two runs that look alike force that, and "The sources of time" still says one second.
- **The two mends of waits without end are sound, by reading.** The mark is cleared only when the pause is over, and answers to earlier frames then stop counting. A vote from another lane counts by its machine, under the same checks.
