# A node that missed a `set` went by the old value

**Who found it.** An outside check of 0.5.0.

**How it showed.** A node that was down during `set heal_after_s` healed nothing until its second start, while `status` showed the new value. One that had a value with which it could not start exited for ever, even after that was set back.
The worst form was found while mending it. A node that had missed `set trust_disks=false`, as an old disk has, took the epoch from a peer and then trusted its disk all the same.

**The cause.** The lanes copied their settings at the start, before the node had heard from anyone.

| option | why not alone |
|---|---|
| Wait at the start until most nodes have confirmed the file | A lone survivor must start, and a restart beside a dead node has 2 s. |
| Ask briefly at the start | After a power cut nobody answers yet, and that is when `trust_disks` counts. |
| Follow the settings while running | A node cannot change its ports, or its protection against restores, while it runs. |

**The fix** is the last two together. The lanes get `commit_wait`, `heal_after_s` and `trust_disks` just before each new topology. That is no more than a restart with the new value, which may come at any time.
Before it starts, a node asks up to eight peers for a newer file, with the usual proof, and goes on at the first answer or after 300 ms. If the start then fails, it asks for 3 s, and starts again if that brings a newer file.

**The cost.** One connection to each of those peers. A start takes 300 ms longer if none answers and some hang.

**What is left.** A node that starts while it reaches no peer listens at its old address, and keeps its old `restores`, until its next start.

**The tests** are in `cli/tests/cluster/settings.rs`.
