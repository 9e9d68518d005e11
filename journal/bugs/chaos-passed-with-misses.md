# `chaos` passed although requests were missed

**Who found it.** A review of the weakened checks.

**How it showed.** `chaos --seed 31` missed 442 requests, and exited with 0.

**The cause.** Its verdict asked only that no answer was wrong, and that every resend had one in the end.

**The fix.** A run fails if a request has no answer within 10 s, and names the round. The one cause that it accepts is a cold start of the references, in a round that struck more than one of them.

**The cost** is none. **The test** is in `fleet/src/chaos/misses.rs`.
