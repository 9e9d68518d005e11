# Sums were not checked in the release build

**Who found it.** An outside check of 0.5.0 asked for it, after [two requests](wide-replacement.md) had ended nodes. No overflow was known.

**The risk.** A sum that wraps gives a wrong answer in silence. But a checked one that a logged entry reaches ends every replica for good. So the search came first.

**The search.** Clippy listed every unchecked sum and narrowing cast of `money`, `commit` and `store`, and those that take an amount, a caller's field or a narrow counter were read. Two tests then try extreme values with all checks on:

- `no_extreme_value_in_any_call_ends_a_node` draws 60,000 requests from the API's own description.
- `extreme_operations_and_reads_overflow_nothing…` plays the largest amounts through checkpoints, merges and restarts under the simulator's oracle. It passed 400 seeds, and keeps 12.

Data that 0.5.0 had written with such amounts was replayed with the checks on, and gave the same audit. None of this found an overflow: amounts are summed in 128 bits or wrap on purpose, and times saturate.

**The change.** Those three crates have overflow checks in the profiles `release` and `everyday`.

**The cost.** 2.3% more instructions for a transfer, by the meter: 37,921 against 37,075 without them. Its other counts are within 0.7% of the baseline.
