# `open` said that a closed wallet was open

**Who found it.** An independent test of the commands.

**How it showed.** It printed "open as of" the present, and the next payment to that wallet was declined.

**The cause.** The wording. Opening a wallet that exists changes nothing, and does not look at its status.

**The fix.** Unless all are new, the command says that the wallets are present, and that the others are unchanged.

**The cost.** None.

**The test** is `a_closed_wallet_is_not_called_open` in `cli/tests/cluster/truthful.rs`.
