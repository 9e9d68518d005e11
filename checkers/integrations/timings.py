"""Times what leaves a local cluster in bulk, and JSON against gRPC, which needs `wrk`.

run --timings [http] [kafka] [close]
"""

import contextlib
import json
import os
import re
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import duckdb
from confluent_kafka import Consumer, TopicPartition

from broker import Broker
from conftest import Ledger

WALLETS = 1_000_000
SECONDS = 5
TRANSFERS = """
threads = 0
function setup(thread) threads = threads + 1; thread:set("number", threads) end
function init(args)
  math.randomseed(number); sent = 0; prefix = args[1] .. (100 + number)
  wrk.headers["Content-Type"] = "application/json"
end
function request()
  local payer = math.random(1, WALLETS - 1000); sent = sent + 1
  return wrk.format("POST", nil, nil, string.format(
    '{"id":"%s%09d","legs":[{"wallet":"%d","change":"-1"},{"wallet":"%d","change":"1"}]}',
    prefix, sent, payer, payer + math.random(1, 1000)))
end
function done(all, latency)
  local errors = all.errors
  print(string.format("result %f %f %d", all.requests / all.duration * 1e6,
    latency:percentile(50) / 1e3, errors.status + errors.read + errors.write + errors.timeout))
end
""".replace("WALLETS", str(WALLETS))


@contextlib.contextmanager
def new_ledger() -> Iterator[Ledger]:
    with tempfile.TemporaryDirectory() as folder:
        ledger = Ledger(Path(folder))
        try:
            ledger.up()
            ledger.run("status", "--wait", "settled")
            yield ledger
        finally:
            for process in ledger.processes:
                process.kill()
            ledger.run("down", "--dir", folder)


def load(workload: str, seconds: int, *flags: object) -> tuple[object, ...]:
    return (
        "bench",
        "--json",
        "--workload",
        workload,
        "--wallets",
        WALLETS,
        "--seconds",
        seconds,
        *flags,
    )


def http() -> None:
    for callers in 1, 1_000:
        with new_ledger() as ledger:
            grpc = json.loads(ledger.run(*load("uniform", SECONDS, "--callers", callers)))
        with new_ledger() as ledger:
            ledger.json("open", f"1-{WALLETS}", "--balance", 10**9)
            (script := ledger.folder / "transfers.lua").write_text(TRANSFERS)
            token = (ledger.folder / "secrets/payer.token").read_text().strip()
            flags = f"wrk -d {SECONDS} -c {max(1, callers // 3)} -t {min(callers, 3)} -s {script}"
            command = [*flags.split(), "-H", f"Authorization: Bearer {token}"]
            senders = [
                subprocess.Popen(
                    [*command, f"{node['http_api']}/v1/transfers", "--", str(number)],
                    stdout=subprocess.PIPE,
                    text=True,
                )
                for number, node in enumerate(
                    json.loads(ledger.run("status", "--json"))["nodes"][:callers], 1
                )
            ]
            said = "".join(it.communicate()[0] for it in senders)
        results = [[*map(float, it.split())] for it in re.findall("result (.*)", said)]
        rates, medians, errors = zip(*results, strict=True)
        assert len(results) == len(senders) and not any(errors), said
        print(
            f"{callers} callers: gRPC {grpc['confirmed_per_s']:.0f}/s,",
            f"{grpc['transfer_ms']['p50']:.2f} ms; JSON {sum(rates):.0f}/s, {max(medians):.2f} ms",
        )


def lags_of(broker: Broker, topic: str, bench: subprocess.Popen[str]) -> Iterator[float]:
    """For each transaction: how long the first of its events had waited when a reader got it."""
    settings = {"group.id": "lag", "isolation.level": "read_committed"}
    with contextlib.closing(Consumer({**broker.config, **settings})) as reader:
        reader.assign([TopicPartition(topic, 0, 0)])
        last = -2
        while bench.poll() is None:
            records, now = reader.consume(10_000, 0.02), time.time()
            for record in records:
                # A transaction's marker takes an offset.
                if record.offset() > last + 1:
                    yield now - int(json.loads(record.value())["ts"]) / 1e9
                last = record.offset()


def follow(ledger: Ledger, broker: Broker, by: str) -> None:
    broker.create(by, 1)
    sink = ledger.start("feed", "--to", broker.url(by), "--by", by, "--kinds", "commit,decline")
    time.sleep(2)
    ahead = ledger.now() / 1e9 - time.time()
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL}
    bench = ledger.start(*load("peak", 3 * SECONDS, "--rate", 120_000), **pipes)
    lags = [it + ahead for it in lags_of(broker, by, bench)]
    report = json.loads(bench.communicate()[0])
    assert sink.poll() is None and not report["violations"]
    print(
        f"Kafka by {by}, {report['confirmed_per_s'] + report['declined_per_s']:.0f}/s:",
        f"{statistics.median(lags):.2f} s behind, at most {max(lags):.2f}, at last {lags[-1]:.2f},",
        f"in {len(lags)} transactions",
    )


def kafka() -> None:
    with tempfile.TemporaryDirectory() as folder:
        broker = Broker(Path(folder))
        try:
            broker.start()
            for by in "event", "wallet":
                with new_ledger() as ledger:
                    follow(ledger, broker, by)
        finally:
            broker.kill()


def timed(ledger: Ledger, *words: object) -> tuple[float, str]:
    began = time.monotonic()
    said = ledger.run(*words, "--json")
    return time.monotonic() - began, said


def close() -> None:
    with new_ledger() as ledger:
        folder = ledger.folder
        for line in "genpkey -algorithm ed25519 -out key", "pkey -in key -pubout -out public":
            subprocess.run(["openssl", *line.split()], cwd=folder, check=True)
        ledger.run(*load("peak", 2 * SECONDS, "--rate", 400_000))
        after = ledger.now()
        ledger.json("transfer", "--id", 1, "--privileged", "1:-1", "2:1")
        until, times = ledger.now(), {}
        for period, bounds in ("all", []), ("one", ["--after", after, "--until", until]):
            for form in "csv", "parquet":
                path = folder / f"legs.{form}"
                took, said = timed(ledger, "export", "--to", path, *bounds)
                rows = json.loads(said)["rows"]
                assert duckdb.sql(f"select count(*), sum(change) from '{path}'").fetchall()[0] == (
                    rows,
                    0,
                )
                times[f"{form} of {rows} rows"] = took
                os.remove(path)
            times[f"totals of {period}"], _ = timed(ledger, "totals", *bounds)
        for end in after, until:
            sealing = "seal", "--seals", folder / "seals", "--key-file", folder / "key"
            took, said = timed(ledger, *sealing, "--until", end)
            times[f"seal of {json.loads(said)['outcomes']}"] = took
        absent = "--owner", 1, "--id", 2, "--valid-until", until
        times["receipt"], said = timed(ledger, "receipt", "--seals", folder / "seals", *absent)
        (receipt := folder / "receipt").write_text(said)
        times["verify"], _ = timed(ledger, "verify", "--public-key", folder / "public", receipt)
        print("; ".join(f"{name}: {took:.3f} s" for name, took in times.items()))


if __name__ == "__main__":
    for case in sys.argv[1:] or ["http", "kafka", "close"]:
        {"http": http, "kafka": kafka, "close": close}[case]()
