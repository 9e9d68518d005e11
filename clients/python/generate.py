"""A build hook that compiles ../../proto into the wheel, so that no generated code is kept."""

import tempfile
from pathlib import Path

from grpc_tools import protoc
from hatchling.builders.hooks.plugin.interface import BuildHookInterface


class Generate(BuildHookInterface):
    def initialize(self, version, build_data):
        self.folder = tempfile.TemporaryDirectory()
        out, proto = Path(self.folder.name), Path(self.root, "../../proto").resolve()
        outputs = [f"--{kind}_out={out}" for kind in ("python", "pyi", "grpc_python")]
        files = [str(proto / f"meridian/v1/{name}.proto") for name in ("types", "ledger")]
        if protoc.main(["protoc", f"-I{proto}", *outputs, *files]) != 0:
            raise RuntimeError(f"cannot compile {proto}: install from a checkout of Meridian")
        (out / "meridian/v1/__init__.py").touch()
        build_data["force_include"][str(out / "meridian/v1")] = "meridian/v1"

    def finalize(self, version, build_data, artifact_path):
        self.folder.cleanup()
