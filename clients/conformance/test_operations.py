"""Holds, refunds, exchanges, changes of terms and deadlines, through every client."""

import pytest

from harness import CLIENTS, local_cluster

HOUR = 3_600 * 10**9


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with local_cluster(tmp_path_factory.mktemp("operations"), "--shards", 12) as cluster:
        yield cluster


@pytest.fixture(params=CLIENTS)
def client(cluster, request):
    return cluster.driver(request.param)


def two_wallets(client, offset):
    first = 1000 * (1 + CLIENTS.index(client.name)) + offset
    assert client.ask("open", first, first + 1, 100) == ["2"]
    return first, first + 1


def confirmed(lines):
    return int(lines[-1].removeprefix("confirmed "))


def test_a_hold_is_listed_captured_in_part_and_refunded_up_to_the_capture(client):
    a, b = two_wallets(client, 0)
    hold = 2**128 - 1
    at = confirmed(client.ask("hold", hold, 3600, f"{a}:-60", f"{b}:60"))
    assert client.ask("wallets", b, a) == ["EUR 100 0 0 false", "EUR 100 60 0 false"]
    assert client.ask("holds", a) == [f"{a} {hold} 60 {at + HOUR}"]
    captured = confirmed(client.ask("capture", 2, f"{a}:{hold}", f"{a}:-40", f"{b}:40"))
    for id, held, time in (hold, 60, at), (2, -60, captured):
        lines = [f"{a} EUR {held}", f"{b} EUR 0", f"confirmed {time}"]
        assert sorted(client.ask("details", a, id)) == lines
    assert client.ask("void", 3, f"{a}:{hold}") == ["declined settled"]
    assert client.ask("capture", 4, f"{a}:77") == ["invalid"]
    assert client.ask("refund", 4, f"{a}:2", f"{b}:-41", f"{a}:41") == ["declined exceeded"]
    confirmed(client.ask("refund", 5, f"{a}:2", f"{b}:-40", f"{a}:40"))
    assert client.ask("wallets", a) == ["EUR 100 0 0 false"]


def test_a_capture_or_void_with_its_own_owner_is_read_and_sent_again_as_the_same(cluster, client):
    a, b = two_wallets(client, 30)
    confirmed(client.ask("hold", 1, 3600, f"{a}:-60", f"{b}:60"))
    for id, words in (2, ["capture", "--keep", f"{a}:-5", f"{b}:5"]), (3, ["void"]):
        sent = cluster.json(*words, "--id", id, "--owner", b, "--hold", f"{a}:1", "--timeout", "2m")
        assert confirmed(client.ask("details", b, id)) == int(sent["ts"])
    assert client.ask("wallets", a) == ["EUR 95 0 0 false"]


def test_many_holds_and_their_captures_are_sent_at_once(client):
    a, b = two_wallets(client, 40)
    held = client.ask("bulk", 101, "hold", 1000, 3600, f"{a}:-1", f"{b}:1")
    captured = client.ask("bulk", 101, "capture", 2000, f"{a}:1000")
    assert sum(line.startswith("confirmed") for line in captured) == 100
    assert held[captured.index("invalid")].startswith("declined")
    assert client.ask("wallets", a, b) == ["EUR 0 0 0 false", "EUR 200 0 0 false"]


def test_an_exchange_commits_before_its_deadline_and_not_after(cluster, client):
    a, b = two_wallets(client, 10)
    cluster.run("open", f"{a + 2}-{b + 2}", "--currency", "USDC", "--balance", 100)
    legs = f"{a}:-5", f"{b}:5", f"{a + 2}:-6:USDC", f"{b + 2}:6:USDC"
    [nothing_through] = map(int, client.ask("details", a, 1))
    assert client.ask("until", 1, nothing_through, *legs) == ["declined deadline"]
    at = confirmed(client.ask("until", 2, nothing_through + HOUR, *legs))
    lines = client.ask("details", a, 2)
    assert f"{b + 2} USDC 0" in lines and confirmed(lines) == at


def test_terms_change_but_not_by_a_payers_token(cluster, client):
    a, b = two_wallets(client, 20)
    token = cluster.json("token", "add", client.name, "--role", "payer")["token"]
    assert cluster.driver(client.name, token).ask("freeze", 1, a) == ["denied"]
    for id, change in (1, ("freeze", 1, a)), (2, ("limit", 2, a, 7)):
        assert confirmed(client.ask(*change)) == confirmed(client.ask("details", a, id))
    assert client.ask("wallets", a) == ["EUR 100 0 7 true"]
    assert client.ask("hold", 3, 60, f"{a}:-1", f"{b}:1") == ["declined frozen"]


def test_a_statement_says_what_each_line_was_and_a_lookup_what_is_left(cluster, client):
    a, b = two_wallets(client, 50)
    cluster.run("hold", "--id", 1, "--expires", "1h", "--reference", "bill", f"{a}:-60", f"{b}:60")
    assert client.ask("left", a, 1) == ["open 0", f"{a} 60 0"]
    confirmed(client.ask("capture", 2, f"{a}:1", f"{a}:-40", f"{b}:40"))
    confirmed(client.ask("refund", 3, f"{a}:2", f"{b}:-15", f"{a}:15"))
    confirmed(client.ask("hold", 4, 3600, f"{a}:-5", f"{b}:5"))
    confirmed(client.ask("void", 5, f"{a}:4"))
    confirmed(client.ask("limit", 6, a, 7))
    assert client.ask("lines", a) == [
        f"hold {b} 60 0",
        f"capture {b} -60 1",
        f"refund {b} 0 2",
        f"hold {b} 5 0",
        f"void {b} -5 4",
        "terms 0 0 0",
    ]
    assert client.ask("references", b)[:3] == ["bill", "bill", ""]
    assert client.ask("left", a, 1) == ["captured 40", f"{a} 0 0"]
    assert client.ask("left", a, 2) == ["none 0", f"{a} 25 15", f"{b} 25 15"]
    assert client.ask("left", a, 4) == ["voided 0", f"{a} 0 0"]
    assert client.ask("left", a, 5) == client.ask("left", a, 99) == []


def test_a_cap_and_a_limit_on_debits_are_set_met_read_back_and_removed(client):
    a, b = two_wallets(client, 60)

    def change(command, id, wallet, *amounts):
        sent = confirmed(client.ask(command, id, wallet, *amounts))
        assert confirmed(client.ask("details", wallet, id)) == sent

    change("cap", 1, a, 105)
    change("window", 2, a, 30, 3600)
    assert client.ask("limits", a) == ["105 30 3600"]
    assert client.ask("hold", 3, 60, f"{a}:-31", f"{b}:31") == ["declined limit"]
    confirmed(client.ask("hold", 4, 60, f"{b}:-6", f"{a}:6"))
    assert client.ask("capture", 5, f"{b}:4") == ["declined cap"]
    assert client.ask("cap", 6, a, -1) == client.ask("window", 6, a, 5, 0) == ["invalid"]
    change("cap", 6, a)
    change("window", 7, a)
    assert client.ask("limits", a) == ["0 0 0"]
    confirmed(client.ask("capture", 8, f"{b}:4"))


def test_a_hold_for_zero_is_raised_and_captured_with_a_tip(client):
    a, b = two_wallets(client, 70)

    def holds_more(id, amount, command, *words):
        sent = confirmed(client.ask(command, id, *words))
        lines = [f"{a} EUR {amount}", f"{b} EUR 0", f"confirmed {sent}"]
        assert sorted(client.ask("details", a, id)) == lines

    holds_more(1, 0, "owned", a, f"{a}:0", f"{b}:0")
    holds_more(2, 70, "replace", f"{a}:1", f"{a}:-70", f"{b}:70")
    holds_more(3, -10, "replace", f"{a}:2", f"{a}:-60", f"{b}:60")
    assert client.ask("left", a, 2) == ["replaced 0", "3", f"{a} 0 0"]
    assert client.ask("capture", 4, f"{a}:2") == ["declined settled"]
    assert client.ask("capture", 5, f"{a}:3", f"{a}:-65", f"{b}:65") == ["declined exceeded"]
    assert client.ask("tip", 6, f"{a}:3", f"{a}:-101", f"{b}:101") == ["declined funds"]
    holds_more(7, -60, "tip", f"{a}:3", f"{a}:-100", f"{b}:100")
    assert client.ask("left", a, 3) == ["captured 100", f"{a} 0 0"]


def test_a_hold_for_zero_checks_the_payer_that_it_names_and_is_invalid_without_one(client):
    shop, payer = two_wallets(client, 80)
    confirmed(client.ask("freeze", 1, payer))
    for legs in (f"{shop}:0", f"{payer}:0"), (f"{payer}:0", f"{shop}:0"):
        assert client.ask("hold", 2, 3600, *legs) == ["invalid"]
        assert client.ask("owned", 3, payer, *legs) == ["declined frozen"]
