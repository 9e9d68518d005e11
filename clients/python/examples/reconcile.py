"""An auditor's check that the journal explains every change between two snapshots.

    python reconcile.py cluster.toml --seconds 3600

Payments go on meanwhile: the snapshots and the journal are each read at a fixed timestamp.
"""

import argparse
import sys
from collections import Counter

import meridian


def reconcile(client: meridian.Client, start: int, end: int) -> list[str]:
    """What does not add up between the two timestamps."""
    before = {row.wallet: row.balance for row in client.every_balance(at=start)}
    moved: Counter[int] = Counter()
    commits = 0
    for commit in client.journal(after=start, until=end):
        moved.update(commit.transfer.legs)
        commits += 1

    problems = []
    # The journal has no line for opening a wallet, so new ones are checked by their sum.
    opened_with: Counter[str] = Counter()
    for row in client.every_balance(at=end):
        implied = row.balance - moved.pop(row.wallet, 0)
        if row.wallet not in before:
            opened_with[row.currency] += implied
        elif (was := before.pop(row.wallet)) != implied:
            problems.append(f"wallet {row.wallet} had {was}, but the journal implies {implied}")
    problems += [f"wallet {wallet} has vanished" for wallet in before.keys() | moved.keys()]

    earlier = client.audit(at=start).totals
    for currency, total in client.audit(at=end).totals.items():
        was = earlier[currency].opening_balance if currency in earlier else 0
        if not total.balance == total.opening_balance == was + opened_with[currency]:
            problems.append(f"{currency} is not conserved: {total}")
    print(f"{commits} commits between {start} and {end}")
    return problems


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("cluster")
    parser.add_argument("--seconds", type=float, default=3600, help="how far back to start")
    args = parser.parse_args()
    with meridian.Client(args.cluster, role="auditor") as client:
        end = client.now().earliest
        problems = reconcile(client, end - int(args.seconds * 1e9), end)
    print("\n".join(problems) or "the journal reconciles with the snapshots")
    sys.exit(1 if problems else 0)


if __name__ == "__main__":
    main()
