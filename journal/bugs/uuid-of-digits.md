# A UUID of only digits was two ids

**Who found it.** A review of the commands' input.

**How it showed.** `transfer --id 12345678-1234-1234-1234-123456789012` was paid, and the same id without its hyphens was paid again.

**The cause.** A UUID without hyphens was refused, unless it was all digits. Then it was read as a decimal number.

**The fix.** No id is spelled in exactly 32 digits. The commands refuse that, and take and print a number of that length with a 0 in front. So every stored id stays reachable, and what is printed can be given back.

| option | why not |
|---|---|
| Read 32 digits as a UUID | A retry of a decimal id that 0.3.0 has paid would pay again. |
| Look up the other reading first | A lookup cannot see a first request that is still on its way. |

**The tests.** `a_uuid_of_only_digits_is_not_paid_again_without_its_hyphens` and `an_id_of_any_length_is_taken_back_as_it_is_printed`.

**Go's client** printed such an id without the 0, so a command refused what a log had. A tester saw that by reading. `ID.String` now adds it, as `TestAnIDOf32DigitsHasTheZeroThatCommandsWant` shows.
The other clients print no ids: Rust's and Python's are plain integers, and Java's is a UUID, which has its hyphens.

**The cost.** A script whose decimal ids have 32 digits must add the 0. One random id in four million has that length.
