# Constants that predate the cover

A clock's cover can be over 20 ms wide, and `STAMP_AHEAD_MAX` rose from 70 to 110 ms with no gate on the format. We read each place that might assume the old values. None was changed, and nothing here was run.

| place | why it holds |
|---|---|
| `commit_wait = "every-node"` adds 20 ms | It speaks of each clock's own interval, which is still at most 20 ms wide. Order rests on the gate, which uses the cover. |
| `left_line_at` in `past.rs` | A late answer from the old line can pass for a vote only across a step of under 80 ms. The clock gives no stamp in its pause of 400 ms, by when it is past the old line. |
| `has_sound_lease` allows 40 ms | It only keeps a lease from being due for renewal as it begins. Reads are made safe by the floor. |
| 0.3.0 takes a logged time less 520 ms as past | A new node logs at most 110 ms plus a lease ahead, and the longest lease is 350 ms. |
| 0.3.0 refuses a hasty stamp that is 70 ms ahead | The transfer is then stamped with a witness. |
| 0.3.0 outlasts support in 16 s, where 16.02 are now needed | It also waits for the holdover and the sources' parting, which are over 17 s together. |
