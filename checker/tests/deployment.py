"""A network of `delmora testbed deploy` on one machine, and the operators' procedures on it."""

import json
import re
import shutil
import signal
import ssl
import subprocess
import urllib.error
import urllib.request
from pathlib import Path

from devnet import BINARY, PROJECT_DIRECTORY, Devnet, has_exited, open_url, run_delmora, wait_until

from delmora_checker.ranges import format_ranges

REGIONS = ("us-east", "us-west", "eu-west", "ap-northeast")


class Deployment(Devnet):
    def __init__(self, directory: Path, log_directory: Path) -> None:
        super().__init__(directory)
        self.log_directory = log_directory
        self.operator_config = directory / "operator.toml"
        # The validators that must set a signing floor.
        self.lost_disks: set[int] = set()
        self.retired: set[int] = set()

    def start_logged_process(self, name: str, *command: object) -> subprocess.Popen[bytes]:
        with (self.log_directory / f"{name}.log").open("ab") as log:
            process = subprocess.Popen(list(map(str, command)), cwd=PROJECT_DIRECTORY, stdout=log, stderr=log)
        self.processes.append(process)
        return process

    def deploy_network(self, scenario: Path, validator_count: int, base_port: int, genesis_ms: int) -> None:
        """The successors of the scenario's `replace_validators` get configs too."""
        self.base_port = base_port
        run_delmora(
            *("testbed", "deploy", "--dir", self.directory, "--scenario", scenario, "--seed", genesis_ms),
            *("--genesis-time-ms", genesis_ms, "--listen-ip", "127.0.0.1"),
            *("--peer-port", base_port, "--api-port", base_port + 2 * validator_count),
            *(f"127.0.0.1:{REGIONS[index % 4]}" for index in range(validator_count)),
        )
        self.validators = json.loads((self.directory / "addresses.json").read_bytes())["validators"]
        for index, validator in enumerate(self.validators):
            directory = self.directory / f"validator-{index}"
            validator["data_dir"] = directory / "data"
            validator["config_file"] = directory / "config.toml"
            validator["key_file"] = directory / "validator-key.json"
        self.tls = ssl.create_default_context(cafile=self.directory / "tls/ca.pem")
        self.tls.load_cert_chain(self.directory / "tls/client.pem", self.directory / "tls/client-key.pem")
        endpoints = (f'{{ validator = {i}, url = "{self.validators[i]["api_url"]}" }}' for i in range(4))
        self.operator_config.write_text(
            'genesis_file = "genesis.json"\nstate_directory = "state"\n'
            f"endpoints = [{', '.join(endpoints)}]\n"
            '[tls]\nca_file = "tls/ca.pem"\n'
            'certificate_file = "tls/client.pem"\nkey_file = "tls/client-key.pem"\n'
        )

    def list_active_validators(self) -> list[int]:
        return [index for index in range(len(self.validators)) if index not in self.retired]

    def restart_validators(self, *indexes: int) -> None:
        for index in indexes:
            command = (BINARY, "validator", "--config", self.validators[index]["config_file"])
            self.validators[index]["pid"] = self.start_logged_process(f"validator-{index}", *command).pid

    def assert_running(self, *indexes: int) -> None:
        exited = [index for index in indexes if has_exited(self.validators[index]["pid"])]
        assert not exited, f"validators {format_ranges(exited)} exited without a fault"

    def send_signal(self, signal_number: int, *indexes: int) -> None:
        self.assert_running(*indexes)
        super().send_signal(signal_number, *indexes)

    def stop_validators(self, *indexes: int) -> None:
        self.send_signal(signal.SIGTERM, *indexes)
        self.wait_for_exit(*indexes)

    def get_readiness(self, index: int) -> str:
        """Returns `ready`, the reasons of `/readyz` or the connection error."""
        url = self.validators[index]["api_url"] + "/readyz"
        try:
            with open_url(url, timeout=5, context=self.tls):
                return "ready"
        except urllib.error.HTTPError as error:
            return error.read().decode()
        except OSError as error:
            return repr(error)

    def wait_until_ready(self, *indexes: int) -> None:
        for index in indexes:
            self.assert_running(index)
            wait_until(lambda i=index: self.get_readiness(i) == "ready", f"validator {index} is ready")

    def resume_validators(self, *indexes: int) -> None:
        """Runs the `delmora resume` that `/readyz` prints on each validator that is not ready by itself."""

        def resume_validator(index: int) -> bool:
            readiness = self.get_readiness(index)
            if match := re.search("`delmora (resume [^`]+)`", readiness):
                # It is refused if the validator has meanwhile moved on.
                subprocess.run([BINARY, *match[1].split()], check=False)
            return readiness == "ready"

        # No validator is ready before f + 1 have resumed, so each round visits all.
        wait_until(lambda: set(map(resume_validator, indexes)) == {True}, "the validators resume")

    def wipe_disks(self, *indexes: int) -> None:
        for index in indexes:
            shutil.rmtree(self.validators[index]["data_dir"])
        self.lost_disks.update(indexes)

    def create_backups(self, *indexes: int) -> None:
        self.stop_validators(*indexes)
        for index in indexes:
            data_directory = self.validators[index]["data_dir"]
            subprocess.run(["cp", "-a", data_directory, data_directory.with_name("backup")], check=True)
        self.restart_validators(*indexes)

    def restore_backups(self, *indexes: int) -> None:
        """Follows "Restore from backup" in docs/operations.md."""
        self.stop_validators(*indexes)
        self.wipe_disks(*indexes)
        for index in indexes:
            data_directory = self.validators[index]["data_dir"]
            data_directory.with_name("backup").rename(data_directory)
            (data_directory / "wal/damaged").touch()
        self.restart_validators(*indexes)

    def generate_validator_key(self, index: int) -> Path:
        """Replaces a joining validator's dealt key, which has no signed entry. Returns the entry's file."""
        validator = self.validators[index]
        exchange_directory = validator["key_file"].with_name("exchange")
        validator["key_file"].unlink()
        shutil.rmtree(validator["data_dir"])
        run_delmora(
            *("keygen", "validator", "--region", REGIONS[index % 4], "--key-file", validator["key_file"]),
            *("--address", f"127.0.0.1:{self.base_port + index}", "--exchange-dir", exchange_directory),
        )
        run_delmora("init", "--config", validator["config_file"])
        (entry,) = exchange_directory.glob("validators/*.json")
        return entry

    def approve_replacement(self, leaving: list[int], joining: list[int]) -> list[object]:
        """Follows "An operator joins or leaves" in docs/configuration.md. Returns `submit`'s arguments."""
        proposal = self.directory / "change.json"
        description = run_delmora(
            *("configuration", "propose", "--config", self.operator_config, "--output", proposal),
            *("--remove-validator", *leaving, "--add-validator", *map(self.generate_validator_key, joining)),
            *("--fault-margin", 0),  # The new set takes over while a region is down.
        )
        change_hash = description.partition("\nchange_hash ")[2].split()[0]
        for validator in self.validators[: joining[0]]:
            run_delmora(
                *("configuration", "approve", proposal, "--config", self.operator_config),
                *("--key-file", validator["key_file"], "--change-hash", change_hash),
            )
        approvals = self.directory.glob("change.approval-*.json")
        return ["configuration", "submit", "--config", self.operator_config, proposal, *approvals]

    def stop_retired_validators(self, *indexes: int) -> None:
        for index in indexes:
            wait_until(lambda i=index: "retired:" in self.get_readiness(i), f"validator {index} is retired")
        self.stop_validators(*indexes)
        self.retired.update(indexes)
