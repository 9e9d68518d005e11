"""A local cluster for each file of tests."""

import contextlib
import itertools
import json
import os
import subprocess
import threading
import time

import pytest

PATIENCE = 180


def wait_until(what, holds):
    deadline = time.monotonic() + PATIENCE
    while not holds():
        assert time.monotonic() < deadline, f"it never happened that {what}"
        time.sleep(0.05)


class Ledger:
    def __init__(self, folder):
        self.folder, self.processes, self.ids = folder, [], itertools.count(1_000_000)

    def start(self, *words, **streams):
        environment = {**os.environ, "MERIDIAN_CLUSTER": str(self.folder / "cluster.toml")}
        command = [os.environ["MERIDIAN"], *map(str, words)]
        self.processes.append(subprocess.Popen(command, env=environment, text=True, **streams))
        return self.processes[-1]

    def run(self, *words, code=0):
        """What it printed, or if it was to fail, why."""
        process = self.start(*words, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        out, said = process.communicate(timeout=PATIENCE)
        assert process.returncode == code, said
        return said if code else out

    def json(self, *words):
        return json.loads(self.run(*words, "--json", "--timeout", "2m"))

    def up(self, *flags):
        self.run("up", "--dir", self.folder, "--detach", *flags)

    def now(self):
        return int(self.json("now")["earliest"])

    def events(self, *flags):
        lines = self.run("feed", "--json", "--timeout", "2m", *flags).splitlines()
        return [it for it in map(json.loads, lines) if it["kind"] != "complete"]

    def pay(self, count):
        """Among wallets 1 to 50, of which the first is the busiest. One in ten is declined."""
        rows = self.folder / "rows.jsonl"
        with rows.open("w") as file:
            for id in itertools.islice(self.ids, count):
                amount, payee = (1 if id % 10 else 10**12), (1 if id % 3 else 26 + id % 25)
                legs = [[2 + id % 24, -amount], [payee, amount]]
                print(json.dumps({"op": "transfer", "id": id, "legs": legs}), file=file)
        quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
        self.start("import", rows, "--any-order", "--timeout", "2m", **quiet).wait(PATIENCE)

    @contextlib.contextmanager
    def paying(self):
        is_over = threading.Event()

        def keep_paying():
            while not is_over.wait(0.05):
                self.pay(100)

        thread = threading.Thread(target=keep_paying)
        thread.start()
        try:
            yield
        finally:
            is_over.set()
            thread.join()


@pytest.fixture(scope="module")
def ledger(tmp_path_factory):
    ledger = Ledger(tmp_path_factory.mktemp("ledger"))
    try:
        ledger.up("--shards", 12, "--lanes", 1)
        ledger.json("open", "1-50", "--balance", 1_000_000)
        yield ledger
    finally:
        for process in ledger.processes:
            process.kill()
        ledger.run("down", "--dir", ledger.folder)
