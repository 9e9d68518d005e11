"""The rules of retrying, against stand-in nodes that fail on demand."""

import asyncio
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import grpc
import pytest
from meridian.v1 import ledger_pb2 as ledger
from meridian.v1 import ledger_pb2_grpc
from meridian.v1 import types_pb2 as pb

import meridian

PAYMENT = meridian.Transfer(1, {1: -5, 2: 5})
LOST, CONFIRMED = object(), object()
OVERLOADED = pb.Failure(refused={"reason": "REASON_OVERLOADED", "retry_after_nanos": 200_000_000})
NO_WALLET = pb.Failure(invalid={"kind": "KIND_UNKNOWN_WALLET", "wallet": 2})


class StandIn(ledger_pb2_grpc.LedgerServicer):
    def __init__(self):
        self.failures, self.arrivals, self.untils, self.batches = [], [], [], []
        self.was_asked_for_routes = threading.Event()

    def Routes(self, request, context):
        self.was_asked_for_routes.set()
        return ledger.RoutesReply()

    def Exchange(self, batches, context):
        for columns in (batch.transfers for batch in batches):
            self.batches.append(columns)
            failure = self.judge(context)
            if failure is LOST:
                context.abort(grpc.StatusCode.UNAVAILABLE, "failed")
            elif failure is CONFIRMED:
                timestamps = [9] * len(columns.tags)
                yield ledger.Answers(confirmed={"tags": columns.tags, "timestamps": timestamps})
            else:
                yield ledger.Answers(failed=[{"tags": columns.tags, "failure": failure}])

    def judge(self, context):
        self.arrivals.append(time.monotonic())
        return self.failures.pop(0) if self.failures else CONFIRMED

    def Lookup(self, request, context):
        return ledger.LookupReply()

    def OpenWallets(self, request, context):
        return ledger.OpenWalletsReply(timestamp=9, created=1)

    def Journal(self, request, context):
        """Five commits, but never more than two before the stream ends without its marker."""
        self.untils.append(request.period.until.nanos)
        rest = range(int(request.period.after_cursor or 0) + 1, 6)
        commits = [
            {"timestamp": at, "transfer": {"id": {"low": at}}, "cursor": str(at)} for at in rest[:2]
        ]
        end = {"rows": len(commits)} if len(rest) <= 2 else None
        yield ledger.JournalPart(timestamp=77, commits=commits, end=end)

    def Audit(self, request, context):
        yield ledger.AuditPart(timestamp=77, balances=[{"wallets": [1], "balances": [1]}])


def client_of(folder, port, timeout):
    nodes = "".join(f'[[nodes]]\nname="n{n}"\nregion=0\napi="127.0.0.1:{port}"\n' for n in range(3))
    (folder / "cluster.toml").write_text(f"regions=1\nshards=4\ngroups=4\n{nodes}")
    return meridian.Client(folder / "cluster.toml", timeout=timeout)


@pytest.fixture
def node():
    node, server = StandIn(), grpc.server(ThreadPoolExecutor(8))
    ledger_pb2_grpc.add_LedgerServicer_to_server(node, server)
    node.port = server.add_insecure_port("127.0.0.1:0")
    server.start()
    yield node
    server.stop(None)


@pytest.fixture
def client(node, tmp_path):
    with client_of(tmp_path, node.port, timeout=60) as client:
        yield client


def test_a_retry_waits_for_the_hint(node, client):
    node.failures = [OVERLOADED]
    assert client.transfer(PAYMENT).confirmed
    assert node.arrivals[1] - node.arrivals[0] >= 0.2


def test_an_invalid_transfer_is_not_retried(node, client):
    node.failures = [NO_WALLET]
    with pytest.raises(meridian.Invalid) as raised:
        client.transfer(PAYMENT)
    assert (raised.value.kind, raised.value.wallet, len(node.arrivals)) == ("UNKNOWN_WALLET", 2, 1)


def test_half_applied_is_final_although_an_earlier_try_is_in_doubt(node, client):
    node.failures = [LOST, pb.Failure(half_applied={"timestamp": 9})]
    with pytest.raises(meridian.HalfApplied):
        client.transfer(PAYMENT)
    assert len(node.arrivals) == 2


def test_only_refusals_on_every_try_make_a_refusal(node, client):
    for_ever = pb.Failure(refused={"reason": "REASON_OVERLOADED", "retry_after_nanos": 10**12})
    node.failures = [OVERLOADED, for_ever]
    with pytest.raises(meridian.Refused):
        client.transfer(PAYMENT)
    for later in (for_ever, NO_WALLET):
        node.failures = [LOST, later]
        with pytest.raises(meridian.Unknown):
            client.transfer(PAYMENT)


class Slow(StandIn):
    """It holds the first copy until a second has come, which it fails. It rejects any more."""

    def __init__(self, first, second=NO_WALLET):
        super().__init__()
        self.first, self.second = first, second
        self.second_came, self.first_ended = threading.Event(), threading.Event()

    def judge(self, context):
        self.arrivals.append(time.monotonic())
        if len(self.arrivals) == 1:
            context.add_callback(self.first_ended.set)
            self.second_came.wait(60)
            if self.first == "held":
                self.first_ended.wait(60)
            return self.first
        self.second_came.set()
        if self.first != "held":
            self.first_ended.wait(60)
        return self.second if len(self.arrivals) == 2 else NO_WALLET


def result_from(stand_in, folder):
    """The class of what a transfer ends with."""
    server = grpc.server(ThreadPoolExecutor(8))
    ledger_pb2_grpc.add_LedgerServicer_to_server(stand_in, server)
    port = server.add_insecure_port("127.0.0.1:0")
    server.start()
    try:
        with client_of(folder, port, timeout=60) as client:
            return type(client.transfer(PAYMENT))
    except meridian.MeridianError as error:
        return type(error)
    finally:
        server.stop(None)


@pytest.mark.parametrize(
    ("first", "result"),
    [
        (NO_WALLET, meridian.Invalid),
        ("held", meridian.Unknown),
        (LOST, meridian.Unknown),
        (CONFIRMED, meridian.Outcome),
    ],
)
def test_a_slow_try_leaves_doubt_unless_it_is_answered_too(tmp_path, first, result):
    assert result_from(Slow(first), tmp_path) is result


@pytest.mark.parametrize(
    ("second", "error"), [(pb.Failure(), meridian.Unknown), (OVERLOADED, meridian.Invalid)]
)
def test_a_rejection_of_an_older_try_ends_the_sending(tmp_path, second, error):
    slow = Slow(NO_WALLET, second)
    assert result_from(slow, tmp_path) is error
    assert len(slow.arrivals) == 2


class Behind(StandIn):
    """It rejects a copy when the next has come, or after longer than the first patience."""

    def __init__(self):
        super().__init__()
        self.came = threading.Condition()

    def judge(self, context):
        with self.came:
            self.arrivals.append(time.monotonic())
            count = len(self.arrivals)
            self.came.notify_all()
            self.came.wait_for(lambda: len(self.arrivals) > count, 2)
        return NO_WALLET


def test_newer_copies_do_not_hide_a_rejection_for_ever(tmp_path):
    assert result_from(Behind(), tmp_path) is meridian.Invalid


def test_transfers_that_are_awaited_together_share_a_batch(node, tmp_path):
    async def pay():
        async with meridian.AsyncClient(addresses=[f"127.0.0.1:{node.port}"], timeout=60) as client:
            transfers = [meridian.Transfer(id, {1: -5, 2: 5}) for id in range(100)]
            return await asyncio.gather(*map(client.transfer, transfers))

    assert all(asyncio.run(pay()))
    assert list(node.batches[0].id_low) == list(range(100))


def test_a_request_carries_the_highest_timestamp_seen(node, client):
    assert client.transfer(PAYMENT) and client.transfer(PAYMENT)
    assert (node.batches[0].seen, node.batches[-1].seen, client.seen) == ([0], [9], 9)
    client.observe(2 * 10**18)
    assert client.transfer(PAYMENT) and node.batches[-1].seen == [2 * 10**18]
    with pytest.raises(ValueError, match="nanoseconds"):
        client.observe(int(time.time()))


def test_a_retry_is_the_same_transfer_although_its_legs_were_changed_meanwhile(node, client):
    legs = {1: -5, 2: 5}

    def lose_the_first(context):
        legs.update({1: -6, 2: 6})
        return LOST if len(node.batches) == 1 else CONFIRMED

    node.judge = lose_the_first
    assert client.transfer(meridian.Transfer(7, legs))
    assert [(it.id_low[0], list(it.changes)) for it in node.batches] == [(7, [-5, 5])] * 2


@pytest.mark.parametrize("regions", [1, 3])
def test_a_request_leaves_nodes_that_are_cut_off_together(node, tmp_path, regions):
    """All but the last node fail every try, though each is alive."""
    cut_off, server = StandIn(), grpc.server(ThreadPoolExecutor(8))
    cut_off.failures = [pb.Failure()] * 20 + [NO_WALLET]
    ledger_pb2_grpc.add_LedgerServicer_to_server(cut_off, server)
    places = [(0, server.add_insecure_port("127.0.0.1:0"))] * (2 if regions == 1 else 20)
    server.start()
    nodes = "".join(
        f'[[nodes]]\nname="n{n}"\nregion={region}\napi="127.0.0.1:{port}"\n'
        for n, (region, port) in enumerate([*places, (regions - 1, node.port)])
    )
    (tmp_path / "cluster.toml").write_text(f"regions={regions}\nshards=3\ngroups=1\n{nodes}")
    try:
        with meridian.Client(tmp_path / "cluster.toml", timeout=60) as client:
            assert client.transfer(PAYMENT).confirmed
    finally:
        server.stop(None)
    assert len(cut_off.arrivals) == 2


class CutOff(StandIn):
    """It is alive, and gives up what needs other nodes after 5 s."""

    def Lookup(self, request, context):
        ended = threading.Event()
        if context.add_callback(ended.set):
            ended.wait(5)
        context.abort(grpc.StatusCode.UNAVAILABLE, "failed")

    def OpenWallets(self, request, context):
        self.arrivals.append(request)
        self.Lookup(request, context)


def test_an_opening_is_not_sent_to_nodes_that_are_cut_off_together(node, tmp_path):
    cut_off, server = CutOff(), grpc.server(ThreadPoolExecutor(8))
    ledger_pb2_grpc.add_LedgerServicer_to_server(cut_off, server)
    ports = [server.add_insecure_port("127.0.0.1:0")] * 2 + [node.port]
    server.start()
    nodes = "".join(
        f'[[nodes]]\nname="n{n}"\nregion=0\napi="127.0.0.1:{port}"\n'
        for n, port in enumerate(ports)
    )
    (tmp_path / "cluster.toml").write_text(f"regions=1\nshards=3\ngroups=1\n{nodes}")
    try:
        with meridian.Client(tmp_path / "cluster.toml", timeout=60) as client:
            assert client.open_wallets([1], "EUR").created == 1
    finally:
        server.stop(None)
    assert not cut_off.arrivals


@pytest.mark.usefixtures("client")
def test_a_client_asks_for_changes_of_the_nodes_before_its_first_call(node: StandIn) -> None:
    assert node.was_asked_for_routes.wait(60)


def test_an_async_client_in_a_loop_asks_for_changes_before_its_first_call(node: StandIn) -> None:
    async def idle() -> bool:
        async with meridian.AsyncClient(addresses=[f"127.0.0.1:{node.port}"]):
            return await asyncio.to_thread(node.was_asked_for_routes.wait, 60)

    assert asyncio.run(idle())


def test_an_async_client_that_waited_for_a_loop_has_the_nodes_of_its_file_by_then(
    node: StandIn, tmp_path: Path
) -> None:
    file, shape = tmp_path / "cluster.toml", "regions=1\nshards=4\ngroups=4\n"
    old = '[[nodes]]\nname="old"\nregion=0\napi="127.0.0.1:0"\n'
    new = f'[[nodes]]\nname="new"\nregion=0\napi="127.0.0.1:{node.port}"\n'
    file.write_text(shape + old)
    client = meridian.AsyncClient(file, timeout=60)
    file.write_text(f"epoch=1\n{shape}{old}retired=1\n{new}")

    async def pay() -> meridian.Outcome:
        async with client:
            return await client.transfer(PAYMENT)

    assert asyncio.run(pay())


def test_a_transfer_that_never_left_is_refused(tmp_path):
    with client_of(tmp_path, 1, timeout=0.5) as client, pytest.raises(meridian.Refused):
        client.transfer(PAYMENT)


def test_a_journal_that_is_cut_short_goes_on_at_the_same_timestamp(node, client):
    assert [commit.timestamp for commit in client.journal()] == [1, 2, 3, 4, 5]
    assert node.untils == [0, 77, 77]


def test_a_list_of_balances_without_its_end_never_looks_complete(client):
    with pytest.raises(meridian.Refused):
        list(client.every_balance())
