"""The validators of one client, and HTTP requests to them."""

import logging
import math
import re
import ssl
import threading
import time
from collections import Counter
from collections.abc import Iterator, Sequence
from contextlib import closing, contextmanager, suppress

import httpcore
import httpx

from .backoff import AVOIDANCE_BACKOFF, MAX_RETRY_AFTER_S, RETRY_BACKOFF, RETURN_BACKOFF, BackoffTimer, RetryBudget
from .codec import SignerError, VerificationError, require
from .genesis import Genesis
from .history import add_proofs, decode_proof_page, store_proofs, void_ended_sets
from .json_form import Json
from .response import decode_reason
from .sockets import LimitedBackend, WaitBudget
from .transfer import SignedTransfer
from .uplink import Uplink

BINARY_TYPE = "application/vnd.delmora.v1"
RESULTS_TYPE = "application/vnd.delmora.results.v2"
SILENCE_TIMEOUT_S = 2.5
MAX_SILENCE_TIMEOUT_S = 64
SYNCHRONIZATION_INTERVAL_S = 60
MAX_RESPONSE_BYTES = 64 << 20
# The timeout grows after a round of failures, so that hung validators leave time for the others. In a long list it
# also grows after this many timeouts.
MAX_TIMEOUTS_PER_STEP = 6
MAX_DOUBLINGS_PER_STEP = 2
# OpenSSL's names of the errors that no retry cures, and whose certificate they concern.
CERTIFICATE_ERRORS = {
    "CERTIFICATE_VERIFY_FAILED": "the validator's certificate is not valid",
    r"ALERT_(\w*CERTIFICATE|UNKNOWN_CA)": "the validator refuses this client's certificate",
}
# The failures after which another validator is tried.
VALIDATOR_ERRORS = (httpx.HTTPError, VerificationError)

logger = logging.getLogger("delmora")


class UnavailableError(TimeoutError):
    """No verified answer arrived in time. Submitted transfers may still take effect; submitting them again is safe."""

    # All signed transfers of the failed `submit_transfers` call.
    transfers: Sequence[SignedTransfer] = ()


class AccessError(UnavailableError):
    """A certificate is expired or otherwise invalid, or lacks the role for the request. Retrying does not help."""


class DeniedError(VerificationError):
    """One validator's cause of an AccessError."""


class NotFoundError(VerificationError):
    """One validator's status 404."""


class OverloadedError(VerificationError):
    """One validator's status 429."""

    # Its Retry-After header, or 0.
    retry_after_s = 0


class HeaderFilteringTransport(httpx.HTTPTransport):
    """Keeps only Retry-After. httpx would parse a validator's Location and cookies, and raise for invalid ones."""

    def __init__(self, context: ssl.SSLContext) -> None:
        # httpx has no parameter for the backend. Each open stream holds a connection, so their number has no limit.
        self._pool = httpcore.ConnectionPool(
            ssl_context=context,
            max_connections=None,
            max_keepalive_connections=20,
            keepalive_expiry=5,
            network_backend=LimitedBackend(),
        )

    def handle_request(self, request: httpx.Request) -> httpx.Response:
        response = super().handle_request(request)
        response.headers = httpx.Headers([item for item in response.headers.raw if item[0].lower() == b"retry-after"])
        return response


def parse_retry_after_s(response: httpx.Response) -> int:
    with suppress(ValueError):
        return min(int(response.headers.get("Retry-After", "")), MAX_RETRY_AFTER_S)
    return 0


class Pool:
    """An endpoint is an index into `urls`. `preferred_endpoint` is the last one that gave a verified answer."""

    def __init__(self, genesis: Genesis, urls: Sequence[str], tls: ssl.SSLContext | None, timeout_s: float) -> None:
        self.urls = [url.rstrip("/") for url in urls]
        if isinstance(urls, str) or not urls or len(set(self.urls)) < len(urls):
            raise ValueError("urls must be a non-empty list without repeats")
        scheme = "https://" if tls else "http://"
        for url in self.urls:
            if not url.startswith(scheme):
                raise ValueError(f"url {url!r} must start with {scheme} because tls is {'set' if tls else 'None'}")
        self.genesis, self.timeout_s, self.preferred_endpoint = genesis, timeout_s, 0
        genesis.has_client = True
        void_ended_sets(genesis)
        # The highest slot in which each endpoint proved a submitted transfer.
        self.receipt_slots = [0] * len(urls)
        self.retry_budget = RetryBudget()
        self._synchronization_lock, self._synchronized_until = threading.Lock(), 0.0
        self._trial_lock = threading.Lock()
        self._trial_timer, self._return_timer = BackoffTimer(AVOIDANCE_BACKOFF), BackoffTimer(RETURN_BACKOFF)
        # It is above SILENCE_TIMEOUT_S while the latest requests needed that.
        self.silence_timeout_s: float = SILENCE_TIMEOUT_S
        # The slot and timestamp of the highest tip that any endpoint has proved.
        self.highest_tip, self.tip_lock = (0, 0), threading.Lock()
        # The latest block timestamp at which a known configuration provably was in force.
        self.confirmed_at_ms = 0
        self.uplink = Uplink()
        # When a submitted transfer last got its result.
        self.resolved_at = -math.inf
        # The latest time at which an endpoint got a transfer that it has resolved.
        self.resolved_since = -math.inf
        # An empty context trusts nobody, and spares plain HTTP the loading of a CA bundle.
        context = tls or ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        self._http = httpx.Client(
            transport=HeaderFilteringTransport(context),
            headers={"Accept": f"{RESULTS_TYPE}, {BINARY_TYPE}", "Content-Type": BINARY_TYPE},
            trust_env=False,
        )

    def close(self) -> None:
        self._http.close()

    def get_next_endpoint(self, endpoint: int) -> int:
        return (endpoint + 1) % len(self.urls)

    def start_home_trial(self) -> bool:
        """Return whether the first endpoint is not preferred, and has been avoided for long enough."""
        with self._trial_lock:
            now = time.monotonic()
            if self.preferred_endpoint == 0 or now < max(self._trial_timer.ends_at, self._return_timer.ends_at):
                return False
            self._trial_timer.start_delay(now)
            # The first call after a failure only starts the avoidance period.
            return self._trial_timer.attempt_count > 1

    def record_stall(self, endpoint: int) -> None:
        """Record that `endpoint` is left because it held transfers while the chain advanced."""
        if endpoint == 0:
            with self._trial_lock:
                self._return_timer.start_delay(time.monotonic())

    @contextmanager
    def _open_response(
        self, endpoint: int, path: str, body: bytes | None, budget: WaitBudget
    ) -> Iterator[httpx.Response]:
        """Send a GET, or a POST of `body`, and yield a successful response whose body is unread."""
        method, url = "GET" if body is None else "POST", self.urls[endpoint] + path
        request = self._http.build_request(method, url, content=body, timeout=budget.get_timeout_s())
        try:
            with budget.limit_sockets():
                response = self._http.send(request, stream=True)
            with closing(response):
                if response.status_code == httpx.codes.TOO_MANY_REQUESTS:
                    overload = OverloadedError(f"HTTP status 429 for {path}")
                    overload.retry_after_s = parse_retry_after_s(response)
                    raise overload
                if not response.is_success:
                    error_type = {403: DeniedError, 404: NotFoundError}.get(response.status_code, VerificationError)
                    with budget.limit_sockets():
                        detail = decode_reason(next(response.iter_raw(), b""))
                    raise error_type(f"HTTP status {response.status_code} for {path}: {detail}")
                yield response
        except httpx.TransportError as error:
            for pattern, description in CERTIFICATE_ERRORS.items():
                if re.search(pattern, str(error)):
                    raise DeniedError(f"{description}: {error}") from error
            raise

    @contextmanager
    def open_stream(self, endpoint: int, path: str, timeout_s: float) -> Iterator[Iterator[bytes]]:
        """Yield the chunks of a successful response. Its headers, and each chunk, have `timeout_s`."""

        def read_chunks(chunks: Iterator[bytes]) -> Iterator[bytes]:
            while True:
                with WaitBudget(timeout_s, timeout_s).limit_sockets():
                    chunk = next(chunks, None)
                if chunk is None:
                    return
                yield chunk

        with self._open_response(endpoint, path, None, WaitBudget(timeout_s, timeout_s)) as response:
            yield read_chunks(response.iter_raw())

    def fetch_response(self, endpoint: int, path: str, body: bytes | None, budget: WaitBudget) -> tuple[bytes, int]:
        """Return the body of a successful response, and its Retry-After or 0."""
        data = bytearray()
        with self._open_response(endpoint, path, body, budget) as response, budget.limit_sockets():
            for chunk in response.iter_raw():
                data += chunk
                require(len(data) <= MAX_RESPONSE_BYTES, f"the response exceeds {MAX_RESPONSE_BYTES} bytes")
        self.silence_timeout_s = min(self.silence_timeout_s, max(4 * budget.waited_s, SILENCE_TIMEOUT_S))
        return bytes(data), parse_retry_after_s(response)

    def fetch_body(self, endpoint: int, path: str, timeout_s: float | None = None) -> bytes:
        timeout_s = timeout_s or self.silence_timeout_s
        return self.fetch_response(endpoint, path, None, WaitBudget(timeout_s, max(timeout_s, self.timeout_s / 6)))[0]

    def _fetch_proofs(self, endpoint: int, after: int) -> tuple[list[Json], bool]:
        """Return one page, or all pages through the trusted configuration, and whether more follow."""
        proofs: list[Json] = []
        while True:
            body = self.fetch_body(endpoint, f"/v1/configuration/proofs?after={after + len(proofs)}")
            page, has_more = decode_proof_page(body)
            proofs += page
            if not has_more or after + len(proofs) >= self.genesis.trusted_configuration[0]:
                return proofs, has_more

    def update_configuration(self, endpoint: int) -> int:
        """Verify and store the proofs that `endpoint` has beyond the known ones, and return the latest number."""
        while True:
            known_number = self.genesis.configuration.number
            proofs, has_more = self._fetch_proofs(endpoint, known_number)
            add_proofs(self.genesis, proofs)
            store_proofs(self.genesis)
            if not has_more or self.genesis.configuration.number == known_number:
                return self.genesis.configuration.number

    def synchronize_configuration(self) -> None:
        """Ask every endpoint for later configurations, at most once in SYNCHRONIZATION_INTERVAL_S.

        The keys of an ended set can forge an absence, and one honest endpoint proves that the set has ended.
        """

        def ask_endpoint(endpoint: int) -> None:
            # httpx raises RuntimeError once the client is closed.
            with suppress(*VALIDATOR_ERRORS, RuntimeError):
                self.update_configuration(endpoint)

        with self._synchronization_lock:
            if time.monotonic() < self._synchronized_until:
                return
            threads = [
                threading.Thread(target=ask_endpoint, args=(item,), daemon=True) for item in range(len(self.urls))
            ]
            deadline = time.monotonic() + self.silence_timeout_s
            for thread in threads:
                thread.start()
            for thread in threads:
                thread.join(max(deadline - time.monotonic(), 0))
            self._synchronized_until = time.monotonic() + SYNCHRONIZATION_INTERVAL_S

    def update_if_outdated(self, endpoint: int) -> None:
        if self.genesis.is_outdated():
            self.update_configuration(endpoint)

    def explain_failure(self, endpoint: int, failure: Exception, known_number: int) -> bool:
        """Return whether `endpoint` proves a configuration after `known_number`, under which a retry may verify."""
        with suppress(*VALIDATOR_ERRORS):
            return isinstance(failure, SignerError) and self.update_configuration(endpoint) > known_number
        return False


class FailureLog:
    """The failures of one operation, which decide when it retries and when it gives up."""

    def __init__(self, pool: Pool) -> None:
        self._pool, self._deadline = pool, time.monotonic() + pool.timeout_s
        self._failures: dict[int, Exception] = {}
        self._descriptions: dict[int, str] = {}
        self._attempt_counts: Counter[int] = Counter()
        self._retry_times: dict[int, float] = {}
        self._silence_timeout_s: float = SILENCE_TIMEOUT_S
        # The endpoints that have failed in this round, and the timeouts since `_silence_timeout_s` last grew.
        self._round_endpoints: set[int] = set()
        self._timeout_count = 0
        # The endpoints that have denied access since their last answer.
        self._denying_endpoints: set[int] = set()

    def get_remaining_s(self) -> float:
        """Return the time until the deadline, but at least that for one attempt on a fast link."""
        return max(self._deadline - time.monotonic(), SILENCE_TIMEOUT_S)

    def get_timeout_s(self) -> float:
        """Return the timeout of the next attempt."""
        return min(max(self._silence_timeout_s, self._pool.silence_timeout_s), self.get_remaining_s())

    def record_uplink_wait(self, wait_s: float) -> None:
        """A wait behind the client's other submissions postpones the deadline while those get results."""
        self._deadline = max(
            self._deadline, min(self._deadline + wait_s, self._pool.resolved_at + self._pool.timeout_s)
        )
        self.check_timeout()

    def _update_timeout(self, endpoint: int, failure: Exception) -> None:
        pool = self._pool
        self._round_endpoints.add(endpoint)
        self._timeout_count += isinstance(failure, httpx.TimeoutException)
        if len(self._round_endpoints) < len(pool.urls) and self._timeout_count < MAX_TIMEOUTS_PER_STEP:
            return
        factor = 1 << min(self._timeout_count, MAX_DOUBLINGS_PER_STEP)
        self._silence_timeout_s = min(self._silence_timeout_s * factor, MAX_SILENCE_TIMEOUT_S)
        # Other calls start with it, so it leaves most of their time to further validators.
        pool.silence_timeout_s = max(pool.silence_timeout_s, min(self._silence_timeout_s, pool.timeout_s / 3))
        self._round_endpoints, self._timeout_count = set(), 0

    def _start_backoff(self, endpoint: int, retry_after_s: float = 0) -> None:
        delay_s = max(RETRY_BACKOFF.get_delay_s(self._attempt_counts[endpoint]), retry_after_s)
        self._attempt_counts[endpoint] += 1
        self._retry_times[endpoint] = time.monotonic() + delay_s

    def wait_for_retry(self, endpoint: int) -> None:
        """Sleep until the backoff of `endpoint` ends, or the operation's deadline."""
        time.sleep(max(min(self._retry_times.get(endpoint, 0), self._deadline) - time.monotonic(), 0))

    def record_answer(self, endpoint: int, description: str, *, needs_backoff: bool, retry_after_s: float = 0) -> None:
        """Record a valid answer that is not yet a result."""
        if needs_backoff or retry_after_s:
            self._start_backoff(endpoint, retry_after_s)
        self._denying_endpoints.discard(endpoint)
        self._failures.pop(endpoint, None)
        self._descriptions[endpoint] = description

    def record_failure(self, endpoint: int, failure: Exception) -> None:
        """Raise AccessError once every endpoint has denied access."""
        self._failures[endpoint], self._descriptions[endpoint] = failure, str(failure)
        self._start_backoff(endpoint, failure.retry_after_s if isinstance(failure, OverloadedError) else 0)
        logger.info("validator at %s: %s", self._pool.urls[endpoint], failure)
        self._update_timeout(endpoint, failure)
        if isinstance(failure, DeniedError):
            self._denying_endpoints.add(endpoint)
        if len(self._denying_endpoints) == len(self._pool.urls):
            raise AccessError(self._describe_endpoints())

    def check_existence(self) -> None:
        """Raise LookupError once f + 1 endpoints, or all, state that what was requested does not exist."""
        count = sum(isinstance(error, NotFoundError) for error in self._failures.values())
        if count >= min(self._pool.genesis.max_faults + 1, len(self._pool.urls)):
            raise LookupError(self._describe_endpoints())

    def check_timeout(self) -> None:
        if time.monotonic() > self._deadline:
            is_denied = len(self._failures) == len(self._pool.urls) < 2 * len(self._denying_endpoints)
            error_type = AccessError if is_denied else UnavailableError
            raise error_type(f"no verified answer in {self._pool.timeout_s} s; {self._describe_endpoints()}")

    def _describe_endpoints(self) -> str:
        endpoints = {description: endpoint for endpoint, description in self._descriptions.items()}
        return "; ".join(f"{self._pool.urls[endpoint]}: {description}" for description, endpoint in endpoints.items())
