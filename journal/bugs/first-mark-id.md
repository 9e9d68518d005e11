# A peer's reboot went unnoticed if its earlier mark id was unknown

**How it showed.** A node had [met a peer](peer-with-no-old-line.md), but a cut one way had kept its greeting from being answered. The peer rebooted on a lower line, and the node was put back by as much. It gave that peer its vote, and a confirmed transfer was lost.

**The cause.** A lane met a peer anew only if its mark id differed from the last one. Here there was none.

**The fix.** With no id to compare, the referees must have answered a question from after that boot of the peer was first heard.

**What it costs.** Usually nothing, since the meeting began with that boot's first frame.

**The test** is `nor_does_a_rebooted_peer_whose_earlier_mark_it_never_knew` in `sim/tests/membership/meetings.rs`.
