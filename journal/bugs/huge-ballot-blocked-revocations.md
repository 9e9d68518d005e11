# A huge ballot blocked revocations for 35 minutes

**Who found it.** A review of the documents and the code.

**How it showed.** One call with an operator's token had the nodes promise the highest ballot that they take. Every change of the cluster file then failed, that token's revocation too.

**The cause.** The limit on ballots rises by 2³⁰ a second, and a command outbid by up to 2⁴¹. It also went higher still with each retry.

**The fix.** Above 2⁶³ a command outbids by a random amount of up to 2³⁰. It keeps its ballot until it is outbid or has proposed a change under it. Nodes are unchanged, so this works with those of 0.3.0.

**The test** is `the_highest_ballot_that_nodes_take_does_not_hold_off_a_revocation`.

**The cost.** Such a change waits for a second, plus what the hosts' dates differ by. Two commands that outbid one such ballot at once draw the same with a chance of 2⁻³⁰, where it was 2⁻⁴⁰.

A valid operator's token can still outbid each try as it comes, or revoke all the other tokens. An epoch made by hand ends either.
