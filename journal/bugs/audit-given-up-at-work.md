# Clients gave up an audit that was at work

**Who found it.** The authors, by reading.

**How it showed.** Four tries of an audit were refused, as during an election. The fifth sent signs of work, and all five clients cancelled it after 10 s all the same.

**The cause.** A part without rows earned time only before the fourth failure, so that an answer which always broke would end. Tries that had never begun counted too.

**The fix.** Only tries that have shown work count. It costs nothing.

**The test** is `test_a_long_audit_is_waited_for_although_its_first_tries_were_refused`, in the conformance suite.
