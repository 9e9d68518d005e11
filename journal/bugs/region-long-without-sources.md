# Regions that were long without sources waited for one that was down

**Who found it.** The project itself, which listed it as a limit of 0.5.0.

**How it showed.** A region's sources came back after 100 s or more. Its masters gave no time until they had heard every other region.

**The cause.** A step can hide in so much drift, and order used to rest on knowing all steps. Now it rests on what the regions measure, and the wait only keeps a region from starting far from others that have gone on.

**The fix.** They wait only while the regions that they hear are no quorum. Otherwise no quorum of others can be going on without them.

**The test.** `regions_that_were_long_without_their_sources_go_on_if_they_are_a_quorum`.

**The cost.** None.

**What is left.** Fewer than a quorum still wait, such as the second of two regions. If some of the masters see a step that hides in the others' drift, their clocks differ and the time must be restarted. That takes every region, as after a power cut.
