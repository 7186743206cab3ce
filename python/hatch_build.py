"""Builds the Go program into the wheel, for the platform that GOOS and GOARCH name."""

import os
import re
import shutil
import subprocess
import tempfile
from pathlib import Path

from hatchling.builders.hooks.plugin.interface import BuildHookInterface

# The program is linked statically, so it runs with any C library.
PLATFORMS = {
    ("linux", "amd64"): "manylinux_2_17_x86_64.musllinux_1_1_x86_64",
    ("linux", "arm64"): "manylinux_2_17_aarch64.musllinux_1_1_aarch64",
    ("darwin", "amd64"): "macosx_12_0_x86_64",
    ("darwin", "arm64"): "macosx_12_0_arm64",
}


class BuildProgram(BuildHookInterface):
    def initialize(self, version, build_data):
        repository = Path(self.root).parent
        if not (shutil.which("go") and (repository / "cmd/sliceproof").is_dir()):
            raise RuntimeError("Building needs Go and the whole repository. A wheel from `make wheel` needs neither.")

        # The vector kernels build only with the release of Go that go.mod names.
        toolchain = "go" + re.search(r"^go (\S+)", (repository / "go.mod").read_text(), re.MULTILINE)[1]

        def run(*command):
            environment = {"GOEXPERIMENT": "simd", "CGO_ENABLED": "0", **os.environ, "GOTOOLCHAIN": toolchain}
            return subprocess.check_output(command, cwd=repository, env=environment, text=True)

        if not (repository / "web/verify/verifier.wasm.gz").exists():
            run("make", "wasm")
        self.folder = tempfile.TemporaryDirectory()
        program = Path(self.folder.name, "sliceproof")
        run("go", "build", "-trimpath", "-buildvcs=false", "-ldflags=-s", "-o", program, "./cmd/sliceproof")
        platform = PLATFORMS[tuple(run("go", "env", "GOOS", "GOARCH").split())]
        build_data["shared_scripts"][str(program)] = "sliceproof"
        build_data["extra_metadata"][str(repository / "LICENSE")] = "LICENSE"
        build_data.update(pure_python=False, tag=f"py3-none-{platform}")

    def finalize(self, version, build_data, artifact_path):
        self.folder.cleanup()
