# New replicas took the disks' reserve

**Who found it.** An independent test of the operator's commands on small disks.

**How it showed.** Four nodes each had 10 MiB left for transfers. A `drain` was accepted, and every shard then refused payments as `DISK_FULL`. The stand-ins for one dead node did the same, with no command.
The same test found that a full voter which had missed 150 entries stopped strong reads beside a dead one. The documents allow 1,024.

**The cause.** Transfers stop at the *reserve*, but the room for new replicas was counted down to the *floor*, which is gigabytes lower.
And a leader had two limits for a voter that lags: 1,024 entries to count it, and 64 to send to it once it is full.

**The fix.** A disk now tells the engine only what is spare above its reserve (`Disk::spare_bytes`). Stand-ins, vacancies and the commands that move replicas all go by that. The leader has one limit, of 1,024.

A copy that has begun, or that repairs a voter, may still go down to the floor. To stop it would free nothing, and its group may need that replica to serve reads.

**The cost,** reasoned and not measured. Healing and moves are refused about 4 GB sooner, so a group can stay on two replicas until an operator adds room.
A full voter may be sent 16 times as many entries. If they do not fit, its process ends with 74.

**The tests** are `the_room_for_new_replicas_ends_where_transfers_stop` in the store, `a_drain_is_refused_if_its_replicas_fit_only_in_a_reserve` on real processes,
and the case of 800 transfers in `a_full_voter_beside_a_dead_one_loses_nothing_and_serves_once_it_has_room`.
