# A short change could make a cluster file of any length

**How it showed.** A change added a node with a name of 100,000 letters, and pinned a group to it 1,000 times. It was about 140 KB long, and was taken to make a file of 100 MB. One that fits a message could ask for about 100 GB, which a node would have allocated in order to vote.
A milder one was accepted, although the file that it made was longer than a message. Once decided, it could not have been passed on, or changed again. It takes an operator's token, and the commands send nothing like it.

**The cause.** A change pins to a node by its number, and the file by its name. Only the length of the caller's text was bounded.

**The fix.** A node accepts a change only if that and the file which it makes, both as the node spells them, fit one message with 64 KiB to spare. So the change can also be returned, and sent again with its base. The names in the pins are counted against the same limit as they are copied.

**What it costs.** A vote spells the file once more. A file of nearly 4 MiB takes no more changes, as one of over 4 MiB never could.

**What is left.** An operator who means harm can still fill the file, by changes or by offering one, and so block later changes. That token can also write off every node.

**The tests** are `pins_do_not_multiply_a_long_name_without_bound` and `a_change_that_could_not_be_passed_on_is_not_accepted`, in `crates/cluster/tests/file.rs`.
