"""The Python client's driver: see ../README.md."""

import sys
import time
from collections.abc import Iterator

import meridian

Line = tuple[object, ...]


def result_line(result: meridian.Outcome | meridian.Failed) -> Line:
    if isinstance(result, meridian.Failed):
        return (type(result.error).__name__.lower(),)
    if result.confirmed:
        return "confirmed", result.timestamp
    return "declined", result.timestamp, result.declined_wallet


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
        case ["balances", at, *asked]:
            snapshot = client.balances(map(int, asked), int(at) or None)
            yield snapshot.timestamp, *snapshot.balances.values()
        case ["statement", wallet, *after]:
            for posting in client.statement(int(wallet), after[0] if after else 0):
                yield posting.timestamp, posting.owner, posting.id, posting.cursor
        case ["journal", *after]:
            for commit in client.journal(after[0] if after else 0):
                yield commit.timestamp, commit.transfer.owner, commit.transfer.id, commit.cursor
        case ["audit"]:
            yield from ((total.wallets, total.balance) for total in client.audit().totals.values())
        case ["every"]:
            yield from ((row.wallet, row.balance) for row in client.every_balance())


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
