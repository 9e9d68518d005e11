# Held frames had no limit but one for each peer

**How it showed.** By reading. A lane [holds a late frame](two-futures-of-a-term.md#the-fix) for up to 10 s, and up to 32 MiB of them for each peer. All its peers' frames are late if its own clock is ahead, and with 600 nodes that allows 19 GiB.

**The cause.** The limit was for one slow link. It also counted bytes on the wire, and a message is far larger once it is unpacked.

**The fix.** A lane holds 128 MiB at most, counted as unpacked. What comes beyond that is lost, and is sent again.

**The test** is `late_frames_from_many_peers_share_one_limit` in `engine/src/lane/links/presence.rs`.
