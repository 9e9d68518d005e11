# Huge numbers on the command line ended in a panic

**How it showed.** `meridian now --timeout 500000000000y` panicked. About 1,800 runs with extreme values for the flags of 17 commands found four more: `bench --deadline`, `sim --groups`, `clock-bench --clients` and `--direct-peers`.

**The cause.** A time was added to the present without a check, a count was used to reserve memory, and one was added to the largest number.

**The fix.** A time to wait is at most 100 years (`crates/cli/src/common.rs`), and the two counts have a range. More is bad usage, with exit code 2. The sum saturates.

**What it costs.** Nothing.

**The test** is `a_number_too_large_to_act_on_is_bad_usage`, in `crates/cli/tests/cluster/bad_input.rs`.
