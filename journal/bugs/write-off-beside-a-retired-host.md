# A write-off that had worked was reported as failed

**How it showed.** Two of three nodes were destroyed, and a retired host was up beside the third. `meridian release --write-off` let the third take over, and then failed. Every further try failed too, since nothing was left to write off.

**The cause.** One machine alone cannot tell the time, so its replica is elected and does not serve. The command takes that for success if only one machine is up. It counted the retired host as a second, although that is no support for a clock.

**The fix.** It counts only active nodes (`is_led` in `cli/src/operate/release.rs`). That costs nothing.

**Test.** `a_write_off_on_a_retired_host_does_not_pass_over_its_successor` in `crates/cli/tests/cluster/old_files.rs`.
