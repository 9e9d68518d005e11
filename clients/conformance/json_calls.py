"""The API as JSON behind the words of a driver, so that it can be timed alike.

A large job goes in batches or pages, one after another, on one connection.
"""

import http.client
import json
import ssl
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any
from urllib.parse import urlencode

from harness import Cluster

BATCH = 4_096
NAMES = 1_000
RETRY_SECONDS = 0.02

Call = tuple[str, Any]


def legs_of(words: list[str]) -> list[dict[str, str]]:
    return [dict(zip(("wallet", "change"), it.split(":"), strict=True)) for it in words]


def identity_of(word: str, step: int = 0) -> dict[str, str]:
    owner, id = word.split(":")
    return {"owner": owner, "id": str(int(id) + step)}


def operation_of(words: list[str], step: int = 0) -> dict[str, Any]:
    kind: dict[str, Any]
    match words:
        case ["transfer", _, *legs] | ["pay", _, "-", *legs]:
            kind = {"transfer": {"legs": legs_of(legs)}}
        case ["hold", _, seconds, *legs]:
            hold = {"legs": legs_of(legs), "expires_after_nanos": str(int(seconds) * 10**9)}
            kind = {"hold": hold}
        case ["owned", _, owner, *legs]:
            hold = {"legs": legs_of(legs), "expires_after_nanos": str(3_600 * 10**9)}
            kind = {"hold": hold, "owner": owner}
        case ["replace", _, old, *legs]:
            hold = {"legs": legs_of(legs), "expires_after_nanos": str(60 * 10**9)}
            kind = {"hold": {**hold, "replaces": identity_of(old)}}
        case ["tip", _, old, *legs]:
            kind = {"capture": {"legs": legs_of(legs), "hold": identity_of(old), "allow_tip": True}}
        case ["capture", _, old]:
            kind = {"capture": {"hold": identity_of(old, step)}}
        case ["refund", _, old, *legs]:
            kind = {"transfer": {"legs": legs_of(legs), "refunds": identity_of(old)}}
        case ["limit", _, wallet, amount]:
            kind = {"amendment": {"wallet": wallet, "overdraft_limit": amount}}
        case _:
            raise ValueError(words)
    return {"id": str(int(words[1]) + step), **kind}


def chunks(items: list[Any], size: int) -> Iterator[list[Any]]:
    return (items[start : start + size] for start in range(0, len(items), size))


def batches(operations: list[dict[str, Any]]) -> list[Call]:
    if len(operations) == 1:
        return [("operations", operations[0])]
    return [("batch", it) for it in chunks(operations, BATCH)]


def calls_of(words: list[str]) -> list[Call]:
    """Each is a path, and the body if it is a POST."""
    match words:
        case ["now" | "journal" | "audit" as path]:
            return [(path, None)]
        case ["every"]:
            return [("audit?every_balance=true", None)]
        case ["lookup" | "left" as call, owner, id]:
            flag = "?with_remainder=true" if call == "left" else ""
            return [(f"wallets/{owner}/operations/{id}{flag}", None)]
        case ["balances", at, *wallets]:
            return [("balances/read", {"wallets": wallets, "at": "strong" if at == "0" else at})]
        case ["settled", wallet]:
            return [(f"balances/settled?wallets={wallet}", None)]
        case ["statement", wallet]:
            return [(f"wallets/{wallet}/statement", None)]
        case ["lines", wallet]:
            return [(f"wallets/{wallet}/statement?with_references=true", None)]
        case ["newest", wallet, count]:
            query = f"newest_first=true&with_references=true&limit={count}"
            return [(f"wallets/{wallet}/statement?{query}", None)]
        case ["feed", _, _, until]:
            return [(f"feed?until={until}", None)]
        case ["holds", wallet]:
            return [(f"wallets/{wallet}/holds", None)]
        case ["wallets", *wallets]:
            return [("wallets/read", {"wallets": wallets})]
        case ["open", first, last, balance]:
            terms = {"currency": "EUR", "opening_balance": balance}
            return [("wallets", {**terms, "ranges": [{"first": first, "last": last}]})]
        case ["named", wallet_class, *names]:
            terms = {"currency": "EUR", "opening_balance": "100", "class": wallet_class}
            return [("wallets", {**terms, "names": it}) for it in chunks(names, NAMES)]
        case ["resolve", *names]:
            return [("resolve/read", {"names": it}) for it in chunks(names, NAMES)]
        case ["find", key]:
            return [(f"find?key={key}", None)]
        case ["many", id, count, base]:
            payers = (int(base) + it % 100 for it in range(int(count)))
            each = (["transfer", id, f"{it}:-1", f"{it + 100}:1"] for it in payers)
            return batches([operation_of(it, step) for step, it in enumerate(each)])
        case ["bulk", count, *command]:
            return batches([operation_of(command, step) for step in range(int(count))])
        case ["labelled", count, keys, entry, *command]:
            labels = {"keys": keys.split(","), "metadata": dict([entry.split("=")])}
            return batches([operation_of(command, step) | labels for step in range(int(count))])
    return batches([operation_of(words)])


class JsonCalls:
    name = "HTTP"

    def __init__(self, cluster: Cluster, folder: Path) -> None:
        address = cluster.json("status")["nodes"][0]["http_api"].partition("://")[2]
        trust = ssl.create_default_context(cafile=folder / "secrets/ca.pem")
        token = (folder / "secrets/operator.token").read_text().strip()
        self._connection = http.client.HTTPSConnection(address, context=trust)
        self._headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        self.micros = 0

    def ask(self, command: str) -> list[str]:
        calls = calls_of(command.split())
        began = time.monotonic()
        for path, body in calls:
            answer = self._call(path, body)
            while path.startswith("find") and (after := answer.get("next")):
                place = {f"after.{name}": value for name, value in after.items()}
                answer = self._call(f"{path}&at={answer['timestamp']}&{urlencode(place)}", None)
        self.micros = int((time.monotonic() - began) * 1e6)
        return ["done"]

    def _call(self, path: str, body: Any) -> Any:
        method, text = ("GET", None) if body is None else ("POST", json.dumps(body).encode())
        while True:
            self._connection.request(method, f"/v1/{path}", text, self._headers)
            response = self._connection.getresponse()
            answer = response.read()
            if response.status not in (429, 503):
                break
            time.sleep(RETRY_SECONDS)
        assert response.status == 200, (path, answer[:500])
        if path.startswith("feed"):
            return [json.loads(line) for line in answer.splitlines()]
        return json.loads(answer)
