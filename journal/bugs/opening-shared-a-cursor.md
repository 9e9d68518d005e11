# An opening and a decline could share a cursor

**Found by** reading, when the feed was built.

**How it showed.** A consumer that resumed from an opening missed a decline of release 0.1.0 in the same nanosecond, if that had the id 0 and the opening's first wallet for its owner.

**The cause.** That identity is also the opening's position.

**The fix.** Such an opening goes after the decline, under the highest id.

**The cost.** A page that starts at an opening's timestamp reads that timestamp's decisions once more.

**The test** is `a_decline_of_release_0_1_0_at_an_openings_position_has_a_cursor_of_its_own`.
