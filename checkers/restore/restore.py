"""Restores a node's virtual machine from a snapshot, and looks for a transfer from after that.

Nodes A and C run on the host, and B in the guest. C is cut off, and B is saved. A and B confirm a
transfer. Then A is killed, B is put back, and C is let in again. So no node in reach has heard of
the transfer, and only B's host can tell that B has forgotten something.

With four voters, D runs on the host too. It has the transfer, and no leader is elected without it.
"""

import argparse
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from guest import HOST_ADDRESS, TIED, Failed, Guest, Machine, pack, wait_until

A, C, B, D = "node0", "node1", "node2", "node3"
PORTS_EACH = 4
TIMEKEEPERS = [(kind, f"{kind}{n}") for kind in ("reference", "master") for n in range(3)]
TRIES = 3
BEGAN = time.monotonic()

# The balances of wallets 1 and 2 at the snapshot, and after the transfer that follows it.
BEFORE, AFTER = [99, 101], [49, 151]

# It first tries a cluster file that must be refused, and then does what the shipped unit does.
GUEST_SCRIPT = f"""
mkdir /cluster
mount -t tmpfs -o size=4g tmpfs /cluster
cp -a /seed/. /cluster
node="meridian node --name {B} --filter-mib 1 --cluster"
if [ -e /cluster/refused.toml ]; then $node /cluster/refused.toml; echo "refused with $?"; fi
while true; do $node /cluster/cluster.toml; echo "ended with $?"; sleep 1; done
"""


@dataclass(frozen=True)
class Case:
    name: str
    devices: tuple[str, ...]
    # What the guest's cluster file states, and what `status` must then show.
    restores: str
    protection: str
    # What the guest's node must refuse to start on, if anything.
    refused: str | None
    keeps_the_transfer: bool
    nodes: tuple[str, ...] = (A, C, B)

    def processes(self) -> list[tuple[str, str]]:
        return TIMEKEEPERS + [("node", name) for name in self.nodes]


CASES = [
    Case("generation-id", ("vmgenid",), 'restores = "signalled"', "generation-id", "", True),
    # The control: a false statement and no device, which leave the check nothing to read.
    Case("no-signal", (), 'restores = "never"', "never", 'restores = "signalled"', False),
    Case("four-voters", (), 'restores = "never"', "never", None, True, (A, C, B, D)),
    # It needs QEMU 10 and Linux 6.13, so it is told only when it is named.
    Case("vmclock", ("vmclock",), "", "vmclock-marker", None, True),
]


def free_ports(case: Case, count: int) -> int:
    """The first of so many consecutive ports, below those that Linux gives to callers.

    Cases run at once and bind their ports only later, so each chooses from a share of its own.
    """
    share = 1_000 // len(CASES)
    lowest = int(os.environ.get("PORT", 10_000)) + share * CASES.index(case)
    while True:
        first = lowest + random.randrange(share - count)
        try:
            for port in range(first, first + count):
                for kind in socket.SOCK_STREAM, socket.SOCK_DGRAM:
                    with socket.socket(type=kind) as probe:
                        probe.bind(("127.0.0.1", port))
            return first
        except OSError:
            continue


class Story:
    """One try of one case. `cleanup` ends its processes."""

    def __init__(self, case: Case, meridian: Path, folder: Path, cleanup: ExitStack) -> None:
        self.case, self.meridian, self.folder, self.cleanup = case, meridian, folder, cleanup
        self.file = folder / "cluster/cluster.toml"
        self.processes: dict[str, subprocess.Popen[Any]] = {}

    def say(self, what: str) -> None:
        print(f"{time.monotonic() - BEGAN:5.1f} s  {self.case.name}: {what}", flush=True)

    def command(self, line: str) -> list[str]:
        return [*TIED, str(self.meridian), *line.split(), "--cluster", str(self.file)]

    def ask(self, line: str) -> Any:
        """The command's JSON. It raises `Failed` if the command fails."""
        done = subprocess.run(self.command(f"{line} --json"), capture_output=True, text=True)
        if done.returncode != 0:
            raise Failed(f"`meridian {line}`: {done.stderr.strip()}")
        return json.loads(done.stdout)

    def balances(self, seconds: int) -> list[int]:
        return list(self.ask(f"balance 1 2 --timeout {seconds}s")["balances"])

    def adopt(self, name: str, process: subprocess.Popen[Any]) -> None:
        self.processes[name] = process
        self.cleanup.callback(process.wait)
        self.cleanup.callback(process.kill)

    def start(self, kind: str, name: str) -> None:
        with (self.folder / f"{name}.log").open("a") as log:
            self.adopt(name, subprocess.Popen(self.command(f"{kind} --name {name}"), stderr=log))

    def start_guest(self, machine: Machine, snapshot: Path | None = None) -> Guest:
        guest = Guest(machine, self.folder / f"{B}{'-restored' if snapshot else ''}.log", snapshot)
        self.adopt(B, guest.process)
        guest.run()
        return guest

    def kill(self, name: str) -> None:
        self.processes[name].kill()
        self.processes[name].wait()

    def found_cluster(self) -> range:
        """Returns B's ports."""
        processes = self.case.processes()
        first = free_ports(self.case, PORTS_EACH * len(processes))
        ports = {name: first + PORTS_EACH * place for place, (_, name) in enumerate(processes)}
        hosts = [f"{kind} 127.0.0.1 machine={it} port={ports[it]}" for kind, it in processes]
        flags = "--hosts - --shards 1 --allow-faults --restores never".split()
        flags += ["--replicas", str(len(self.case.nodes))]
        init = [str(self.meridian), "init", "--dir", str(self.file.parent), *flags]
        subprocess.run(init, input="\n".join(hosts).encode(), stdout=subprocess.DEVNULL, check=True)
        for node in self.case.nodes:
            subprocess.run(self.command(f"node --name {node} --create"), check=True)
        self.cleanup.callback(remove_shared_memory, tomllib.loads(self.file.read_text())["id"])
        return range(ports[B], ports[B] + PORTS_EACH)

    def build_machine(self, files: Path, ports: range) -> Machine:
        seed = self.folder / "root/seed"
        shutil.copytree(self.file.parent, seed)
        text = self.file.read_text().replace("127.0.0.1", HOST_ADDRESS)
        text = text.replace(f'name = "{B}"', f'name = "{B}"\nbind = "0.0.0.0"')
        for name, statement in ("cluster", self.case.restores), ("refused", self.case.refused):
            if statement is not None:
                (seed / f"{name}.toml").write_text(text.replace('restores = "never"', statement))
        file_system = pack(files, seed.parent, self.meridian, GUEST_SCRIPT)
        return Machine(files, file_system, self.case.devices, ports)

    def set_scene(self, files: Path) -> Guest:
        """All up to the restore. A busy host may spoil it, so it may be tried again."""
        machine = self.build_machine(files, self.found_cluster())
        guest = self.start_guest(machine)
        for kind, name in self.case.processes():
            if name != B:
                self.start(kind, name)
        nodes = self.ask("status --wait whole --timeout-s 50")["nodes"]
        protection = next(node["restore_protection"] for node in nodes if node["name"] == B)
        if protection != self.case.protection:
            raise Failed(f"B is protected by {protection}")
        if self.case.refused is not None and "refused with 2" not in guest.printed():
            raise Failed("B did not refuse the cluster file that leaves it unprotected")
        self.say(f"the cluster is whole, and B's protection is {protection}")

        self.ask("open 1-2 --balance 100")
        for other in self.case.nodes:
            if other != C:
                self.ask(f"fault {C} cut {other}")
        self.ask("transfer --id 1 1:-1 2:1 --timeout 20s")
        snapshot = self.folder / "snapshot"
        guest.save(snapshot)
        outcome = self.ask("transfer --id 2 1:-50 2:50 --timeout 20s")["outcome"]
        if outcome != "confirmed" or "ended with" in guest.printed():
            raise Failed(f"the transfer is {outcome}, or B has ended before its restore")
        self.say("B was saved, and then confirmed a transfer with A")
        self.kill(A)
        self.kill(B)
        self.ask(f"fault {C} heal")
        return self.start_guest(machine, snapshot)

    def judge(self, restored: Guest) -> None:
        if not self.case.keeps_the_transfer:
            if (balances := self.balances(60)) != BEFORE:
                raise Failed(f"B and C give {balances}, so the scene puts no transfer at risk")
            return self.say("as it must without a signal, a strong read misses the transfer")

        if D in self.case.nodes:
            if (balances := self.balances(60)) != AFTER:
                raise Failed(f"the transfer is lost: the balances are {balances}")
            self.say("with no signal, and without A, a strong read has the transfer")
        else:
            self.await_the_signal(restored)
        self.start("node", A)
        balances, found = self.balances(60), self.ask("lookup --owner 1 --id 2")
        if balances != AFTER or found["outcome"] != "confirmed":
            raise Failed(f"the transfer is lost: the balances are {balances}, and it is {found}")
        self.ask("status --wait whole --timeout-s 60")
        self.say("the transfer is kept, and the cluster is whole")

    def await_the_signal(self, restored: Guest) -> None:
        wait_until("B has exited with 75", lambda: "ended with 75" in restored.printed(), 30)
        wait_until("B has started again", lambda: "started" in restored.printed(), 30)
        try:
            answer = self.balances(10)
        except Failed:
            self.say("B has exited and started again, and waits with C for A")
        else:
            raise Failed(f"without A, a strong read gives {answer}")


def remove_shared_memory(cluster_id: str) -> None:
    for path in Path("/dev/shm").glob(f"meridian-{cluster_id}-*"):
        path.unlink()


def tell(case: Case, meridian: Path, files: Path) -> bool:
    """Whether it ended as it must. Otherwise its logs are kept."""
    for _ in range(TRIES):
        folder = Path(tempfile.mkdtemp(prefix="meridian-restore-"))
        with ExitStack() as cleanup:
            story = Story(case, meridian, folder, cleanup)
            try:
                restored = story.set_scene(files)
            except Failed as failure:
                story.say(f"the scene could not be set: {failure}. The logs are in {folder}")
                continue
            try:
                story.judge(restored)
            except Failed as failure:
                story.say(f"FAILED: {failure}. The logs are in {folder}")
                return False
        shutil.rmtree(folder)
        return True
    return False


def main() -> int:
    by_name = {case.name: case for case in CASES}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--meridian", type=Path, required=True)
    parser.add_argument("--guest-files", type=Path, required=True)
    parser.add_argument("--case", action="append", choices=by_name, help="default: all but vmclock")
    arguments = parser.parse_args()
    cases = [by_name[name] for name in arguments.case] if arguments.case else CASES[:3]
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    with ThreadPoolExecutor() as pool:
        told = pool.map(lambda it: tell(it, arguments.meridian, arguments.guest_files), cases)
        return 0 if all(list(told)) else 1


if __name__ == "__main__":
    sys.exit(main())
