# The term of a forgotten takeover

**How it showed.** Seed 1875 of the simulator found two leaders of one term. The only survivor of a write-off elected itself and crashed. The lost nodes came back, and elected it again in the same term.

**The cause.** A takeover skips to a high term, and is then elected in the next. A sole survivor needs no vote, so it leads before that term is saved, and may send entries to a learner.
A second write-off skips again, and so does a replica that the log has made the only voter. An ordinary election among the old voters did not.

**The fix.** A replica that starts with a skipped term, of which its log has no entry yet, goes on to the next. Its recovery then spends its vote there.

**What it costs.** A replica that restarts while it is first being filled after a write-off may cause one election.

**The test** is `nor_does_an_ordinary_election_use_the_term_of_a_forgotten_takeover` in `sim/tests/membership/terms.rs`.
