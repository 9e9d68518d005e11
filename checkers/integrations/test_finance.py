"""`export`, `totals` and JSON Lines, as DuckDB reads them at its default settings."""

import csv
import json
import subprocess
import uuid
from pathlib import Path

import duckdb
import pytest

from conftest import Ledger, wait_until

HUGE = 2**64 - 1
ORDER = str(uuid.uuid4())
TEXTS = ['=HYPERLINK("x")', 'café, "to go"\r\nagain', "a;@b"]


@pytest.fixture(scope="module")
def day(ledger):
    """The bounds of a period that has every kind of operation, and payments on either side."""
    ledger.pay(500)
    after = ledger.now()
    ledger.json("open", 60, HUGE, "--currency", "USDC", "--balance", 2**62)
    for id, text in enumerate(TEXTS, 1):
        ledger.json("transfer", "--id", id, f"--reference={text}", "1:-7", "2:5", "3:2")
    ledger.json(
        "transfer", "--id", ORDER, "1:-5", "2:5", f"{HUGE}:-{2**61}:USDC", f"60:{2**61}:USDC"
    )
    ledger.json("hold", "--id", 5, "--expires", "1h", "4:-100", "5:100")
    ledger.json("capture", "--id", 6, "--hold", "4:5", "4:-60", "5:60")
    ledger.json("transfer", "--id", 7, "--refunds", "4:6", "5:-10", "4:10")
    ledger.json("wallet", "set", 50, "--overdraft", 9)
    ledger.pay(500)
    until = ledger.now()
    ledger.pay(500)
    return "--after", after, "--until", until


def query(text):
    return duckdb.sql(text).fetchall()


def test_both_formats_have_a_row_for_each_leg_of_the_journal(ledger, day, tmp_path):
    due = [
        (str(uuid.UUID(int=int(it["id"]))), int(wallet), int(change), int(it["ts"]))
        for it in ledger.json("journal", *day)["commits"]
        if it.get("operation") not in ("hold", "terms")
        for wallet, change in it["legs"]
    ]
    text, exact = tmp_path / "legs.CSV", tmp_path / "legs.parquet"
    assert {ledger.json("export", "--to", it, *day)["rows"] for it in (text, exact)} == {len(due)}
    assert sorted(tmp_path.iterdir()) == [text, exact]
    assert query(f"select id, wallet, change, ts from '{exact}'") == due
    wallet = "ltrim(wallet, '''')::ubigint"
    in_csv = query(f"select id::text, {wallet}, change, epoch_us(time) from read_csv('{text}')")
    assert in_csv == [(*it[:3], it[3] // 1000) for it in due]

    for table in f"read_csv('{text}')", f"'{exact}'":
        assert query(f"select distinct currency from {table} where id = '{ORDER}' order by 1") == [
            ("EUR",),
            ("USDC",),
        ]
        kinds = "select distinct id_number, kind, original_owner, right(original_id::text, 1)"
        assert query(f"{kinds} from {table} where kind != 'transfer' order by 1") == [
            (6, "capture", 4, "5"),
            (7, "refund", 4, "6"),
        ]
    references = f"select reference from '{exact}' where reference is not null and wallet = 1"
    assert [it[0] for it in query(references)] == TEXTS
    with text.open(encoding="utf-8-sig", newline="") as file:
        rows = [it for it in csv.DictReader(file) if it["reference"] and it["wallet"] == "1"]
    assert [it["reference"] for it in rows] == ["'" + TEXTS[0], TEXTS[1], "a;'@b"]


def test_totals_agree_with_the_export_and_with_audits(ledger, day, tmp_path):
    ledger.json("export", "--to", (legs := tmp_path / "legs"), "--format", "parquet", *day)
    sums = "sum(greatest(-change, 0)), sum(greatest(change, 0))"
    moved = query(f"select currency, {sums} from read_parquet('{legs}') group by 1 order by 1")
    report = ledger.json("totals", *day)
    keys = "opening", "opened_with", "debits", "credits", "closing"
    assert [(it["currency"], *(int(it[key]) for key in keys)) for it in report["totals"]] == [
        ("EUR", 50_000_000, 0, *moved[0][1:], 50_000_000),
        ("USDC", 0, 2**63, 2**61, 2**61, 2**63),
    ]
    assert report["adds_up"] and report["ts"] == str(day[3])
    assert [it["opening"] for it in ledger.json("totals")["totals"]] == [0, 0]


def test_an_empty_period_gives_an_empty_table(ledger, day, tmp_path):
    instant = "--after", day[1], "--until", day[1]
    ledger.json("export", "--to", (legs := tmp_path / "legs.parquet"), *instant)
    assert query(f"select count(wallet) from '{legs}'") == [(0,)]
    assert len(ledger.run("export", "--to", "-", "--format", "csv", *instant).splitlines()) == 1


def test_an_export_that_fails_leaves_the_old_file_alone(ledger, day, tmp_path):
    (legs := tmp_path / "legs.csv").write_text("old")
    for flags, saying in [
        (("--after", day[3], "--until", day[1]), "--until must not be before"),
        (("--after", day[1] // 10**9), "nanoseconds"),
        (("--until", day[3] + 3_600 * 10**9), "meridian now"),
    ]:
        assert saying in ledger.run("export", "--to", legs, *flags, code=1)
    assert "--format" in ledger.run("export", "--to", tmp_path / "legs.xlsx", code=2)
    assert "cannot write" in ledger.run("export", "--to", tmp_path / "no" / "legs.csv", code=1)
    assert list(tmp_path.iterdir()) == [legs] and legs.read_text() == "old"


@pytest.mark.parametrize(
    ("words", "key"),
    [
        (["journal"], "commits"),
        (["statement", 1], "postings"),
        (["audit", "--balances"], "balances"),
    ],
)
def test_json_lines_have_the_same_rows_and_then_an_end(ledger, day, tmp_path, words, key):
    words = [*words, "--at" if key == "balances" else "--until", day[3]]
    whole, printed = ledger.json(*words), ledger.run(*words, "--jsonl")
    *rows, last = map(json.loads, printed.splitlines())
    assert sorted(map(str, rows)) == sorted(map(str, whole.pop(key))) and last == {"end": whole}
    (lines := tmp_path / "rows.jsonl").write_text(printed)
    assert query(f"""select count(*) from '{lines}' where "end" is null""") == [(len(rows),)]


def test_text_that_first_comes_after_the_rows_that_duckdb_samples_is_read_as_sent(
    ledger: Ledger, tmp_path: Path
) -> None:
    after, text = ledger.now(), 'invoice 7, "May"'
    ledger.pay(12_000)
    ledger.json("transfer", "--id", 8, "1:-1", "2:1", "--reference", text, "--key", "order:7")
    rows = ledger.json("export", "--to", (legs := tmp_path / "legs.csv"), "--after", after)["rows"]
    found = query(f"select distinct reference, keys from '{legs}' where id_number = 8")
    assert rows > 20_480 and found == [(text, '["order:7"]')]


def test_an_export_keeps_the_old_files_mode_and_link_and_leaves_nothing_if_it_is_killed(
    ledger: Ledger, day: tuple[str | int, ...], tmp_path: Path
) -> None:
    (legs := tmp_path / "legs.csv").touch(0o600)
    (link := tmp_path / "link.csv").symlink_to(legs)
    for path in legs, link:
        legs.write_text("old")
        ledger.json("export", "--to", path, *day)
        assert legs.stat().st_mode & 0o777 == 0o600 and "transfer" in legs.read_text()

    # With `seen` ahead, it waits for the ledger while its draft is open.
    seen = "--seen", ledger.now() + 5 * 10**9, "--timeout", "2m"
    export = ledger.start("export", "--to", legs, *seen, stderr=subprocess.DEVNULL)
    files = Path(f"/proc/{export.pid}/fd")
    wait_until(
        "it has a draft", lambda: any(it.resolve().parent == tmp_path for it in files.iterdir())
    )
    export.kill()
    assert export.wait() < 0 and sorted(tmp_path.iterdir()) == [legs, link] and link.is_symlink()


def test_rows_that_name_wallets_are_imported_from_a_pipe(ledger: Ledger) -> None:
    ledger.json("open", "--name", "staff/ana")
    row = json.dumps({"id": 9, "legs": [[1, -100], ["@staff/ana", 100]]})
    piped = ledger.start("import", "/dev/stdin", "--timeout", "2m", stdin=subprocess.PIPE)
    piped.communicate(row)
    assert piped.returncode == 0 and ledger.json("balance", "@staff/ana")["balances"] == [100]
