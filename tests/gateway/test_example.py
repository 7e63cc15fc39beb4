"""examples/gateway: Java pays, and a consumer books into PostgreSQL, while every process is killed."""

import contextlib
import os
import random
import shutil
import socket
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from iso_messages import generate_uetr
from network import ROOT, Network, Server, wait_until

PAYMENT_COUNT = 1500
DRIVER_FILE = "/usr/share/java/postgresql.jar"


def query_database(port: int, query: str) -> list[str]:
    command = ["psql", "-h", "127.0.0.1", "-p", str(port), "-U", "postgres", "-Atc", query]
    return subprocess.run(command, capture_output=True, text=True, check=False).stdout.splitlines()


@pytest.fixture
def database_port() -> Iterator[int]:
    programs = max(Path("/usr/lib/postgresql").glob("*/bin"))
    # PostgreSQL refuses to run as root, and its user cannot reach pytest's directories.
    user = "postgres" if os.geteuid() == 0 else None
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    with tempfile.TemporaryDirectory(dir="/tmp") as directory:
        if user:
            shutil.chown(directory, user)
        initialization = [programs / "initdb", "-D", directory, "-U", "postgres", "-A", "trust", "-E", "UTF8", "-N"]
        subprocess.run(list(map(str, initialization)), user=user, cwd=directory, check=True, capture_output=True)
        command = [str(programs / "postgres"), "-D", directory, "-h", "127.0.0.1", "-p", str(port), "-k", ""]
        with subprocess.Popen(command, user=user, cwd=directory) as server, contextlib.ExitStack() as cleanup:
            cleanup.callback(server.terminate)
            wait_until(lambda: query_database(port, "SELECT 1"), "PostgreSQL accepts connections")
            yield port


def test_each_payment_is_booked_once(network: Network, database_port: int, tmp_path: Path) -> None:
    subprocess.run(["javac", "-d", tmp_path, *ROOT.glob("examples/gateway/*.java")], check=True)
    amounts = {generate_uetr(): number for number in range(1, PAYMENT_COUNT + 1)}
    payments_file = tmp_path / "payments.csv"
    payments_file.write_text("".join(f"{uetr},{amount}.00,2026-01-05\n" for uetr, amount in amounts.items()))
    debtors, creditors = ([network.gateways[member], network.add_gateway(member)] for member in (0, 1))
    java = ["java", "-XX:TieredStopAtLevel=1", "-cp", f"{tmp_path}:{DRIVER_FILE}"]
    payer = Server([*java, "Pay", str(payments_file), *(item.url for item in debtors)], tmp_path / "payer.log")
    database_url = f"jdbc:postgresql://127.0.0.1:{database_port}/postgres?user=postgres"
    consumer_command = [*java, "BookIncoming", database_url, *(item.url for item in creditors)]
    consumers = [Server(consumer_command, tmp_path / f"consumer-{index}.log") for index in (0, 1)]

    def list_bookings() -> list[str]:
        return query_database(database_port, "SELECT id, amount_minor FROM bookings")

    with contextlib.ExitStack() as cleanup:
        for program in (payer, *consumers):
            program.start_process()
            cleanup.callback(program.kill_process)
        wait_until(list_bookings, "the first payment is booked")
        generator = random.Random(0)
        targets = [payer, *consumers, *debtors, *creditors] * 2 + network.validators[:2]
        for target in generator.sample(targets, len(targets)):
            time.sleep(generator.uniform(0.2, 1.2))
            target.restart_process()
        assert payer.child
        assert payer.child.wait(timeout=180) == 0, payer.log_file.read_text()[-2000:]
        statuses = {tuple(line.split()) for line in payer.log_file.read_text().splitlines()}
        assert statuses == {(uetr, "ACSC") for uetr in amounts}
        cursor_query = "SELECT last_number FROM feed_cursor"
        wait_until(lambda: query_database(database_port, cursor_query) == [str(PAYMENT_COUNT)], "the feed is booked")
        assert sorted(list_bookings()) == sorted(f"{uetr}|{amount * 100}" for uetr, amount in amounts.items())
    assert len(network.read_statement(1)) == PAYMENT_COUNT
