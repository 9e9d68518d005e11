# Clients hung, or gave up when they could have gone on

**Who found it.** Independent tests of the clients and of the archive, on real processes. The feed that outlived `close()` was seen once.

| how it showed | the cause | the fix | the test |
|---|---|---|---|
| From a parallel stream, or beside three feeds in `runAsync`, Java's calls never returned, although they had paid. | Every future was completed on the common pool, whose threads the callers held. | `Completions` has threads of its own, and starts another whenever all are in callers' code. | `aResultComesHoweverManyOfTheCallersStagesBlock` |
| Java reached no node with an IPv6 address. | Its target was no valid URI, and the client's thread swallowed the exception. | `URI` quotes the address. One that gRPC rejects fails the try with the reason. | `test_a_node_may_have_an_ipv6_address` |
| A Java feed ended 20 s after `close()`. | It waited twice for the client's thread, which had stopped. | Every such wait goes through `Links.await`, which closing ends. | `closingEndsAFeed` |
| After a firewall forgot its connections, Go could not pay for 20 s. | It greeted a silent node on the same connection, until gRPC's keepalive gave up. | A silent node gets a new connection. The old one lasts as long as its long reads. | `TestASilentConnectionIsReplacedWithoutWaitingForItsKeepalive` |
| Replacing a token ended the feeds of all four clients. | A denial in mid-answer was final. | Only the denial of a new call is. | `test_a_feed_is_denied_only_once_a_new_call_is`, `test_a_long_answer_outlasts_a_token_that_was_replaced` |
| All nodes were replaced under a Python client that had made no call. The workers that its process forked later could never pay. | It followed the nodes only from its first call. So did a Rust client that was made from a cluster file. | Both begin at once. An `AsyncClient` that had no loop then reads its file again when it gets one. | `test_a_client_asks_for_changes_of_the_nodes_before_its_first_call` and the two after it, and the same name in `crates/client/tests/sockets.rs` |
| With the archive away, an old statement, journal or audit with a timeout of 1 s had not ended after 15 s. | Each sign of life renewed the deadline, through four tries of 8 s. | A sign of life says whether the answer is `stalled`, and such a one renews nothing. | `test_a_long_answer_that_is_stalled_ends_by_its_deadline`, `a_long_answer_that_only_waits_for_a_shard_says_that_it_is_stalled` |

**Why a new field.** A client cannot ignore all empty parts, since the totals of a large ledger rightly take longer than its timeout. A node cannot leave them out, since it promises a part every second.
A node of 0.3.0 never sets the field, so a stalled answer from one still takes over half a minute to fail.

**What it costs,** reasoned and not measured. A long answer that gets no page for the caller's whole timeout now fails, where it might have succeeded later. Java has a thread for each of a caller's stages that blocks.
A list of every balance cannot be resumed, so replacing its token still ends it.
