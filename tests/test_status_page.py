"""One status page in Chromium, kept open while a devnet (DELMORA_BINARY) fails, halts and recovers."""

import json
import os
import re
import shutil
import signal
import socket
import subprocess
import time

import pytest
from playwright.sync_api import expect, sync_playwright

CHROMIUM_OPTIONS = [
    "--disable-quic",
    "--disable-background-networking",
    "--disable-component-update",
]

expect.set_options(timeout=120_000)


@pytest.fixture
def devnet(tmp_path):
    directory = tmp_path / "net"
    command = [
        os.environ["DELMORA_BINARY"],
        "devnet",
        "--dir",
        directory,
        "--validators",
        "7",
        "--observers",
        "1",
        "--demo",
    ]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
        try:
            while not (directory / "devnet.json").exists():
                assert process.poll() is None
                time.sleep(0.1)
            yield json.loads((directory / "devnet.json").read_text())
        finally:
            process.terminate()


@pytest.fixture
def validators(devnet):
    return devnet["validators"]


@pytest.fixture
def page():
    with sync_playwright() as playwright:
        executable = shutil.which(os.environ.get("CHROMIUM", "chromium"))
        yield playwright.chromium.launch(
            executable_path=executable, args=CHROMIUM_OPTIONS
        ).new_page()


def send_signal(validators, signal_number):
    for validator in validators:
        os.kill(validator["pid"], signal_number)


def is_listening(port):
    with socket.socket() as connection:
        return connection.connect_ex(("127.0.0.1", port)) == 0


def read_number(page, selector):
    return int(re.search(r"[\d,]+", page.inner_text(selector))[0].replace(",", ""))


def fetch_ready_status(page, validator):
    page.goto(validator["api_url"])
    expect(page.locator("#health")).to_have_text("Ready")
    expect(page.locator("#slots li").first).to_be_attached()
    return page.request.get(validator["api_url"] + "/v1/status").json()


def keep_last_summary(route):
    route.fulfill(body=route.fetch().text().splitlines()[-1])


def test_the_page_follows_a_halt(validators, page):
    page.goto(validators[0]["api_url"])
    health, rate = page.locator("#health"), page.locator("#transfer-rate")
    expect(health).to_have_text("Ready")
    expect(page.locator("#responding-count")).to_have_text("7 of 7")
    expect(rate).to_have_text(re.compile("^[1-9]"))

    send_signal(validators[5:], signal.SIGSTOP)
    expect(health).to_have_text("Ready, with warnings")
    expect(page.locator("#warnings")).to_contain_text(
        "one more failure halts the chain"
    )

    send_signal(validators[4:5], signal.SIGSTOP)
    expect(health).to_have_text(
        re.compile("Not ready: halted.*not responding: validators 4, 5, 6")
    )
    expect(page.locator("#regions .failed")).to_have_count(3)
    expect(page.locator("#responding-count")).to_have_text("4 of 7")
    expect(rate).to_have_text("0")
    expect(page.locator("#latency-median")).to_contain_text("over")

    halted_slot = read_number(page, "#finalized-slot")
    page.keyboard.press("Tab")
    page.keyboard.press("ArrowLeft")
    expect(page.locator("#slot-details")).to_contain_text(f"Slot {halted_slot - 1:,}:")

    halt_ms = read_number(page, "#latency-median")
    send_signal(validators[4:], signal.SIGCONT)
    expect(health).to_have_text("Ready")
    assert read_number(page, "#latency-maximum") >= halt_ms - 250
    page.route(re.compile("/v1/block-summaries"), keep_last_summary)
    page.goto(validators[0]["api_url"] + "/?utm=1")
    expect(health).to_have_text("Ready")
    assert read_number(page, "#latency-maximum") >= halt_ms - 250
    page.unroute_all(behavior="ignoreErrors")

    send_signal(validators[:1], signal.SIGSTOP)
    expect(health).to_contain_text("No contact with this validator since")
    send_signal(validators[:1], signal.SIGCONT)
    expect(health).to_have_text("Ready")


def test_a_validator_that_catches_up_shows_its_lag_and_text_stays_text(
    validators, page
):
    def rewrite_response(route):
        body = route.fetch().json()
        if "health" in body:
            body["health"] |= {
                "network_slot": body["finalized_slot"] + 40,
                "warnings": ["<b>cold</b>"],
            }
        else:
            body["validators"][0]["region"] = "<i>ap</i>"
        route.fulfill(json=body)

    page.route(re.compile("/v1/(status|configuration)"), rewrite_response)
    page.goto(validators[0]["api_url"])
    expect(page.locator("#health")).to_have_text("Catching up: 10 s behind the network")
    expect(page.locator("#validator-0")).to_contain_text("lag 40")
    expect(page.locator("#transfer-rate")).to_have_text("\N{EN DASH}")
    expect(page.locator("#warnings")).to_have_text("<b>cold</b>")
    expect(page.locator("#regions h3").first).to_have_text("<i>ap</i>")
    page.unroute_all(behavior="ignoreErrors")


def test_a_validator_that_restarts_during_a_halt_shows_it(validators, page):
    page.goto(validators[0]["api_url"])
    expect(page.locator("#slots li").nth(10)).to_be_attached()
    send_signal(validators[4:], signal.SIGSTOP)
    send_signal(validators[:1], signal.SIGKILL)
    port = int(validators[0]["api_url"].rsplit(":", 1)[1])
    while is_listening(port):
        time.sleep(0.1)
    with subprocess.Popen(validators[0]["command"]) as process:
        try:
            while not is_listening(port):
                assert process.poll() is None
                time.sleep(0.1)
            page.goto(validators[0]["api_url"])
            expect(page.locator("#health")).to_have_text(
                re.compile("Not ready: .*halted.*3 of 7.*unable to sign: validator 0")
            )
            expect(page.locator("#regions .failed")).to_have_count(4)
            assert page.locator("#slots li").count() == min(
                120, read_number(page, "#finalized-slot")
            )
            page.goto(validators[1]["api_url"])
            expect(page.locator("#validator-0")).to_contain_text("no votes")
        finally:
            process.terminate()
            send_signal(validators[4:], signal.SIGCONT)


def test_the_page_is_not_ready_without_a_quorum_or_without_summaries(validators, page):
    def silence_validators(route):
        body = route.fetch().json()
        body["health"]["unresponsive"] = [4, 5, 6]
        route.fulfill(json=body)

    page.route(re.compile("/v1/status"), silence_validators)
    page.goto(validators[0]["api_url"])
    expect(page.locator("#health")).to_have_text("No quorum")
    page.unroute_all(behavior="ignoreErrors")
    page.route(
        re.compile("/v1/block-summaries"),
        lambda route: route.fulfill(status=503, json={"detail": "disk"}),
    )
    expect(page.locator("#health")).to_have_text("Recent slots are unavailable: disk")
    page.unroute_all(behavior="ignoreErrors")


def test_a_starting_validator_names_no_peer_as_silent(validators, page):
    def send_first_status(route):
        body = route.fetch().json()
        body["state"] = "catching_up"
        body["health"] |= {
            "stall_ms": 100,
            "unresponsive": list(range(7)),
            "warnings": ["no quorum"],
        }
        route.fulfill(json=body)

    page.route(re.compile("/v1/status"), send_first_status)
    page.goto(validators[0]["api_url"])
    expect(page.locator("#health")).to_contain_text("Starting")
    expect(page.locator("#warnings li, #regions .failed")).to_have_count(0)
    page.unroute_all(behavior="ignoreErrors")
    expect(page.locator("#responding-count")).to_have_text("7 of 7")


def test_fetched_slots_do_not_count_towards_the_rate(validators, page):
    def send_fetched_slots(route):
        now_ms = int(time.time() * 1000)
        summary = {"view": 0, "applied_count": 500, "proposer": 0}
        lines = [
            summary
            | {
                "slot": 10**6 - age,
                "timestamp_ms": now_ms - 250 * age,
                "finalized_at_ms": now_ms,
            }
            for age in reversed(range(200))
        ]
        route.fulfill(body="\n".join(map(json.dumps, lines)))

    page.route(re.compile("/v1/block-summaries"), send_fetched_slots)
    page.goto(validators[0]["api_url"])
    expect(page.locator("#transfer-rate")).to_have_text("2,000")
    page.unroute_all(behavior="ignoreErrors")


def send_slots_across_a_restart(route):
    """Only the last 2 of 200 slots were finalized after the restart."""
    now_ms = int(time.time() * 1000)
    summary = {"view": 0, "applied_count": 500, "proposer": 0}
    lines = [
        summary
        | {"slot": 10**6 - age, "timestamp_ms": now_ms - 250 * age}
        | ({"finalized_at_ms": now_ms, "finality_ms": 50} if age < 2 else {})
        for age in reversed(range(200))
    ]
    route.fulfill(body="\n".join(map(json.dumps, lines)))


def open_page_after_a_restart(validator, page):
    """The status is constant, so the figures do not depend on the test's duration."""
    status = fetch_ready_status(page, validator)
    page.route(re.compile("/v1/status"), lambda route: route.fulfill(json=status))
    page.route(re.compile("/v1/block-summaries"), send_slots_across_a_restart)
    page.goto(validator["api_url"])
    expect(page.locator("#slots li")).to_have_count(120)


def test_the_rate_includes_the_slots_before_a_restart(validators, page):
    open_page_after_a_restart(validators[0], page)
    assert page.inner_text("#transfer-rate") == "2,000"
    assert page.inner_text("#latency-median") == "50 ms"


def test_the_maximum_includes_the_latencies_from_before_a_restart(validators, page):
    status = fetch_ready_status(page, validators[0])
    status["health"]["max_finality_ms"] = 5
    page.route(re.compile("/v1/status"), lambda route: route.fulfill(json=status))
    page.route(re.compile("/v1/block-summaries"), send_slots_across_a_restart)
    page.goto(validators[0]["api_url"])
    expect(page.locator("#slots li")).to_have_count(120)
    assert page.inner_text("#latency-maximum") == "50 ms"


def test_the_maximum_outlasts_the_fetched_slots_and_a_restart(validators, page):
    status = fetch_ready_status(page, validators[0])
    status["health"]["max_finality_ms"] = 5
    status["finalized_slot"] = 10**6
    latencies_ms = [9000]

    def send_slots(route):
        now_ms, last_slot = status["health"]["time_ms"], status["finalized_slot"]
        summary = {"view": 0, "applied_count": 0, "proposer": 0}
        summary |= {"timestamp_ms": now_ms, "finalized_at_ms": now_ms}
        lines = [
            summary | {"slot": last_slot - age, "finality_ms": latencies_ms[-1]}
            for age in reversed(range(256))
        ]
        route.fulfill(body="\n".join(map(json.dumps, lines)))

    page.route(re.compile("/v1/status"), lambda route: route.fulfill(json=status))
    page.route(re.compile("/v1/block-summaries"), send_slots)
    page.goto(validators[0]["api_url"])
    expect(page.locator("#latency-maximum")).to_have_text("9,000 ms")
    latencies_ms.append(50)
    status["finalized_slot"] += 300
    expect(page.locator("#latency-median")).to_have_text("50 ms")
    assert page.inner_text("#latency-maximum") == "9,000 ms"


def test_a_selection_outlasts_a_refresh(validators, page):
    def add_warning(route):
        body = route.fetch().json()
        body["health"]["warnings"] = ["a command to copy"]
        route.fulfill(json=body)

    page.route(re.compile("/v1/status"), add_warning)
    page.goto(validators[0]["api_url"])
    expect(page.locator("#responding-count")).to_have_text("7 of 7")
    for selector in ["#network", "#warnings li", "#regions h3"]:
        element = page.locator(selector).first
        element.evaluate("element => getSelection().selectAllChildren(element)")
        slot = page.locator("#finalized-slot")
        expect(slot).not_to_have_text(slot.inner_text())
        assert page.evaluate("getSelection().toString()") == element.inner_text()
    page.unroute_all(behavior="ignoreErrors")


def test_a_slot_without_a_latency_is_not_drawn_as_the_fastest(validators, page):
    open_page_after_a_restart(validators[0], page)
    bars = page.locator("#slots li")
    assert bars.first.bounding_box()["height"] > bars.last.bounding_box()["height"]
    expect(page.locator("#slots .unmeasured")).to_have_count(118)
    expect(page.get_by_text("Latency not measured", exact=True)).to_be_visible()
    bars.first.click()
    expect(page.locator("#slot-details")).to_contain_text("latency not measured")


def test_the_page_is_not_ready_during_a_pause(validators, page):
    page.goto(validators[0]["api_url"])
    health = page.locator("#health")
    expect(health).to_have_text("Ready")
    send_signal(validators[:1], signal.SIGSTOP)
    try:
        # It precedes the request's timeout, which shows "No contact".
        expect(health).to_have_text(re.compile("^(Waiting|No contact)"))
        assert health.inner_text().startswith("Waiting for this validator since")
        expect(page.locator("body")).to_have_class("stale")
    finally:
        send_signal(validators[:1], signal.SIGCONT)
    expect(health).to_have_text("Ready")


def test_the_page_is_not_ready_with_the_last_block_before_a_pause(validators, page):
    status = fetch_ready_status(page, validators[0])
    status["health"]["time_ms"] += 4_000
    page.route(re.compile("/v1/status"), lambda route: route.fulfill(json=status))
    page.goto(validators[0]["api_url"])
    expect(page.locator("#slots li").first).to_be_attached()
    assert page.inner_text("#health").startswith("Delayed: the last block is")


def test_every_view_after_the_backups_is_a_coin_view(validators, page):
    def send_views(route):
        summary = {"timestamp_ms": 0, "applied_count": 0, "proposer": 0}
        lines = [
            summary | {"slot": 10**6 + index, "view": view}
            for index, view in enumerate([0, 1, 3, 4, 6, 0xFFFFFFFF])
        ]
        route.fulfill(body="\n".join(map(json.dumps, lines)))

    page.route(re.compile("/v1/block-summaries"), send_views)
    page.goto(validators[0]["api_url"])
    for path, slot_count in {"fast": 1, "backup": 2, "coin": 3}.items():
        expect(page.locator(f"#{path}-count")).to_have_text(str(slot_count))
    page.unroute_all(behavior="ignoreErrors")


def test_the_page_of_an_observer_shows_its_lag(devnet, page):
    page.goto(devnet["observers"][0]["api_url"])
    expect(page.locator("#health")).to_have_text("Ready")
    expect(page.locator("#title")).to_contain_text("Delmora observer observer-0 · lag")
    expect(page.locator("#transfer-rate")).to_have_text(re.compile("^[1-9]"))
    expect(page.locator("#validators")).to_be_hidden()

    send_signal(devnet["validators"][4:], signal.SIGSTOP)
    expect(page.locator("#health")).to_contain_text("Not ready: lagging")
    send_signal(devnet["validators"][4:], signal.SIGCONT)
    expect(page.locator("#health")).to_have_text("Ready")

    page.route(re.compile("/v1/status"), lambda route: route.abort())
    expect(page.locator("#health")).to_contain_text("No contact with this")
    assert "this validator" not in page.inner_text("body")
