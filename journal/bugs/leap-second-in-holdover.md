# A clock in holdover was a second off after a leap second

**Who found it.** A reading of the clock against RFC 5905.

**How it showed.** In a test, the sources announced a leap second and fell silent before it. The clock went on serving the old line.

**The cause.** The leap indicator was ignored, and masters always sent none.

**The fix.** Once more sources than may lie have warned of a leap, the clock drops all that it knows at that moment. Masters pass the warning on.
An independent test found that a master then still answered from the old line until its clock next woke, which gave the nodes a new holdover. It now tells no time beyond the leap.

**The cost.** Each clock refuses for up to one round at that midnight, just before the pause that the step costs anyway.

**The tests** are `a_holdover_ends_at_a_leap_second_unless_only_liars_have_warned_of_it` and the one after it, in `clock/tests/clock/stock_servers.rs`.
