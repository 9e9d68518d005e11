# A long answer was silent while it waited for its timestamp

**How it showed.** The API promises a part at least once a second. An audit at a timestamp 1.9 s ahead sent its first part after 1.9 s. A strong audit of the totals behind another one's slow scan was silent for 2.5 s.

**The cause.** Every part carries the timestamp, so the parts without rows began only when that had been granted. Audits that share a scan gathered for up to 2 s before they asked for one.

**The fix.** The first such part is due half a second after the call began (`crates/node/src/service/long.rs`).
Audits gather for half a second at most (`totals.rs`). We did not send parts without a timestamp, since clients resume at the timestamp of the last part that they saw.

**What it costs.** Beside a scan that takes over half a second, further scans begin sooner than they did. So at most four of those may be under way, and other strong audits of the totals are refused as `UNAVAILABLE`.

**What is left.** An answer is still silent until its timestamp has been granted. We sent parts meanwhile if the caller had named it, but [that was worse](timestamp-named-too-soon.md), and is undone.

**The tests** are `known_bug_a_long_answer_shows_life_while_it_waits_for_its_timestamp`, for what is left, and `an_audit_that_waits_for_another_ones_scan_shows_life`, in `crates/cli/tests/cluster/long_reads.rs`.
