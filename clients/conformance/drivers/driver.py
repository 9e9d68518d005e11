"""The Python client's driver: see ../README.md."""

import sys
import time
from collections.abc import Iterator
from dataclasses import astuple, replace
from datetime import timedelta

import meridian

Line = tuple[object, ...]


def result_line(result: meridian.Outcome | meridian.Failed) -> Line:
    if isinstance(result, meridian.Failed):
        return (type(result.error).__name__.lower(),)
    if result.confirmed:
        return "confirmed", result.timestamp
    return "declined", result.timestamp, result.declined_wallet


def event_words(event: meridian.Event) -> Line:
    if isinstance(event, meridian.Decided):
        return "commit" if event.outcome else "decline", event.currency, event.transfer.id
    if isinstance(event, meridian.Opening):
        return "open", event.currency, len(event.wallets)
    return ("complete",)


def operation(command: str, id: int, first: str, rest: list[str]) -> meridian.Operation:
    if command == "freeze":
        return meridian.Amendment(id, int(first), status="frozen")
    if command == "limit":
        return meridian.Amendment(id, int(first), overdraft_limit=int(rest[0]))
    if command in ("cap", "window") and not rest:
        limit: meridian.Limit = "max-balance" if command == "cap" else "debit-limit"
        return meridian.Amendment(id, int(first), remove_limit=limit)
    if command == "cap":
        return meridian.Amendment(id, int(first), max_balance=int(rest[0]))
    if command == "window":
        debits = meridian.DebitLimit(int(rest[0]), timedelta(seconds=int(rest[1])))
        return meridian.Amendment(id, int(first), debit_limit=debits)
    parts = [leg.split(":") for leg in rest]
    legs = {int(leg[0]): int(leg[1]) for leg in parts}
    if command == "pay":
        return meridian.Transfer(id, legs)
    if command == "hold":
        return meridian.Hold(id, legs, timedelta(seconds=int(first)))
    if command == "owned":
        return meridian.Hold(id, legs, timedelta(hours=1), owner=int(first))
    if command == "until":
        currencies = {int(leg[0]): leg[2] for leg in parts if leg[2:]}
        return meridian.Transfer(id, legs, currencies=currencies, valid_until=int(first))
    original = meridian.Identity(*map(int, first.split(":")))
    if command == "refund":
        return meridian.Transfer(id, legs, refunds=original)
    if command == "replace":
        return meridian.Hold(id, legs, timedelta(minutes=1), replaces=original)
    if command == "void":
        return meridian.Void(id, original)
    return meridian.Capture(id, original, legs, allow_tip=command == "tip")


def applied(client: meridian.Client, operation: meridian.Operation) -> Line:
    outcome = client.apply(operation)
    return result_line(outcome) if outcome else ("declined", outcome.reason)


def match_line(found: meridian.Lookup) -> Line:
    assert found.transfer is not None
    it, state = found.transfer, "confirmed" if found else "declined"
    entries = sorted(map("=".join, (it.metadata or {}).items()))
    return state, it.id, ",".join(it.keys), ",".join(entries)


def run(client: meridian.Client, words: list[str]) -> Iterator[Line]:
    match words:
        case ["now"]:
            yield (client.now().earliest,)
        case ["open", first, last, balance]:
            wallets = range(int(first), int(last) + 1)
            yield (client.open_wallets(wallets, "EUR", int(balance)).created,)
        case ["transfer", id, *legs]:
            changes = {int(wallet): int(by) for wallet, by in (leg.split(":") for leg in legs)}
            yield result_line(client.transfer(meridian.Transfer(int(id), changes)))
        case ["bulk", copies, command, id, first, *rest]:
            owner, colon, number = first.rpartition(":")
            operations = (
                operation(command, int(id) + i, f"{owner}{colon}{int(number) + i}", rest)
                for i in range(int(copies))
            )
            yield from map(result_line, client.transfer_many(operations))
        case ["labelled", copies, keys, entries, command, id, first, *rest]:
            metadata = dict(entry.split("=") for entry in entries.split(","))
            bare = (operation(command, int(id) + i, first, rest) for i in range(int(copies)))
            labelled = (replace(it, keys=keys.split(","), metadata=metadata) for it in bare)
            yield from map(result_line, client.transfer_many(labelled))
        case ["find", key]:
            matches = client.find(key)
            yield from map(match_line, matches.operations)
            yield (matches.timestamp,)
        case ["named", wallet_class, *names]:
            opened = client.open_named(names, "EUR", 100, wallet_class=wallet_class)
            yield from ((opened[name],) for name in names)
        case ["resolve", *names]:
            yield from map(astuple, client.resolve(names).values())
        case ["names", *asked]:
            yield from map(astuple, client.names_of(map(int, asked)).values())
        case ["details", owner, id]:
            found = client.lookup(int(owner), int(id))
            if details := found.details:
                yield from ((*it, details.held.get(it[0], 0)) for it in details.currencies.items())
            yield applied(client, details.request) if details else (found.timestamp,)
        case ["wallets", *asked]:
            for state in client.wallets(map(int, asked)).wallets.values():
                amounts = state.posted, state.held, state.overdraft_limit
                yield state.currency, *amounts, str(state.status == "frozen").lower()
        case ["holds", wallet]:
            yield from ((*it.hold, it.amount, it.expires_at) for it in client.holds(int(wallet)))
        case ["many", *numbers]:
            first_id, count, base = map(int, numbers)
            transfers = (
                meridian.Transfer(first_id + i, {base + i % 100: -1, base + i % 100 + 100: 1})
                for i in range(count)
            )
            yield from map(result_line, client.transfer_many(transfers))
        case ["lookup", owner, id]:
            found = client.lookup(int(owner), int(id))
            yield (found.state,) if found.outcome is None else result_line(found.outcome)
        case ["settled", wallet]:
            for settled in client.settled_balances([int(wallet)]).balances.values():
                yield settled.balance, settled.debits_in_doubt, settled.credits_in_doubt
        case ["balances", at, *asked]:
            read_at = meridian.LEASED if at == "leased" else int(at) or None
            snapshot = client.balances(map(int, asked), read_at)
            yield snapshot.timestamp, *snapshot.balances.values()
        case ["statement", wallet, *after]:
            for posting in client.statement(int(wallet), after[0] if after else 0):
                yield posting.timestamp, posting.owner, posting.id, posting.cursor
        case ["references", wallet]:
            for posting in client.statement(int(wallet), references=True):
                yield (posting.reference,)
        case ["lines", wallet]:
            for posting in client.statement(int(wallet), references=True):
                if line := posting.details:
                    original = line.original.id if line.original else 0
                    yield line.kind, line.counterparty or 0, line.held_change, original
        case ["left", owner, id]:
            if left := client.remainder(int(owner), int(id)):
                yield left.hold_state or "none", left.captured or 0
                yield from [(left.replaced_by,)] if left.replaced_by else []
                yield from ((*it, left.refunded[it[0]]) for it in left.left.items())
        case ["journal", *after]:
            for commit in client.journal(after[0] if after else 0):
                yield commit.timestamp, commit.transfer.owner, commit.transfer.id, commit.cursor
        case ["newest", wallet, most, *before]:
            for it in client.newest_postings(int(wallet), int(most), "".join(before)):
                yield it.timestamp, it.owner, it.id, it.cursor, it.reference
        case ["feed", index, parts, until, *after]:
            for event in client.feed("".join(after) or 0, int(until), (int(index), int(parts))):
                yield event.timestamp, event.cursor, *event_words(event)
        case ["audit"]:
            yield from ((total.wallets, total.balance) for total in client.audit().totals.values())
        case ["every"]:
            yield from ((row.wallet, row.balance) for row in client.every_balance())
        case ["limits", wallet]:
            for state in client.wallets([int(wallet)]).wallets.values():
                amount, window = state.debit_limit or (0, timedelta())
                yield state.max_balance or 0, amount, int(window.total_seconds())
        case [command, id, first, *rest]:
            yield applied(client, operation(command, int(id), first, rest))


def main() -> None:
    addresses, ca, token, timeout_ms = sys.argv[1:]
    timeout = int(timeout_ms) / 1000
    client = meridian.Client(addresses=addresses.split(","), ca=ca, token=token, timeout=timeout)
    for command in sys.stdin:
        began = time.monotonic()
        try:
            lines = list(run(client, command.split()))
        except meridian.MeridianError as error:
            lines = [result_line(meridian.Failed(error))]
        lines.append(("end", int((time.monotonic() - began) * 1e6)))
        print("\n".join(" ".join(map(str, line)) for line in lines), flush=True)


if __name__ == "__main__":
    main()
