"""A wallet app and its marketplace, from sign-up to the day's close, with no store but the ledger.

    openssl genpkey -algorithm ed25519 -out seal.key
    openssl pkey -in seal.key -pubout -out seal.pub
    meridian dev                        # prints its cluster file
    python wallet_app.py CLUSTER_FILE   # plays one day

Wallets are named after the app's own ids, and each write's id comes from the thing that caused it.
So every method may be called again after a crash, and none remembers anything.
"""

import argparse
import json
import subprocess
import uuid
from collections.abc import Iterator
from datetime import timedelta
from pathlib import Path
from typing import Any

import meridian
from meridian import Amendment, Capture, Hold, Identity, Outcome, Transfer

FEE_PERCENT = 2
BALANCE_MAX = 50_000
DAILY_DEBITS = meridian.DebitLimit(20_000, timedelta(hours=24))


def id_of(cause: str) -> int:
    return uuid.uuid5(uuid.NAMESPACE_URL, cause).int


class App:
    def __init__(self, ledger: meridian.Client) -> None:
        self.ledger = ledger
        issuer = ledger.open_named(["bank"], "EUR", overdraft_limit=10**12, wallet_class="bank")
        self.bank = issuer["bank"]
        self.fees = ledger.open_named(["fees"], "EUR", wallet_class="income")["fees"]

    def wallet(self, name: str) -> int:
        return self.ledger.resolve([name])[name].wallet

    def sign_up(self, user: uuid.UUID) -> str:
        name = f"users/{user}/EUR"
        wallet = self.ledger.open_named([name], "EUR", wallet_class="customer")[name]
        self.ledger.apply(Amendment(id_of("first cap"), wallet, max_balance=BALANCE_MAX))
        self.ledger.apply(Amendment(id_of("first limit"), wallet, debit_limit=DAILY_DEBITS))
        return name

    def add_shop(self, shop: str) -> str:
        name = f"shops/{shop}"
        self.ledger.open_named([name], "EUR", wallet_class="merchant")
        return name

    def top_up(self, customer: str, amount: int, bank_reference: str) -> Outcome:
        key, legs = f"bank:{bank_reference}", {self.bank: -amount, self.wallet(customer): amount}
        return self.ledger.transfer(Transfer(id_of(key), legs, reference="Top-up", keys=[key]))

    def authorise(self, order: str, customer: str, shop: str, amount: int) -> Outcome:
        key, payee = f"order:{order}", self.wallet(shop)
        legs, lasts = {self.wallet(customer): -amount, payee: amount}, timedelta(days=7)
        text = f"Order {order}"
        return self.ledger.apply(Hold(id_of(key), legs, lasts, payee, reference=text, keys=[key]))

    def _step(self, order: str, id: int) -> Transfer:
        """The order's number is all that a shop or a support agent has."""
        steps = (it.transfer for it in self.ledger.find(f"order:{order}").operations if it)
        return next(it for it in steps if it and it.id == id)

    def capture(self, order: str, amount: int, till: str) -> Outcome:
        key = f"order:{order}"
        hold = self._step(order, id_of(key))
        assert hold.owner is not None
        [customer], fee = hold.legs.keys() - {hold.owner}, amount * FEE_PERCENT // 100
        legs = {customer: -amount, hold.owner: amount - fee, self.fees: fee}
        held, id = Identity(hold.owner, hold.id), id_of(f"{key} capture")
        return self.ledger.apply(Capture(id, held, legs, keys=[key], metadata={"till": till}))

    def refund(self, order: str, ticket: str, amount: int) -> Outcome:
        paid = self._step(order, id_of(f"order:{order} capture"))
        assert paid.owner is not None
        legs = {paid.owner: -amount, min(paid.legs, key=paid.legs.__getitem__): amount}
        keys, original = [f"order:{order}", f"ticket:{ticket}"], Identity(paid.owner, paid.id)
        return self.ledger.transfer(Transfer(id_of(keys[1]), legs, refunds=original, keys=keys))

    def pay_out(self, shop: str, close: int) -> int:
        """Sends the bank what the shop had at the day's close."""
        wallet, key = self.wallet(shop), f"payout:{close}"
        due = self.ledger.balances([wallet], close).balances[wallet]
        if due:
            payout = Transfer(id_of(key), {wallet: -due, self.bank: due}, keys=[key])
            assert self.ledger.transfer(payout).confirmed
        return due

    def statement_page(self, name: str) -> Iterator[str]:
        lines = self.ledger.newest_postings(self.wallet(name), 20)
        details = [(it, it.details) for it in lines if it.details and it.details.kind != "terms"]
        names = self.ledger.names_of({it.counterparty for _, it in details if it.counterparty})
        for line, it in details:
            other = names[it.counterparty].name if it.counterparty else ""
            yield f"{it.kind} {line.change or -it.held_change:+} {other} {line.reference}".strip()

    def support_search(self, key: str) -> Iterator[str]:
        for found in self.ledger.find(key).operations:
            assert found.transfer and found.outcome is not None
            kind = type(found.details.request if found.details else found.transfer).__name__
            yield f"{kind} {uuid.UUID(int=found.transfer.id)} {found.outcome.reason or 'confirmed'}"

    def fraud_alerts(self, after: int, until: int) -> Iterator[str]:
        for event in self.ledger.feed(after, until):
            if isinstance(event, meridian.Decided) and (wallet := event.outcome.declined_wallet):
                name = self.ledger.names_of([wallet])[wallet].name
                yield f"{name} {event.outcome.reason} {' '.join(event.transfer.keys)}"


class BackOffice:
    """The jobs that the `meridian` command does. Its keys and results are files in one folder."""

    def __init__(self, command: str, cluster: str, folder: Path) -> None:
        self.command, self.cluster, self.folder = command, cluster, folder

    def _run(self, *words: object) -> bytes:
        return subprocess.check_output([self.command, *map(str, words), "--json"])

    def close_the_day(self, after: int, until: int) -> Any:
        """Seals the day, writes each leg for the accountants, and gives the totals by class."""
        end = "--cluster", self.cluster, "--until", until
        key = self.folder / "seal.key"
        self._run("seal", "--seals", self.folder / "seals", "--key-file", key, *end)
        self._run("export", "--to", self.folder / "legs.csv", "--after", after, *end)
        return json.loads(self._run("totals", "--after", after, *end))["classes"]

    def receipt(self, owner: int, id: int, deadline: int) -> Path:
        """Proves what became of an operation, or that it never committed by its deadline."""
        path = self.folder / f"receipt-{owner}-{id}.json"
        identity = "--owner", owner, "--id", uuid.UUID(int=id), "--valid-until", deadline
        path.write_bytes(self._run("receipt", "--seals", self.folder / "seals", *identity))
        return path

    def verify(self, receipt: Path) -> str:
        """Anyone who has the public key can do this."""
        said = self._run("verify", "--public-key", self.folder / "seal.pub", receipt)
        return str(json.loads(said)["receipts"][0]["outcome"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster")
    parser.add_argument("--command", default="meridian", help="the path of that program")
    parser.add_argument("--folder", type=Path, default=".", help="for the keys, seals and export")
    options = parser.parse_args()
    office = BackOffice(options.command, options.cluster, options.folder)
    with meridian.Client(options.cluster, role="operator") as ledger:
        morning, app = ledger.balances([]).timestamp, App(ledger)
        ada = app.sign_up(uuid.UUID("0193a5f2-7c1e-7b6a-9f00-5d2c8e41b7aa"))
        cafe = app.add_shop("cafe")
        for amount, reference in (30_000, "A1"), (30_000, "A1"), (30_000, "A2"):
            print("top-up:", app.top_up(ada, amount, reference).reason or "confirmed")
        for order, amount in ("17", 8_000), ("18", 15_000):
            print("card:", app.authorise(order, ada, cafe, amount).reason or "confirmed")
        print("capture:", app.capture("17", 6_000, till="7").reason or "confirmed")
        for ticket, amount in ("T1", 1_000), ("T2", 5_000):
            print("refund:", app.refund("17", ticket, amount).reason or "confirmed")
        for line in app.statement_page(ada):
            print("statement:", line)
        for line in app.support_search("order:17"):
            print("support:", line)

        close = ledger.balances([]).timestamp
        for line in app.fraud_alerts(morning, close):
            print("alert:", line)
        for row in office.close_the_day(morning, close):
            print("close:", row["class"], row["debits"], row["credits"], row["closing"])
        for cause in "order:17 capture", "order:18", "order:19":
            print("receipt:", office.verify(office.receipt(app.wallet(cafe), id_of(cause), close)))
        print("payout:", app.pay_out(cafe, close))


if __name__ == "__main__":
    main()
