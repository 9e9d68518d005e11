# A source's timestamps of zero were read as 2036

**Who found it.** An independent test against RFC 5905.

**How it showed.** The masters' source sent zeros for 5 s. The ledger served 2036, and then waited nine years for it.

**The cause.** NTP uses zero for an unknown time, and the client took it for the start of the next era.

**The fix.** An answer with a zero in either timestamp is dropped as implausible. It costs nothing. [Another entry](leap-of-years.md) has any other time far ahead.
The RFC's check that the reference time is not after the transmit time is left out, since masters name their time line in that field.

**The test** is `a_timestamp_of_zero_is_no_time` in `clock/tests/clock/stock_servers.rs`.
