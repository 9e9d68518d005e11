# `status` and the console said that all was well

**Who found it.** The authors, by following the manual, and two testers.

| how it showed | fix |
|---|---|
| Every region had lost the others' masters, so no node took a payment. `status` and `--wait led` exited with 0. | No shard counts as able to commit while no node serves. |
| The console said "All is well" beside a dead reference, a master without its source, a failing archive or an ignored cluster file. The last line of `status` left them out too. | Both name them. |
| Hosts had restored different times, and `status` blamed the network. | It fetches the file of a node whose digest differs, and says which fixed value does. |
| The reverse: a node's certificate expired, and it went on leading over its old links. `status` could not reach it, and called its shards stopped. | A group counts as led if a quorum of its voters follows a node that does not answer. |
| An authority was renewed with the same key, and the alert of its expiry stayed on. | The latest of the authorities that fit counts. |

**The cost.** While a browser looks, its node asks the masters and references twice a second.

**What is left.** A node learns only after about a minute that it has lost its archive, and is called whole until then.

**The tests** are in `cli/tests/cluster/misleading.rs`.
