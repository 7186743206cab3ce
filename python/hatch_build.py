"""Builds the Go program into the wheel, so that pip install is the only step."""

import os
import shutil
import subprocess
import tempfile
from pathlib import Path

from hatchling.builders.hooks.plugin.interface import BuildHookInterface


class BuildProgram(BuildHookInterface):
    def initialize(self, version, build_data):
        self.folder = tempfile.TemporaryDirectory()
        repository = Path(self.root).parent
        if not (shutil.which("go") and (repository / "cmd/sliceproof").is_dir()):
            self.app.display_warning("No Go, or no source: the client will look for sliceproof on the PATH.")
            return
        program = Path(self.folder.name, "sliceproof")
        subprocess.run(
            ["go", "build", "-trimpath", "-buildvcs=false", "-ldflags=-s", "-o", program, "./cmd/sliceproof"],
            cwd=repository,
            env={"GOEXPERIMENT": "simd", "CGO_ENABLED": "0", **os.environ},
            check=True,
        )
        build_data["force_include"][str(program)] = "sliceproof/bin/sliceproof"
        build_data.update(pure_python=False, infer_tag=True)

    def finalize(self, version, build_data, artifact_path):
        self.folder.cleanup()
