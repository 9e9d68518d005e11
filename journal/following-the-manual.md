# Following the manual

**The problem.** The rewrite for 0.5.0 took a third of the words out of the manual, and a step could have gone with them.
A reader who had not seen the code followed the guides on small clusters, with loopback addresses for hosts and few wallets. No answer was wrong.

## What stopped the reader

| where | what happened | the fix |
|---|---|---|
| `meridian-rebalance.service` | A host that was set up by `join` has no token, and ignores one in `secrets/`. The unit's command exited with 1 there. | The unit reads an environment file. The pages name that file, and those of the backup and the archive. |
| The runbook | It told the reader to add `--without-majority` to a change of tokens or settings. Those commands have no such flag. | It says which commands take it. |
| The runbook | Its first table sent every `status` that exits with 1 to "Shards have no leader". Groups that disagree exit with 1 too, and have leaders. | They have their own row. |
| The runbook | A write-off of the nodes that `status` named was refused, because it also waits for nodes that were retired earlier. | The page says that `status` does not list those. |
| The runbook | It did not say how a rehearsal differs. With `up`, `replace` takes no host, and a change went through with four of six nodes stopped. | Two sentences. |
| Certificates | "Copy the file" has no meaning on a host with a host file. | It says to invite the host again at each such step. |
| Restoring on real hosts | The page left out `--no-start`, the key and the cluster file's path. | They are given. |
| Sinks | After a restore, the error has no time to start from, although the page said so. | It says which time to take. |
| Finance | The examples' period ended in the future, which is refused. | They end at `now`. |

## What worked as written

- **Failures:** a dead node, a lost, hung or damaged disk, a cut link, a reported restore, a lying master, a step of an hour, a lost region, and the loss of three masters in four.
- **Repairs:** a forced rejoin, write-offs, groups that disagreed over three half-applied transfers, and cluster files that had parted.
- **Changes:** tokens, a lost operator's token, a lost `ca.key`, a new authority, new time keys, a rolling restart, adding, draining, replacing and moving nodes, a second region, and a new separate master.
- **The upgrade** from 0.4.0, of a local cluster and of three hosts.
- **The guides** to seals, totals, `dev`, webhooks, backups, metrics, payments, names and HTTP, the cookbook, and the first example of the Python client.

## What was not tried

There was no systemd, ssh, Helm, hypervisor, NTP server, S3, Kafka or Prometheus. `--ignore-mark` stood in for a reboot. The archive filled a folder and served an audit, but no outage of it was shown.
Nobody followed the runbook for a full disk, a node that runs twice, replicas that disagree, a broken rule, the rarer waits, `master --release`, `master --settle` or overload. The same goes for its repairs after an upgrade, and for parted files that had both added nodes.

## Messages that are still odd

- With nothing to do, `resume` and `release` say "no such replica" and "no such group", although none was named.
- A write-off prints "Freezing", which the manual keeps for wallets.
