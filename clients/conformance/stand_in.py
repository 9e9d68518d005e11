"""A stand-in for a cluster's nodes, for what real ones do only by chance, or once did."""

import contextlib
import os
import re
import subprocess
import sys
import tomllib
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import grpc

from harness import PATIENT_MS, Driver

sys.path.append(str(Path(__file__).parents[2] / "proto"))
ledger, ledger_services = grpc.protos_and_services("meridian/v1/ledger.proto")
admin, admin_services = grpc.protos_and_services("meridian/v1/admin.proto")

NOW = 1_800_000_000 * 10**9


class Node(ledger_services.LedgerServicer, admin_services.AdminServicer):
    cluster_file = ""

    def Routes(self, request: Any, context: grpc.ServicerContext) -> Any:
        return ledger.RoutesReply()

    def GetClusterFile(self, request: Any, context: grpc.ServicerContext) -> Any:
        return admin.GetClusterFileReply(text=self.cluster_file)


def found_cluster(folder: Path) -> None:
    hosts = (
        f"{kind} 127.0.0.1 region=0 machine={it}" for kind in ("master", "node") for it in "abc"
    )
    command = [os.environ["MERIDIAN"], "init", "--dir", folder, "--hosts", "-"]
    subprocess.run(command, input="\n".join(hosts), text=True, capture_output=True, check=True)


def members_of(folder: Path) -> Any:
    file = tomllib.loads((folder / "cluster.toml").read_text())
    nodes = [ledger.Member(name=it["name"], address=it["api"]) for it in file["nodes"]]
    shape = {key: file[key] for key in ("regions", "shards", "groups")}
    return ledger.Members(cluster_id=file["id"], nodes=nodes, **shape)


@contextlib.contextmanager
def client_of_stand_in(
    name: str,
    folder: Path,
    host: str = "127.0.0.1",
    timeout_ms: int = PATIENT_MS,
    seeds: int = 1,
    route: Callable[[str], str] = str,
    members: Callable[[str], str] = str,
    **methods: Callable[..., Any],
) -> Iterator[Driver]:
    """That client's driver. Every node that it knows is one server, which has `methods`.

    `route` gives the address to call in place of one of the server's, and `members` the one to list
    for a node in the cluster file.
    """
    found_cluster(folder)
    node, secrets = Node(), folder / "secrets"
    server = grpc.server(ThreadPoolExecutor(32), options=[("grpc.so_reuseport", 0)])
    vars(node).update(methods)
    ledger_services.add_LedgerServicer_to_server(node, server)
    admin_services.add_AdminServicer_to_server(node, server)
    identity = (secrets / "node0.key").read_bytes(), (secrets / "node0.crt").read_bytes()
    tls = grpc.ssl_server_credentials([identity])

    def listen() -> str:
        return route(f"{host}:{server.add_secure_port(f'{host}:0', tls)}")

    text = (folder / "cluster.toml").read_text()
    node.cluster_file = re.sub(r'api = ".*"', lambda _: f'api = "{members(listen())}"', text)
    (folder / "cluster.toml").write_text(node.cluster_file)
    addresses = ",".join(listen() for _ in range(seeds))
    server.start()
    driver = Driver(name, [addresses, str(secrets / "ca.pem"), "token", str(timeout_ms)])
    try:
        yield driver
    finally:
        driver.close()
        server.stop(None)
