# `migrate --dir` locked itself out

**Who found it.** A tester of the upgrade from 0.5.0.

**How it showed.** On a local cluster made with `--masters 0`, it always failed, and blamed another process.

**The cause.** It listed the nodes and the masters. A master inside a node has that node's name, so the folder was locked twice. No release before 0.5.0 had such masters.

**The fix.** It lists only the nodes.

**The test** is `a_local_cluster_whose_nodes_run_its_masters_is_migrated`.
