"""Checks a receipt as crates/seals/README.md describes, with Python's hashlib and OpenSSL alone.

python check_receipt.py PUBLIC_KEY RECEIPT
"""

import hashlib
import itertools
import json
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any


def require(holds: bool, what: str) -> None:
    if not holds:
        raise ValueError(f"it is not true that {what}")


def sha256(data: bytes) -> bytes:
    return hashlib.sha256(data).digest()


def statement_of(seal: dict[str, str], public_key: Path) -> dict[str, Any]:
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "text").write_bytes(seal["statement"].encode())
        Path(folder, "signature").write_bytes(bytes.fromhex(seal["signature"]))
        command = "openssl pkeyutl -verify -rawin -in text -sigfile signature -pubin -inkey".split()
        ran = subprocess.run([*command, public_key.resolve()], cwd=folder, capture_output=True)
    require(ran.returncode == 0, "this key signed the seal")
    statement: dict[str, Any] = json.loads(seal["statement"])
    require(statement["format"] == "meridian-seal-1", "the seal's format is known")
    return statement


def check_inclusion(leaf: dict[str, Any], size: int, root: str) -> None:
    """RFC 9162, section 2.1.3.2."""
    key, digest = bytes.fromhex(leaf["key"]), bytes.fromhex(leaf["digest"])
    index, last, reached = leaf["index"], size - 1, sha256(b"\0" + key + digest)
    require(0 <= index <= last and len(key) == len(digest) == 32, "the leaf is well formed")
    for sibling in map(bytes.fromhex, leaf["path"]):
        require(last > 0 and len(sibling) == 32, "the path is well formed")
        if index & 1 or index == last:
            reached = sha256(b"\1" + sibling + reached)
            while index and not index & 1:
                index, last = index >> 1, last >> 1
        else:
            reached = sha256(b"\1" + reached + sibling)
        index, last = index >> 1, last >> 1
    require(last == 0 and reached.hex() == root, "the path leads to the root")


def check_gap(leaves: list[dict[str, Any]], size: int, key: bytes) -> None:
    below = [it["index"] for it in leaves if bytes.fromhex(it["key"]) < key]
    above = [it["index"] for it in leaves if bytes.fromhex(it["key"]) > key]
    require(len(below) + len(above) == len(leaves), "no leaf has the key")
    require(max(below, default=-1) + 1 == min(above, default=size), "the leaves are neighbours")


def check(receipt: dict[str, Any], public_key: Path) -> dict[str, Any]:
    """Returns the outcome, or the time in which the identity was not confirmed."""
    require(receipt["format"] == "meridian-receipt-1", "the receipt's format is known")
    require(not receipt["notices"], "the ledger still has what was sealed")
    identity = {"owner": str(int(receipt["owner"])), "id": str(int(receipt["id"]))}
    key, periods = sha256("{owner}:{id}".format(**identity).encode()), receipt["periods"]
    seals = [statement_of(it["seal"], public_key) for it in periods]
    for period, seal in zip(periods, seals, strict=True):
        for leaf in period["leaves"]:
            check_inclusion(leaf, seal["size"], seal["root"])

    if receipt["outcome"] is not None:
        [[leaf]] = [it["leaves"] for it in periods]
        due = key.hex(), sha256(receipt["outcome"].encode()).hex()
        require((leaf["key"], leaf["digest"]) == due, "the leaf is this outcome's")
        outcome: dict[str, Any] = json.loads(receipt["outcome"])
        return outcome

    for period, seal in zip(periods, seals, strict=True):
        check_gap(period["leaves"], seal["size"], key)
    for (period, last), (_, seal) in itertools.pairwise(zip(periods, seals, strict=True)):
        link = sha256(period["seal"]["statement"].encode()).hex(), last["until"]
        require((seal["previous"], seal["after"]) == link, "the seals are a chain")
    after = max(int(seals[0]["after"]), *(int(it["doubt_until"]) for it in seals))
    require(after < int(seals[-1]["until"]), "any of the time is free of doubt")
    return {**identity, "outcome": "absent", "after": str(after), "until": seals[-1]["until"]}


if __name__ == "__main__":
    print(json.dumps(check(json.loads(Path(sys.argv[2]).read_bytes()), Path(sys.argv[1]))))
