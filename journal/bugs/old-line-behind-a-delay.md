# A delay hid the old line from a restored leader

**How it showed.** A leader was put back by 3 s and heard no master, and the sources [stepped back by as much](second-entry-after-a-step.md). Its follower's frames took 3 s to reach it.
The follower then took its second entry in the place of a confirmed transfer.

**The cause.** The follower holds the leader's frames until the leader names one of its own. The leader names none whose old line is ahead of its clock. But by the time that they arrived, that line was no longer ahead.
So any delay hid a restore of its own length, and 100 ms more.

**The fix.** A frame tells the time on both its sender's lines, and no delay changes how far apart they are. If that is over 100 ms more than the receiver's own are, the frame counts as from the future, until the referees have borne the receiver out.
If its masters keep its clock right for 5 s and the referees still have not, its replicas recover. No model has this rule.

**What it costs.** The replicas of a node that has yet to hear of a step back take nothing from those that have. Its own frames were already refused.
On a slow link, a node that has rebooted since a small step back now needs its referees, as it did after a large one.

**The test** is `nor_if_the_followers_frames_take_as_long_as_was_undone` in `crates/sim/tests/membership/second_entries.rs`.
