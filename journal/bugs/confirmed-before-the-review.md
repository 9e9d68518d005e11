# A transfer with a lost leg was called confirmed until the review reached it

**Who found it.** It was left open by [the repairs of old data](../repairs-of-old-data.md).

**How it showed.** Release 0.3.0 loses a payer's leg in a write-off. After the upgrade the payer's group is down or slow, and the owner answers a resend or lookup with "confirmed".

**The cause.** Only the review marks such a transfer, and the owner cannot know that a peer has yet to ask.

**The fix.** The cluster file names the groups that have had a write-off. A transfer from before the repairs began, with a leg in one of those, is treated as marked: each request asks its groups whether they have their legs. Followers leave it to the leader.
To answer `unknown` until every review has ended would need a new record and a question to each peer, and would hold up the whole transfers too.

**The test** is `a_transfer_whose_leg_an_old_release_lost_is_not_called_confirmed_before_the_review`, which failed before.

**The cost.** Such a lookup or resend takes a round trip to that group and an entry of its log, also after the review, and waits while it is down. Only clusters from before 0.5.0 that have had a write-off pay it.
