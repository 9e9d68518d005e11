# A restart got round the meeting of a peer

**How it showed.** Under stock servers a machine was put back, and the sources stepped back by as much. Its process restarted while it was cut off. A peer that had [missed the step](peer-with-no-old-line.md) then got its vote, and a confirmed transfer was lost.

**The cause.** With no referee in reach the era fell into doubt, and a lane in doubt meets its peers at once. The peer's answer then lifted the doubt by its tally alone, although its counter showed the lost time.

**The fix.** A referee whose counter shows lost time does not vouch for a gap. And a lead that has not moved is renewed whatever time its referee tells, so that it does not expire while the two are in touch.

**What it costs.** If a peer's counter jumps forward during a node's pause or restart, and no other referee answers, that node waits for one, for every voter or for a release.

**What is left.** A peer whose answers have all taken over 250 ms for 500 s has no lead, and still vouches, as [any slow peer can](new-referees.md#what-is-left).

**The test** is `a_restart_out_of_reach_of_all_referees_hides_no_restore` in `sim/tests/membership/meetings.rs`. No model has this rule.
