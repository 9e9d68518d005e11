# The advice after a conflict could pay twice

**Who found it.** An independent test of the commands.

**How it showed.** A retry added the wallets' own currency, which the first try had left out. It was a conflict, and the command said to use a new id.

**The cause.** The advice took every conflict for another payment.

**The fix.** The command and the guide say to look first, and that a new id would pay the same payment again. The retry is still a conflict, as the API promises. It costs nothing.

**The test** is `a_retry_that_only_adds_the_currency…` in `cli/tests/cluster/truthful.rs`.
