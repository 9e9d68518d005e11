"""`if client.transfer(t): ship()` must not ship what was not paid for."""

import pickle
from datetime import UTC, datetime, timedelta

from meridian.v1 import operations_pb2

from meridian import Audit, Lookup, Outcome, Total, _operations, _wire

PAID, DECLINED = Outcome(9, None), Outcome(9, declined_wallet=0)


def test_only_a_payment_that_was_made_is_true():
    assert PAID and Lookup("final", outcome=PAID)
    assert not any([DECLINED, Lookup("final", outcome=DECLINED)])
    assert not any([Lookup("nothing"), Lookup("pending")])


def test_only_an_audit_that_adds_up_is_true():
    assert Audit(9, {"EUR": Total(2, 10, 10)})
    assert not Audit(9, {"EUR": Total(2, 9, 10)})


def test_a_hold_that_was_looked_up_is_sent_again_with_its_length_to_the_nanosecond() -> None:
    sent = operations_pb2.Operation(id={"low": 1}, owner=1, hold={"expires_after_nanos": 10**9 + 1})
    recorded = operations_pb2.RecordedOperation(request=sent, steps=[{"wallet": 1}])
    hold = _operations.decode_details(recorded).request
    assert hold.expires == timedelta(seconds=1)
    for copy in hold, pickle.loads(pickle.dumps(hold)):
        assert _operations.encode(copy) == sent


def test_a_time_and_a_length_keep_the_nanoseconds_that_pandas_gives_them() -> None:
    class Timestamp(datetime):
        nanosecond = 789

    class Timedelta(timedelta):
        nanoseconds = 789

    assert _wire.encode_time(Timestamp(1970, 1, 1, 0, 0, 1, 123456, UTC)) == 1_123_456_789
    assert _operations._nanos(Timedelta(seconds=1, microseconds=123456)) == 1_123_456_789
