# A release let written-off nodes form a second group

**How it showed.** Two voters of three were written off, and the third went on. The two were started with their data while it was cut off. They waited for it, `status` suggested `meridian release`, and after that they elected a leader of their own.

**The cause.** A release says that a replica's own disk is good, which was true. It was also taken to say that the silent nodes had not gone on alone, which the operator was never asked.

**The fix.** A release takes the place of a start's proof, and not of its [backers](written-off-restart.md). Unless a majority backs the replica, it is refused while a node that may have a copy is silent.
If every voter has reported, those are the members and the nodes that the group has ever left, which the members now record. Otherwise it is any node that the search asks.
The way out is `release --write-off` of the silent nodes, by which the operator says that they are switched off or empty. With most voters left, that removes nobody and gives up nothing. A refused release prints that command.

If the node that is written off had in fact gone on alone, what only it had confirmed is lost, as after any write-off. Its own log says that the others count for nothing, so it could lead alone when it is started.
It does not, since it takes no answer from a replica that it has written off and that has gone on since. It waits until its folder is emptied. [That had gaps](written-off-in-turn.md).

**What it costs.** After a power cut, a group whose third voter does not return needs `release --write-off`, where `release` used to do. That takes 10 s, and must name every silent node, retired ones too.
To the two that are up, that run looks just like the one above. A plain release is still enough beside a voter that ran on, beside one that is up with an empty disk, and for a missing spare that has never had a copy.
A replica refuses a release for up to about 4 s after its start, so the command tries again for 6 s.

**The tests** are `a_release_does_not_let_the_written_off_form_a_second_group` and `a_survivor_that_is_written_off_in_turn_does_not_go_on_when_it_is_started` in `crates/sim/tests/membership/written_off.rs`.
`crates/cli/tests/cluster/searching.rs` plays the power cuts. `models/takeover.pml` fails with `RELEASE_NEEDS_NO_BACKER`.
