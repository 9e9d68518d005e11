"""The `meridian` commands behind the words of a driver, so that they can be timed alike."""

import json
import time
from pathlib import Path

from harness import Cluster


class Commands:
    name = "commands"

    def __init__(self, cluster: Cluster, folder: Path) -> None:
        self._cluster, self._file, self.micros = cluster, folder / "transfers.csv", 0

    def ask(self, command: str) -> list[str]:
        line, began = self._line(command.split()), time.monotonic()
        said = self._cluster.run(*line.split(), "--json")
        self.micros = int((time.monotonic() - began) * 1e6)
        return [said]

    def _line(self, words: list[str]) -> str:
        match words:
            case ["open", first, last, balance]:
                return f"open {first}-{last} --balance {balance}"
            case ["transfer", id, *legs]:
                return f"transfer --id {id} {' '.join(legs)}"
            case ["hold", id, seconds, *legs]:
                return f"hold --id {id} --expires {seconds}s {' '.join(legs)}"
            case ["owned", id, owner, *legs]:
                return f"hold --id {id} --owner {owner} --expires 1h {' '.join(legs)}"
            case ["replace", id, hold, *legs]:
                return f"hold --id {id} --replaces {hold} --expires 60s {' '.join(legs)}"
            case ["tip", id, hold, *legs]:
                return f"capture --id {id} --hold {hold} --allow-tip {' '.join(legs)}"
            case ["capture", id, hold]:
                return f"capture --id {id} --hold {hold}"
            case ["refund", id, original, *legs]:
                return f"transfer --id {id} --refunds {original} {' '.join(legs)}"
            case ["limit", id, wallet, amount]:
                return f"wallet set {wallet} --id {id} --overdraft {amount}"
            case ["wallets", *wallets]:
                return f"wallet show {' '.join(wallets)}"
            case ["holds", wallet]:
                return f"wallet holds {wallet}"
            case ["many", id, count, base]:
                payers = enumerate((int(base) + i % 100 for i in range(int(count))), int(id))
                rows = (f"{number},{payer},{payer + 100},1\n" for number, payer in payers)
                self._file.write_text("id,from,to,amount\n" + "".join(rows))
                return f"import {self._file}"
            case ["lines", wallet]:
                return f"statement {wallet} --details"
            case ["lookup" | "left", owner, id]:
                return f"lookup --owner {owner} --id {id}"
            case ["settled", wallet]:
                return f"balance --settled {wallet}"
            case ["balances", at, *wallets]:
                flag = {"0": "", "leased": "--leased"}.get(at, f"--at {at}")
                return f"balance {flag} {' '.join(wallets)}"
            case ["newest", wallet, count]:
                return f"statement {wallet} --newest {count}"
            case ["feed", index, parts, until]:
                return f"feed --part {index}/{parts} --until {until}"
            case ["named", wallet_class, *names]:
                return f"open --balance 100 --class {wallet_class} --name {' --name '.join(names)}"
            case ["resolve", *names]:
                return f"wallet show @{' @'.join(names)}"
            case ["labelled", count, keys, entry, "pay", id, _, *legs]:
                labels = json.dumps(keys.split(",")), json.dumps(dict([entry.split("=")]))
                ids = range(int(id), int(id) + int(count))
                rows = (";".join([str(it), " ".join(legs), *labels]) + "\n" for it in ids)
                self._file.write_text("id;legs;keys;metadata\n" + "".join(rows))
                return f"import --any-order {self._file}"
            case ["every"]:
                return "audit --balances"
        return " ".join(words)
