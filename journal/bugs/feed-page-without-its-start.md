# The feed skipped thousands of confirmed transfers

**Who found it.** An independent test of the core, on real processes.

**How it showed.** Consumers were catching up through a follower. Its disk stalled for 0.57 s while the leader shut down and handed it the lead.
A consumer then lacked 512 to 3,584 events in a row, with no error, in 8 rounds of 17. `backup` reads the same feed.

**The cause.** A large page is read in steps, and each step moved the start of the job's own question. When the replica stopped serving midway, the question went to the group as it then stood, and the events so far were dropped.
A replica that is taking over keeps such a question and answers it as leader. The front took the page's tail for the page.

**The fix.** A job never changes its question, and keeps its progress beside it. Reads of balances already did. It costs nothing.

**The test** is `a_page_that_is_interrupted_by_a_handover_begins_where_it_was_asked_to` in `sim/tests/commit/feed_pages.rs`.
