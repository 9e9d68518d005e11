# Reviews of replication

After [crash vectors](crash-vectors.md) went in, replication and membership were attacked from the source, each time by a reviewer who did not write the code.
The rounds go on until one finds no lost data and no wrong answer.

## Restarts, twins and refills, first round

A reviewer who did not write the code read `replica/`, `group/`, `lane/links.rs` and the store's side of them at d223011, looking first at what the model left out.

**Found: one way to lose a confirmed transfer, with a release and then a twin.** On real processes, in the one run that was made:

1. A replica restarts on its own good disk while it can reach no peer. An operator releases it, which the promises allow.
2. It freezes, and is restored elsewhere from a backup. No peer had heard of the released start, so the twin rejoins with a *lower* incarnation.
3. The twin and the leader confirm a transfer, and fall silent. The first process wakes. The third replica takes it for the newer of the two, and they elect
   a leader without the transfer. A strong read missed it, and still did when the old leader was back.

Crash vectors rest on one thing: an incarnation that counts is known to a peer that any later start must hear from. Reports and vouching both ensure that.
`release` did not, and it was on the model's list of what is left out. The model now has it, and finds the fault with `RELEASED_ALONE`.

**The mend.** A release counts only if the replica and those that have answered it are a majority of the voters (a05f4fc). That costs nothing, since fewer could not have
elected anyone. A lone survivor goes straight to a write-off. `a_release_does_not_let_a_node_outrank_its_later_twin` failed before. The cluster test in `write_off.rs`
released a lone replica on its way. It now expects the refusal, and gets to the same state by a first write-off.

It was tempting to accept such a release, and act on it once a majority answers, which would have changed no command's result. That is just as wrong: the word was true when it was
given, but the twin has made the disk an old one since. For the same reason the runbook now says not to release a node that has run twice.

**What held, by reading.**

| attack | why it fails |
|---|---|
| A vote or acknowledgement leaves before the vector that it rests on is saved | A changed vector forces a write, and messages and reports wait for it. |
| A removed replica's incarnation is forgotten, and its old vote counts | Only a candidate that still has one voter more counts it, and then any two majorities share two voters. |
| The follower's early commit, with an old disk or a twin on either side | Both have the entry when either reports, and among three voters a vouch needs the other one. |
| A heartbeat commits beyond a log that has shrunk | The leader forgets the follower's progress before that follower's hold can end. |
| A crash between a new book and the clearing of the log | The manifest is durable first, and a start discards a log that the book has overtaken. |
| A resumed copy mixes runs from before and after its source was rewound | A run is known by its summary and checksum, not its file's number. |

**On real processes** the earlier faults' scripts showed nothing: the learner and the removed voter that stand, three down to one, five down to three, the old quorum, the twin, and the copy
that never ended. After the mend, three nodes took 27 faults in 110 s at 8,000 transfers a second: old disks, the same one twice, empty disks, restarts just after each, and twins that both ran.
The cluster was whole after each. All 880,000 transfers were confirmed with no violation, and every balance matched the journal. Seeds 0 to 5,999 passed.

**Tests that had been replaced** are as strict as before. Four unit tests went with the rules that they tested, and the new rules have their own. `removed_voter.rs` now asks for more: no operator.

**Left as it is.** While one replica of three is blank, a restart of another stops the group until the copy is installed, and a restart of both waits for an operator. Within the assumptions
those two disks must be good, so they could go on. But then one old disk more would lose transfers in silence, where now the group stops.

## Membership, first round

A reviewer who did not write the code read the moves, the erasing of copies, `release` and `--write-off` at d223011 against the promises, and tried each doubt on
real processes. Four schedules lost a confirmed transfer. In each, the replicas that go on do not know of a move.

| story | what went wrong | what was done |
|---|---|---|
| There and back | While one voter is down, the group moves to a new node, which is then drained. The other two founders are lost, and the drained node is down. The survivor's voters were just the wanted ones, so it took the group to have arrived, left retired nodes out, and took over without asking the one good copy. | A write-off asks every node that ever had the group. The price is that the operator must also name nodes that were scrapped long ago. The model always asked them all: the exception was the code's own. |
| A write-off with no takeover | One voter misses a move, one is lost, and the replaced replica comes back on an old disk. Writing off the lost one ended the hold of the other two. They were a majority of the voters that they knew, so no takeover was needed, and nobody looked for a better copy. | A held replica that does without a lost voter waits for the wanted nodes, if any of its voters is no longer wanted. |
| Old files | Two replaced replicas come back with old disks and old cluster files, and the third founder with an old disk and the newest file. The third was held, but its reports freed the other two, which formed a second group before they had fetched its file. | A report counts only if its sender's file wants the group nowhere else than on our wanted nodes and voters. The model has one file for all, so only the simulator's story covers this. |
| A voter that missed the move | See below. | Made rarer, and written down as a limit. |

Each is a story in `crates/sim/tests/membership` that failed before.

### A voter that missed the move

A, B and C restart together and hear each other. Their files want D in place of C, their logs know nothing of D, and D is silent.

1. In one run the move never began, because D was never started. All three disks are good.
2. In the other, A was down while B and C moved the group to D, and B and D then confirmed a transfer. B and C have since come back on old disks.

The three cannot tell these apart. They must either stop in the first run, although every voter is up with a good disk, or lose the transfer in the second.
They serve, so C counts as a bad disk until A has caught up, and the second run has two. That is narrower than "until it has been replaced", which the promise once said.
That choice has since been [reversed](bugs/missed-move.md): a whole restart during any move waits for the new node, or for `meridian release`.

Nothing made them wait even for a D that was up and merely slower to answer. They now give it five seconds. That is no guarantee, and the promise does not lean on it.

### What held, and what is left

- No way was found to erase a sound copy before its group is whole, to bring the voters below the configured number, or to make `release` misreport.
  Moves that meet a quarantine or a dispute were only read, not run.
- That a checkpoint from a source which was written off is never installed had no test. It has one now, which fails without the rule.
- *Suspected, not shown:* a blank replica may install such a checkpoint in the moment between its last answer to the survivor and its hearing of the takeover.
  And `release --write-off` checks only the waiting nodes for a parted cluster file.
- The tests that were replaced are as strict as before, where what they tested still exists. `removed_voter.rs` now demands that no operator is needed.
  The list of seeds that once failed is gone, which loses nothing, since a seed's story changes with the engine.

## Second round

A reviewer who did not write the code read the same parts at 5ecf350, with the first round's mends, and traced the five seeds of 100,000 that failed on replication at cd526b0.

### Two ways to a second group, within the promises

Replaced replicas that come back on old disks agree with each other, so they must first ask the nodes where the group may be now. Both faults are in that search, which
`rejoin.pml` has too few nodes for. Each has one bad disk, and gave the group a second leader, without a confirmed transfer, in a story in `membership/old_copies.rs`.

| story | what went wrong | what was done |
|---|---|---|
| The group evades the search | It was on two nodes that were being drained. The replaced replicas asked its next nodes before it arrived, and those two after it had left. All said truly that they had no copy, and an answer counted for ever. | They ask in rounds, one more than there are nodes in between, since the group can evade a round only by leaving such a node. A poll carries its round, so that a late answer does not count. With no node in between, there is one round as before. |
| The group has moved on again | Their files were newer than their own replacement, but not the newest. The nodes that they asked had since been replaced too, knew it, and said only that they had no copy. | That answer now says where its sender's file wants the group, and counts by the same rule as a report. |

`models/search.pml` had both, and showed that no round could be spared. [The ninth round](#ninth-round) replaced that count. Letting answers expire was weighed, but then the guarantee would rest on a move being slower than a message.
The second story was tried once on real processes, with the old code, and showed nothing. There the replaced nodes also fetch the newer file, so it is a race. The first was not tried.

### What the first round left

- **The checkpoint from a written-off source was a real fault,** though only after a majority is lost. A learner told the survivor that it had no copy, missed the takeover, and then installed
  entries that the group had replaced. A replica with no leader now installs a copy only if its source still reports. The copy stays staged.
  *Left:* a source that dies, and is written off, within two seconds of the learner's last word from it, or an append that arrives after the write-off. Then only the digests catch the replica.
- **A damaged replica that was written off** now keeps its files, in `quarantine/written-off-N`. They were deleted after the refill, although they alone may hold what was given up.
  The group records a write-off when it removes the replica, so a `release`, or a write-off that only ends a hold, keeps nothing. Within the assumptions those give nothing up.
- **A write-off** is refused if any node that answers has a parted file, and not only a waiting one.
- **The model** now has the write-off that only ends a hold, with a planted fault, and the rule for a backup from just after a write-off. No size that is searched reaches that rule, so only its story tests it.
  The model never forgot the newest members, and had the release already.

### The five seeds

None was a fault of the engine within the assumptions. All five were read from their traces.

| seed | cause |
|---|---|
| 35100 | A node got a twin before it joined the group, and the simulator never counted it. With one old disk more, that made two of three. The budget has since been mended. The seed shows that a write-off which only ends a hold skips no terms, so beyond the assumptions a term can be used twice. |
| 50316 | One voter missed a move, and two others came back on old disks: the limit above, which the simulator did not yet keep to. It also needed the forgotten members that d06610d mended. |
| 59319, 86013 | The check was wrong. Three of six voters were lost, and only they knew that one of them had been removed. It took that for two of five, and excused nothing. It now goes by the survivors' voters, if those lack only a removal. |
| 96771 | The check was wrong, and af6e33f had mended only half of it. After a write-off, a new leader that had not heard of a fourth voter's promotion committed with two of three, as Raft allows. |

The last two rows are stories in `membership/operator.rs`, which failed before. A group that has had no write-off is checked just as before.

### Why the limits on disks stay

**The voter that missed the move.** There is a third way out: remove C only when every voter that stays has saved that D's promotion is committed. Then A cannot miss a move that has ended.
But while A is down the group would keep four voters, and need all of B, C and D. Switching off the machine that was replaced would stop it, although two of its three replicas are up.
`cluster/write_off.rs` does just that, and pays. So one of three must go: a move that ends while a voter is down, a restart that serves while the new node is down, or not counting C.
The first two are everyday events. The third matters only when two old disks meet a missed move.

**Old files, and a group that is wanted back,** have their pair of runs in [crash vectors](crash-vectors.md#what-no-algorithm-can-tell).

**A write-off by an outdated file.** A survives, and every node that answers has last Monday's file. In one run B and C were lost, and there is no other copy. In the other, A was down while the group moved to D, and D is down now.
No disk or file that can be reached names D, so the command must give up D's copy in the second run, or never work in the first.

**A twin** counts as a bad disk for as long as it runs, because whichever process speaks lacks what the other has promised.

### What held

After the mends, five replicas on real processes took 3,000 checked transfers a second for 100 s, in one run. Two came back on old or empty disks together 29 times, one of them restarting
again just after. Three founders were replaced meanwhile, and came back on their old disks each time. The cluster was whole after every fault. All 300,000 transfers were confirmed with no violation,
the longest gap was 0.9 s, and every balance matched the journal. The earlier faults' scripts showed nothing, and seeds 0 to 1,999 passed.

### The tests that were changed

| change | verdict |
|---|---|
| `write_off.rs` expects a lone replica's release to be refused | As strict. It still asserts that nothing is written off while node3 is silent, and the balances afterwards. |
| `Scene::rejoin` also answers for the wanted nodes | It only sets the scene, and asserts that it answers for no member. |
| `StuckBooks` also delays a copied book | A harsher fault than before. |
| Four unit tests of replicas | Three tested rules that went with re-admission and with learners that stand. The one on a silent learner in a write-off has a wider successor. |
| af6e33f | Sound, and confined to groups that are growing back after a write-off. It was incomplete, as above. |

## Third round

A reviewer who did not write the code read `replica/`, `group/` and `release` at 53ab457, beginning with the second round's mends. **No lost data and no wrong answer was found within
the assumptions.** Three faults were proved beyond them, after a write-off. There the promises still say that a term has one leader and that logs match.
Each is a story in `membership/terms.rs` that failed before. None was staged on real processes.

| story | what went wrong | what was done |
|---|---|---|
| A write-off that only ends a hold | The leader was lost, and its one voter came back on an old disk. The other two elected a second leader in the same term. | A hold that a write-off ends skips terms, as a takeover does. The model already had that: the code differed from it. |
| A takeover that is forgotten | A lone survivor crashed before its new term was saved, or came back on an old disk. The second write-off added 65,536 to the same term, and led the same term again. The simulator had been told to excuse that. | The skip starts from the time in microseconds, if that is higher, and has a random part. The excuse is gone. |
| A late append | A learner had no more than the survivor when asked, and then got a committed transfer from the dead leader. Raft answers any append below its commit index with that index, unchecked. So the new leader took the logs to match, and the learner stayed on the old history. The digests had not caught it when the story ended, six seconds later. | A replica that finds a far later term at an index that it has committed goes into quarantine, and is refilled. That covers a late copy too. Its files are kept if the group has had a takeover. |

**Why the time.** A random skip alone would keep two takeovers apart, but the second might be the lower, and clients and other groups take the higher term for the newer leader.
No timestamp rests on this reading. With no clock, or a wrong one, two takeovers from one term meet once in 65,536 times. The price is a term of sixteen digits after a write-off.

**Why the late append is not prevented.** Every node that answers would have to save that it ignores the lost, before the survivor may go by its answer. That is a second phase, and a write on nodes
that have no replica. The entry was truly committed, so what the replica applies is what a write-off says may be lost. It must only never be built upon.
*Left:* until the new leader reaches it, that replica holds the transfer that was given up. And after a write-off that only ends a hold the group records nothing, so such a replica's files go after its refill.

### What held

| attack on the second round's search, by reading | why it fails |
|---|---|
| A report carries no round, and is counted in a later one | It was made after our start. So it either shows our removal, or comes from a node that the group has left for good. |
| A restart numbers its rounds from one again | Frames for an earlier boot are dropped. |
| A replica that was cut off still says that a node is lost, long after that was refilled | The refill's incarnation is with a good voter, whose report is needed too, and voids the word. **This was wrong:** see the [fourth round](#fourth-round). |

*Suspected, not shown:* a file that wants a group back on its old nodes, and then elsewhere again before it has moved, lists those nodes as the last to be left. Their search then skips
the nodes in between. The promises count such replicas as bad disks again, but a file that kept every departure could spare them that. It was real, and has [since been mended](bugs/wanted-again.md).

After the mends, three and five replicas on real processes each took 2,000 checked transfers a second for 120 s, in one run each, through 23 and 20 faults. A minority was lost while others restarted,
and was released or written off. Founders were replaced, and came back on old disks beside a minority of old disks, with and without a restart of all. The cluster was whole after every fault.
All 240,000 transfers of each run were confirmed with no violation, and every balance matched the journal. Seeds 0 to 1,999 passed with the stricter check, and the earlier faults' scripts showed nothing before the mends.

### The tests that were changed

| change | verdict |
|---|---|
| A lone survivor may be elected twice in a term | **Not as strict.** It excused every later life of that node, an old disk too, and so hid the second fault above. It is removed. |
| After a write-off, a voter that was removed since counts towards a commit | Sound. The entry must still be on that disk, and a group with no write-off is checked as before. |
| A written-off voter that was refilled counts towards "whole" | Sound. An erasure still needs the configured number of other disks that have had the entries. |
| The survivors' voters decide whether a write-off excuses anything (1ceeb1a) | Sound. They are used only if they include every true voter, and the check for a better copy stays. |
| A leader that has not applied a promotion commits with the voters before it (1ceeb1a) | Sound. It lowers the count only while a write-off is in force. |
| `damage.rs`: the group with no sound majority has two damaged replicas | As strict. The old schedule now heals, and has its own test. Every assertion stayed, and the kept files are checked by name. |
| `spreading.rs` | Stricter: it only gained a command and a test. |

## Fourth round

A reviewer who did not write the code traced the two seeds of 100,000 that failed on replication at 7b5c23f, and read the third round's mend, fcbe83a.

### Seed 55305: a write-off that outlived its truth

**This was a real loss of commits, within the assumptions.** An operator truthfully wrote off a node whose replica was blank. A replica that never heard from a leader again kept that word,
and repeated it in every report. The word was void once the node *started* another replica. But the blank one had started already, and it was filled and promoted in the same incarnation.
Later the leader came back on an old disk, heard the word, and did not wait for the one voter that had its commits. It was elected without them. That took one bad disk.

| story in `membership/operator.rs`, which failed before | what was done |
|---|---|
| Four held voters of five are told that the fifth is empty, and one is then cut off. The fifth is filled, and confirms a transfer with two others. Those come back on old disks, hear the word, and elect a leader without the transfer. | An incarnation now says whether it began blank, and reports carry no word about one that did. |
| The one that was cut off is later told that the other three are lost. It adds the old word to the new, and takes over although the fifth has the transfer. | A takeover goes only by the nodes that its own command names. |

The word is sound for the start that it was given to: the node was empty after that start, so it has nothing that the replica forgot. It says nothing about a later start, of any replica.
A replica that began with a copy cannot get another without a new start, so a word about it may still be passed on. The price is that a survivor which was down must be told again,
if the lost replica had not restarted since it was first filled.

The first mend passed no word on at all. Every story and 1,500 seeds passed, but `cluster/write_off.rs` did not: there a survivor that is started after the command must go on unaided.
Another would be a new incarnation, and a new hold, whenever a blank replica installs its copy. It was not built, since it slows every move and refill.

The model's written-off nodes never came back, which is why it missed this. It now has `BLANK_WRITE_OFF`, and with `WORD_IS_PASSED_ON` it elects two leaders in one term.
Neither story was staged on real processes.

### Seed 77766: the check was wrong

The promotion of a fourth voter was committed, and two of the four were then lost. The survivor had that entry, but did not know it to be committed. So it took over as the last of three,
and committed its first entry alone. That is right. A change is in force once it is applied, and the only majority after it, both of two, includes the only one before it.
The check allowed for the earlier voters, but with their number from before the write-off. It now counts those of the new leader's voters that are left. A group with no write-off is checked
as before. The story is `a_survivor_that_has_not_heard_of_a_promotion_commits_alone`.

### The third round's mend

**One gap, beyond the assumptions.** A replica knew that it was overruled only by a *later* term at an index that it had committed. A survivor that once led, and was deposed, may have an
*older* entry there. By reading, the replica would then refuse every append for good, and never be refilled. Any other term at its commit index now counts, from a leader in a far later term.
Only a unit test shows this, `a_write_off_overrules_a_commit_with_an_older_entry_too`.

| attack, by reading | why it fails |
|---|---|
| A term of sixteen digits is cut short somewhere | No term is narrowed or packed, and it is below 2^53. |
| A hold that skips terms frees a second vote | The vote in the new term is spent when the hold ends, as in any other. |
| A removed replica skips terms, and its report raises a held voter's | That costs one election. |
| A true leader's append sends a sound replica into quarantine | Its log has every commit, so it has our term at our commit index, and no higher one before. |

*Suspected, not shown:* a replica that stays held keeps its own word, and leaves that node out of its search for a group that has moved. And a leader that was elected after a write-off and deposed
may send a sound replica into quarantine, if that has learned of a later commit from a report and not yet of its term. That would cost a refill.

## Fifth round

A reviewer who did not write the code read the fourth round's mends at bd8c070, and followed up its two suspicions. Both were right.

### Three more write-offs that outlived their truth

**Each lost a confirmed transfer within the assumptions,** with a truthful operator and at most one bad disk at the time. The fourth round had asked when the word about a *voter* may be passed on.
That is safe because some good voter saw the refill, and must be heard. Nobody had asked where else the word was used, and where there is no such voter.

| story in `membership/old_copies.rs`, which failed before | what was done |
|---|---|
| Two new nodes do not start, and are written off. One founder is cut off. The two are started after all, and the group moves to them. The other founders come back on old disks, hear the word, ask nobody, and form a second group. | A peer's word counts only for voters. |
| Replaced founders are told that the last nodes are empty, and go on waiting for those in between. The group moves on to the last nodes, and those in between say truly that they have no copy. | The command spares the search a node only if all the others are answering at that moment. Otherwise the word is not kept for it. Only then, too, are the further rounds left out. |
| A replaced replica is told of a lost majority, and is cut off. The group grows back on the same nodes. The survivor comes back on an old disk, hears the word, asks nobody, and votes for a voter that lags. | A replica does not take it from its peers that half of the voters are lost. |

The second was staged on real processes, once on each side of the mend. Before it, a strong read missed a confirmed transfer, although the command had said that it released nothing. After it, the read
was refused until the group's nodes were back. `search.pml` finds it with `WRITE_OFF_IS_KEPT`. The models have neither the first nor the third, so only their stories guard them.

The price is that the operator must repeat the command in more cases. Passing no word on at all would be simpler, and would have spared this round two of its faults and the last round one.
It is still passed on for a minority of voters, because a survivor that starts after the command should go on unaided.

### Seeds 30153 and 43284: a sole voter led one term twice

These were the two of 100,000 that failed on replication at ba7c014. While a group grows back after a write-off, it has one voter. That needs no vote, so it leads before its term is saved.
It crashed just then, and was elected in the same term again. The third round had mended this for the takeover, but not for the elections after it. Nothing had been committed in that term.
A sole voter now skips terms whenever it restarts, unless its group has no other replica and wants none. The story is `a_sole_voter_that_has_forgotten_its_election_takes_a_higher_term`.

### The deposed leader

A replica could learn of a commit from a report, and stay in an older term. A deposed leader from after a write-off then seemed to overrule that commit, which cost a refill.
The replica now takes the reporter's term with the commit. Only a unit test shows this, `a_deposed_leader_does_not_overrule_a_commit_that_a_report_told_of`.

### The check that was changed

48e652f is sound, by reading. The lower count is used only while a write-off is in force, only for entries that a leader proposed before it had applied the last change, and it is the number of voters that
this leader truly had left. A deposed leader cannot lower it. A group with no write-off is checked as before.

### What held

After the mends, three and five replicas on real processes each took the third round's 2,000 checked transfers a second for 120 s, through 24 and 21 faults. The cluster was whole after every fault.
All 240,000 transfers of each run were confirmed with no violation, and every balance matched the journal. A pair of runs before the mend for the sole voter had gone the same way. Seeds 0 to 1,499 passed.
This round found lost data, so another is due.

## Sixth round

A reviewer who did not write the code read the fifth round's mends, 2427414 and 764b9ca, and what else a write-off goes by.

### A write-off that went by a late answer

**This lost a confirmed transfer within the assumptions,** in three ways with one cause. The earlier rounds asked whether the operator's word was still true. This time it was, and the *other* nodes' answers were not.
A write-off needs every node that is not named to be answering, and an answer counted as fresh for 0.8 s after it *arrived*. But the network may delay it for any time, and so may a pause of the node that asked.

| story in `membership/old_copies.rs`, which failed before | what went wrong |
|---|---|
| `a_late_answer_does_not_let_a_write_off_end_a_search` | The last nodes tell replaced founders that they have no copy, and that is held up. The group moves to them, and the nodes in between are scrapped and written off. The founders skip their further rounds, and form a second group. |
| `a_late_answer_does_not_let_a_write_off_pass_over_a_better_copy` | The same for a founder that was cut off and never restarted. It takes over, although three nodes that were not named have the group. |
| `a_pause_does_not_let_a_write_off_pass_over_a_better_copy` | No message is late. The founder is paused instead, and a lane's own time hardly moves during a pause. |

The first was staged once on real processes, with paused founders whose sockets kept the answers. The command succeeded, and a strong read missed a confirmed transfer, also after the group's nodes were back.

**The mend.** A poll carries the time at which it was sent, and the answer brings that back. A replica ignores a write-off if a node that is not named has just answered a poll more than 0.8 s old.
The operator then repeats the command. Nothing else goes by that time, so a slow link stops no start and no move.
The first mend used the lane's own time. The first two stories passed, but the real processes lost the transfer as before. That gave the third story, and the poll now carries the machine's counter.

**Proved, and mended after the round: a frozen machine still lost the transfer.** With `Fault::Freeze` in place of `Fault::Pause`, the third story fails as before. The counter stands still, as a paused virtual machine's may,
so old answers look new for up to 0.8 s after it wakes. The write-off must reach it in that time, while the group's true nodes answer neither it nor the command. That is within the assumptions, since one machine's clock may be wrong.
So a write-off still rests on a clock, which the second round would not accept for the search. To close the gap, the command must begin a round of its own, and act only on the answers to that.
That took no new message. A node now lets 0.8 s pass by its counter between taking the command and giving it to its lanes, so every answer that counts is to a poll from after the command.
On real processes with `meridian fault NODE freeze 22s`, once each, a strong read missed the transfer before, and afterwards the write-off was refused. The wait is in the daemon, so the
story adds it by hand, and seeds do not make it. A second reader found it sound by reading. A freeze during the wait can still age the answers, but they are then from after the command.
The command asks the waiting nodes one after another, so each now adds 0.8 s.
The models have neither time nor this fault, so only the stories guard the mend.

*Suspected, not shown:* a node that has answered this round, and now says that it has no copy and that its file wants the group elsewhere, still counts as answering when a write-off ends a search.
The command hands out the newest file first, and refuses a waiting node that lacks it, so only a caller that goes around the command could meet that.

### What held, by reading

| attack | why it fails |
|---|---|
| A write-off ends the search, and the replica goes on waiting for a voter while the group moves to a named node | The move needs a majority of those voters, which then are not among the waiting. If they come back on old disks, they must search for themselves. |
| Words about a minority, from several peers, add up to half of the voters | The replica counts those that it already has with the new ones. |
| A sole voter's old disk leads again after the group has grown back | One voter is at most half of the wanted nodes, so it asks them all first. |

### The simulator's restart of a client

f8ea61a is no gentler than the documents allow. [api.md](../docs/writing-a-client.md#how-the-clients-retry) has a client restarted *before* the last node that it knows is retired, and the simulator waits until after.
A client that knows one node which is dead but not retired is left alone. The old client's calls are still judged, and no check or limit changed. The new client escapes a cut that was aimed at the old one, for that cut's length.

This round found lost data, so another is due. It made no run under load.

The mends to write-offs from the fourth round to the sixth have since been replaced by [one design](write-offs.md).

## Seventh round

A reviewer who did not write the code read 289bbca, with [the new write-offs](write-offs.md), and 4b7a1cb, since which a replica applies a commit before its own disk has it.
Two ways to lose a confirmed transfer were found within the promises. Each was shown on real processes, in one run, by a strong read that missed it. Neither needs a write-off.

### Five replicas whose disks are old in turn

A recovery took the newest report of each voter, however far apart they were made. That is sound for three replicas, where no other disk may be bad meanwhile. Five may have one more, and it need not stay the same one.

1. A, P and Q hold a transfer. A and P come back on old disks. A hears from everyone but Q, and is then cut off from P.
2. P hears Q and catches up, so it no longer counts. Q now comes back on an old disk, and reports to A.
3. A has four reports, and none shows the transfer. It helps to elect a leader without it, although P has it and only two disks were ever bad at once.

No size of `rejoin.pml` had five replicas and three old disks. `models/reports.pml` has just that, and finds it with `ANY_MIX_IS_A_ROUND`.
**The mend** is the double collect that a write-off already makes. With more than three replicas, a report from a new life begins a new round, and every voter must answer in it. That costs such a start one more poll.
It also waits now for a voter that reported once and then fell silent, as for one that never did. Groups of three are unchanged.
The story is in `membership/in_turn.rs`, and fails without the mend. The script for real processes no longer gets past its second step, because P will not go by its own old reports either. So only the story tests the third.

### A group was whole while a voter had the move only in memory

A replaced replica stops counting as a bad disk when `meridian status --wait whole` passes, because no voter can then have [missed the move](#a-voter-that-missed-the-move). But the command went by what replicas had in memory, and a disk counts as hung only after a second.
A voter's disk hung just before a promotion, and 0.6 s later the command had passed. That voter was killed, one other and the replaced one came back on old disks, and the three went on without the newcomer and its transfer.
**The mend:** a replica's status says how far its log is on its disk, and the command waits for that. This also covers a replica that has caught up only in memory. The test is in `cluster/sick_disk.rs`, and failed before.

### A survivor stopped at an assertion

After a write-off, a sole survivor whose disk hung stood for election with entries that it had applied and not saved. It needs no vote, so nothing waited for the disk, and Raft asserts that a new leader's log is saved.
The process ended, and with it the last copy of those entries. That is beyond the limit on disks, so it is not counted. A replica now stands only when its log is saved. The story is `a_sole_survivor_leads_only_once_its_log_is_saved`.

### What held

| attack, by reading | why it fails |
|---|---|
| Two survivors decide at once, and a late append improves one log | The append ends that replica's view and its word. The poll of its next word makes the other give way, or finds it leading and gets no answer. Still only a unit test guards that. |
| An acknowledgement, a vote or a follower's early commit rests on an unsaved entry | The first two leave only after the write, and the third goes by both replicas' saved indexes. |
| A checkpoint is ahead of the log, or of the saved term | The log is cleared, the term is the checkpoint's, and the vote in it counts as spent. |
| A report shows entries that a power cut then takes | That only raises a bar, and the next report lowers it. |
| A removed replica is erased on the word of a voter that has not saved the removal | No report leaves before that is saved. |

After the mends, three and five replicas on real processes each took 2,000 checked transfers and 2,000 reads a second for 90 s, in one run each on a busy shared VM, through 26 and 19 faults. In turn a minority's disks hung and every node was killed,
or a minority came back on old disks: alone, beside a node that was killed with a slow disk, or in a restart of all. The cluster was whole after each. Nothing was missed, there was no violation, and every balance matched the journal. Seeds 0 to 599 passed.

### The tests that were changed

4b7a1cb changed no test. It added a kind of fault to the seeds. These are from 289bbca.

| change | verdict |
|---|---|
| `cluster/write_off.rs` repeats the command | As strict. The refusals are checked as before, and the repeat is the written price of the design. |
| Its test of the wait by the counter is replaced, and the freeze story no longer adds that wait | As strict. The wait is gone. If a write-off goes by recent answers and not by its round, the freeze story and three others fail. |
| `a_copy_outlives_its_source` and `a_replica_that_has_applied_what_was_given_up_is_refilled` cut or delay a link after the ruling | As strict. Each still fails when the rule that it guards is taken out. |
| `outlive_a_write_off`, `a_replaced_replica_that_repeats_an_old_write_off_ends_no_search` and `a_write_off_frees_no_recovering_replica_while_a_better_copy_may_exist` | Stricter, by reading. The first two assert that the word was acted on, and the third checks both replicas and their roles. |
| `Scene::write_off`, `starts.rs` and `world/words.rs` | As strict, by reading. The last now judges every turn after a word, and not only the one that takes it. |
| The planted faults of `models/check` | As strict. All that concern words are caught. |
| Its sizes | **Weaker, and mended.** A write-off that ends a recovery used to reach every replica, and now reached one. Those two sizes now have two words, and hold. |

This round found lost data, so another is due.

## Eighth round

A reviewer who did not write the code read [the restart proofs](restart-proofs.md), 09461c0, and the seventh round's mends. One way to lose a confirmed transfer was found within the promises.

### A release, and a mark on the machine that the folder had left

1. C is down. B's process ends, and its folder is copied to another machine. It starts there with no mark, and is released. That is truthful, since its disk is just as it was.
2. A and B confirm a transfer. A is then paused, and B's new process ends.
3. B's first machine starts the folder that it still has, and its mark proves it. C returns, proved too. The two elect a leader, and a strong read misses the transfer.

That was on real processes, in the one run that was made. With B's mark removed, the same run lost nothing. The proof is true of that disk: it has all that *its* incarnation promised.
But a released start is known only to a bare majority, and [the first round](#restarts-twins-and-refills-first-round) relied on every later start asking a peer. A proved start asks nobody.

B and C cannot tell this from a run in which A is down and B has merely restarted, and they are promised to serve in that one. So the release must give way.
**The mend:** a mark expires after 500 s, which drift allowed it anyway. A folder names the machine that has its mark, in `mark-machine`, and on any other a release is refused until the node has run for 510 s.
A reboot, or a move to another disk of the same machine, costs no wait. `models/moved.pml` fails without any one part. The test is `a_folder_that_has_moved_is_not_released_while_its_old_mark_lasts`.
The simulator has one mark for a node, whichever machine it runs on, so no seed can draw this.

To forbid such a release in the promises would have been simpler, but narrows them. To wait after *every* start without a mark needs no file, but makes each reboot beside a dead node an outage of nine minutes.

### Written-off nodes that are started again

Two processes of three were killed and written off, and the survivor confirmed a transfer. It was paused, and the two were started with their data. They were proved, formed a second group, and a strong read missed the transfer.
Without their marks they waited for the survivor. This is not counted, because the runbook and the command have always forbidden that start. But rule 4 used to forgive it, and now does so only once the marks have expired.
The promises said only "a node that is alive", and now say what that means. They also repeat the runbook's rule against releasing a node that runs twice.

### What held

| attack, by reading | why it fails |
|---|---|
| A process runs on the folder without the mark, which goes stale | It draws an era of its own, and saves that or none for each replica before it promises anything. |
| A replica has caught up only in memory when it is killed | Its era is saved in the same frame as the entries that reach the bar. |
| A checkpoint or a copy is ahead of the saved log or term | The vote in the checkpoint's term counts as spent, and what is dropped was in conflict with a commit. |
| A leader vouches, and forgets the new incarnation in a proved restart | The entry's majority saved it before acknowledging. |
| A damaged replica is proved, or a sole survivor | The folder in quarantine withdraws the first at every start. The second saves no era. |
| A vouch, an erasure or a search goes by evidence from different moments | A vouch rests on one commit. An erasure needs the removal saved by every voter, and whoever loses that must recover. Each round of a search takes only its own "no copy". |
| Quick failover or a short lease answers wrongly | They move timers only. A lease is still a range in the log. |
| Frames overtake each other on a detour | A replica's messages are taken only from a believed boot, and in order. How a detour is chosen was not read. |

After the mend, real processes took 2,000 checked transfers and about as many reads a second for 100 s, in one run each on a busy shared VM: three replicas with `peak` and with `contended`, through 21 faults each, and five with `peak`, through 19.
A minority was down while the others' processes were killed: on a slow or hung disk, all together, or twice in a row. Or it came back on old folders within the boot, and all were killed again.
Every group was led again unaided. No request missed its deadline of 30 s, there was no violation, and every balance matched the journal.

### The tests that were changed

| change | verdict |
|---|---|
| Two sizes of `models/check` have `WORDS=2` | Stricter, by reading. Every run with one word is still among them. |
| The old-disk test of `cluster/faults.rs` is three | Stricter. The first is the old one. The second fails if the log is not compared with the mark, and the third if the file's time is not checked. |
| `Fleet::kill` removes the mark | As strict. The tests that use it still meet rule 4. |
| `chaos` keeps the mark when it kills one node | As strict in its checks, and harder on old disks. A good disk now recovers there only after a full disk, or when everything is killed. |
| A third of the seeds keep marks | As strict. A quarter of their crashes still lose the mark. No seed is expected to miss `mark-log` or `mark-time`, but stories do. |

This round found lost data, so another is due.

## Ninth round

A reviewer who did not write the code read [self-healing](self-healing.md), up to a9c4681, and the eighth round's mend. One way to lose a confirmed transfer was found within the promises. It is older than healing.

### A search, and disks that are lost in turn

1. A group moves from X, Y and Z to A, B and C, is whole, and confirms a transfer. X, Y and Z come back on old disks, which do not count, and search.
2. A loses its disk and tells them that it has no copy. They are paused, and A is refilled until `status --wait whole` passes. The same happens to B.
3. C loses its disk and says so too. A and B are down. The three old replicas elect a leader and fill C, and a strong read misses the transfer.

That was on real processes, in the one run that was made. At no moment had more than one of the group's disks been bad. The search took one round, and one more for each node in between,
because it assumed that a group never returns to a node that has had no copy. A refill is such a return, and `search.pml` had no lost disks.

**The mend** is the rule that a write-off and a start among five replicas already go by. An answer counts only if its round began after that life of the node was first heard, and a new life begins the search again.
No node forgets anything within a life, so all the answers were true at one moment. That also covers a group that moves, so the count of rounds is gone. A search with no node in between takes one poll longer.
`search.pml` fails with `FIRST_ANSWERS_COUNT`, and without lives. The test is `a_search_is_not_evaded_by_disks_that_are_lost_in_turn`. With the mend, the three old replicas of the run above went on waiting.

### The eighth round's limits on the operator

*Releasing a twin* was excluded before. The promises forbade releasing "a replica on an old disk", and the runbook said of a node that runs twice that each folder is one until the cluster is whole.

*Starting written-off data* was forbidden by the runbook, but the promises said only "alive", and the code forgave it. It cannot forgive a proved start. In one run A is down, and the processes of B and C are killed and restarted.
They are promised to serve. In the other, A has written them off in between, and is now cut off. B and C have the same disks, marks and messages in both.
That justifies the limit only for as long as a mark lasts. The eighth round's words were "if it will ever be started with its data", which was wider, and the promises now name the same boot and 500 s.
A later start recovers as it always did.

### What held

| attack | what happened |
|---|---|
| A healed group loses both wanted voters. Its stand-in is down, and the node that was gone returns with its stale disk and its mark | On real processes the write-off was refused until the stand-in was up, and lost nothing. So it was after a `replace` of a voter, and after a `drain` of the stand-in's node. |
| The node that was gone and one old disk agree on the members from before | By reading: the old disk must hear the third voter, which knows better. |
| A stand-in is on a node that the group once left, or that the file wants for a while | By reading: a search still asks nodes that are most of the voters. |
| A stand-in or a relieved voter is erased too soon | By reading: the first goes by the rule for any removal, and the second is wanted, so it keeps its files. |
| The first machine of a moved folder renews its mark by a short start | By reading: that is a node that has run twice, which is not to be released. |

After the mend, real processes took 2,000 checked transfers and as many reads a second for 120 s, in one run each on a shared VM with a load average of up to 160. A node went until its groups were healed, and another then went back to an old disk,
each third time with every process killed. The first returned on its own, an old or an empty disk, or was replaced and came back retired. Three replicas took `peak` through 9 such faults, and five took `contended` through 8.
Every group became whole unaided, there was no violation, and every balance matched the journal. Three replicas missed nothing, and their longest wait was 7 s. Five missed 22,194 deadlines of 10 s, and confirmed nothing for a while after each of the two kills of every process.
The code before the mend, in one run of 7 faults, also had a gap of over 10 s there, and missed 6,700. Why those restarts take so long was not found.

Not tried: parted files on real processes. Noticed and not counted: after a write-off a stand-in can be the only voter, and no search asks it. Those written off count until the group is whole, so that is beyond the limit on disks. It has [since been mended](bugs/sole-stand-in.md).

### The tests that were changed

| change | verdict |
|---|---|
| The simulator's check on words also takes a leap of the term for having acted | As strict, by reading. Only a write-off that acts makes that leap. To adopt a peer's in the same turn would excuse a false claim, as any change of role in that turn always did. |

This round found lost data, so another is due.

## Tenth round

A reviewer who did not write the code read 8812b62, with the ninth round's mend, and went through every place that combines several peers' answers. Two ways to lose a confirmed transfer were found, each in one run on real processes.
Both were in the operator's commands, which the simulator does not run. The first is within the limit on disks. The second is beyond it, but broke the promise that a write-off passes over no better copy.

### A wait for `whole` went by the log as it was before a healing

1. `status --wait whole` finds all well, except that B's disk is slow. It notes where the log ends, and waits for B to save that much.
2. C dies. S stands in, C returns, and S is removed. B has applied all that, and has not yet saved C's promotion.
3. The wait passes, since B has long saved what was noted. So S no longer counts. B is killed, and A and C confirm a transfer.
4. A and S come back on old disks while C is down. They agree with B, and a strong read misses the transfer.

With a wait that was begun after C's return, the same run lost nothing. The seventh round's mend noted the ends again for a new cluster file, which was then the only cause of a move.
**The mend** is to note them again after any survey that falls short. The test is `a_wait_for_whole_does_not_go_by_the_log_as_it_was_before_a_fault`. With the mend, A and S went on waiting for C.
A command that is itself paused speaks of the time before its pause, as one whose output is read late does.

### A stand-in that the chosen file never listed

1. C is gone. One of two parted files has retired the group's spares, so S stands in, which the other file has never listed for that group.
2. The files are mended to that other one, as the runbook allows. `status` no longer shows S.
3. A and B lose their disks, and C returns. The operator writes off A and B. C asks every node that its file lists, and takes over, although S is up and has every commit.

An ordinary move can do the same, but a stand-in stays for as long as C is away. **The mend** is in the command, since it alone asks every node. A survey now shows replicas wherever they are,
and no replica is given the word if it would overlook a better copy. That copy is given it instead. The test is `a_write_off_does_not_pass_over_a_stand_in_that_a_parted_file_chose`.

If S is down too, nobody can tell it from a node that never had the group, short of making every write-off wait for every node of the cluster. The promises and the runbook now say so.
With a file that was only outdated on C and with the operator, the command fetched the newer one, and nothing was lost.

### Where answers from different moments are combined

All of this is by reading.

| place | why it is safe |
|---|---|
| A recovery among three | If our disk is bad, it counts all the while, so the others are good. A replaced replica does not count, and can end its recovery on two disks that are old in turn. But it needs a second voter, which counts and so hears the good third, or is replaced too, and then both search. |
| A recovery among five, a search, a write-off | Each takes two answers from one life. A search may end long before the last voter reports, and the group move meanwhile. But a move takes a majority of the old voters, and those search anew if they go back to old disks. |
| A vouch | It is one commit, proposed after the start was known. Crash vectors void the acknowledgements of earlier starts. |
| A release | Its bar rests on the operator's word about our own disk. The reports only show that a majority once saved our incarnation, and one that loses that must recover. |
| Erasing a removed copy | Each voter had saved the removal when it reported. One that has lost it since counts as a bad disk, just as if that had happened after the erasure. |
| "Most voters want" and "the other voters list the spare" | They guard against a parted file, and a node's file only grows, unless it goes back with a disk that counts or is replaced by hand. The second fault above was that last case. |
| Healing's "the others are well" | Nothing rests on it. Each step is a commit, and the count of stand-ins comes from the leader's own log. |
| A majority of digests | Each is a fact about one index of one history, whenever it was said, and earlier terms do not count. The outvoted replica is dropped only after a vouch or its removal. |
| The end of a quarantine on a node that is not wanted | It goes by one report, which a stale voter can give. But only damaged files go, of a replica that was already dropped. |
| `whole` | It was not safe: see above. It now shows that each voter has saved all that came before the last survey that fell short. The commit of the last removal may be unsaved, but its entry came with the commit of the promotion, so a start waits for the new voter. |

After the mends, three replicas on six nodes took the ninth round's load and faults for 120 s, in one run on a busy shared VM: 2,000 checked transfers and as many reads a second, through 13 healings.
Every group became whole unaided, nothing was missed, there was no violation, and every balance matched the journal. The longest gap was 5.7 s. Five replicas were not run, and restart proofs were not attacked again.

### The tests that were changed

| change | verdict |
|---|---|
| `Scene::rejoin` answers twice | Weaker, since it allowed any start a second round. It now allows that only where the file does not want some voter. |
| `voters_that_may_all_have_been_replaced…` answers twice | As strict. It still shows that neither the voters nor a release are enough. |
| `FIRST_ANSWERS_COUNT` and `ANSWERS_NAME_NO_LIFE` for `ONE_ROUND_TOO_FEW` | Both are caught, and the model holds without them. But no case showed any longer that moves alone evade one round, so `models/check` has that again. |
| Healing seeds allow a twin on a spare only where each of its groups has slack | Justified, since a spare can become a voter at any moment, and then its twin counts. Other seeds draw what they did. |
| In the simulator a group with a stand-in is not whole | Justified, as is the paragraph on stand-ins in the promises. A, B and S on backups cannot be told from a healed group that has restarted while C is dead, which must serve. It is the old exception for a voter that missed a move, but it now arises with no operator's act. |

This round found lost data, so another is due.
