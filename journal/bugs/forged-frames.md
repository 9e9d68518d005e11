# A payer's bytes passed for frames of the log

**How it showed.** A payer sent references that spelled an empty frame. The file that held them was recycled, and each node was killed after it
had renamed that file and before its first write. At the next start all three put their undamaged folders in quarantine.

**The cause.** Frames are stamped with a secret, and the only copy of the secret was the stamp of the file's first frame. When that frame was bad,
a start guessed the secret from the rest of the file, to tell damage from a torn write. A payer could supply the guess.

We found two more faults there. The guess failed when only the last frame was left, so damage to confirmed frames passed for a torn write.
And the checksum was a CRC, which is linear whatever it starts from. A torn frame passed for whole if the sector that it lost held multiples of the polynomial.

**The fix.** The secret is in the file's name, which is durable before anything is written. A start never takes it from the contents, and the
guessing is gone. A frame's checksum is XXH3, seeded with the stamp. Two files can now have one number, so a start
syncs the folder after it has removed a file without frames, and takes two with one number for damage.

No other file is searched for its framing. A run is reached from its manifest by pointers, and the frames of a copy are read in order by their lengths.
But what a copy has staged is not synced, and only a CRC vouched for it after a power cut. So a run's summary now also has an XXH3 of the whole file,
seeded with a secret of its book, and the receiver checks that too.

**The cost.** The names and checksums of the log's files change, a run's summary is 8 bytes longer, and a start syncs one folder more. Whoever can list the folder, or read an error
that names a file in the node's log, learns that file's secret.

**The tests** are `frames_that_a_caller_left_in_a_reused_file_count_for_nothing` and those that follow it, in `crates/store/tests/store/imitation.rs`.
