# Write-offs that rest on no clock

**The problem.** When replicas are lost for good, only an operator can say so: `meridian release --write-off NODES`. Three [reviews](reviews-of-replication.md#fourth-round) in a row
lost confirmed transfers through that command, although the operator told the truth. The word was kept in memory and passed on to peers, and the named nodes had been filled again by the time
that it was used. Or the word was new, and the other nodes' answers were old. Each fault got a rule of its own. The last was a wait of 0.8 s by the machine's counter, in the daemon, which neither the models nor the seeds ran.

All had one cause. A write-off is safe if, *at one moment*, the named nodes have no copy and no other node has a better one. The operator speaks for the named nodes at one time,
the others speak for themselves at other times, and a group can move in between.

## The design

1. Each replica shows a number in its status, its *view*. It changes when the replica starts, leads, hears a leader or installs a copy. It also changes when a node answers its polls
   for the first time, or from a new *life*. A node's life ends when it restarts, erases its copy or finds it damaged, so within one life its copy can only get better.
2. The command reads the views, and sends each replica a word that names its own. A replica refuses a word for any other view, and drops one when its view ends.
3. A write-off begins a round of polls. Every node that may hold a copy, and is not named, must answer a poll of that round. A voter must answer with a sound copy.
4. The replica then decides once: it stops waiting, and takes over if half of the voters are lost and its log is the best. It says what it did, and forgets the word.

If the view has lasted, every node that was not named has answered once before the word and once after it, in the same life. So when the word was true, it had no more than it now reports.
This is the *double collect* by which shared-memory algorithms take a snapshot. The decision is the one that was right at that moment. To make it late is no worse than to have made it then
and been cut off since, which the rest of the protocol must survive anyway. A round that takes over 2 s is refused, but only so that the command gets an answer.

A release names a view too, and needs no round. It is no longer remembered either. It used to be, so that a damaged peer's next report could not raise the bar again. Now a bar only ever falls, since each that a replica is given is enough by itself.

Two survivors may be deciding at once, and a late append from a lost leader may improve one log after it was reported. So the polls of a write-off carry the end of the poller's log. A worse copy gives up its own takeover
before it answers, and a leader does not answer at all.

That deleted the list of losses in each replica and each report, the three rules on when to pass it on, the bit in an incarnation that said whether it began blank, the rule that ended a search, the counter in polls, and the daemon's wait.

## What else was weighed

| option | what became of it |
|---|---|
| Keep the word, or pass it on | It outlives its truth. `rejoin.pml` with `WORD_IS_PASSED_ON` or `WORD_OUTLIVES_VIEW` elects two leaders in one term. |
| Go by answers from before the word | The group may have moved from a named node to one that had already answered. `search.pml` finds it with `WORD_TAKES_NO_ROUND`. |
| One round that begins when the word arrives, for one incarnation | This was the plan, and it is what the wait of 0.8 s amounted to. But the word or the round may be slow, and the group then moves *to* a named node, and leaves the others to say truly that they have nothing. Only a time limit would stop that. `search.pml` finds it with `WORD_NAMES_NO_VIEW`. |
| Both rounds, without lives | The group passes through a node between its two answers. `search.pml` finds it with `ANSWERS_NAME_NO_LIFE`. |
| Write the word to the log | There is no leader to commit it. The takeover's removals were always in the log. |
| A node remembers for ever that it has erased a copy | Not built. A replaced node may come back on any disk, so the search could not rely on it. |

## The price

- **A survivor that was down must be told itself,** unless the others elect a leader, which then vouches for it. `cluster/write_off.rs` used to let such a survivor go on by its peer's word, and now repeats the command.
- **A write-off that only ends a recovery asks every node that ever had the group,** as a takeover always did. So a replica that has had no leader for 2 s shows all those that are silent, and the operator may have to name a node that was scrapped long ago.
- A command is refused if a node starts while it runs.

The word must be true at some moment between the command's reading of the views and its sending. A command that was suspended before it read them cannot be told from one that was typed later.

## How it was checked

The models came first, and [models/README.md](../models/README.md) has their sizes. In `rejoin.pml` the word, each of its polls and the decision are separate steps, and written-off nodes come back, are filled, and meet an old disk.
Neither model has the late append, so only a unit test guards the rule for two survivors. A move with an old disk, a lost node and words to *any* replica did not end (16 million states, no fault), so that size gives words only to recovering ones.

The simulator's operator reads a view and sends a word as the command does. In seeds the word may be late by up to 12 s or repeated, and its recipient may freeze, pause or hear late in the middle of the round.
With the check of views taken out, four stories in `membership` lose a commit: a round that is cut off, one that is frozen, a late word, and a word that is repeated after the refill.

Three and five replicas on real processes each took 2,000 checked transfers a second for 110 s, in one run each, on a busy shared VM. In turn a minority was erased while the rest restarted, and was written off or released,
or a majority was erased and written off. Each of the 17 commands worked at the first try, and the cluster was whole after each. All 220,000 transfers of each run were confirmed with no violation, and every balance matched the journal.

## Seed 36075

A replica said that it was released, and still waited for the same voter. By the trace and the code, it got a release and a write-off in one turn. The release did without a silent voter. The write-off named another, and was remembered,
and a replica that remembered one had to hear every wanted node, which included the silent voter. So the second word took back the first. No data was at risk. A refused word now leaves nothing behind.
The story is `a_refused_write_off_does_not_take_back_a_release`, which failed before.

## The three exceptions for replaced replicas

The promises once counted a replaced replica as a bad disk in three cases. [The first](bugs/missed-move.md) and [the third](bugs/wanted-again.md) are gone, and [the second](bugs/old-files-search.md) is narrower. A limit is allowed only where two runs look alike.

| case | its two runs |
|---|---|
| Another voter has missed the move | In [the reviews](reviews-of-replication.md#a-voter-that-missed-the-move). |
| It comes back with an old cluster file | In [crash vectors](crash-vectors.md#what-no-algorithm-can-tell). |
| The file wants the group on its node again | That had only a sentence, so here it is. |

A, B and C start from Monday's disks, with the newest file. On Tuesday the file moved the group from B and C to D and E, and on Wednesday it moved it back. D and E are silent.

1. In one run the three have been switched off since Monday. D and E were never started, and the change was undone for that reason. All three disks are good, and the group is just where it is wanted.
2. In the other the group went to A, D and E, and confirmed transfers there. It has not come back yet. A, B and C have been restored from Monday's backups, and D and E are cut off.

Every byte that the three can read or receive is the same. They must serve in the first run, or a group with every replica up and sound would wait for two machines that never existed. So they serve in the second too, and B and C must count.
The limit is wider than this pair in one way. A group that logged each epoch of the file as it arrived there could tell a disk from before Tuesday, and give D and E a few seconds to answer. That would make the loss rarer, but could not be promised, so it was not built.
