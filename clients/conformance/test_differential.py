"""The same random operations, valid and invalid, through every way in.

Each goes first through a way that is drawn at random, and then through all the others. An identity
has one outcome, so they must all tell that very one. A way that changed the content would get a
conflict, and one that chose another owner a second outcome.
"""

import collections
import http.client
import json
import os
import random
import ssl
import subprocess
import tomllib

import grpc
import pytest
from google.protobuf import json_format

from harness import CLIENTS, local_cluster
from stand_in import ledger_services

messages = grpc.protos("meridian/v1/operations.proto")
types = grpc.protos("meridian/v1/types.proto")

EUR, USD, MISSING = [2, 9, 2**63 + 5, 2**64 - 1], [11, 12], 77
HOUR = 3_600
OPERATIONS = 250


def draw_legs(draw, wallets):
    amount = draw.choice([0, 0, 1, 5, 5, 30, 400])
    payer, *payees = draw.sample(wallets, draw.choice([2, 2, min(3, len(wallets))]))
    legs = [[payer, -amount * len(payees)], *([it, amount] for it in payees)]
    match draw.randrange(24):
        case 0:
            legs[0][1] -= 1
        case 1:
            legs[1][0] = draw.choice([payer, MISSING, USD[0]])
        case 2:
            legs.pop()
    draw.shuffle(legs)
    return [f"{wallet}:{change}" for wallet, change in legs]


def draw_write(draw, id, holds, posted, now):
    """In a driver's words. `holds` and `posted` have earlier writes, as identity and legs."""
    legs, wallet = draw_legs(draw, EUR), draw.choice([*EUR, *EUR, MISSING])
    hold, held_legs = draw.choice(holds[-3:])
    original, paid_legs = draw.choice(posted[-3:])
    reversed_legs = [f"{it.split(':')[0]}:{-int(it.split(':')[1])}" for it in paid_legs]
    exchange = [*legs, *(f"{it}:USD" for it in draw_legs(draw, USD))]
    deadline = now + draw.choice([-1, HOUR * 10**9])
    return draw.choice(
        [
            *2 * [["until", id, deadline, *draw.choice([legs, exchange])]],
            *3 * [["hold", id, HOUR, *legs]],
            *2 * [["owned", id, wallet, *legs]],
            *2 * [["transfer", id, *legs]],
            ["capture", id, hold, *draw.choice([[], legs, held_legs])],
            ["tip", id, hold, *draw.choice([legs, held_legs])],
            ["replace", id, hold, *draw.choice([legs, held_legs])],
            ["void", id, hold],
            ["refund", id, original, *draw.choice([legs, reversed_legs])],
            ["limit", id, wallet, draw.choice([-1, 0, 500])],
            ["cap", id, wallet, *draw.choice([[], [-1], [1_100]])],
            ["window", id, wallet, *draw.choice([[], [50, 0], [900, HOUR]])],
        ]
    )


def legs_of(words):
    return [
        dict(zip(("wallet", "change", "currency"), it.split(":"), strict=False)) for it in words
    ]


def as_json(kind, id, first, *rest):
    identity = dict(zip(("owner", "id"), first.split(":"), strict=False))
    legs = {"legs": legs_of(rest)}
    hold = {**legs, "expires_after_nanos": str(HOUR * 10**9)}
    if kind in ("limit", "cap", "window"):
        return {"id": id, "amendment": {"wallet": first, **change_of(kind, rest)}}
    return {"id": id} | {
        "transfer": {"transfer": {"legs": legs_of([first, *rest])}},
        "until": {"transfer": legs, "valid_until": first},
        "refund": {"transfer": {**legs, "refunds": identity}},
        "hold": {"hold": hold},
        "owned": {"hold": hold, "owner": first},
        "replace": {"hold": {**legs, "expires_after_nanos": str(60 * 10**9), "replaces": identity}},
        "capture": {"capture": {**legs, "hold": identity}},
        "tip": {"capture": {**legs, "hold": identity, "allow_tip": True}},
        "void": {"void": {"hold": identity}},
    }[kind]


def change_of(kind, amounts):
    match kind, amounts:
        case "limit", [amount]:
            return {"overdraft_limit": amount}
        case "cap", [amount]:
            return {"max_balance": amount}
        case "window", [amount, seconds]:
            return {"debit_limit": {"amount": amount, "window_nanos": str(int(seconds) * 10**9)}}
    return {"remove_limit": "max-balance" if kind == "cap" else "debit-limit"}


def as_command(kind, id, first, *rest):
    legs = ["--", *rest]
    terms = ["wallet", "set", first]
    words = {
        "transfer": ["transfer", "--", first, *rest],
        "until": ["transfer", "--valid-until", first, *legs],
        "refund": ["transfer", "--refunds", first, *legs],
        "hold": ["hold", "--expires", "1h", *legs],
        "owned": ["hold", "--expires", "1h", "--owner", first, *legs],
        "replace": ["hold", "--expires", "60s", "--replaces", first, *legs],
        "capture": ["capture", "--hold", first, *legs],
        "tip": ["capture", "--hold", first, "--allow-tip", *legs],
        "void": ["void", "--hold", first, "--"],
        "limit": [*terms, f"--overdraft={''.join(rest)}", "--"],
        "cap": [*terms, f"--max-balance={''.join(rest) or 'none'}", "--"],
        "window": [*terms, f"--debit-limit={'/'.join(rest) + 's' if rest else 'none'}", "--"],
    }[kind]
    at = words.index("--")
    return [*words[:at], "--id", id, "--timeout", "2m", "--json", *words[at:]]


def as_message(fields):
    """Protobuf's own JSON has ids in halves, and longer names for the values of enums."""
    if not isinstance(fields, dict):
        return [*map(as_message, fields)] if isinstance(fields, list) else fields
    converted = {name: as_message(value) for name, value in fields.items()}
    if "id" in fields:
        converted["id"] = {"high": int(fields["id"]) >> 64, "low": int(fields["id"]) % 2**64}
    if "remove_limit" in fields:
        name = fields["remove_limit"].upper().replace("-", "_")
        converted["remove_limit"] = f"WALLET_LIMIT_{name}"
    return converted


def told(state, timestamp=None, reason=None):
    return {"confirmed": f"confirmed {timestamp}", "declined": f"declined {reason}"}.get(
        state, state
    )


class Ways:
    """Each gives a driver's line for a write, or "again" if that try has settled nothing."""

    def __init__(self, cluster, folder):
        self._file = folder / "cluster.toml"
        address = tomllib.loads(self._file.read_text())["nodes"][0]["api"]
        ca, token = folder / "secrets/ca.pem", (folder / "secrets/operator.token").read_text()
        self._headers = {"authorization": f"Bearer {token.strip()}"}
        trust = ssl.create_default_context(cafile=ca)
        self._http = lambda: http.client.HTTPSConnection(address, context=trust)
        credentials = grpc.ssl_channel_credentials(ca.read_bytes())
        name = [("grpc.ssl_target_name_override", "api.meridian")]
        self._ledger = ledger_services.LedgerStub(grpc.secure_channel(address, credentials, name))
        self.all = {"gRPC": self._by_grpc, "HTTP": self._by_http, "commands": self._by_command}
        for it in map(cluster.driver, CLIENTS):
            self.all[it.name] = lambda words, it=it: it.ask(*words)[0]

    def _by_grpc(self, words):
        request = json_format.ParseDict(as_message(as_json(*words)), messages.Operation())
        try:
            reply = self._ledger.Apply(request, metadata=[*self._headers.items()])
        except grpc.RpcError as error:
            said = dict(error.trailing_metadata())["meridian-failure-bin"]
            return "invalid" if types.Failure.FromString(said).HasField("invalid") else "again"
        if reply.HasField("conflict"):
            return "conflict"
        reason = types.DeclineReason.Name(reply.outcome.reason).removeprefix("DECLINE_REASON_")
        state = "declined" if reply.outcome.HasField("declined_wallet") else "confirmed"
        return told(state, reply.outcome.timestamp, reason.lower().replace("_", "-"))

    def _by_http(self, words):
        connection, headers = self._http(), {**self._headers, "content-type": "application/json"}
        connection.request("POST", "/v1/operations", json.dumps(as_json(*words)), headers)
        answer = json.load(connection.getresponse())
        connection.close()
        if answer["status"] in ("refused", "unknown"):
            return "again"
        return told(answer["status"], answer.get("timestamp"), answer.get("reason"))

    def _by_command(self, words):
        environment = {**os.environ, "MERIDIAN_CLUSTER": str(self._file)}
        command = [os.environ["MERIDIAN"], *as_command(*words)]
        done = subprocess.run(command, capture_output=True, text=True, env=environment)
        if done.returncode == 2:
            return "invalid"
        answer = json.loads(done.stdout)
        return told(answer["outcome"], answer.get("ts"), answer.get("reason"))

    def ask(self, name, words):
        while (line := self.all[name](words)) == "again":
            pass
        # For a plain transfer's decline, a driver gives no reason.
        return "declined" if words[0] == "transfer" and line.startswith("declined") else line


@pytest.mark.parametrize("seed", [1, 2])
def test_every_way_in_gives_the_same_answer(tmp_path, seed):
    draw, seen = random.Random(seed), collections.Counter()
    with local_cluster(tmp_path, "--shards", 12) as cluster:
        cluster.run("open", *EUR, "--currency", "EUR", "--balance", 1_000)
        cluster.run("open", *USD, "--currency", "USD", "--balance", 1_000)
        ways, now = Ways(cluster, tmp_path), int(cluster.json("now")["earliest"])
        holds, posted = ([(f"{EUR[0]}:1", draw_legs(draw, EUR))] for _ in range(2))
        for number in range(2, OPERATIONS + 2):
            # Now and then an id is used again, for other content.
            id = (number - (draw.randrange(12) == 0)) * draw.choice([1, 1, 1, 2**110])
            words = [*map(str, draw_write(draw, id, holds, posted, now))]
            order = draw.sample([*ways.all], len(ways.all))
            answers = {name: ways.ask(name, words) for name in order}
            assert len(set(answers.values())) == 1, (words, answers)

            state, legs = answers["gRPC"].split()[0], words[2 + (words[0] != "transfer") :]
            seen.update([state, (words[0], state)])
            if state == "confirmed" and words[0] in ("hold", "transfer"):
                owner = min(int(it.split(":")[0]) for it in legs if ":-" in it)
                (holds if words[0] == "hold" else posted).append((f"{owner}:{id}", legs))
    assert min(seen["confirmed"], seen["declined"], seen["invalid"]) >= 20, seen
    assert all(seen[it, "confirmed"] for it in ("owned", "capture", "refund", "window")), seen
