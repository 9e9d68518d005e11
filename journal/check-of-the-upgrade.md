# An independent test of the upgrade, even voters and the fence

All runs used real processes on loopback, on four cores of a busy machine, with development builds from about when the new clock was merged. So no wait below is a measurement.
Most scenes ran once. The load was 500 transfers a second from `bench`, or about 100 from a separate recorder that compares every answer with the closing statements.
Power cuts dropped unsynced writes, and gave each host a new boot id.

## What held
No run gave a wrong answer, or lost a transfer other than two that a write-off had said it might lose.

- **Upgrades of local clusters,** five runs: from 0.4.0 after a kill, with three regions, and after a write-off; and from 0.3.0 after a write-off. Each had open holds, a running backup and a feed, and `migrate` was killed 4 to 13 times.
  `check` found no violation, resends got their first outcomes, and journal cursors resumed. Backups verified, and a restore had the fingerprint of the live cluster at the same time. The longest gaps were 4 to 10 s.
- **Upgrades with a folder for each host:** with a node that migrated later, with three regions, and from three chronyd servers by the edit that `upgrade check` prints.
- **An old cluster file on every host,** put back while running or while off, from before or after the migration. A revoked token stayed refused. A file from before the migration stops a start until `migrate` is run again, as the error says.
- **Four voters, and six** (in three regions, with four masters in each). A power cut that killed one machine ended in 12 to 14 s with no operator, also beside an old disk. So did one during a `replace`, and one some seconds after stand-ins were due (in one region).
- **Write-offs** of two nodes of four and of three of five, with masters inside the nodes, by the runbook's steps.
- **Two voters of three that were paused and written off** woke out of the survivor's reach, and answered nothing. That also held after all masters had restarted.

## What failed
1. **`init` promised too much.** With six replicas and three masters a region, it said that a power cut which kills a machine needs no operator. All regions then waited for that machine. `init` now names the regions that lack masters, and that was checked again.
2. **A stop that 0.4.0 did not have.** With `--trust-disks` and three chronyd servers, 0.4.0 paid again 4 s after a power cut that killed a node and a server. With three masters, this release still waited after 60 s. On simulated references 0.4.0 waited too. It is a known issue.
3. **Commands of 0.4.0 cannot read a migrated cluster file** that lists references. The changelog now says so. With a copy of the old file they work, except that `clock` hears no master and `status` wrongly says that no reference is active.
4. **`init` refuses a list of just four nodes** until `--liars 1` is given.
5. **`status`, `replace` and `up` stalled for 25 to 100 s** on the busy machine, 0.4.0's `up` too. Two were seen blocked in reading another process's memory, as a read of `/proc/PID/cmdline` does. That is [mended](bugs/status-waits-for-a-stranger.md).

Also seen:
- Four voters waited after a power cut that killed one machine and emptied another. The masters' rule for that has changed since.
- Once, beside three paused nodes, `move-masters --without-majority` said that a master had nowhere to go, 3 s after the last successor was started. It was not repeated in that run, and the cause was not found. With dead nodes it worked.
- Upgrading a 0.3.0 cluster that has had a write-off begins a new backup series, which copies the whole ledger again.

## Changed fault tests
These are not as strict as before:
- `a_starved_client_recovers…` passed, and is now expected to fail.
- Two stories in `false_alarms.rs` wait up to 15 s for rebooted masters before their limits begin.
- `a_late_note_counts_once_although…` runs 6 seeds, where it searched 40, and no longer demands a late posting. It can pass without meeting its subject.
- For even groups only, the oracle lets a damaged replica be erased once half of the voters have its commits. Its comment speaks of a dead voter, but the code does not require one. The alarms for forks are off for a whole seed that has a restore with no signal.
- The stories of a released old volume now cut the node off from its masters, so they test the open rest. That a refusal follows otherwise has its own test.

These are as strict: the other changed stories of write-offs and old hosts, `a_vote_for_a_removed_voter…` (its planted mistake is still demanded), `a_now_that_sleeps_at_the_gate…`, the three corrected scenes of torn, reused and rotten logs, the gap in a backup, the rotated token, and the limits on draws.
The replacements for lost holds were compared by their assertions only, and those for old backup series by their names only. The replacements of the rolling upgrade's tests were not read. None of these tests was run.

## Not checked
High rates or large ledgers, the archive, S3, release 0.1.0, the Go, Java and Python libraries, restores of memory, delay between regions with six voters, and any change to the clock after those builds.
