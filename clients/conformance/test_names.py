"""Names, keys and metadata, and tokens that read only some wallets, through every client."""

import pytest

from harness import CLIENTS, local_cluster


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with local_cluster(tmp_path_factory.mktemp("names"), "--shards", 12) as cluster:
        yield cluster


@pytest.fixture(params=CLIENTS)
def client(cluster, request):
    return cluster.driver(request.param)


def test_all_clients_race_to_open_the_same_names_and_get_the_same_wallets(cluster):
    # The first two hash to one wallet.
    names = ["twin447886~0", "twin460657~0", *(f"zoë/{i}" for i in range(1_500))]
    clients = [cluster.driver(name) for name in CLIENTS]
    for client in clients:
        client.send("named", "customer", *names)
    wallets, *others = [client.receive() for client in clients]
    assert len(set(wallets)) == len(names) and all(it == wallets for it in others)
    lines = sorted(f"{wallet} {name} customer" for wallet, name in zip(wallets, names, strict=True))
    for client in clients:
        assert sorted(client.ask("resolve", "nobody", *names)) == lines
        assert sorted(client.ask("names", 7, *wallets)) == lines


def test_a_name_keeps_its_class_and_a_bad_one_opens_nothing(client):
    name = f"{client.name}/shop"
    [wallet] = client.ask("named", "shop", name)
    assert client.ask("named", "customer", name) == ["invalid"]
    assert client.ask("open", wallet, wallet, 100) == ["invalid"]
    for bad in "a,b", "@a", "x" * 129:
        assert client.ask("named", "shop", f"{name}2", bad) == ["invalid"]
    assert client.ask("resolve", name, f"{name}2") == [f"{wallet} {name} shop"]


def test_every_kind_of_write_is_found_by_its_keys_and_other_labels_are_a_conflict(client):
    a, b = client.ask("named", "customer", f"{client.name}/a", f"{client.name}/b")
    key, legs = f"é:{client.name}", (f"{a}:-10", f"{b}:10")

    def send(*write, keys=f"{key},a", metadata="till=7,by=zoë"):
        return client.ask("labelled", 1, keys, metadata, *write)[0]

    assert len(client.ask("find", key)) == 1
    writes = [
        ("pay", 1, "-", *legs),
        ("hold", 2, 3600, *legs),
        ("capture", 3, f"{a}:2"),
        ("refund", 4, f"{a}:1", f"{a}:5", f"{b}:-5"),
        ("hold", 5, 3600, *legs),
        ("void", 6, f"{a}:5"),
        ("limit", 7, a, 1),
        ("pay", 8, "-", f"{a}:-999", f"{b}:999"),
    ]
    outcomes = [send(*write) for write in writes]
    states = 7 * ["confirmed"] + ["declined"]
    assert [it.split()[0] for it in outcomes] == states
    *found, at = client.ask("find", key)
    assert found == [f"{it} {id} a,{key} by=zoë,till=7" for id, it in enumerate(states, 1)]
    assert int(at) >= int(outcomes[-1].split()[1])

    assert client.ask("details", a, 2)[-1] == outcomes[1]
    for write, outcome in zip(writes, outcomes, strict=True):
        assert send(*write, keys=f"a,{key}", metadata="by=zoë,till=7") == outcome
        assert send(*write, keys=key) == send(*write, metadata="till=8,by=zoë") == "conflict"
    for keys in ",".join(map(str, range(17))), "k" * 129:
        assert send("pay", 9, "-", *legs, keys=keys) == "invalid"
    assert send("pay", 9, "-", *legs, metadata="note=" + "x" * 1_024) == "invalid"
    assert client.ask("lookup", a, 9) == ["nothing"]


def test_thousands_of_the_largest_labels_share_batches_and_are_found_page_by_page(client):
    a, b = client.ask("named", "customer", f"{client.name}/c", f"{client.name}/d")
    keys = ",".join([f"busy:{client.name}", *map(str, range(15))])
    metadata = ",".join(f"{i}={'x' * 28}" for i in range(32))
    results = client.ask("labelled", 4_500, keys, metadata, "pay", 1, "-", f"{a}:-1", f"{b}:1")
    assert [it.split()[0] for it in results].count("confirmed") == 100
    found = [line.split() for line in client.ask("find", f"busy:{client.name}")[:-1]]
    states = [it[0] for it in sorted(found, key=lambda it: int(it[1]))]
    assert states == [it.split()[0] for it in results]


def test_a_limited_token_reads_its_own_wallets_and_no_others(cluster, client):
    shop, a, b = client.ask("named", "any", *(f"{client.name}/{it}" for it in ("e", "f", "g")))
    key = f"shared:{client.name}"
    for id, payee in (1, shop), (2, b):
        client.ask("labelled", 1, key, "n=1", "pay", id, "-", f"{a}:-1", f"{payee}:1")
    token = cluster.token(f"reads-{client.name}", "auditor", "--reads", f"@{client.name}/e")
    limited = cluster.driver(client.name, token)
    assert limited.ask("balances", 0, shop)[0].split()[1:] == ["101"]
    assert limited.ask("find", key)[:-1] == [f"confirmed 1 {key} n=1"]
    assert limited.ask("lookup", a, 1)[0].startswith("confirmed")
    assert len(limited.ask("newest", shop, 5)) == 1
    for read in ("balances", 0, shop, a), ("wallets", a), ("statement", a), ("lookup", a, 2):
        assert limited.ask(*read) == ["denied"], read
    assert limited.ask("journal") == limited.ask("audit") == ["denied"]


def test_a_registrar_that_reads_few_wallets_opens_any(cluster, client):
    token = cluster.token(f"signup-{client.name}", "registrar", "--reads", 5)
    limited, first = cluster.driver(client.name, token), 100 + 10 * CLIENTS.index(client.name)
    assert limited.ask("open", first, first + 1, 0) == ["2"]
    name = f"{client.name}/signed-up"
    [wallet] = limited.ask("named", "customer", name)
    assert client.ask("resolve", name) == [f"{wallet} {name} customer"]
