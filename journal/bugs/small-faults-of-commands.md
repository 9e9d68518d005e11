# Four small faults of commands and documents

**Who found them.** Reviews of the code. The first three were then shown on real processes.

| how it showed | cause | fix | test |
|---|---|---|---|
| `token add` left an active token whose secret nobody had, if its output was full or `--out` was a folder. If the reader had gone, it even exited with 0. Such a token counts as another operator's, so the last usable one could be revoked. | The secret is given out after the change, and a broken pipe passed for success. | It revokes the token and fails. If that fails too, it says what to run. | `a_token_whose_secret_cannot_be_given_out_is_revoked` |
| A change without a majority reached no node, if all had been too slow for the command's first question. | Nodes that were silent then were offered nothing. | Every active node gets the offer. | `a_change_is_offered_to_nodes_that_were_too_slow_for_its_first_question` |
| `bench --workload contended-cards` missed 204 of 1,575 on a healthy cluster, and so had no p99. | It settles holds and transfers that may be declined, and counted each `UNKNOWN_HOLD` and `UNKNOWN_TRANSFER` as missed. | Those are checked, but are in no figure. Other invalid answers are still missed. | `bench_counts_no_miss_for_a_settlement_whose_original_was_declined` |
| `OVERFLOW` also comes for the sum of a wallet's holds and for a leg of −2⁶³. `LEGS_NEEDED` also comes if one credit was paid more than its share. | The answers are right, and the guide left these out. | The guide has them. | |

**The cost.** A change of the cluster file takes 1 s longer beside a node that is silent, and 10 s if all are.
