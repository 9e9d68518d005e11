# Checks that were loosened since 0.4.0

A second reader, who wrote none of these changes, judged each against the code of 0.6.0. A test may be looser only if it was wrong. Where the system was at fault, the strict form is back, as a `known_bug_` test if it fails.

A verdict rests on reading unless its reason gives a measurement. The reader went through every change to the oracles since 0.5.0, and every removed line in the tests' own files. Of the unit tests inside source files, only the names of those that went were checked.
[An earlier reading](changed-tests.md) covers older changes.

| change | verdict | reason |
|---|---|---|
| 59444b44: the oracle excuses an interval that misses true time while the cover holds it. | The system. Listed. | The excuse lasts only while the interval is carried on unchanged. The strict form is `known_bug_a_small_jump_of_the_counter…`, and [two runs look alike](stops-of-the-time.md#a-counters-small-jump-hides-in-slow-answers). |
| 0bd1aaa3, eeec9e27: a simulated operator settles the masters. | Gone. | No seed settles a master now. Seeds 476 and 3388 are pinned, and must pass unaided. |
| ca612022: packets from a stalled link are charged by eights. | The test was wrong. | A node reads 64 KiB at a time, so a read for each packet was a cost that it does not have. Bytes are still charged, and the ring's limit did not change. |
| 08e6cc05, 7ff3063c: starved payers need 90% in 11 seeds of 16, and the floor leaves out held reads. | The system. Listed. | The strict form, 90% in all 16, is `known_bug_starved_payers…`. The floor checks nothing only in a seed that this bug holds throughout. |
| 08e6cc05: a handover's story is judged over eight seeds. | The test was wrong. | Its one seed no longer met a queued request. Each of the eight keeps the limit, and one must meet it. |
| 4b0dd982: a damaged copy counts for what it had acknowledged. | The test was wrong. | The entry was on a quorum's disks when it was acknowledged. Only what that copy had saved counts. |
| 9306cf71: the oracle knows which rival entry a rolled-back disk has. | The test was wrong. | It compared an entry that the disk no longer held. Applying another than the committed one is still a violation. |
| 5c6902f1: even groups may erase a damaged replica at half the voters, and alarms for forks are off after a silent restore. | Not looser. | Both apply only to shapes that the commit added. Four voters must keep as many other copies as three, and six as five. A silent restore forks in truth, and the log's oracle stays on. |
| 769a0946: slow checkpoints are made quick before a second wait for calm. | The test was wrong. | It assumed that all faults had stopped. Only a lent lead is excused, and only once. |
| 5c1c7634: a test waits for a drain before all voters reboot. | The test was wrong. | It is about the clocks, and raced with a move. That stop is `known_bug_a_power_cut_during_a_move…`. |
| 67d135b8: steps wait until a counter's fault has ended. | The test was wrong. | It demanded that a node with a broken clock serve. `disturb` still freezes or jumps a counter beside a step. |
| 445eb51f: two stories first wait up to 15 s for rebooted masters. | **The system. Put back.** | The restart's story passes without the wait, which is removed. The pause's does not, since the masters took 13 s. It is now also `known_bug_payments_stop_for_over_ten_seconds…`. |
| 741ed7e1: a released old volume is cut off from its masters. | Not looser. | Masters had learned to refuse the easier case. The cut keeps the known bug in sight, and makes the passing test harder. |
| effbb090: a late note's test runs 6 seeds, and can pass with no late posting. | **A defect. Mended.** | The old test judged only the first of 40 seeds that had one. Today none of 40 has one, by a later rule, and under 0.4.0's rules 14 do, four of them among the six. Both are now asserted. |
| eba64c56: a test steps the sources where all masters lied. | **Loosened for no need. Put back.** | A step is absorbed by the masters, so the nodes' saved time went untested. Both forms now run, and pass. |
| 2caf3dab: a slip went from 0.7 to 0.4 ms. | Gone. | b4a144db put it back. The rule and its unit test have since been replaced. Steps of 0.4 and 0.7 ms have stories. |
| b1114c28: the test of a kill under a heavy load is satisfied by a pause. | **A defect. Mended.** | Both broke the 250 ms, on node 0 only: 381 ms paused and 304 killed. Each now has a test of its own. |
| 84d7a26e: `FORGETS_RESTARTS` was dropped from `restart.cases`. | The test was wrong. | With `TRUSTED` the model cannot miss that rule at any size. The masters whose ceiling is empty or at least the last time told are always a quorum. Following and restarting need a quorum of ceilings that are not empty, so one is high enough. The rule thus guards at most what the model leaves out, and no test shows that it is needed. |
| 7811c115: the audit repeats a refused write-off. | The test was wrong. | It made two changes at once, and one is refused by design. Only that refusal is repeated, twice at most. |
| f36037b6: the audit was run again at ordinary priority. | Not looser. | Seed and limits stayed. The first attempt's failures were [never traced](check-of-0.5.0.md#the-final-code), and the second does not explain them. |
| 141e23d6: the audit across regions lost `spread-to-stopped`. | **Loosened for no need. Put back.** | No other run has it across regions. With it, that run had no violation in 1,772,332 tries. |
| 62836752, 5e8e55f1: the meter's baseline rose by 1.2%, and then 2.4%. | The system, by choice. | They bought fewer stalls, and checks for overflow. The baseline is a record of cost, and each commit gives its price. |
| 0a21d223: ten heavy modules left the gate. | Not looser. | The full run's stage `sweeps` has all ten. |
| 5a4c2ffb: hubs' tests bound only the cluster's links, and only compare packets. | **Looser than needed. Bounds added.** | The grid's 29 links for each node cannot hold for a hub, by design. Now a hub has at most 48 among 600 nodes, and any other node one. The 1,200 packets were a guess that never passed. Nodes send 3,090, and the bound is 3,400. |
| df13b6d0: the answer to `LocalNow` is not checked for order. | **A gap. Closed.** | No client gets it, and it promises no order between regions. But it took the place of `Now` in the feed, and no seed sends it. `local_now.rs` checks it beside a wrong clock, and fails without the second clock. |
| fbc6746c: the oracle gained `Budget`, and `DebitPage`'s test went. | Stricter. | The type is gone. The store's model compares its successor with the plain sum. |
| Where sources part unseen, a leased read or `Now` binds only its own region. | The system. Listed. | P2 orders only what follows a confirmation, and that is never excused. The excuse is on only in new seeds and stories, and two `known_bug_` tests run without it. Older seeds still order everything. |
| The masters' oracle leaves out a reading that is cut off. | Not looser. | The ledger refuses by it. It counts as a refusal, and its interval is still checked. |
| A smear's wait may be 76 ms, where its first limit was 70. | Not looser than a release. | The test is new, and 0.5.0 misordered that story. The limit is now derived: two ways of 30 ms and two covers of 8. |
| A strong read at home may take 175% of a round trip, where its first limit was 125. | Not looser than a release. | The test is new. The wait for far regions makes 150 the least, and two round trips in turn would still fail it. |
| Under hidden steps a transfer may wait 110 ms, where 0.5.0 kept under 80. | **The system. Put back.** | It waits 108 ms among three regions, which is the price of ordering them by measurement. A `known_bug_` test in `series.rs` has the old bound. |
| `such_steps_keep_order_while_the_regions_do_not_hear_each_other` expected the second region to refuse. Nobody had listed this. | The system. Mended. | In 0.5.0 both served, and both do again. The second is slower while it is cut off, and the oracle now orders its readings too. |
| `restarting-together` is caught by a story, and not by the seeds. | The test was wrong. | That test looks only for a wrong order, and a region that is far off now counts as silent. So the mistake stops a region, and the story fails on that. |
| Four planted mistakes, three models, their unit tests and one proof by two runs were deleted. | Gone. | Their rules are gone. The stories stay, and each misses another planted mistake. |
| `cursors.rs` sets up one lane. | The test was wrong. | It imitates 0.3.0, which had no spare lanes. Its assertions are the same. |
| `rebuilding.rs` looks at the run that was begun, and not at the largest. Nobody had listed this. | The test was wrong. | The source may merge another as large. The begun file must still be there, and whole. |
| `masters_hosts.rs` also kills a node beside the frozen master. | Not looser. | The old shape is mended, and has its own test with the old limit. |
| Masters that all lie alike may be met by a refusal. | Stricter. | It was a known bug of order. It now has four sizes, and both sides must pay afterwards. |
| A hold for zero names its owner, a denied opening's stand-in denies it, `token revoke` takes the place of `cert renew`, and a split sink is refused. | The tests were wrong. | Each rested on a bug that was mended. The guard that `cert renew` reached has a test of its own. |
| Two tests of comparing loads in `health.rs` were deleted. | Gone. | So are the comparisons. |
| `a_step_just_as_a_region_sets_its_clocks…` asks a booking only of masters that were set before the step. | The test was wrong. | The others had passed by not being set yet. They must now be in doubt, and the oracle judges the other region's step. |
| A known bug of a region without its sources got other shapes, and another lost its call of `settle`. | Not looser. | The first has its old shape back, beside the mended ones. The half with `settle` is now a passing test. |
| Three tests of `missed_epochs.rs` and `resizing.rs` set their scene in another way. | Not looser. | The old ways now heal, or are refused. The assertions are the same. |
| A rejection's story uses the limit on wide draws, and a late copy's runs without `FreshCredit`. | Not looser. | The old rejection is gone, and the new one is asserted. The safeguard would keep the second story from its subject. |
| Three stories expected a region without a quorum to refuse, and now expect it to be slowed. | Stricter. | It must serve, and in order. Being slowed does not count as having recovered. The refusal keeps its story, with a longer cut. |
| The masters' oracle excuses a jumped clock for as long as its node is paused. | The test was wrong. | The excuse ends once the samples from before the jump are gone, and a paused node replaces none. |
| `a_bound_that_ages_too_slowly…` ages its naive bounds from before the outage. | The test was wrong. | Later agreements are already aged by the real rule. Its assertions are the same. |
| The test of a disk that another program fills no longer waits for a failed write. | The test was wrong. | The node may see the disk fill, and then no write fails. That form stays for all else that it asserted. A second takes the inodes, and must meet a failed write. |
| A flood of callers under a limit on data is a known bug at 448 MiB. | Stricter. | The passing test at the wider limit stays. |
| Beside a stopped group, other requests must be quick after 3 s, where the first limit was 2. | The system, by choice. | The tests are new, and check as many seconds as before. A read is now set aside only after 1.5 s, since doing so sooner made an overload collapse more often. |
| Where sources part unseen, the ledger's oracle excuses a read of settled balances as it does a leased read. | The test was wrong. | That read is a leased one, and the new excuse had left it out. Seeds 4200000369 and 4200000966 showed that. It still binds its own region, and no seed below 4,000,000,000 is judged otherwise. |
| An outside check of a power cut just after `--create` wipes a running cluster's disks to get new founders. | The test was wrong. | The masters remember those nodes, so `--create` is now refused and nothing is ever confirmed. With the masters' files wiped too, it passes. |
| `a_late_step_that_could_have_hidden…` settled the masters before it asked that they await nothing. | The system was at fault. | That left the check nearly empty, so it is put back. Two of its four stories meet it, and two are known bugs. All four still check the order. |
