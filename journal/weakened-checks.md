# Checks that were weakened

A fault test that is wrong must be replaced by one as strict, and someone who did not write the change checks that. This is that reading, for the changes since `b8292828` that had been listed as doubtful, and for the tests that the fixes of 0.4.0 changed.
Each test that is called restored or tightened was run. The other verdicts come from reading, unless they give figures. [Earlier](changed-tests.md) [readings](restore-tests.md) have the rest.

| check | verdict |
|---|---|
| **Bugs that had been relabelled** | |
| `a_reboot_beside_lost_disks…`, `a_peer_that_returns_during_a_restart…` | Both stops were asserted as wanted. **Restored** as known bugs. |
| The silent long answer, the clone of a reference, and six `limit_` tests | Known bugs again, with their scenes and assertions. |
| Four stories of restored hosts, enlarged to pass | Mended. They pass at their old sizes. |
| Restores that were retold with the host's signal | Looser. One known bug stands for all tellings with no signal. |
| **Scenes, seeds and limits** | |
| The seeds' limit on disks | Looser, and it **hid [a double payment](bugs/old-disks-beside-an-earlier-stand-in.md)**, which is mended unless the masters reboot. The seeds keep the limit. |
| `starved_payers_can_block…` | **Restored** as a known bug. Ten of seeds 1 to 48 serve under 90% of the reads, and the worst 33%. |
| `without_crash_vectors_a_learner…` | Its two stories passed with crash vectors, announcements or recovery off, since no learner stands. **Tightened:** they assert that, and that the removed voter does stand and get the vote. |
| `a_release_ends_the_wait_for_a_node…`, 5 s to 65 | **Restored** beside it: one missing node, 5 s, under both kinds of master. |
| Two scenes changed to two payers | **Restored** beside them, with one payer. All stories of `leaders.rs` also passed with one. |
| `full_batches.rs` | **Tightened** to 100 in each run and a mean of 400. They confirm 336 to 571, but once 194, so the old 200 would fail by chance. |
| Restarts in turn, the feed's cursor, three missing nodes, an empty disk, the power cut during a drain | Each old scene's fault has a test of its own. |
| `terms.rs`, 250 ms to 290; `waiting_for.contains(&0)` | As strict. Each only waits for its scene. The first passes at 250 again. |
| Porcupine's planted read; the exemption in the check of erasures; four tests that failed by chance | As strict. The real record must still be accepted, an exempt copy was judged when its book went, and no verdict changed. |
| A model of a write-off during a move | Looser. `generations.pml` has no change of members. Only stories and seeds do. |
| **Outside CI** | |
| Fifteen failing seeds | The two causes of the six unsafe ones are mended, each with a story. A seed's number guards nothing, since its story changes. |
| The oracle's excuse for unseen steps | Gone for order. It remains for the length of a pause. |
| Fifteen safeguards that 500 seeds need not miss | Each has a test that expects a failure without it. |
| The audit's episodes that judge waits; the simulated operator's help; `--trust-disks` in seeds; the scripts of old bugs | **Still weak.** CI plays none of the first, seeds cannot show a stop that the operator ends, no seed trusts disks, and the scripts are not in the repository. |
| **Since 0.3.0** | |
| `begin` in `unary.rs` | **Tightened.** It asks again only after what a stall can cause. It would also have hidden a refusal for want of memory. |
| `starved_nodes_far_apart…`, 2 s more | Looser by one handover, which is under way at the old limit. **Tightened:** a group whose first leader was the preferred one gets no more time for its leader. |
| `a_frozen_voter_that_restarts…` | The old test forbade a leader of the new generation too. **Tightened:** the lost may not even follow in the old one. |
| The audit's `withoutArchive` | It still wants every replica to vote, and the episode ends whole. Looser in that leaders need not go home. |
| The oracle's 40 ms more for stamps | It follows the bound of [the cover](cover.md), and only widens the time in which an `OVERFLOW` must be earned. |
| A stamp's lead, 40 ms to 43 | It is 41.6 ms with the cover. The old formula would now allow 80. |
| `history_lost_with_no_sign…` | A refusal is as safe as the other history. **Tightened** from any error at one instant to `Mixed` at each of 34. |
| The archive's tests | The test of unions is **restored**. A copy may take 20% of the stored bytes, where 10 had become 40. It takes 10 and 14. |
| `dropped-and-crash`, and the verdict of `chaos` | The first is back, and the second fails on missed requests. |
| Known bugs that pass, and tests that asserted a bug since mended | As strict: the first keep their scenes, and the others assert the new outcome exactly. The rows below are the exceptions. |
| `a_frozen_machine_and_one_that_missed_a_step…` | It lost its control, which needed a mended bug. Other stories still fail without the read's round. |
| `slow_disks_across_regions…` | It passes because it now resends a refusal, as a client does. A new story has the bug's cause. |
| `a_group_that_is_put_back_with_no_stall…` | It passes because its model gives a new sign. A test on real processes shows that nodes give it. |
| `a_series_that_misses_a_freeze…` | Its writer starts 21 s later. A sound time that no good audit follows is now refused, and the test asserts that too. |
| `put_back_an_idle_node` | Its disks are now short of room, since an idle group otherwise logs the time. That keeps its fault alive, but it is no longer told with ample room. |
| The cursors of `released.rs` | As strict. It compares positions and not texts, and also resumes from the old cursor. |
| A leader's wrong balance; `reads_that_wait_for_the_archive…`; the audit's `limited-debits` | Their first rewrites were looser. **Tightened** by their authors: a miscount stays a known bug, 1,024 reads must wait, and forbidden holds and refunds are tried under the token's own name too. |
| **Since `6cc6a07e`** | |
| The oracle's `kept_by_new_book` | As strict. It counts commits beyond the checkpoint only if both the disk's log and the replica's go on from there. A lost object no longer excuses a damaged replica, which is stricter. |
| `paid()` in the cluster's `archive.rs` | As strict. Its second payment puts the first in the archive, now that the last postings stay on the disk. |
| `archive_copies.rs`, and the simulator's stories of the archive | As strict. No replica gives itself up now, so they assert its source and that it keeps its vote. The scene of a silent voter went with that rule. |
| `archive.pml`, deleted | Its protocol is gone, but it also stood for the announcement before an unread copy, which remains. **Restored** as `archive_unread.pml`. |
| `archive_moves.pml`, `late.pml`, `left_behind.pml` | As strict, over more schedules. `late.pml` now also judges order after a step back is complete. |
| `a_refund_that_its_owners_and_its_originals…` | Its rewrite waited 30 s for 1, and did not assert that the refund was lost. **Restored** beside the new scenes, which also pass with 1 s. |
| `an_offset_ends_the_wait_after_two_clocks…`, a year to 23 hours | Looser, since no offset then ended a wait of over a day. **Restored** beside it, as `an_offset_ends_a_wait_of_a_year`. |
| `a_restore_counts_a_refund…`, the lost note, legs that cancel out, rebooted masters, limited rates, masters that are late to step | As strict or stricter. Each keeps its fault, and asserts at least the old outcome. |
| The backup's seeds, which compare instants without labels | Stricter. They excuse fewer pruned instants, and each restore must still match a real history with its labels. |
| `bench` counts no miss for a settlement of an unknown original | **Still weak.** It also excuses one that was sent after its original was confirmed, and `check` sees only a refusal. |
| The backup's seeds, which ignore the events' labels | As strict on all that a restore keeps. |
| `parted_over_a_new_node` | As strict. The new node now starts before the second epoch, which would be refused otherwise. |
| `a_transfer_posted_twice…` | It failed once, as parity caught the changed balance before the digests did. Taking either message was looser. **Restored:** the test now keeps the parity right. On a busy host its load can end before the change is made. |
| The oracle of the references, [after seed 341011664](bugs/line-behind-a-wide-interval.md) | Looser for one process: a reference whose counter drifted is still wrong while another rules out its line, as the promises allow one to be. Stricter in that it must come right by the next recovery. No master or node gains an excuse. |
| The audit's rule for "half applied" | It failed falsely on a journalled transfer that lacks legs, which the runbook calls half applied. It now takes that answer too, and still refuses it for a whole transfer. |
