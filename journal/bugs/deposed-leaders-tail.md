# A write-off can commit a transfer that a lookup did not find

This is open. It was found by reading, and `known_bug_a_write_off_commits_a_deposed_leaders_transfer_after_a_lookup_found_nothing` shows it.

A leads, logs a transfer, sends it to B and C, and crashes. B and C are later lost and written off, and A is the survivor. There are two runs.

1. Neither got the entry. B leads, and a lookup says "nothing".
2. B got it. B leads, commits it, and confirms the caller's resend.

A's disk is the same in both, and no other group has a leg. If it keeps the entry, the transfer commits below the first run's lookup. If it drops it, the second run loses a confirmed transfer that the survivor had.
A write-off keeps it. The lookup's answer was an entry in the lost logs, and is lost with them, like the transfers that were confirmed then.
