# One payer's flood had other payers refused

**Who found it.** A review of the code and the journal.

**How it showed.** While one token sent a node more transfers than it could commit, another token's single transfer was refused as `OVERLOADED`.

**The cause.** A lane's inbox and its admission did not know whose a request was. Each had one queue and one bound for all, and an overload emptied the whole queue.

**The fix.** A request carries its token as far as the front. Both queues are fair ones (`protocol/src/fair_queue.rs`), and a token may take only a multiple of the room that is left.
A token that has under half as many requests in the lane as another is spared the refusals of an overload (`front/admission/shares.rs`). With one token the rules are as before, but for the last 6% of a lane's room.
No frame changed: the windows already keep the excess at the fronts, and out of the leaders.

| option | why not |
|---|---|
| A fixed quota for each token | A cluster with one token would lose capacity. |
| Shed the token with the longest queue | Once the flood's queue is shed, the quiet token's is the longest. What is under way must count too. |
| Let each token start a few whatever the window says | A thousand tokens would bury a slow leader. |

**The tests** are `a_payers_flood_of_ordinary_transfers_does_not_overload_the_node_for_other_payers`, `a_token_that_asks_for_less_than_its_share_is_refused_nothing_beside_a_flood` and `one_tokens_flood_neither_keeps_out_another_nor_holds_it_up`.

**The cost.** Three look-ups in a small hash table for each request, and a submission for each token where unary calls shared one. That is reasoned, not measured.

**What is left.** A leader knows the tokens only of [draws and lookups](wide-captures.md). By reading, a leader that a flood through other nodes has put 400 ms behind is shed for every token of a node that sees none of that flood.
