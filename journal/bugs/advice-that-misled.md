# Four messages of the commands misled

No node gave a wrong answer, but an operator who went by the first could have lost transfers.

| how it showed | the cause | the fix |
|---|---|---|
| `status` offered `release` for a disk that had been emptied. | It warned only of older copies. | It and `release` name emptied disks too. |
| `status` hid that no reference was active. | It gave only the first trouble, which was the groups'. | It gives both. |
| A refused change said that the cluster file was faulty. | The file that it would have made was checked like the one on disk. | The error says that the change would make it so. |
| `release` told of an audit after releasing no group, and of replacing a node that might be up. | The sentence was the same in every case. | The audit is named only after a group was released, and `replace` only for a node that is gone for good. |

**What it costs.** Nothing.

**The tests** are `no_release_is_advised_of_an_emptied_disk` in `fleet/tests/survey.rs` and `a_change_that_is_refused_is_not_blamed_on_the_file` in `cluster/tests/file.rs`. The second and fourth messages have none.
