"""A merchant's payment service: each order is paid at most once, by whoever pays first.

    python payment_service.py cluster.toml --merchant 1 --port 8080
    curl -d '{"order": "A-17", "attempt": 1, "payer": 2, "amount": 250}' localhost:8080/payments

It keeps no state. The transfer's id comes from the order and the merchant owns it, so a caller
who got no answer, or a copy of this service that crashed, just sends the same payment again. A
decline is final for its id, so after one the shop asks again with the next `attempt`.

It listens on loopback and trusts its caller: put it behind the shop's own authentication.
"""

import argparse
import json
import uuid
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import meridian


def id_of(order: str, attempt: int) -> int:
    return uuid.uuid5(uuid.NAMESPACE_URL, f"{order}#{attempt}").int


def pay(
    client: meridian.Client, merchant: int, body: bytes
) -> tuple[HTTPStatus, dict[str, object]]:
    try:
        payment = json.loads(body)
        order, payer, amount = str(payment["order"]), payment["payer"], payment["amount"]
        if type(amount) is not int or amount <= 0 or payer == merchant:
            raise ValueError("the amount must be a positive whole number, paid by someone else")
        attempt = int(payment.get("attempt", 1))
        if attempt != 1:
            previous = client.lookup(merchant, id_of(order, attempt - 1)).outcome
            if previous is None or previous.confirmed:
                return HTTPStatus.CONFLICT, {"status": "the previous attempt was not declined"}
        id, legs = id_of(order, attempt), {payer: -amount, merchant: amount}
        outcome = client.transfer(meridian.Transfer(id, legs, owner=merchant, reference=order))
    except (ValueError, KeyError, TypeError, meridian.Invalid) as error:
        return HTTPStatus.BAD_REQUEST, {"status": "invalid", "detail": str(error)}
    except meridian.Conflict:
        return HTTPStatus.CONFLICT, {"status": "this attempt was made with another payer or amount"}
    except meridian.Unknown:
        # The money may have moved, so this must never be shown as a failure.
        return HTTPStatus.GATEWAY_TIMEOUT, {"status": "not known yet; send the same request again"}
    except (meridian.Refused, meridian.Denied) as error:
        return HTTPStatus.SERVICE_UNAVAILABLE, {"status": "try again", "detail": str(error)}
    if outcome.confirmed:
        return HTTPStatus.OK, {"status": "paid", "timestamp": outcome.timestamp}
    return HTTPStatus.PAYMENT_REQUIRED, {"status": "declined", "timestamp": outcome.timestamp}


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("cluster")
    parser.add_argument("--merchant", type=int, required=True)
    parser.add_argument("--port", type=int, default=8080)
    args = parser.parse_args()
    client = meridian.Client(args.cluster, role="payer")

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            if self.path != "/payments":
                return self.send_error(HTTPStatus.NOT_FOUND)
            body = self.rfile.read(min(int(self.headers.get("Content-Length", 0)), 4096))
            status, answer = pay(client, args.merchant, body)
            self.send_response(status)
            self.send_header("Content-Type", "application/json")
            self.end_headers()
            self.wfile.write(json.dumps(answer).encode() + b"\n")

    server = ThreadingHTTPServer(("127.0.0.1", args.port), Handler)
    print(f"http://127.0.0.1:{server.server_port}/payments", flush=True)
    server.serve_forever()


if __name__ == "__main__":
    main()
