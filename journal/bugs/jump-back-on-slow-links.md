# A counter that jumped back left its node deaf on slow links

**How it showed.** Under stock servers, with over 100 ms between simulated regions, a node's counter jumped back by an hour. Its replicas stayed in recovery, and would have for that hour. Beside a dead node their groups stopped.

**The cause.** There a late frame counts only once [the receiver's masters have answered a later question](second-entry-after-a-step.md). The lane noted its counter when the peer's word came, and waited for a question from after that reading.

**The fix.** A reading that is ahead of the counter is forgotten, so the peer's next word begins the wait anew.

**What it costs.** Nothing, since [the masters' last answer is forgotten too](check-before-a-jump-back.md).

**The test** is `a_node_whose_counter_has_jumped_back_hears_its_peers_again` in `crates/sim/tests/clocks/slow_links.rs`.
