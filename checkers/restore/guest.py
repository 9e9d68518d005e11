"""A Linux guest under QEMU's software emulation. It has no disk, so a snapshot holds all of it."""

import json
import lzma
import re
import shlex
import shutil
import subprocess
import time
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

# How the guest reaches the host's loopback, and its own address, on QEMU's user network.
HOST_ADDRESS = "10.0.2.2"
OWN_ADDRESS = "10.0.2.15/24"

# A busy host upsets the measuring of the TSC, while the emulated HPET keeps exact time.
KERNEL_OPTIONS = "console=ttyS0 quiet panic=-1 mitigations=off tsc=unstable no_timer_check"

# In the order of their dependencies. A kernel may have some built in, and lack the last.
MODULES = """virtio_ring virtio virtio_pci_legacy_dev virtio_pci_modern_dev virtio_pci failover
net_failover virtio_net qemu_fw_cfg ptp_vmclock""".split()

# Put before a command, so that it ends with the thread that started it, however that ends.
TIED = ["setpriv", "--pdeathsig", "KILL"]

INIT = f"""#!/bin/busybox sh
/bin/busybox --install -s /bin
mkdir -p /proc /sys /dev
mount -t proc proc /proc
mount -t sysfs sysfs /sys
mount -t devtmpfs devtmpfs /dev
mkdir /dev/shm
mount -t tmpfs tmpfs /dev/shm
for module in /modules/*; do insmod $module; done
ip link set lo up
ip link set eth0 up
ip address add {OWN_ADDRESS} dev eth0
"""


class Failed(Exception):
    """A step did not do what it should, or not in time."""


def wait_until(what: str, holds: Callable[[], object], seconds: float) -> None:
    deadline = time.monotonic() + seconds
    while not holds():
        if time.monotonic() > deadline:
            raise Failed(f"after {seconds} s it was still not true that {what}")
        time.sleep(0.05)


def pack(files: Path, root: Path, program: Path, script: str) -> Path:
    """Makes an initial file system of what is in `root`, which runs `script` once it has booted.

    `files` has the unpacked Debian packages of a kernel and of busybox-static.
    """
    (root / "bin").mkdir()
    busybox = shutil.copy(next(files.glob("**/bin/busybox")), root / "bin")
    subprocess.run(["strip", "-o", root / "bin/meridian", program], check=True)
    libraries = subprocess.check_output(["ldd", program], text=True)
    for library in re.findall(r"/(\S+) \(0x", libraries):
        (root / library).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(f"/{library}", root / library)

    (root / "modules").mkdir()
    available = {path.name.split(".")[0]: path for path in files.rglob("*.ko*")}
    for place, name in enumerate(MODULES):
        if path := available.get(name):
            code = path.read_bytes()
            code = lzma.decompress(code) if path.suffix == ".xz" else code
            (root / f"modules/{place:02}-{name}.ko").write_bytes(code)

    (root / "init").write_text(INIT + script)
    (root / "init").chmod(0o755)
    names = "\n".join(str(path.relative_to(root)) for path in sorted(root.rglob("*")))
    archive = root.with_suffix(".cpio")
    with archive.open("wb") as output:
        cpio = [busybox, "cpio", "-o", "-H", "newc"]
        subprocess.run(cpio, input=names.encode(), stdout=output, cwd=root, check=True)
    return archive


@dataclass(frozen=True)
class Machine:
    """What must be alike in the QEMU that saves a guest and the one that restores it."""

    files: Path
    file_system: Path
    devices: tuple[str, ...]
    tcp_ports: Iterable[int]

    def arguments(self) -> list[str]:
        forwards = "".join(f",hostfwd=tcp:127.0.0.1:{port}-:{port}" for port in self.tcp_ports)
        return [
            *"qemu-system-x86_64 -accel tcg -machine q35 -cpu max -m 512".split(),
            *"-nodefaults -display none -no-reboot -qmp stdio".split(),
            *["-kernel", str(next(self.files.glob("**/vmlinuz*")))],
            *["-initrd", str(self.file_system)],
            *["-append", KERNEL_OPTIONS],
            *["-netdev", f"user,id=net,ipv6=off{forwards}"],
            *["-device", "virtio-net-pci,netdev=net,romfile="],
            *[word for device in self.devices for word in ("-device", device)],
        ]


class Guest:
    """One QEMU process, which boots the machine or goes on from `snapshot`."""

    def __init__(self, machine: Machine, console: Path, snapshot: Path | None = None) -> None:
        self._console = console
        console.touch()
        arguments = [*TIED, *machine.arguments(), "-S", "-serial", f"file:{console}"]
        if snapshot:
            arguments += ["-incoming", f"exec:cat {shlex.quote(str(snapshot))}"]
        pipe = subprocess.PIPE
        self.process = subprocess.Popen(arguments, stdin=pipe, stdout=pipe, text=True)

    def run(self) -> None:
        self._order("qmp_capabilities")
        wait_until("it is loaded", lambda: self._state() != "inmigrate", 60)
        self._order("cont")

    def save(self, snapshot: Path) -> None:
        """The guest is paused meanwhile, and then goes on."""
        self._order("stop")
        self._order("migrate-set-parameters", {"max-bandwidth": 1 << 40})
        self._order("migrate", {"uri": f"exec:cat > {shlex.quote(str(snapshot))}"})
        wait_until("it is saved", lambda: self._state() == "postmigrate", 60)
        self._order("cont")

    def printed(self) -> str:
        return self._console.read_text(errors="replace")

    def _state(self) -> str:
        return str(self._order("query-status")["status"])

    def _order(self, command: str, arguments: dict[str, Any] | None = None) -> Any:
        assert self.process.stdin and self.process.stdout
        order = {"execute": command, "arguments": arguments or {}}
        print(json.dumps(order), file=self.process.stdin, flush=True)
        for line in self.process.stdout:
            answer = json.loads(line)
            if "error" in answer:
                raise Failed(f"QEMU refused `{command}`: {answer['error']}")
            if "return" in answer:
                return answer["return"]
        raise Failed(f"QEMU ended during `{command}`")
