"""`feed --to URL`, against a receiver that checks signatures with the Standard Webhooks library."""

import base64
import itertools
import os
import re
import threading
import time
from email.utils import formatdate
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest
from standardwebhooks import Webhook

from conftest import Ledger, wait_until

SECRETS = ["whsec_" + base64.b64encode(os.urandom(32)).decode() for _ in range(2)]
HANG_UP = 0


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_POST(self):
        body = self.rfile.read(int(self.headers["content-length"]))
        for secret in SECRETS:
            events = Webhook(secret).verify(body, dict(self.headers))["events"]
        code = next(self.server.codes) if len(body) < self.server.bytes_max else 413
        self.server.requests.append((self.path, self.headers["webhook-id"], events, code))
        if code == HANG_UP:
            self.close_connection = True
            return
        self.send_response(code)
        self.send_header("location", "/elsewhere")
        if code == 429:
            self.send_header("retry-after", formatdate(time.time() + 3, usegmt=True))
        self.send_header("content-length", "0")
        self.end_headers()

    def log_message(self, *_):
        pass


@pytest.fixture
def receiver(tmp_path):
    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        server.requests, server.codes = [], itertools.repeat(204)
        server.bytes_max = 100_000
        server.secrets, server.cursor = tmp_path / "secrets", tmp_path / "cursor"
        server.secrets.write_text("\ufeff" + "\r\n".join(SECRETS) + "\r\n")
        server.sink = (
            *("feed", "--to", f"http://127.0.0.1:{server.server_port}/hook"),
            *("--secret-file", server.secrets, "--cursor-file", server.cursor),
        )
        threading.Thread(target=server.serve_forever).start()
        yield server
        server.shutdown()


def taken(receiver):
    """As a receiver would have them that skips the cursors it knows."""
    events = (event for *_, events, code in receiver.requests if code == 204 for event in events)
    return list({it["cursor"]: it for it in events}.values())


def wait_for_requests(receiver, count):
    count += len(receiver.requests)
    wait_until("requests come", lambda: len(receiver.requests) >= count)


def test_no_event_is_missed_or_misordered_while_the_receiver_fails_and_the_sink_is_killed(
    ledger, receiver
):
    receiver.codes = itertools.cycle([204, 500, 204, 204, HANG_UP, 204, 307, 204, 400, 204, 204])
    ledger.pay(2_000)
    with ledger.paying():
        for requests in range(1, 8):
            sink = ledger.start(*receiver.sink)
            wait_for_requests(receiver, requests)
            sink.kill()
            sink.wait()
    ledger.run(*receiver.sink, "--until", (until := ledger.now()))
    assert taken(receiver) == ledger.events("--until", until)

    under_id, count = {}, len(receiver.requests)
    for path, id, events, _ in receiver.requests:
        assert path == "/hook" and under_id.setdefault(id, events) == events
    assert len(under_id) < count
    ledger.run(*receiver.sink, "--until", until)
    assert len(receiver.requests) == count


def test_a_sink_that_starts_from_now_keeps_that_start_though_nothing_was_taken(ledger, receiver):
    receiver.codes = itertools.repeat(503)
    sink = *receiver.sink, "--after", "now", "--kinds", "decline"
    first = ledger.start(*sink)
    wait_until("it has begun", receiver.cursor.exists)
    after = ledger.now()
    ledger.pay(50)
    wait_for_requests(receiver, 1)
    first.kill()
    first.wait()
    receiver.codes = itertools.repeat(204)
    ledger.run(*sink, "--until", (until := ledger.now()))
    declines = ledger.events("--after", after, "--until", until, "--kinds", "decline")
    assert taken(receiver) == declines and [it["kind"] for it in declines] == ["decline"] * 5


def test_bad_input_and_a_receiver_that_is_gone_stop_it_without_moving_its_place(ledger, receiver):
    assert "--secret-file" in ledger.run(*receiver.sink[:3], code=2)
    assert "nanoseconds" in ledger.run(*receiver.sink, "--after", 1_800_000_000, code=1)
    assert not receiver.cursor.exists()
    receiver.codes = itertools.repeat(410)
    assert "410" in ledger.run(*receiver.sink, code=1)
    saved = receiver.cursor.read_text()
    for damaged in "", saved[:-2], saved[:-2] + "01"[saved[-2] == "0"]:
        receiver.cursor.write_text(damaged)
        assert "cursor" in ledger.run(*receiver.sink, code=1)
    receiver.secrets.write_text("hunter2")
    assert "base64" in ledger.run(*receiver.sink, code=1)
    assert len(receiver.requests) == 1

    receiver.secrets.write_text("\n".join(SECRETS))
    receiver.cursor.write_text(saved)
    receiver.codes = itertools.repeat(204)
    ledger.run(*receiver.sink, "--until", (until := ledger.now()))
    assert taken(receiver) == ledger.events("--until", until)


def test_requests_shrink_to_what_the_receiver_takes_and_wait_for_the_date_that_it_asks(
    ledger: Ledger, receiver: ThreadingHTTPServer
) -> None:
    after = ledger.now()
    ledger.pay(500)
    period, began = ("--after", after, "--until", ledger.now()), time.monotonic()
    receiver.codes = itertools.chain([429], receiver.codes)
    receiver.bytes_max = 20_000
    ledger.run(*receiver.sink, *period)
    assert time.monotonic() - began > 3
    assert taken(receiver) == ledger.events(*period)


def test_a_second_sink_cannot_share_a_cursor_file_and_a_save_keeps_its_mode(
    ledger: Ledger, receiver: ThreadingHTTPServer
) -> None:
    first = ledger.start(*receiver.sink, "--after", "now")
    wait_until("it has begun", receiver.cursor.exists)
    assert "another sink" in ledger.run(*receiver.sink, "--until", "now", code=1)
    first.kill()
    first.wait()
    receiver.cursor.chmod(0o640)
    ledger.run(*receiver.sink, "--until", "now")
    assert receiver.cursor.stat().st_mode & 0o777 == 0o640


def test_an_event_too_large_for_a_request_comes_in_pieces_that_each_have_a_new_cursor(
    ledger: Ledger, receiver: ThreadingHTTPServer
) -> None:
    after, wallets = ledger.now(), range(10**19, 10**19 + 1_000)
    ledger.json("open", f"{wallets[0]}-{wallets[-1]}", "--currency", "USDC", "--balance", 10**17)
    legs = [f"{it}:-{9 * 10**15}" for it in wallets[1:]] + [f"{wallets[0]}:{999 * 9 * 10**15}"]
    ledger.json("hold", "--id", 1, "--expires", "1d", "--reference", "wide", *legs)
    ledger.pay(1)
    period = "--after", after, "--until", ledger.now()
    ledger.run(*receiver.sink, *period)
    assert {code for *_, code in receiver.requests} == {204}

    got, due = taken(receiver), ledger.events(*period)
    pieces, hold = [it for it in got if "piece" in it], due.pop(-2)
    assert [it.pop("piece") for it in pieces] == [[number, 5] for number in range(1, 6)]
    assert got == [*due[:-1], *pieces, due[-1]]
    lists = "legs", "currencies", "held", "hold_legs"
    assert {**pieces[-1], **{key: sum((it[key] for it in pieces), []) for key in lists}} == hold
    assert "cursor" in ledger.run("feed", "--after", pieces[0]["cursor"], code=2)


@pytest.mark.parametrize("is_ahead", [False, True])
def test_after_a_restore_it_names_the_exact_place_to_go_on_from(
    ledger: Ledger, receiver: ThreadingHTTPServer, tmp_path: Path, is_ahead: bool
) -> None:
    after = ledger.now()
    ledger.pay(500)
    events = ledger.events("--after", after, "--until", "now")
    ledger.run("backup", "--to", tmp_path / "backup")
    if is_ahead:
        ledger.pay(1)
        done, last = len(events), ledger.events("--after", after, "--until", "now")[-1]
    else:
        done = next(it for it in range(1, 500) if events[it - 1]["ts"] == events[it]["ts"])
        last = events[done - 1]
    receiver.cursor.write_text(last["cursor"])

    restored = Ledger(tmp_path / "restored")
    restored.run("restore", "--from", tmp_path / "backup", "--dir", restored.folder, "--lanes", 1)
    try:
        restored.up()
        said = restored.run(*receiver.sink, "--until", "now", code=1)
        assert ("not in the backup" in said) == is_ahead
        receiver.cursor.unlink()
        restored.run(*receiver.sink, *re.search(r"--after \w+", said)[0].split(), "--until", "now")
    finally:
        restored.run("down", "--dir", restored.folder)
    assert [it["id"] for it in taken(receiver)] == [it["id"] for it in events[done:]]


def test_a_sink_is_split_only_where_no_event_can_come_again_under_another_cursor(
    ledger: Ledger, receiver: ThreadingHTTPServer
) -> None:
    after = ledger.now()
    ledger.pay(50)
    # It stops with only its start saved, and the receiver has the first request all the same.
    receiver.codes = itertools.chain([410], receiver.codes)
    ledger.run(*receiver.sink, "--after", after, code=1)
    receiver.requests[-1] = (*receiver.requests[-1][:-1], 204)
    before = receiver.cursor.read_text()
    assert "--part 0/1" in ledger.run(*receiver.sink, "--part", "0/2", "--until", "now", code=1)
    fresh = *receiver.sink[:-1], receiver.cursor.with_name("new"), "--after", before.strip()
    assert "--part 0/1" in ledger.run(*fresh, "--part", "0/2", "--until", "now", code=1)

    ledger.run(*receiver.sink, "--until", (split := ledger.now()))
    assert "beyond --until" in ledger.run(*receiver.sink, "--until", after, code=1)
    ledger.pay(50)
    for part in "0/2", "1/2":
        receiver.cursor.unlink()
        ledger.run(*receiver.sink, "--part", part, "--after", split, "--until", "now")
    due = ledger.events("--after", after, "--until", "now")
    assert sorted(it["id"] for it in taken(receiver)) == sorted(it["id"] for it in due)
