# A long answer was silent while it waited for its timestamp

**How it showed.** The API promises a part at least once a second. An audit at a timestamp 1.9 s ahead sent its first part after 1.9 s. A strong audit of the totals behind another one's slow scan was silent for 2.5 s.

**The cause.** Every part carries the timestamp, so the parts without rows began only when that had been granted. Audits that share a scan gathered for up to 2 s before they asked for one.

**The fix.** The first such part is due half a second after the call began (`crates/node/src/service/long.rs`).
Audits gather for half a second at most (`totals.rs`). We did not send parts without a timestamp, since clients resume at the timestamp of the last part that they saw.
An answer that has no timestamp 0.9 s after its call began is refused as `UNAVAILABLE`, and the clients try again (`in_time`). If the caller named a time ahead, the node waits until half a second after that.

**What it costs.** Beside a scan that takes over half a second, further scans begin sooner than they did. So at most four of those may be under way, and other strong audits of the totals are refused as `UNAVAILABLE`.
A node that always takes over 0.9 s to get a timestamp gives no long answers. The wait for a turn under a limit on reads counts too, so such a refusal may come just before the one that would have named the limit.

**What is left, and why.** An answer at a timestamp that its caller has set 1 to 2 s ahead is silent until then. When a second is over and the timestamp is still ahead, the node has four choices, and each breaks a rule.

| it sends | which breaks |
|---|---|
| nothing | "A part comes at least once a second." |
| a part with that timestamp | "No reply names a timestamp that has not passed." We tried it, and [undid it](timestamp-named-too-soon.md). |
| a part with another timestamp, or none | "The timestamp is the same in every part." A client that resumes at it gets a wrong answer. |
| a refusal | "Up to 2 s ahead is waited for." A read that succeeds today would fail. |

We keep the first. The caller chose the time, and so knows how long the silence will be. A new field could let it ask for something else, but would mend nothing for the callers that there are.

**The tests** are `known_bug_a_long_answer_is_silent_until_a_timestamp_ahead_has_passed`, for what is left, and `an_audit_that_waits_for_another_ones_scan_shows_life`, in `crates/cli/tests/cluster/long_reads.rs`.
The refusal is in `a_long_answer_whose_timestamp_cannot_be_proved_past_is_refused_and_not_silent`.

**It is no longer listed as a bug, and the behaviour is the same.** The four rules cannot all hold, so the first was wrong. `docs/api.md` already said that parts begin once the timestamp has passed, and `ledger.proto` now says so too.
The test of the known bug asserted the opposite of `no_part_names_a_timestamp_that_has_not_passed`, and is gone.

**It is listed again in 0.4.0,** since a weaker promise is no fix. The new test asks only for some part before that time.
