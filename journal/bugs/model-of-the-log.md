# The simulator's model followed the wrong log after a crash

**How it showed.** Seeds 7065634, 7076949 and 7081656 failed at `a56edbc`, and blamed the store for an append or a start that was right.

**The cause.** The simulator runs the real store beside a simple model. After a crash, any prefix of the writes that were not yet reported may have survived, so the model takes the
first prefix that matches what the store found. For a group whose files had ever rotted, that match was too loose. It compared terms and no indexes, and any damage, even of the book alone,
excused any entries. The model then went on with another log than the store. The same looseness would have hidden real faults in the logs of damaged replicas.

**The fix.** `difference` in `crates/sim/src/disk/real/restart.rs` compares indexes too, and damage excuses only a log that has come back empty. The product did not change.

**The tests** are `the_model_follows_a_log_that_has_moved_on_and_kept_its_length` and `the_model_follows_the_log_of_a_replica_whose_book_is_damaged`, in that file.
