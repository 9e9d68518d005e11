"""Times each call through each client, HTTP and the commands, and prints a table of medians."""

import itertools
import statistics
import tempfile
from collections.abc import Callable
from pathlib import Path

from commands import Commands
from harness import CLIENTS, Driver, local_cluster
from json_calls import JsonCalls

ROWS = 100_000
FAILURES = {"conflict", "invalid", "denied", "refused", "unknown"}

Caller = Driver | JsonCalls | Commands


def median_ms(driver: Caller, command: Callable[[], str], repeats: int) -> float:
    """The first run only warms the client up."""
    times = []
    for _ in range(repeats + 1):
        lines = driver.ask(command())
        assert lines and FAILURES.isdisjoint(lines), (driver.name, set(lines) & FAILURES)
        times.append(driver.micros / 1000)
    return statistics.median(times[1:])


def main() -> None:
    ids, wallets = itertools.count(1, ROWS), itertools.count(10 * ROWS, ROWS)
    wide = " ".join(f"{wallet}:1" for wallet in range(2_001, 3_000))
    many_wallets = " ".join(map(str, range(1, 10_001)))

    def opening(count: int) -> str:
        first = next(wallets)
        return f"open {first} {first + count - 1} 0"

    holds: list[int] = []
    captures: list[int] = []
    raised: list[int] = []

    def remembered(used: list[int]) -> int:
        used.append(next(ids))
        return used[-1]

    named: list[int] = []
    keys: list[int] = []

    def names(first: int) -> str:
        return " ".join(map(str, range(first, first + 10_000)))

    def keyed(count: int) -> str:
        return f"labelled {count} {remembered(keys)} till=7 pay {keys[-1]} - 5:-1 6:1"

    # The reads come first, while the ledger has the size that their names give.
    calls: list[tuple[str, Callable[[], str], int]] = [
        ("now", lambda: "now", 300),
        ("lookup", lambda: "lookup 1 1", 300),
        ("2 balances", lambda: "balances 0 1 2", 300),
        ("2 balances, leased", lambda: "balances leased 1 2", 300),
        ("2 balances in the past", lambda: f"balances {filled} 1 2", 300),
        ("1 settled balance", lambda: "settled 1", 300),
        ("10,000 balances", lambda: f"balances 0 {many_wallets}", 9),
        ("statement of 1,000 rows", lambda: "statement 1", 9),
        ("the same with details", lambda: "lines 1", 9),
        ("what is left of a transfer", lambda: "left 1 1", 100),
        ("journal of 100,000 rows", lambda: "journal", 3),
        ("newest 20 postings", lambda: "newest 1 20", 100),
        ("feed of 100,000 events", lambda: f"feed 0 1 {filled}", 3),
        ("audit of 100,000 wallets", lambda: "audit", 3),
        ("list of 100,000 wallets", lambda: "every", 3),
        ("transfer of 2 legs", lambda: f"transfer {next(ids)} 1:-1 2:1", 300),
        ("transfer of 1,000 legs", lambda: f"transfer {next(ids)} 2000:-999 {wide}", 9),
        ("100,000 transfers", lambda: f"many {next(ids)} {ROWS} 1", 3),
        ("hold of 2 legs", lambda: f"hold {remembered(holds)} 3600 1:-1 2:1", 300),
        ("capture of 2 legs", lambda: f"capture {remembered(captures)} 1:{holds.pop()}", 300),
        ("refund of 2 legs", lambda: f"refund {next(ids)} 1:{captures.pop()} 2:-1 1:1", 300),
        ("hold for zero", lambda: f"owned {remembered(holds)} 1 1:0 2:0", 100),
        ("raising a hold", lambda: f"replace {remembered(raised)} 1:{holds.pop()} 1:-2 2:2", 100),
        ("capture with a tip", lambda: f"tip {next(ids)} 1:{raised.pop(0)} 1:-3 2:3", 100),
        ("100,000 holds", lambda: f"bulk {ROWS} hold {remembered(holds)} 3600 3:-1 4:1", 3),
        ("100,000 captures", lambda: f"bulk {ROWS} capture {next(ids)} 3:{holds.pop()}", 3),
        ("hold of 1,000 legs", lambda: f"hold {remembered(holds)} 3600 2000:-999 {wide}", 9),
        ("list of 50 holds", lambda: "holds 2000", 30),
        ("capture of 1,000 legs", lambda: f"capture {next(ids)} 2000:{holds.pop()}", 9),
        ("new limit", lambda: f"limit {next(ids)} 1 5", 300),
        ("terms of 2 wallets", lambda: "wallets 1 2", 300),
        ("terms of 10,000 wallets", lambda: f"wallets {many_wallets}", 9),
        ("open 1 wallet", lambda: opening(1), 30),
        ("open 100,000 wallets", lambda: opening(ROWS), 3),
        ("open 1 name", lambda: f"named customer {next(ids)}", 100),
        ("open 10,000 names", lambda: f"named customer {names(remembered(named))}", 3),
        ("resolve 1 name", lambda: f"resolve {named[0]}", 100),
        ("resolve 10,000 names", lambda: f"resolve {names(named[0])}", 3),
        ("transfer with a key", lambda: keyed(1), 100),
        ("find 1 operation", lambda: f"find {keys[0]}", 100),
        ("100,000 transfers with keys", lambda: keyed(ROWS), 3),
        ("find 100,000 operations", lambda: f"find {keys[-1]}", 3),
    ]
    with tempfile.TemporaryDirectory() as folder, local_cluster(Path(folder)) as cluster:
        drivers: list[Caller] = [cluster.driver(name) for name in CLIENTS]
        drivers += [JsonCalls(cluster, Path(folder)), Commands(cluster, Path(folder))]
        drivers[0].ask(f"open 1 {ROWS} {10**9}")
        drivers[0].ask(f"many {next(ids)} {ROWS} 1")
        [filled] = drivers[0].ask("now")
        print(f"| milliseconds | {' | '.join(it.name for it in drivers)} |")
        print(f"|---{'|--:' * len(drivers)}|")
        for name, command, repeats in calls:
            # No command sends many holds or captures.
            able = drivers[:-1] if name in ("100,000 holds", "100,000 captures") else drivers
            medians = [f"{median_ms(driver, command, repeats):,.1f}" for driver in able]
            print(f"| {name} | {' | '.join(medians)} |", flush=True)


if __name__ == "__main__":
    main()
