# A cluster of processes on one host

`up`, `demo`, `chaos` and the tests all start, kill and restart real processes, many clusters at a time
on one host, and outside tools kill those processes too. These choices were argued, not measured.

- **Which processes are ours?** Pid files go stale after a kill or a reboot, and know nothing of a node
  that someone started by hand. So there are none: a process is ours if its command line names our
  cluster file, and it is signalled only while its start time is unchanged. That ties the tools to Linux.
- **Orphans.** Cleaning up in `Drop` does nothing when the parent is killed. The kernel's parent-death
  signal does, but it fires when the parent *thread* ends, and tests run on short-lived threads. One thread
  that never ends therefore starts every child.
- **Ports.** Binding port 0 and closing it is a race: while a node is down, an outgoing connection may
  take its port. Ports come from below the kernel's range, in blocks, each claimed by a socket on
  127.0.0.2 that the kernel releases however its holder dies.
- **Formatting.** `up` formats data folders only while it creates the cluster file, and gives the file its
  name last. An empty folder never causes formatting: that would turn a lost disk into a voter that has
  forgotten its promises.
- **A full disk.** A small file system needs root, so `chaos` lowers the node's file size limit instead.
  Its writes fail with EFBIG and not ENOSPC, and writes to the start of a file still succeed.
- **Staying inside the fault model.** If `chaos` could lose two disks or bend two clocks at once, a failure
  would prove nothing. `chaos/plan.rs` holds the rules, and each round ends only when the cluster is whole.
  The price is that faults of different rounds never overlap; the simulator covers that.

## What running it found
Doubling 3 nodes to 6 under 8,000 transfers/s (`add-node --count 3` during `bench --workload peak`) had one
second with a p99 of 401 ms, in both of two runs. The logs showed 2 of 12 handovers taking 430 ms and two
terms, where the rest took about 10 ms. Both were among the first. A lane's first message to a lane whose
boot it does not know is replaced by a greeting, and two new followers had never spoken, so the successor's
requests for votes were lost. Followers now greet their fellow voters beforehand. In two runs after that the
longest wait was 124 and 141 ms, against 490 and 489, on a machine so busy that its quiet seconds had p99s
of 17 to 120 ms; the p99 during growth still needs measuring on a quiet one.

The first form of that fix skipped only the replica's own id, and stopped two nodes: a node that is
re-admitted to a group can find its earlier id among the voters, and so greeted itself.

## Runs of `chaos`
On a development build and a busy machine, just before the commit "fleet: chaos erases the folders of
drained nodes", whose change they include:

| `meridian chaos` | faults | transfer lines | violations | missed | longest recovery |
|---|---|---|---|---|---|
| `--seconds 1140 --seed 10 --lanes 2 --shards 2000 --rate 2000 --wallets 20000` | 701 | 2,302,898 | 0 | 0 | 3.4 s |
| `--seconds 420 --seed 21 --lanes 1 --nodes 6 --regions 3 --wan-ms 60 --shards 24 --rate 100 --contended` | 286 | 46,191 | 0 | 1 | 3.7 s |

Three earlier runs, one of them 25 minutes into its 30, ended with no verdict when the machine's real
disk filled. `chaos` had kept the folder of every drained node, and two runs held 20 GB. Nodes
stopped and said that the disk was full, as they should.

## `up` returned too early after a lost disk

On 2 cores, a test that empties a node's folder and then runs `up`, `down` and `up` hung at the last step.
The first `up` had returned when the cluster served, which two nodes do alone, so `down` came before one
group had taken the emptied node back. Its other two replicas then waited for that node's word, as rule 4
says. On 32 cores the refill had always won the race. Worse, the failed `up` killed the cluster, so
`release` had nothing to talk to.

Now `up` waits until the cluster is whole if it started a node with an empty folder, and `up --detach`
leaves a held cluster running. Waiting after every restart would be simpler, but an ordinary restart
is safe to interrupt, and should not wait for a long catch-up. The test is unchanged.
