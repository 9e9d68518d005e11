# A token that lost a race named too low an epoch

**Who found it.** Its author, by reading. It had been left open.

**How it showed.** Two `token add` ran at once. The loser's token named epoch 1 and was added in epoch 2. A node that had only epoch 1 gave it a final denial, where it should have sent the client to another node.

**The cause.** The command made the secret once, and put the same change on top of its rival's.

**The fix.** It makes a new secret for each epoch that it tries (`Canvass::publish_for`). It also names any token that the rival added, since it may have completed that change itself. It costs nothing.

**The test** is `a_token_names_its_own_epoch_when_another_change_comes_first`, in `crates/cli/tests/cluster/forged_files.rs`.
