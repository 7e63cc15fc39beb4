"""Response headers that the HTTP library would interpret."""

import httpx
import pytest

from delmora import Client, Status


@pytest.mark.parametrize(
    ("status_code", "header"),
    [(302, (b"Location", b"http://xn--a/")), (302, (b"Location", b"a:b")), (503, (b"Set-Cookie", b"a=\xff"))],
)
def test_a_header_only_moves_the_call_to_another_validator(devnet, start_proxy, status_code, header):
    url = start_proxy(bytes, intercept_path=lambda _: httpx.Response(status_code, headers=[header]))
    with Client(devnet.genesis, [url, devnet.urls[1]]) as client:
        for _ in range(2):
            assert client.submit_transfers([devnet.sign_transfer()])[0].status == Status.FINALIZED
