# One flipped bit in a reference's file stopped time for good

## How it showed
One bit flipped in the ceiling in one reference's file. All three ceilings rose by 127 years. The next cold start began above them, at a time that NTP cannot carry,
and nothing was confirmed again.

## The cause
The file had no checksum, and a digit with a flipped bit is often another digit. References take up any higher ceiling that they hear of, as they must, since one may have lost its file.

## The fix
The file has a checksum of all that is believed in it. A file that fails it counts as lost, with a warning. The names of the host and the boot are left out,
since damage to them reads as a reboot, which is safe.

## What it costs
The format has changed. A file with no checksum cannot be checked, so the reference refuses to start on it, says why, and leaves it alone.
The runbook has the way on. A file that is edited by hand now counts as damaged.

## The tests
In `timekeeper/src/reference/file.rs`: `no_flipped_bit_is_believed` flips every bit of a file in turn, and `a_file_from_before_the_checksum_is_refused_by_name_and_left_alone`.
