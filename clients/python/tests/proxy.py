"""An HTTP/2 server that forwards requests to a validator, and alters or replaces its responses."""

import socket
import ssl
import threading
from collections.abc import Callable, Iterable
from contextlib import suppress

import httpx
from h2.config import H2Configuration
from h2.connection import H2Connection
from h2.events import DataReceived, RequestReceived, StreamEnded
from h2.exceptions import H2Error

FORWARDED_HEADERS = ("accept", "content-type")


class Proxy:
    """`rewrite_body` returns a response's new body, or its chunks. `intercept_path` may return the response to a path,
    which is then not forwarded. Block streams end at `last_slot`."""

    def __init__(
        self,
        upstream_url: str,
        rewrite_body: Callable[[bytes], bytes | Iterable[bytes]] = bytes,
        *,
        intercept_path: Callable[[str], httpx.Response | None] = lambda _: None,
        last_slot: int = 1,
        tls: ssl.SSLContext | None = None,
    ) -> None:
        self.rewrite_body, self.intercept_path, self.last_slot, self.tls = rewrite_body, intercept_path, last_slot, tls
        self.upstream_url, self.listener = upstream_url, socket.create_server(("127.0.0.1", 0))
        self.url = f"{'https' if tls else 'http'}://127.0.0.1:{self.listener.getsockname()[1]}"
        # An empty context spares plain HTTP the loading of a CA bundle.
        self.upstream = httpx.Client(trust_env=False, timeout=60, verify=ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT))
        self.open_connection_count = 0
        start_thread(self.accept_connections)

    def close(self) -> None:
        self.listener.shutdown(socket.SHUT_RDWR)
        self.listener.close()

    def accept_connections(self) -> None:
        while True:
            start_thread(self.serve_connection, self.listener.accept()[0])

    def serve_connection(self, stream: socket.socket) -> None:
        with stream:
            stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self.open_connection_count += 1
            try:
                self.read_requests(self.tls.wrap_socket(stream.dup(), server_side=True) if self.tls else stream)
            except ssl.SSLError:
                # Like a validator, read to the end: a reset would discard the TLS alert.
                while stream.recv(4096):
                    pass
            finally:
                self.open_connection_count -= 1

    def read_requests(self, stream: socket.socket) -> None:
        connection = H2Connection(H2Configuration(client_side=False, header_encoding="utf-8"))
        condition, requests = threading.Condition(), dict[int, tuple[dict[str, str], bytearray]]()

        def send_response(stream_id: int, headers: dict[str, str], body: bytearray) -> None:
            response = self.intercept_path(headers[":path"]) or self.forward_request(headers, bytes(body))
            returned = [item for item in response.headers.items() if item[0] in ("retry-after", "delmora-impaired")]
            rewritten = self.rewrite_body(response.content)
            with condition:
                connection.send_headers(stream_id, [(":status", str(response.status_code)), *returned])
            for chunk in [rewritten] if isinstance(rewritten, bytes) else rewritten:
                for offset in range(0, len(chunk), 16384):
                    with condition:
                        if not condition.wait_for(lambda: connection.local_flow_control_window(stream_id) > 16384, 10):
                            return
                        connection.send_data(stream_id, chunk[offset : offset + 16384])
                        stream.sendall(connection.data_to_send())
            with condition:
                connection.end_stream(stream_id)
                stream.sendall(connection.data_to_send())

        connection.initiate_connection()
        while data := stream.recv(65536):
            with condition:
                for event in connection.receive_data(data):
                    if isinstance(event, RequestReceived):
                        requests[event.stream_id] = dict(event.headers), bytearray()
                    elif isinstance(event, DataReceived):
                        requests[event.stream_id][1].extend(event.data)
                        connection.acknowledge_received_data(event.flow_controlled_length, event.stream_id)
                    elif isinstance(event, StreamEnded):
                        start_thread(send_response, event.stream_id, *requests.pop(event.stream_id))
                stream.sendall(connection.data_to_send())
                condition.notify_all()

    def forward_request(self, headers: dict[str, str], body: bytes) -> httpx.Response:
        path = headers[":path"]
        if path.startswith("/v1/blocks?") and "&to=" not in path:
            path += f"&to={self.last_slot}"
        forwarded = {name: headers[name] for name in FORWARDED_HEADERS if name in headers}
        return self.upstream.request(headers[":method"], self.upstream_url + path, content=body, headers=forwarded)


def start_thread(function: Callable[..., None], *arguments: object) -> None:
    """The thread ends silently when the client or the validator closes its connection."""

    def run_function() -> None:
        with suppress(OSError, H2Error, httpx.TransportError):
            function(*arguments)

    threading.Thread(target=run_function, daemon=True).start()


def split_frames(body: bytes) -> list[bytes]:
    """Return the frames of a stream, without their lengths."""
    frames = []
    while body:
        end = 4 + int.from_bytes(body[:4])
        frames.append(body[4:end])
        body = body[end:]
    return frames


def join_frames(frames: Iterable[bytes]) -> Iterable[bytes]:
    return (len(frame).to_bytes(4) + frame for frame in frames)


def build_bare_result(status_code: int, **headers: str) -> httpx.Response:
    """Return the response to one transfer or key that states a status of docs/api.md without a proof."""
    return httpx.Response(200, headers=headers, content=(1).to_bytes(4) + bytes([status_code]) + bytes(19))


def is_submission(path: str) -> bool:
    return path.startswith("/v1/transfers")
