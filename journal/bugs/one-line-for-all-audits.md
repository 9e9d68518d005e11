# An auditor's flood could hold up an operator's audit

**How it showed.** A ledger had 17,576 currencies, and an auditor kept thousands of strong audits of the totals under way. One more then waited 32 s in their line. [Since they are answered one at a time](totals-for-every-audit.md), a payer's or operator's stood in that same line.

**The cause.** There was one lock for all tokens.

**The fix.** Each token has its own (`crates/node/src/service/answering.rs`). The trial above was made with it: the 32 s were an auditor's, while an operator's audits took at most 0.22 s.

**What it costs.** Nothing.

**What is left.** Callers that share a token share its line.

**The test** is `an_answer_waits_only_for_those_of_its_own_token`, in `crates/node/src/service/answering.rs`.
