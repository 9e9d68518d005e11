# The bound of `clockbound` grew too slowly under slewing

**Who found it.** A reading of the daemon against ClockBound's format. It was not seen on a real clock.

**The cause.** Readers measure a bound's age with a clock that is slewed too. At a slew of s they count 1 − s of the time, while the error grows by s.

**The fix.** The published rate is divided by 1 − s. At the default, the part of the bound that allows for slewing is 13% larger.

**The test** is `the_bound_grows_as_fast_as_the_error_of_a_system_clock_that_is_slewed_back` in `timekeeper/src/clockbound.rs`.
