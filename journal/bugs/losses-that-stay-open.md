# An open bug about lost history

A review of the journal listed it. The option below was worked out on paper, and not built. Two others that were listed here are [fixed](resend-to-a-restored-group.md).

## A transfer that only a participant has lost stays confirmed
This was [mended later](lost-legs.md).
