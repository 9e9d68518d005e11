# A restart beside a hung disk gave up its proof

**How it showed.** One voter's disk hung, and another's process was restarted. Its masters did not answer in its first second. The group then had no leader until the disk returned, although the clock had long been right.

**The cause.** A node can judge its [mark](../restart-proofs.md) only once it has the time. A replica that has heard every voter before then does without the proof, in a new incarnation, which every voter must save.
The hung node had answered the first poll, which needed nothing saved. It could answer no other.

**The fix.** While most voters report that they have rejoined, reports do not make a replica give up a proof that is yet to be judged. If their disks work, they elect a leader that vouches for it, as before.
If not, it waits for its clock.

**What it costs.** A replica whose node has no time yet is no voter until a leader vouches for it, or most of the others recover too.

**The test** is `a_start_whose_clock_is_late_keeps_its_proof_beside_a_hung_disk` in `crates/sim/tests/membership/marks.rs`.
