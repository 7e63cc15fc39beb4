"""The validators of one client, and HTTP requests to them."""

import logging
import re
import ssl
import threading
import time
from collections import Counter
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress

import httpx

from .backoff import AVOIDANCE_BACKOFF, MAX_RETRY_AFTER_S, RETRY_BACKOFF, RETURN_BACKOFF, BackoffTimer, RetryBudget
from .codec import SignerError, VerificationError, require
from .genesis import Genesis
from .history import add_proofs, decode_proof_page, store_proofs, void_ended_sets
from .json_form import Json
from .response import decode_reason
from .transfer import SignedTransfer

BINARY_TYPE = "application/vnd.delmora.v1"
RESULTS_TYPE = "application/vnd.delmora.results.v2"
SILENCE_TIMEOUT_S = 2.5
RESPONSE_TIMEOUT_S = 20
MAX_RESPONSE_BYTES = 64 << 20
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

    def handle_request(self, request: httpx.Request) -> httpx.Response:
        response = super().handle_request(request)
        response.headers = httpx.Headers([item for item in response.headers.raw if item[0].lower() == b"retry-after"])
        return response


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
        self._trial_lock = threading.Lock()
        self._trial_timer, self._return_timer = BackoffTimer(AVOIDANCE_BACKOFF), BackoffTimer(RETURN_BACKOFF)
        # An empty context trusts nobody, and spares plain HTTP the loading of a CA bundle.
        context = tls or ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        self._http = httpx.Client(
            transport=HeaderFilteringTransport(verify=context, trust_env=False),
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
    def open_stream(
        self, endpoint: int, path: str, body: bytes | None = None, timeout_s: float = SILENCE_TIMEOUT_S
    ) -> Iterator[Iterator[bytes]]:
        """Send a GET, or a POST of `body`, and yield the chunks of a successful response."""
        method, url = "GET" if body is None else "POST", self.urls[endpoint] + path
        try:
            with self._http.stream(method, url, content=body, timeout=timeout_s) as response:
                if response.status_code == httpx.codes.TOO_MANY_REQUESTS:
                    overload = OverloadedError(f"HTTP status 429 for {path}")
                    with suppress(ValueError):
                        overload.retry_after_s = min(int(response.headers.get("Retry-After", "")), MAX_RETRY_AFTER_S)
                    raise overload
                if not response.is_success:
                    error_type = {403: DeniedError, 404: NotFoundError}.get(response.status_code, VerificationError)
                    detail = decode_reason(next(response.iter_raw(), b""))
                    raise error_type(f"HTTP status {response.status_code} for {path}: {detail}")
                yield response.iter_raw()
        except httpx.TransportError as error:
            for pattern, description in CERTIFICATE_ERRORS.items():
                if re.search(pattern, str(error)):
                    raise DeniedError(f"{description}: {error}") from error
            raise

    def fetch_body(
        self, endpoint: int, path: str, body: bytes | None = None, timeout_s: float = SILENCE_TIMEOUT_S
    ) -> bytes:
        data, deadline = bytearray(), time.monotonic() + RESPONSE_TIMEOUT_S
        with self.open_stream(endpoint, path, body, timeout_s) as chunks:
            for chunk in chunks:
                data += chunk
                require(len(data) <= MAX_RESPONSE_BYTES, f"the response exceeds {MAX_RESPONSE_BYTES} bytes")
                require(time.monotonic() < deadline, f"the response takes over {RESPONSE_TIMEOUT_S} s")
        return bytes(data)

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

    def _start_backoff(self, endpoint: int, retry_after_s: float = 0) -> None:
        delay_s = max(RETRY_BACKOFF.get_delay_s(self._attempt_counts[endpoint]), retry_after_s)
        self._attempt_counts[endpoint] += 1
        self._retry_times[endpoint] = time.monotonic() + delay_s

    def wait_for_retry(self, endpoint: int) -> None:
        """Sleep until the backoff of `endpoint` ends, or the operation's deadline."""
        time.sleep(max(min(self._retry_times.get(endpoint, 0), self._deadline) - time.monotonic(), 0))

    def record_answer(self, endpoint: int, description: str, *, needs_backoff: bool) -> None:
        """Record a valid answer that is not yet a result."""
        if needs_backoff:
            self._start_backoff(endpoint)
        self._failures.pop(endpoint, None)
        self._descriptions[endpoint] = description

    def record_failure(self, endpoint: int, failure: Exception) -> None:
        """Raise AccessError once every endpoint fails and most of them deny access."""
        self._failures[endpoint], self._descriptions[endpoint] = failure, str(failure)
        self._start_backoff(endpoint, failure.retry_after_s if isinstance(failure, OverloadedError) else 0)
        logger.info("validator at %s: %s", self._pool.urls[endpoint], failure)
        denial_count = sum(isinstance(error, DeniedError) for error in self._failures.values())
        if len(self._failures) == len(self._pool.urls) < 2 * denial_count:
            raise AccessError(self._describe_endpoints())

    def check_existence(self) -> None:
        """Raise LookupError once f + 1 endpoints, or all, state that what was requested does not exist."""
        count = sum(isinstance(error, NotFoundError) for error in self._failures.values())
        if count >= min(self._pool.genesis.max_faults + 1, len(self._pool.urls)):
            raise LookupError(self._describe_endpoints())

    def check_timeout(self) -> None:
        if time.monotonic() > self._deadline:
            raise UnavailableError(f"no verified answer in {self._pool.timeout_s} s; {self._describe_endpoints()}")

    def _describe_endpoints(self) -> str:
        endpoints = {description: endpoint for endpoint, description in self._descriptions.items()}
        return "; ".join(f"{self._pool.urls[endpoint]}: {description}" for description, endpoint in endpoints.items())
