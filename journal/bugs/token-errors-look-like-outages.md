# Trouble with a token looked like an outage

**Who found it.** An outside check of 0.5.0.

| how it showed | the cause | the fix |
|---|---|---|
| With a revoked token, `status` said that no shard could commit. | A node that denied it counted as silent. | `status` and every wait end as denied, unless more nodes answer than deny. |
| `status`, `changes` and `cert status` failed with only an auditor's token in the folder. | Every survey took the operator's. | Only a command that gives orders does. |
| Another cluster's token was refused for ever, as if a shard were down. | It named a later epoch, so the node took itself to be behind. | The node asks its peers. If most have no later epoch, it denies that token from then on. Meanwhile its refusal names the token. |

The peers are asked after the token was shown, and a secret is given out only once most nodes have saved it. So no valid token is denied.

**The tests.** `status_takes_an_auditors_token_and_tells_a_denial_from_an_outage`, and `another_clusters_token_is_denied_but_only_on_the_word_of_most_nodes`.

**The cost.** A stranger who shows such tokens can make a node ask its peers once a second.
