"""Signals, threads, fork, exit and panics. Most cases run in an interpreter of their own."""

import fcntl
import gc
import os
import signal
import subprocess
import sys
import textwrap
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from devnet import SAMPLES, build_transfer

from delmora import UnavailableError, _native, sign_transfers
from delmora.tasks import Waiter, run_coroutine

PRELUDE = """
import asyncio, os, sys, threading, time, warnings
import delmora

warnings.simplefilter("ignore", DeprecationWarning)
network = delmora.Network.load_devnet(sys.argv[1])
build_transfer = lambda: delmora.Transfer(debtor_member=0, creditor_member=1, amount_minor=1, currency="EUR")
sign_transfers = lambda count: network.sign_transfers(build_transfer() for _ in range(count))
"""


@pytest.fixture
def start_script(devnet, tmp_path):
    processes = []

    def start_process(source, first_line=""):
        command = [sys.executable, "-c", first_line + PRELUDE + textwrap.dedent(source), devnet.directory]
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
        processes.append(subprocess.Popen(command, cwd=tmp_path, text=True, process_group=0, **pipes))
        return processes[-1]

    yield start_process
    for process in processes:
        if process.returncode is None:
            os.killpg(process.pid, signal.SIGKILL)
            process.communicate()


def read_output(process):
    output, errors = process.communicate(timeout=120)
    assert (process.returncode, errors) == (0, "")
    return output


@pytest.mark.parametrize(
    "call",
    [
        "client.submit_transfers(sign_transfers(1))",
        "client.look_up_transfers(0, [build_transfer().id])",
        "client.check_transfers([build_transfer()])",
        "client.renew_transfers([build_transfer()], 1, network.secret_keys)",
        "client.cancel_transfers(0, [build_transfer().id])",
        "client.fetch_configuration()",
        "client.get_finalized_slot()",
        "next(client.follow_blocks())",
        "next(client.follow_statement(0))",
        "asyncio.run(delmora.AsyncClient(network.genesis, urls).get_finalized_slot())",
        "list(delmora.read_receipts(network.genesis, 'pipe'))",
        "delmora.write_receipts(open('locked', 'a'), delmora.read_receipts(genesis, sample + '/receipts.jsonl'))",
        "[network.sign_transfers([build_transfer()] * 200_000) for _ in range(1000)]",
    ],
)
def test_ctrl_c_interrupts_a_call(start_script, silent_url, tmp_path, call):
    os.mkfifo(tmp_path / "pipe")
    with open(tmp_path / "pipe", "rb+", buffering=0), open(tmp_path / "locked", "w") as locked:
        fcntl.flock(locked, fcntl.LOCK_EX)
        process = start_script(f"""
            import signal
            signal.signal(signal.SIGINT, signal.default_int_handler)
            urls, sample = [{silent_url!r}], {str(SAMPLES / "receipts-v3")!r}
            genesis = delmora.Genesis.load(sample + "/genesis.json")
            client = delmora.Client(network.genesis, urls, secret_keys=network.secret_keys)
            try:
                print("started", flush=True)
                {call}
            except KeyboardInterrupt:
                print(time.monotonic())
        """)
        assert process.stdout.readline() == "started\n"
        time.sleep(0.3)
        process.send_signal(signal.SIGINT)
        sent_at = time.monotonic()
        assert float(read_output(process)) < sent_at + 2


def test_an_interruption_at_any_call_of_a_follower_loses_no_block(start_script):
    process = start_script("""
        def interrupt_call(frame, event, _argument):
            global remaining_count
            if event in ("call", "c_return") and frame.f_globals["__name__"].startswith("delmora"):
                remaining_count -= 1
                if remaining_count < 0:
                    time.sleep(0.05)  # A task that has just started takes its block.
                    raise KeyboardInterrupt

        warnings.filterwarnings("ignore", "coroutine .* was never awaited")
        client, slots, interruption_count = network.create_client(), [], 0
        list(client.follow_blocks(3, 3))
        while len(slots) == interruption_count:
            follower, remaining_count = client.follow_blocks(1, 3), interruption_count
            try:
                sys.setprofile(interrupt_call)
                block = next(follower)
                sys.setprofile(None)
            except KeyboardInterrupt:
                block = next(follower)
                interruption_count += 1
            slots.append(block.header.slot)
        print(set(slots), interruption_count > 8)
    """)
    assert read_output(process) == "{1} True\n"


def test_an_interrupted_follower_continues_without_a_gap(start_script):
    process = start_script("""
        import signal

        def interrupt_wait(_number, frame):
            if frame.f_code.co_name in ("wait_for_task", "_fetch_item"):
                interruptions.append(frame.f_code.co_name)
                raise KeyboardInterrupt

        client, slots, interruptions = network.create_client(), [], []
        last_slot = client.get_finalized_slot() + 4
        follower = client.follow_blocks(first_slot := max(1, last_slot - 50), last_slot)
        signal.signal(signal.SIGALRM, interrupt_wait)
        signal.setitimer(signal.ITIMER_REAL, 0.001, 0.001)
        while last_slot not in slots:
            try:
                slots.append(next(follower).header.slot)
            except KeyboardInterrupt:
                pass
        signal.setitimer(signal.ITIMER_REAL, 0)
        print(slots == list(range(first_slot, last_slot + 1)), len(interruptions) > 3)
    """)
    assert read_output(process) == "True True\n"


@pytest.mark.parametrize("call", ["follow_blocks(1, last_slot)", "follow_statement(0, 1, last_slot)"])
def test_a_follower_survives_a_signal_anywhere_in_the_package(start_script, call):
    """KB558."""
    process = start_script(f"""
        import signal

        def interrupt_package(_number, frame):
            global interruption_count
            if frame.f_globals["__name__"].startswith("delmora") and interruption_count < 200:
                interruption_count += 1
                raise KeyboardInterrupt

        warnings.filterwarnings("ignore", "coroutine .* was never awaited")
        # An interruption of a coroutine that is being closed is only reported.
        sys.unraisablehook = lambda error: error.exc_type is KeyboardInterrupt or sys.__unraisablehook__(error)
        client, total_count = network.create_client(), 0
        last_slot = min(20, client.submit_transfers(sign_transfers(1))[0].receipt.header.slot)
        get_slot = lambda item: item.header.slot if isinstance(item, delmora.Block) else item.last_slot
        signal.signal(signal.SIGALRM, interrupt_package)
        for _ in range(10):
            follower, items, interruption_count = client.{call}, [], 0
            signal.setitimer(signal.ITIMER_REAL, 0.00005, 0.00005)
            while True:
                try:
                    for item in follower:
                        items.append(item)
                    break
                except KeyboardInterrupt:
                    pass
            signal.setitimer(signal.ITIMER_REAL, 0)
            slots = list(map(get_slot, items))
            assert slots == sorted(set(slots)) and slots[-1] == last_slot, slots
            assert not isinstance(items[0], delmora.Block) or len(slots) == last_slot, slots
            total_count += interruption_count
        print(total_count > 10)
    """)
    assert read_output(process) == "True\n"


def test_threads_share_a_client(devnet):
    batches = [[devnet.sign_transfer() for _ in range(50)] for _ in range(32)]
    with devnet.create_client() as client, ThreadPoolExecutor(32) as executor:
        results = list(executor.map(client.submit_transfers, batches))
    assert [[result.transfer for result in items] for items in results] == batches


def test_a_waiting_call_releases_the_gil(devnet, silent_url):
    with devnet.create_client(silent_url, timeout_s=2) as client, ThreadPoolExecutor(8) as executor:
        calls, iteration_count = [executor.submit(client.get_finalized_slot) for _ in range(8)], 0
        while not calls[0].done():
            time.sleep(0.001)
            iteration_count += 1
    assert all(isinstance(call.exception(), UnavailableError) for call in calls)
    # With the GIL held, each iteration would wait for at least one poll of 50 ms.
    assert iteration_count > 200


def test_forked_children_use_new_and_inherited_clients_while_the_parent_is_busy(start_script):
    process = start_script("""
        client, is_done = network.create_client(), False
        follower = client.follow_blocks()
        next(follower)

        def keep_busy():
            while not is_done:
                client.look_up_transfers(0, [item.transfer.id for item in client.submit_transfers(sign_transfers(50))])
                list(client.follow_blocks(1, 3))

        def run_child():
            results = client.submit_transfers(sign_transfers(1))
            results += network.create_client().submit_transfers(sign_transfers(1))
            results += asyncio.run(network.create_async_client().submit_transfers(sign_transfers(1)))
            assert next(follower).header.slot == 2
            client.close()
            os.write(1, "".join(f"{result.get_proof()[0].id}\\n" for result in results).encode())

        threads, children = [threading.Thread(target=keep_busy) for _ in range(3)], []
        for thread in threads:
            thread.start()
        for _ in range(20):
            time.sleep(0.05)
            if (pid := os.fork()) == 0:
                run_child()
                sys.exit()
            children.append(pid)
        assert [os.waitpid(pid, 0)[1] for pid in children] == [0] * 20
        is_done = True
        assert next(follower).header.slot == 2
        assert client.submit_transfers(sign_transfers(1))[0].is_final
    """)
    assert len(set(read_output(process).split())) == 60


def test_the_runtime_runs_no_task_during_a_fork(start_script):
    """KB567. Hooks run in reverse order before a fork, so one that precedes the import sees the pause."""
    source = """
        client = network.create_client()
        client.get_finalized_slot()
        reader = threading.Thread(target=client.get_finalized_slot)

        def start_read():
            reader.start()
            reader.join(2)
            print(reader.is_alive())

        if os.fork() == 0:
            os._exit(0)
        os.wait()
        reader.join()
    """
    process = start_script(source, "import os; os.register_at_fork(before=lambda: start_read())")
    assert read_output(process) == "True\n"


def test_a_network_and_results_cross_process_boundaries(start_script):
    process = start_script("""
        import multiprocessing

        def submit_transfers(network, transfers):
            with network.create_client() as client:
                return client.submit_transfers(transfers)

        transfers = sign_transfers(3)
        with multiprocessing.get_context("fork").Pool(2) as pool:
            results = pool.apply(submit_transfers, (network, transfers))
        print(all(result.receipt.verify(network.genesis, item) for result, item in zip(results, transfers)))
    """)
    assert read_output(process) == "True\n"


def test_exit_with_open_clients_and_running_calls_is_clean(start_script, silent_url):
    source = f"""
        import atexit

        def keep_calling(function):
            while True:
                function()

        client, waiting = network.create_client(), delmora.Client(network.genesis, [{silent_url!r}])
        follower = client.follow_blocks()
        next(follower)
        read_blocks = lambda: list(client.follow_blocks(1, 2))
        for function in (waiting.get_finalized_slot, read_blocks, lambda: sign_transfers(99)):
            threading.Thread(target=keep_calling, args=(function,), daemon=True).start()
        atexit.register(lambda: print(client.get_finalized_slot() > 0))
        time.sleep(0.2)
    """
    assert [read_output(process) for process in [start_script(source) for _ in range(8)]] == ["True\n"] * 8


SLEEPING_CALLS = {
    "mapping": """
        class Keys(dict):
            def __getitem__(self, member):
                time.sleep(0.002)
                return super().__getitem__(member)

        transfer, keys = build_transfer(), Keys(network.secret_keys)
        call_module = lambda: delmora.sign_transfers(network.genesis, [transfer], keys)
    """,
    "collection": """
        import gc

        class Cycle:
            def __init__(self):
                self.cycle = self

            def __del__(self):
                if threading.current_thread().daemon:
                    time.sleep(0.002)
                if not sys.is_finalizing():
                    Cycle()

        transfers, bodies = sign_transfers(1), []
        # Only the native call allocates, so it starts each collection.
        call_module = lambda: bodies.append(transfers[0].decode_body())
        gc.collect()
        gc.freeze()
        Cycle()
        gc.set_threshold(1, 1, 1)
    """,
    "attribute": """
        class SlowTransfer(delmora.Transfer):
            def __getattribute__(self, name):
                time.sleep(0.002)
                return super().__getattribute__(name)

        transfer = SlowTransfer(debtor_member=0, creditor_member=1, amount_minor=1, currency="EUR")
        call_module = lambda: network.sign_transfers([transfer])
    """,
    "id": """
        import uuid

        class SlowId(uuid.UUID):
            def __getattribute__(self, name):
                time.sleep(0.002)
                return super().__getattribute__(name)

        call_module = delmora.Transfer(
            debtor_member=0, creditor_member=1, amount_minor=1, currency="EUR", id=SlowId(int=1)
        ).encode
    """,
}


@pytest.mark.parametrize("name", list(SLEEPING_CALLS))
def test_exit_is_clean_while_a_daemon_thread_runs_user_code_for_a_call(start_script, name):
    """KB523."""
    source = """
        class SlowExit:
            def __del__(self, sleep=time.sleep):
                sleep(0.2)

        def keep_calling():
            while True:
                call_module()

        # The daemon thread wakes up during finalization.
        sys.slow_exit = SlowExit()
        threading.Thread(target=keep_calling, daemon=True).start()
        time.sleep(0.1)
    """
    source = textwrap.dedent(SLEEPING_CALLS[name]) + textwrap.dedent(source)
    processes = [start_script(source) for _ in range(4)]
    results = [(*process.communicate(timeout=120), process.returncode) for process in processes]
    assert results == [("", "", 0)] * 4


def test_no_bytecode_runs_below_a_native_frame(devnet):
    """It could release the GIL, and the exit of the interpreter would then unwind a daemon thread through Rust."""
    native_calls, nested_functions = [], []

    def record_event(frame, event, function):
        if event == "call" and any(native_calls):
            nested_functions.append(frame.f_code.co_qualname)
        elif event == "c_call":
            owner = type(getattr(function, "__self__", None))
            native_calls.append("delmora" in f"{function.__module__} {owner.__module__}")
        elif event in ("c_return", "c_exception") and native_calls:
            native_calls.pop()

    with devnet.create_client() as client:
        # A collection could run the finalizers of other tests.
        gc.disable()
        sys.setprofile(record_event)
        try:
            transfers = sign_transfers(devnet.genesis, (build_transfer() for _ in range(2)), devnet.secret_keys)
            slot = client.submit_transfers(iter(transfers))[0].receipt.header.slot
            client.check_transfers(transfer.decode_body() for transfer in transfers)
            client.cancel_transfers(0, (transfer.id for transfer in transfers))
            assert [*client.follow_blocks(slot, slot), *client.follow_statement(0, slot, slot)]
        finally:
            sys.setprofile(None)
            gc.enable()
    assert nested_functions == []


def test_a_panic_is_an_exception(devnet):
    with pytest.raises(BaseException, match="trigger_panic was called") as error:
        run_coroutine(Waiter().run_task(_native.trigger_panic()))
    assert error.typename == "PanicException"
    with devnet.create_client() as client:
        assert client.submit_transfers([devnet.sign_transfer()])[0].is_final
