"""`seal`, `receipt` and `verify`, against a checker that shares no code with them."""

import copy
import json
import subprocess
import time

import pytest

from check_receipt import check

NEVER = "--owner", 2, "--id", 404


class Office:
    def __init__(self, ledger, folder):
        self.ledger, self.folder, self.public = ledger, folder, folder / "public"
        self.sealing = "seal", "--seals", folder / "seals", "--key-file", folder / "key"
        for line in "genpkey -algorithm ed25519 -out key", "pkey -in key -pubout -out public":
            subprocess.run(["openssl", *line.split()], cwd=folder, check=True)

    def seal(self, *flags):
        return self.ledger.json(*self.sealing, *flags)

    def receipt(self, *flags, code=0):
        said = self.ledger.run("receipt", "--seals", self.folder / "seals", *flags, code=code)
        return said if code else json.loads(said)

    def verify(self, *receipts, code=0):
        paths = [self.folder / f"receipt{number}" for number in range(len(receipts))]
        for path, it in zip(paths, receipts, strict=True):
            path.write_bytes(it if isinstance(it, bytes) else json.dumps(it).encode())
        said = self.ledger.run("verify", "--json", "--public-key", self.public, *paths, code=code)
        return said if code else json.loads(said)


@pytest.fixture(scope="module")
def office(ledger, tmp_path_factory):
    """With three seals, of which two were made beside payments, and the last has few or none."""
    office = Office(ledger, tmp_path_factory.mktemp("office"))
    with ledger.paying():
        ledger.pay(3_000)
        office.seal()
        ledger.json("open", "--name", "ada", "--balance", 10)
        ledger.json("transfer", "--id", 1, '--reference=café "7"\x1b[2J', "@ada:-7", "2:7")
        ledger.pay(1_100)
        office.seal()
    office.end = office.seal()["ts"]
    return office


def test_the_seals_have_the_feeds_outcomes_and_both_checkers_agree_on_them(ledger, office):
    events = [it for it in ledger.events("--until", office.end) if it["kind"] != "open"]
    seals = sorted((office.folder / "seals").glob("*.seal"))[:3]
    sizes = [json.loads(json.loads(it.read_text())["statement"])["size"] for it in seals]
    assert sum(sizes) == len(events)
    declines = [it for it in events if it["kind"] == "decline"]
    for event in events[:: len(events) // 20] + declines[:3]:
        receipt = office.receipt("--owner", event["owner"], "--id", event["id"])
        outcome = check(receipt, office.public)
        assert outcome.items() <= office.verify(receipt)["receipts"][0].items()
        assert outcome["outcome"] == {"commit": "confirmed", "decline": "declined"}[event["kind"]]
        assert outcome["ts"] == event.get("declined_ts", event["ts"])
        assert [[int(it["wallet"]), int(it["change"])] for it in outcome["legs"]] == event["legs"]
    for id in range(400, 410):
        receipt = office.receipt("--owner", 2, "--id", id, "--valid-until", office.end)
        due = {"owner": "2", "id": str(id), "outcome": "absent", "after": "0", "until": office.end}
        assert check(receipt, office.public) == office.verify(receipt)["receipts"][0] == due


def test_two_receipts_give_the_order_of_their_payments(ledger, office):
    first = next(it for it in ledger.events("--until", office.end) if it["kind"] == "commit")
    early = office.receipt("--owner", first["owner"], "--id", first["id"])
    late = office.receipt("--owner", "@ada", "--id", 1)
    assert office.verify(early, late)["order"] == "before"
    assert office.verify(late, early)["order"] == "after"
    assert "order" not in office.verify(late, office.receipt(*NEVER, "--valid-until", office.end))
    files = office.folder / "receipt0", office.folder / "seals"
    text = ledger.run("verify", "--public-key", office.public, *files)
    assert "was confirmed at" in text and "unbroken chain" in text and "\x1b" not in text


def test_absence_is_proved_only_up_to_a_sealed_deadline_whatever_comes_later(ledger, office):
    identity, deadline = ("--owner", 3, "--id", 7), ledger.now()
    assert "Seal again" in office.receipt(*identity, "--valid-until", deadline, code=1)
    until = office.seal()["ts"]
    absent = office.receipt(*identity, "--valid-until", deadline)
    assert check(absent, office.public)["until"] == until
    ledger.json("transfer", "--id", 7, "3:-1", "4:1")
    office.seal()
    paid = office.receipt(*identity, "--valid-until", deadline)
    assert int(check(paid, office.public)["ts"]) > int(until)
    assert office.verify(absent, paid)["valid"]


def test_both_checkers_refuse_forgeries(ledger, office, tmp_path):
    paid = office.receipt("--owner", "@ada", "--id", 1)
    absent = office.receipt(*NEVER, "--valid-until", office.end)
    richer, denied, gapped, longer = map(copy.deepcopy, (paid, paid, absent, absent))
    richer["outcome"] = paid["outcome"].replace('"change":"7"', '"change":"70"')
    denied["outcome"] = None
    del gapped["periods"][1]
    seal = longer["periods"][-1]["seal"]
    seal["statement"] = seal["statement"].replace(office.end, str(int(office.end) + 1))
    stranger = Office(ledger, tmp_path)
    for checker, forged, why in [
        (office, richer, "not what seal 2 has"),
        (office, denied, "do not show"),
        (office, {**paid, "id": "2"}, "not what seal 2 has"),
        (office, gapped, "the chain is broken"),
        (office, longer, "was altered"),
        (stranger, paid, "another key"),
    ]:
        assert why in checker.verify(forged, code=1)
        with pytest.raises(ValueError):
            check(forged, checker.public)


def test_files_as_people_save_them_work_or_name_their_fault(ledger, office):
    paid = office.receipt("--owner", "@ada", "--id", 1)
    text = json.dumps(paid, indent=4, sort_keys=True, ensure_ascii=False).replace("\n", "\r\n")
    assert office.verify(text.encode("utf-8-sig")) == office.verify(paid)
    assert "UTF-16" in office.verify(text.encode("utf-16"), code=1)
    for bad in b"", b"[]", text.encode()[:-9], {**paid, "amount": "900"}:
        assert "no receipt" in office.verify(bad, code=1)
    seals, key = office.folder / "seals", office.folder / "key"
    assert "PUBLIC KEY is needed" in ledger.run("verify", "--public-key", key, seals, code=1)
    assert "PRIVATE KEY is needed" in ledger.run(*office.sealing[:-1], office.public, code=1)


def test_a_seal_that_is_killed_at_any_moment_and_repeated_is_the_same(ledger, office, tmp_path):
    other = Office(ledger, tmp_path)
    due = office.seal("--until", office.end)
    began = time.monotonic()
    other.seal("--until", due["after"])
    lasts = time.monotonic() - began
    for step in range(12):
        process = ledger.start(*other.sealing, "--recheck", "--until", office.end)
        time.sleep(lasts * step / 8)
        process.kill()
        process.wait()
    again = other.seal("--until", office.end)
    assert (again["number"], again["root"]) == (2, due["root"])
    assert len(list((tmp_path / "seals").iterdir())) == 4
    check(other.receipt(*NEVER, "--valid-until", office.end), other.public)
