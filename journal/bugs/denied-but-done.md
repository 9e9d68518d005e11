# A client said "denied" of something that had happened

**Who found it.** An independent test of the clients, on real processes. Reading the code for the same mistake found the last two rows.

| how it showed | the cause |
|---|---|
| A token was revoked just after the clocks began to refuse. The Rust client, and so `import`, called hundreds of paid transfers denied. | It only counted an item's open tries. The stream's denial took one off for each try that was still in the link's queue, even one that had been answered as unknown, or had been refused and so taken off already. |
| A registrar's client sent a transfer while its closure of a wallet was under way. The closure was called denied, and had happened. | The node ended the stream at the forbidden transfer, without answering what it had taken. All four clients took a stream's denial as the node's word on every item. |
| A hold with no expiry ended its stream, and its neighbours got no answer. | A missing field counted as a fault of the whole batch. |
| A batch that was torn, too large or too crowded ended its stream while earlier transfers were under way. | The node returned at the first error. |
| An opening of over 131,072 wallets was called denied if its token ended after the first call. | Only a refusal of a later call was turned into "unknown". |

**The fix in the node.** `Exchange` has one way to end: it stops reading, answers all that it took, and then gives its status. A transfer's right is checked for each item, as an operation's always was, and fails as `NOT_PERMITTED`.
A missing or meaningless field is the new `Invalid.kind` `MALFORMED`. Single calls have that in their trailer too, so a bad partition of the feed is now invalid, where clients retried it and called it refused.

**The fix in the clients.** The Rust client keeps the numbers of an item's unanswered tries (`pipeline/dispatch/doubt.rs`), so only the first word on a try counts. The other three already did.
In all four, `UNAUTHENTICATED` rules out a stream's unanswered tries, and `PERMISSION_DENIED` only its plain transfers. Only a node of 0.3.0 sends the latter, and it has then taken none of those. Operations and reads are sent again.

We did not make every end of a stream unknown. A caller whose token has expired would then hear "unknown" and not "denied".

**The tests.** `clients/conformance/test_no_effect.py` runs all four clients against a scripted node, which also acts as one of 0.3.0.
For the node: `a_transfer_beyond_the_role_of_its_token_fails_alone` and `a_stream_that_a_bad_batch_ends_first_answers_all_that_it_took` in `crates/cli/tests/cluster/exchange.rs`, and `an_item_with_a_missing_or_meaningless_field_fails_alone` in `crates/api/tests/wire.rs`.

**What it costs,** reasoned and not measured: about 30 bytes for each item in the Rust client, and one more pass over a batch's counts in the node.
A program that uses gRPC directly finds a forbidden transfer in `failed`, and no longer in the stream's status.
