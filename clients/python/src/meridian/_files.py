"""Reading the cluster file, the CA and tokens."""

import contextlib
import os
import ssl
import time
import tomllib
from collections.abc import Callable
from pathlib import Path
from typing import Any, Generic, TypeVar

from meridian._errors import Denied
from meridian._transport import Credentials
from meridian.v1 import ledger_pb2 as ledger

_ENOUGH_FOR = {
    "auditor": ("auditor", "payer", "registrar", "operator"),
    "payer": ("payer", "operator"),
    "registrar": ("registrar", "operator"),
    "operator": ("operator",),
}
"""The weakest comes first."""

_KEPT_FOR = 1.0
"""The seconds for which a file is not read again."""

_T = TypeVar("_T")


def _text(path: Path) -> str:
    return path.read_text(encoding="utf-8-sig")


def _toml(path: Path) -> dict[str, Any]:
    try:
        return tomllib.loads(_text(path))
    except tomllib.TOMLDecodeError:
        # The commands read TOML 1.1, which the standard library does only from Python 3.15 on.
        import tomli

        return tomli.loads(_text(path))


def read_cluster_file(path: Path) -> tuple[ledger.Members, Path | None]:
    """Its nodes, and its folder of secrets if it has one."""
    try:
        file = _toml(path)
        nodes = [
            ledger.Member(
                name=it["name"], address=it["api"], region=it["region"], retired="retired" in it
            )
            for it in file["nodes"]
        ]
        members = ledger.Members(
            cluster_id=file.get("id", ""),
            epoch=file.get("epoch", 0),
            regions=file["regions"],
            shards=file["shards"],
            groups=file["groups"],
            nodes=nodes,
        )
    except KeyError as key:
        raise ValueError(f"{path} is not a cluster file: it lacks {key}") from None
    except (ValueError, TypeError) as error:
        raise ValueError(f"{path} is not a cluster file: {error}") from None
    return members, path.parent / file["secrets"] if "secrets" in file else None


class _Followed(Generic[_T]):
    """Reads now, and again when the value is old. If that fails, the old one is kept."""

    def __init__(self, read: Callable[[], _T]) -> None:
        self._read, self._value, self._read_at = read, read(), time.monotonic()

    def __call__(self) -> _T:
        if time.monotonic() - self._read_at > _KEPT_FOR:
            self.read_again()
        return self._value

    def read_again(self) -> None:
        self._read_at = time.monotonic()
        with contextlib.suppress(OSError, ValueError, Denied):
            self._value = self._read()


def _tls(ca: Path) -> ssl.SSLContext:
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    # Only the comments around a certificate can be other than ASCII.
    tls.load_verify_locations(cadata=_text(ca).encode("ascii", "ignore").decode())
    tls.set_alpn_protocols(["h2"])
    return tls


def _token(given: str | os.PathLike[str] | None, secrets: Path | None, role: str) -> str:
    token = _text(Path(given)) if isinstance(given, os.PathLike) else given
    if token == "":
        raise Denied(f"{given or 'the token'} is empty")
    token = token or os.environ.get("MERIDIAN_TOKEN")
    if not token and secrets is not None:
        files = [secrets / f"{held}.token" for held in _ENOUGH_FOR[role]]
        if not any(map(Path.exists, files)):
            raise Denied(f"{files[0]} is missing; put it there, or set MERIDIAN_TOKEN")
        token = _text(next(filter(Path.exists, files)))
    token = (token or "").removeprefix("\ufeff").strip()
    if not token:
        raise Denied("there is no token; give one, or set MERIDIAN_TOKEN")
    if not (token.isascii() and token.isprintable()):
        raise Denied("the token has characters that cannot be sent")
    return token


def credentials(
    ca: Path, token: str | os.PathLike[str] | None, secrets: Path | None, role: str
) -> Credentials:
    followed = _Followed(lambda: _token(token, secrets, role))
    return Credentials(_Followed(lambda: _tls(ca)), followed, followed.read_again)
