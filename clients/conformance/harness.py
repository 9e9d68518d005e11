"""A local cluster, and the clients' drivers. `check` puts those in the folder named by DRIVERS."""

import contextlib
import http.client
import json
import os
import signal
import socket
import subprocess
import time
import tomllib
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import IO, Any, cast

CLIENTS = sorted(os.listdir(os.environ["DRIVERS"]))
PATIENT_MS = 120_000


def wait_until(what: str, holds: Callable[[], bool]) -> None:
    deadline = time.monotonic() + PATIENT_MS / 1000
    while not holds():
        assert time.monotonic() < deadline, f"it never happened that {what}"
        time.sleep(0.01)


def pause(pid: int) -> None:
    """A process runs on after SIGSTOP until one of its threads gets a core to take the signal."""
    os.kill(pid, signal.SIGSTOP)

    def has_stopped(thread: Path) -> bool:
        try:
            return "(stopped)" in (thread / "status").read_text()
        except (FileNotFoundError, ProcessLookupError):
            return True

    threads = Path(f"/proc/{pid}/task")
    wait_until("every thread stopped", lambda: all(map(has_stopped, threads.iterdir())))


class Driver:
    def __init__(self, name: str, arguments: list[str]) -> None:
        self.name, self.micros = name, 0
        program = Path(os.environ["DRIVERS"], name)
        pipe = subprocess.PIPE
        self.process = subprocess.Popen([program, *arguments], stdin=pipe, stdout=pipe, text=True)

    def send(self, *words: object) -> None:
        print(*words, file=self.process.stdin, flush=True)

    def receive(self) -> list[str]:
        lines: list[str] = []
        for line in cast(IO[str], self.process.stdout):
            if line.startswith("end "):
                self.micros = int(line.split()[1])
                return lines
            lines.append(line.strip())
        raise AssertionError(f"the driver of {self.name} has ended")

    def ask(self, *words: object) -> list[str]:
        self.send(*words)
        return self.receive()

    def close(self) -> None:
        self.process.kill()
        self.process.communicate()


class Cluster:
    def __init__(self, folder: Path) -> None:
        self._folder, self._drivers = folder, list[Driver]()
        # It never listens, so it refuses every connection.
        self._dead = socket.socket()
        self._dead.bind(("127.0.0.1", 0))

    def run(self, *words: object) -> str:
        environment = {**os.environ, "MERIDIAN_CLUSTER": str(self._folder / "cluster.toml")}
        command = [os.environ["MERIDIAN"], *map(str, words)]
        done = subprocess.run(command, capture_output=True, text=True, env=environment)
        assert done.returncode == 0, done.stderr
        return done.stdout

    def json(self, *words: object) -> Any:
        return json.loads(self.run(*words, "--json"))

    def up(self, *flags: object) -> None:
        """Starts whatever is not running."""
        self.run("up", "--dir", self._folder, "--detach", *flags)
        self.run("status", "--wait", "settled", "--timeout-s", PATIENT_MS // 1000)

    def token(self, name: str, role: str, *flags: object) -> str:
        self.run("token", "add", name, "--role", role, "--out", self._folder / name, *flags)
        return (self._folder / name).read_text().strip()

    def pids(self) -> list[int]:
        return [node["pid"] for node in self.json("status")["nodes"]]

    def metric(self, node: int, name: str) -> float:
        address = tomllib.loads((self._folder / "cluster.toml").read_text())["nodes"][node]["http"]
        token = (self._folder / "secrets/auditor.token").read_text().strip()
        with contextlib.closing(http.client.HTTPConnection(address)) as connection:
            connection.request("GET", "/metrics", headers={"Authorization": f"Bearer {token}"})
            page = connection.getresponse().read().decode()
        return float(page.split(f"\nmeridian_{name} ")[1].split()[0])

    def driver(self, name: str, token: str = "", timeout_ms: int = PATIENT_MS) -> Driver:
        """It is given one address that is dead, and one of a node."""
        nodes = tomllib.loads((self._folder / "cluster.toml").read_text())["nodes"]
        secrets = self._folder / "secrets"
        token = token or (secrets / "operator.token").read_text().strip()
        addresses = f"127.0.0.1:{self._dead.getsockname()[1]},{nodes[0]['api']}"
        arguments = [addresses, str(secrets / "ca.pem"), token]
        self._drivers.append(Driver(name, [*arguments, str(timeout_ms)]))
        return self._drivers[-1]

    def close(self) -> None:
        for driver in self._drivers:
            driver.close()
        self._dead.close()
        self.run("down", "--dir", self._folder)


@contextlib.contextmanager
def local_cluster(folder: Path, *flags: object) -> Iterator[Cluster]:
    with contextlib.closing(Cluster(folder)) as cluster:
        cluster.up(*flags)
        yield cluster
