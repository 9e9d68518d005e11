# Two timestamps could not survive a JSON parser

**Who found it.** An independent test of the commands.

**How it showed.** jq rounded the feed's `declined_ts`, and `--seen` took only the nanoseconds that jq rounds.

**The cause.** Neither had the form of a date, which every other timestamp has.

**The fix.** The feed adds `declined_time`, and `--seen` takes a date.

**The cost.** None.

**The test** is `the_time_of_a_decline_is_a_date_too…` in `cli/tests/cluster/truthful.rs`.
