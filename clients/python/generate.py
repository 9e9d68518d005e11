"""A build hook that compiles the .proto files into the wheel, so that no generated code is kept."""

import tempfile
from pathlib import Path
from typing import Any

from grpc_tools import protoc
from hatchling.builders.hooks.plugin.interface import BuildHookInterface


class Generate(BuildHookInterface):
    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        self.folder = tempfile.TemporaryDirectory()
        is_source_archive = Path(self.root, "PKG-INFO").exists()
        proto = Path(self.root, "proto" if is_source_archive else "../../proto").resolve()
        out = Path(self.folder.name)
        outputs = [f"--{kind}_out={out}" for kind in ("python", "pyi", "grpc_python")]
        files = [str(it) for it in proto.glob("meridian/v1/*.proto") if it.stem != "admin"]
        if protoc.main(["protoc", f"-I{proto}", *outputs, *files]) != 0:
            raise RuntimeError(f"cannot compile {proto}")
        (out / "meridian/v1/__init__.py").touch()
        build_data["force_include"][str(out / "meridian/v1")] = "meridian/v1"

    def finalize(self, version: str, build_data: dict[str, Any], artifact_path: str) -> None:
        self.folder.cleanup()
