# `up` founded an empty ledger in the folder of a killed restore

**Who found it.** An independent test of the operator's tools.

**How it showed.** `restore --dir D` was killed before it had read its first segment. `up --dir D` then exited with 0, and served a ledger with no wallets.

**The cause.** Only a node looked for the restore's marker, and only in its own data folder.

**The fix.** No local cluster is founded in a folder that has the marker. It costs nothing.

**The test** is `up_founds_no_cluster_in_the_folder_of_a_killed_restore`.
