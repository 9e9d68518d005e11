"""Reading the cluster file, the CA and tokens."""

import os
import ssl
import tomllib
from pathlib import Path
from typing import Any

from meridian._errors import Denied
from meridian._transport import Credentials
from meridian.v1 import ledger_pb2 as ledger

_ROLES = ("auditor", "payer", "operator")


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


def credentials(ca: Path, token: str | None) -> Credentials:
    token = (token or os.environ.get("MERIDIAN_TOKEN", "")).removeprefix("\ufeff").strip()
    if not token:
        raise Denied("there is no token; give one, or set MERIDIAN_TOKEN")
    if not (token.isascii() and token.isprintable()):
        raise Denied("the token has characters that cannot be sent")
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    # Only the comments around a certificate can be other than ASCII.
    tls.load_verify_locations(cadata=_text(ca).encode("ascii", "ignore").decode())
    tls.set_alpn_protocols(["h2"])
    return Credentials(tls, token)


def token_in(secrets: Path, role: str) -> str:
    """That of MERIDIAN_TOKEN, or else the weakest in the folder that is enough for `role`."""
    if token := os.environ.get("MERIDIAN_TOKEN"):
        return token
    for held in _ROLES[_ROLES.index(role) :]:
        if (file := secrets / f"{held}.token").exists():
            return _text(file)
    raise Denied(f"{secrets / role}.token is missing; put it there, or set MERIDIAN_TOKEN")
