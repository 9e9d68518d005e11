"""gRPC calls on one HTTP/2 connection.

It uses `h2` and asyncio in place of `grpcio`, whose threads do not survive a fork. Servers such as
gunicorn fork their workers after the application has been loaded.
"""

import asyncio
import base64
import contextlib
import socket
import ssl
import time
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from typing import cast
from urllib.parse import unquote

import h2.config
import h2.connection
import h2.events
import h2.exceptions
from h2.errors import ErrorCodes
from h2.settings import SettingCodes

from meridian._process import check_not_inherited, this_process

_SERVER_NAME = "api.meridian"
_STREAM_WINDOW = 4 << 20
"""What a long answer may send ahead of its reader."""
_CONNECTION_WINDOW = 1 << 30
_FRAME_BYTES = 1 << 18
_PREFIX_BYTES = 5
"""Before each message: a flag for compression, which is never used, and its length."""


@dataclass(frozen=True)
class Credentials:
    """Both may be replaced while the client runs."""

    tls: Callable[[], ssl.SSLContext]
    token: Callable[[], str]
    read_token_again: Callable[[], None]


@dataclass
class CallFailed(Exception):
    message: str
    code: int | None = None
    """gRPC's status, if the call got one."""
    trailer: bytes | None = None
    """The node's own word: an encoded `Failure`."""
    was_sent: bool = True
    is_silent: bool = False


class Call:
    def __init__(self, connection: "Connection", stream: int) -> None:
        self.may_be_abandoned = True
        self.has_ended = False
        self._connection, self._stream = connection, stream
        self._frames: deque[h2.events.DataReceived] = deque()
        self._buffer = bytearray()
        self._headers: dict[bytes, bytes] = {}
        self._failure: CallFailed | None = None
        self._changed = asyncio.Event()

    def send(self, message: bytes) -> None:
        self._connection.send(self._stream, len(message).to_bytes(_PREFIX_BYTES) + message)

    def finish_sending(self) -> None:
        self._connection.send(self._stream, b"", is_last=True)

    async def receive(self) -> bytes | None:
        """The next message, or `None` once the call has ended well."""
        check_not_inherited(self._connection.maker)
        while True:
            end = _PREFIX_BYTES + int.from_bytes(self._buffer[1:_PREFIX_BYTES])
            if len(self._buffer) >= end:
                message = bytes(self._buffer[_PREFIX_BYTES:end])
                del self._buffer[:end]
                return message
            if self._frames:
                frame = self._frames.popleft()
                self._buffer += frame.data
                self._connection.make_room(frame)
            elif self._failure:
                raise self._failure
            elif self.has_ended:
                return None
            else:
                self._changed.clear()
                await self._changed.wait()

    async def only_message(self) -> bytes:
        """The reply of a unary call."""
        message = await self.receive()
        if message is None or await self.receive() is not None:
            raise CallFailed("the call did not end with one reply")
        return message

    def cancel(self) -> None:
        self._end(CallFailed("the call was cancelled"))

    def __enter__(self) -> "Call":
        return self

    def __exit__(self, *_: object) -> None:
        if self._connection.maker != this_process():
            return
        while self._frames:
            self._connection.make_room(self._frames.popleft())
        self._connection.forget(self._stream)

    def _handle(self, event: h2.events.Event) -> None:
        match event:
            case h2.events.DataReceived():
                self._frames.append(event)
                self._changed.set()
            case h2.events.ResponseReceived() | h2.events.TrailersReceived():
                self._headers.update(event.headers)
            case h2.events.StreamEnded():
                self._end(self._status())
            case h2.events.StreamReset():
                self._end(CallFailed("the node reset the call"))

    def _status(self) -> CallFailed | None:
        code = self._headers.get(b"grpc-status", b"")
        if code == b"0":
            return None
        message = unquote(self._headers.get(b"grpc-message", b"the call ended with no status"))
        trailer = self._headers.get(b"meridian-failure-bin")
        return CallFailed(
            message,
            int(code) if code.isdigit() else None,
            None if trailer is None else base64.b64decode(trailer + b"=="),
        )

    def _end(self, failure: CallFailed | None) -> None:
        self.has_ended, self._failure = True, failure
        self._changed.set()
        self._connection.forget(self._stream)


class Connection(asyncio.Protocol):
    _transport: asyncio.Transport

    @classmethod
    async def open(cls, address: str, credentials: Credentials | None) -> "Connection":
        name, _, port = address.rpartition(":")

        async def connect(host: str) -> Connection:
            _, connection = await asyncio.get_running_loop().create_connection(
                lambda: cls(address, credentials),
                host,
                int(port),
                ssl=credentials.tls() if credentials else None,
                server_hostname=_SERVER_NAME if credentials else None,
            )
            return connection

        try:
            try:
                return await connect(name.strip("[]"))
            except RuntimeError:
                # asyncio looks names up in a pool of threads, which ends with the main thread.
                *others, last = socket.getaddrinfo(name, port, type=socket.SOCK_STREAM)
            for other in others:
                with contextlib.suppress(OSError):
                    return await connect(str(other[4][0]))
            return await connect(str(last[4][0]))
        except OSError as error:
            raise CallFailed(f"cannot connect: {error}", was_sent=False) from None

    def __init__(self, address: str, credentials: Credentials | None) -> None:
        self.maker = this_process()
        self.takes_calls = True
        self.heard_at = time.monotonic()
        self.calls: dict[int, Call] = {}
        self._unsent: dict[int, tuple[memoryview, bool]] = {}
        """What waits for a stream's window, and whether that is the last."""
        self._headers = [
            (b":method", b"POST"),
            (b":scheme", b"https" if credentials else b"http"),
            (b":authority", address.encode()),
            (b"content-type", b"application/grpc"),
            (b"te", b"trailers"),
        ]
        self._credentials = credentials
        # Checking the same headers again for each call would be wasted.
        config = h2.config.H2Configuration(
            validate_outbound_headers=False,
            normalize_outbound_headers=False,
            validate_inbound_headers=False,
            normalize_inbound_headers=False,
        )
        self._h2 = h2.connection.H2Connection(config)

    def call(self, method: str, message: bytes, is_last: bool = True) -> Call:
        """Use the call in a `with` block, which cancels it if it has not ended."""
        if not self.takes_calls:
            raise CallFailed("the connection is closed", was_sent=False)
        headers = [(b":path", f"/meridian.v1.Ledger/{method}".encode()), *self._headers]
        if self._credentials:
            headers.append((b"authorization", f"Bearer {self._credentials.token()}".encode()))
        try:
            stream = self._h2.get_next_available_stream_id()
            self._h2.send_headers(stream, headers)
        except h2.exceptions.ProtocolError as error:
            # It has too many calls, or has used up their numbers.
            self.retire()
            raise CallFailed(f"no room for a call: {error}", was_sent=False) from None
        call = self.calls[stream] = Call(self, stream)
        self.send(stream, len(message).to_bytes(_PREFIX_BYTES) + message, is_last)
        return call

    def send(self, stream: int, data: bytes, is_last: bool = False) -> None:
        if stream in self.calls:
            before = self._unsent[stream][0].tobytes() if stream in self._unsent else b""
            self._unsent[stream] = memoryview(before + data), is_last
            self._write()

    def certified_names(self) -> set[str]:
        certificate = self._transport.get_extra_info("peercert") or {}
        return {name for kind, name in certificate.get("subjectAltName", ()) if kind == "DNS"}

    def retire(self) -> None:
        """It takes no more calls, and closes once those under way have ended."""
        self.takes_calls = False
        if not self.calls:
            self._transport.abort()

    def abandon(self, failure: CallFailed) -> None:
        """Retires it, and ends every call that another node could take over."""
        self.retire()
        for call in [call for call in self.calls.values() if call.may_be_abandoned]:
            call._end(failure)

    def make_room(self, frame: h2.events.DataReceived) -> None:
        if not self._transport.is_closing():
            self._h2.acknowledge_received_data(frame.flow_controlled_length, frame.stream_id)
            self._write()

    def forget(self, stream: int) -> None:
        self._unsent.pop(stream, None)
        if self.calls.pop(stream, None) and not self._transport.is_closing():
            if stream in self._h2.streams and not self._h2.streams[stream].closed:
                self._h2.reset_stream(stream, ErrorCodes.CANCEL)
                self._write()
            if not self.takes_calls:
                self.retire()

    def _write(self) -> None:
        for stream, (rest, is_last) in list(self._unsent.items()):
            while True:
                window = self._h2.local_flow_control_window(stream)
                size = min(len(rest), window, self._h2.max_outbound_frame_size)
                if size < 0 or rest and not size:
                    self._unsent[stream] = rest, is_last
                    break
                self._h2.send_data(stream, rest[:size], end_stream=is_last and size == len(rest))
                if not (rest := rest[size:]):
                    del self._unsent[stream]
                    break
        if data := self._h2.data_to_send():
            self._transport.write(data)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._h2.initiate_connection()
        self._h2.update_settings(
            {
                SettingCodes.INITIAL_WINDOW_SIZE: _STREAM_WINDOW,
                SettingCodes.MAX_FRAME_SIZE: _FRAME_BYTES,
            }
        )
        # The node may use the larger frames in the very packet that acknowledges them.
        self._h2.max_inbound_frame_size = _FRAME_BYTES
        self._h2.increment_flow_control_window(_CONNECTION_WINDOW)
        self._write()

    def data_received(self, data: bytes) -> None:
        self.heard_at = time.monotonic()
        try:
            events = self._h2.receive_data(data)
        except h2.exceptions.ProtocolError as error:
            return self.connection_lost(error)
        # After a GOAWAY `h2` refuses to send, but the answers that came before it still count.
        goodbyes = [it for it in events if isinstance(it, h2.events.ConnectionTerminated)]
        if goodbyes:
            self._transport.abort()
        # A later event may reset a stream, so no data is sent until all have been handled.
        unsent, self._unsent = self._unsent, {}
        for event in events:
            if call := self.calls.get(getattr(event, "stream_id", 0)):
                call._handle(event)
        self._unsent = {stream: rest for stream, rest in unsent.items() if stream in self.calls}
        if goodbyes:
            why = (goodbyes[0].additional_data or b"no reason given").decode(errors="replace")
            self.connection_lost(ConnectionError(f"the node closed it: {why}"))
        elif not self._transport.is_closing():
            self._write()

    def connection_lost(self, exc: Exception | None) -> None:
        self.takes_calls = False
        self._transport.abort()
        for call in list(self.calls.values()):
            call._end(CallFailed(f"the connection broke: {exc or 'the node closed it'}"))
