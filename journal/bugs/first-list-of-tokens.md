# The first `token add` could revive a replaced token

**Who found it.** An independent test of the operator's tools.

**How it showed.** A cluster from 0.1.0 had replaced its payer's token by rewriting the nodes' files. An operator whose folder had the older one added an unrelated token. The old token then paid again, and the real one was denied.

**The cause.** Such a cluster's file lists no tokens. Its first change lists the three in the operator's folder, and nobody compared those with the nodes' own.

**The fix.** A node votes for a first list only if that has each token which it accepts now. The command then names the file that differs. It costs nothing.

**The test** is `a_cluster_file_that_lists_no_tokens_goes_by_the_three_files_until_its_first_change`, in `crates/cli/tests/cluster/tokens.rs`.
