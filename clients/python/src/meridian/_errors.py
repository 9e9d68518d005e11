"""How a request can fail, sorted by what the caller may conclude."""


class MeridianError(Exception):
    """Any failed request. Only `Unknown` may have had an effect."""


class Invalid(MeridianError):
    """Nothing changed, and the request will fail again as it is."""

    def __init__(
        self, message: str, kind: str, wallet: int | None = None, timestamp: int | None = None
    ) -> None:
        super().__init__(message)
        self.kind = kind
        """As in docs/api.md, such as "UNKNOWN_WALLET"."""
        self.wallet = wallet
        """The wallet at fault, for the kinds that name one."""
        self.timestamp = timestamp
        """Likewise. After "HISTORY_LOST", read the feed again from there."""

    def __reduce__(self) -> tuple[object, ...]:
        """So that a worker process can hand it to its parent."""
        return type(self), (str(self), self.kind, self.wallet, self.timestamp)


class Conflict(MeridianError):
    """Nothing changed. This owner and id already have an outcome, for other content."""


class Denied(MeridianError):
    """Nothing changed. The token is missing, wrong, or of too weak a role."""


class Refused(MeridianError):
    """Nothing changed, on any try. The request may succeed later."""


class Unknown(MeridianError):
    """Some try may have taken effect, or may yet. Send the same request again to learn which."""


class HalfApplied(Unknown):
    """Some legs were posted, and the owner's shard has since lost the transfer. This is final.

    No resend will post more, and a new id would post those legs twice. Tell an operator.
    """
