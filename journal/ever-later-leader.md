# A leader whose frames are ever later keeps its groups

**This is open.** It has been seen only in the simulator. No answer is wrong.

**How it shows.** A node can pass only a few kilobytes a second, which is less than its heartbeats take, and its frames queue without limit. Its groups then serve nobody for 30 s and more.
At 16 kB a second, in a cluster of three, the two healthy nodes also refused transfers for a `slow_leader` for 30 s. The cause of that is not known.

**The cause**, from traces. The node finds itself sick and hands over, but its word to the heir has expired when it arrives, since no timeout stretches beyond a lag of 2 s.
Its old heartbeats still trickle in, so its followers never miss it. Stepping down would not help, as the queue holds many seconds of them.
A node beside busy loops is not like this: its turns become rare, it falls silent between them, and it loses its groups by election.

**What might mend it.** Followers could cease to count a leader's frames once its round trips are far longer than those to the other voters. That has not been tried, and it must not unseat leaders when all are overloaded alike.

**The test** is `known_bug_a_leader_whose_frames_are_ever_later_loses_its_group` in `crates/sim/tests/long_waits.rs`.
It tries 13 prices with 8 seeds each, since those that show it move with the size of the frames. Most runs do lose the lead within seconds, but in many the group is without a healthy leader again 7 to 21 s into the fault.
Seeds found it, in one of nine lasting starvations at 20 to 1,000 µs a byte. Until it is mended, those stop at 30 µs (`PER_BYTE_MAX` in `crates/sim/src/run/lasting.rs`). The storm's short ones have the whole range.
