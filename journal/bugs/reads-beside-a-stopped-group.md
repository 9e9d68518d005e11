# Three reads waited for a stopped group that they did not need

**Who found it.** An outside check of 0.5.0.

| how it showed | the cause | the fix |
|---|---|---|
| A payee with an undecided credit could be paid by its number, but not by its name. | `Resolve` picked its snapshot by a strong read of the balance, and the leader held the name behind the claim. | It picks an unblocked one, and a name waits for no claim. Only an absence takes a strong read. |
| A statement with `until=unblocked` waited. | It picked its snapshot without naming its wallet. | One function picks every snapshot, as a read of the same wallets would (`node/src/service/snapshot.rs`). |
| `--stale 1h` was refused where `--stale 10s` was answered. | The wallet was younger than an hour, so the read went to the present. | The replica names the opening, and the read goes there. |

To halve the age until the wallet exists needs no new answer. But it misses a wallet that was opened shortly before a long outage.

**The tests.** `a_wallets_name_and_its_unblocked_statement_wait_for_no_undecided_transfer`, `a_stale_read_that_allows_more_than_its_wallets_age_is_served_by_a_stopped_group`, and `a_payee_with_an_undecided_credit_has_its_name_and_its_unblocked_statement`.

**The cost.** A name that does not exist takes one more read. Frames have a new mode of reading.
