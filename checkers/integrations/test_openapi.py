"""A node's description of its JSON is valid, and true of what it takes and gives."""

import http.client
import json
from urllib.parse import urlsplit

from openapi_schema_validator import OAS30Validator
from openapi_spec_validator import validate


def test_every_route_takes_and_gives_what_the_description_says(ledger):
    base = json.loads(ledger.run("status", "--json"))["nodes"][0]["http_api"]
    token = (ledger.folder / "secrets/operator.token").read_text().strip()
    connection = http.client.HTTPConnection(urlsplit(base).netloc)
    connection.request("GET", "/v1/openapi.json")
    description = json.load(connection.getresponse())
    validate(description)
    untried = {(verb, path) for path, verbs in description["paths"].items() for verb in verbs}

    def check(value, part):
        schema = part["content"]["application/json"]["schema"]
        OAS30Validator({**schema, "components": description["components"]}).validate(value)

    def call(path, code, body=None, query=""):
        verb = "get" if body is None else "post"
        operation, target = description["paths"][path][verb], path.format(owner=1, wallet=1, id=1)
        headers = {"authorization": f"Bearer {token}", "content-type": "application/json"}
        if body is not None:
            check(body, operation["requestBody"])
        while True:
            connection.request(verb.upper(), target + query, body and json.dumps(body), headers)
            response = connection.getresponse()
            check(answer := json.load(response), operation["responses"][str(response.status)])
            if response.status not in (429, 503, 504):
                break
        assert response.status == code, answer
        untried.discard((verb, path))
        return answer

    def legs(amount):
        return [{"wallet": "1", "change": str(-amount)}, {"wallet": "2", "change": str(amount)}]

    call("/v1/wallets", 200, {"currency": "GBP", "ranges": [{"first": "60", "last": "61"}]})
    hold = {"id": "1", "hold": {"legs": legs(5), "expires_after_nanos": str(10**12)}}
    at = call("/v1/operations", 200, hold)["timestamp"]
    for id, amount, code in ("2", 1, 200), ("3", 10**12, 402), ("2", 2, 409), ("4", 0, 400):
        call("/v1/transfers", code, {"id": id, "legs": legs(amount)})
        call("/v1/batch", code, [hold, {"id": id, "transfer": {"legs": legs(amount)}}])
    for path in "/v1/balances", "/v1/wallets":
        call(path, 200, query="?wallets=1,2&at=leased")
        call(f"{path}/read", 200, {"wallets": ["1"], "at": at})
    call("/v1/wallets", 200, {"currency": "GBP", "names": ["ada"], "class": "customer"})
    [named] = call("/v1/resolve", 200, query="?names=ada")["wallets"]
    assert call("/v1/resolve/read", 200, {"wallets": [named["wallet"]]})["wallets"] == [named]
    keyed = {"id": str(2**100), "legs": legs(1), "keys": ["order:17"], "metadata": {"till": "7"}}
    call("/v1/transfers", 200, keyed)
    assert len(call("/v1/find", 200, query="?key=order:17")["found"]) == 1
    call("/v1/find", 400)
    call("/v1/balances/settled", 200, query="?wallets=1")
    call("/v1/wallets/{wallet}/draws", 200, query=f"?by.timestamp={at}&by.owner=1&by.id=1")
    call("/v1/lost-records", 200, {"group": 0, "timestamp": at})
    call("/v1/dev/advance", 400, {"nanos": "1"})
    call("/v1/audit", 200, query="?every_balance=true")
    call("/v1/routes", 200, query="?members_from_epoch=0")
    call("/v1/feed", 400, query="?after_cursor=x")
    for _, path in sorted(untried):
        call(path, 200)
