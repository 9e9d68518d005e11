"""The example app plays its day, and then plays it again as it would after a crash."""

import csv
import json
import os
import subprocess
import sys
from pathlib import Path

import pytest

APP = Path(__file__).parent.parent / "examples" / "wallet_app.py"
ADA = "users/0193a5f2-7c1e-7b6a-9f00-5d2c8e41b7aa/EUR"


@pytest.fixture
def cluster():
    command = [os.environ["MERIDIAN"], "dev", "--json", "--secure"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as ledger:
        yield json.loads(ledger.stdout.readline())["cluster"]
        ledger.terminate()


def play(cluster, folder):
    arguments = [APP, cluster, "--command", os.environ["MERIDIAN"], "--folder", folder]
    said = {}
    for line in subprocess.check_output([sys.executable, *arguments], text=True).splitlines():
        job, text = line.split(": ", 1)
        said.setdefault(job, []).append(text)
    return said


def test_a_day_needs_no_other_store_and_can_be_played_again(cluster, tmp_path):
    for line in (
        "genpkey -algorithm ed25519 -out seal.key",
        "pkey -in seal.key -pubout -out seal.pub",
    ):
        subprocess.run(["openssl", *line.split()], cwd=tmp_path, check=True)
    day = play(cluster, tmp_path)
    assert day["top-up"] == ["confirmed", "confirmed", "cap"]
    assert day["card"] == ["confirmed", "limit"]
    assert day["capture"] == ["confirmed"]
    assert day["refund"] == ["confirmed", "exceeded"]
    assert day["statement"] == [
        "refund +1000 shops/cafe",
        "capture -6000 shops/cafe Order 17",
        "hold -8000 shops/cafe Order 17",
        "transfer +30000 bank Top-up",
    ]
    steps = [(it.split()[0], it.split()[2]) for it in day["support"]]
    assert steps == [
        ("Hold", "confirmed"),
        ("Capture", "confirmed"),
        ("Transfer", "confirmed"),
        ("Transfer", "exceeded"),
    ]
    assert day["alert"][:2] == [f"{ADA} cap bank:A2", f"{ADA} limit order:18"]
    assert day["close"] == [
        "bank 30000 0 -30000",
        "customer 6000 31000 25000",
        "income 0 120 120",
        "merchant 1000 5880 4880",
    ]
    assert day["receipt"] == ["confirmed", "declined", "absent"]
    with open(tmp_path / "legs.csv") as legs:
        assert sum("order:17" in leg["keys"] for leg in csv.DictReader(legs)) >= 5

    again = play(cluster, tmp_path)
    for job in "top-up", "card", "capture", "refund", "statement", "support", "receipt":
        assert again[job] == day[job]
    assert day["payout"] + again["payout"] == ["4880", "0"]
    assert "customer 0 0 25000" in again["close"]
    assert "merchant 0 0 0" in again["close"]
