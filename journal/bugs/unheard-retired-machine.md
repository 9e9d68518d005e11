# Two frozen machines misordered a transfer beside a retired one

**Who found it.** A review of the third clock.

**How it showed.** Of four machines, D is retired and cut off from A and B. Those two are frozen while C and D confirm a transfer. They woke and gave a later transfer a lower timestamp.

**The cause.** Three machines need no third clock, and a lane counted a retired machine only once it had heard it. Silence was taken for absence.

**The fix.** Every machine of the file counts. A revoked one stops counting once every other node has shown a file with that revocation, since nobody then takes its frames.

**The tests** are `two_frozen_machines_that_never_heard_a_retired_one_…` and `a_retired_machine_is_the_fourth_until_all_have_revoked_it` in `sim/tests/clocks`.

**What it costs** (reasoned). Three machines with an unrevoked retired one pay for a third clock, as four do. So does a node of such a cluster that restarts beside a dead one, until it has heard that one.
With only two machines up the masters are that clock, which under stock servers adds up to a poll period to each transfer.
