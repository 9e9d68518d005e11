# A written-off group stays read-only beside a stopped one

**Who found it.** A review of the known waits, against the promise that a lost majority stops its group alone.

**How it shows.** Group A is written off while group B has no leader. A takes no transfer, even between its own wallets, until B is back or an operator runs `resume --group`.
`known_bug_a_written_off_group_takes_no…` shows it.

**The cause.** A [reconciles](../half-applied.md) with every group before it takes any.

**What was tried.** After 3 s beside groups with no leader, A logged what that command would. An independent test then found two faults, and we took it out.

- **A wrong answer.** A had lost a capture that named no legs, and B had posted it. A confirmed a void of the hold, and then declined the capture's resend for good, since what was left of the hold had no leg in B.
- **It did not help under load.** A healthy group C lists nothing while a transfer of A's, with legs in B and C, stays undecided. C would have to be told which open attempts A still has.

**Two runs that look alike.** A caller sends an id with legs only in A. In one run the id is new. In the other, A has lost a transfer of that id, and only B has posted its leg.
A sees the same in both. To confirm it in the second gives one identity two outcomes, as `a_lost_transfer_is_half_applied_although…` shows after a `resume`.

**What was kept.** `resume --group` could give the same wrong answer. So a group that still awaits another now refuses every capture, void and refund (`a_lost_capture_is_not_declined_for_a_void…`).
And if a lost id is used again meanwhile for other legs, the lost transfer's resend is told "half applied" and not "conflict", which invites a new id (`a_lost_transfer_is_half_applied_although…`).
