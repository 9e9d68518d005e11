# A burst of wide transfers locked its token out

**How it showed.** A job sent 500 transfers of 1,000 legs at once, and sent again what was refused. After the first second none was served for as long as it went on, and for about 20 s more. Wide reads did the same.

**The cause.** A request spent its share of the token's rate and then slept until its turn. If its patience ran out during the sleep it was refused, but the share stayed spent. Each round of refusals added more debt than time paid off.

**The fix.** A request spends only if its turn comes within its patience, and is then sure to be let through (`Allowance::take` in `crates/node/src/service/meters.rs`). So a token is never more than that patience and one request in debt.
The job now ends in four rounds.

**What it costs.** A request whose turn is known to be too late is refused at once, and not after the rest of its second.

**The test** is `a_request_that_is_refused_after_waiting_leaves_no_debt`, in the same file.
