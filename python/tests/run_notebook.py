"""Usage: run_notebook.py NOTEBOOK.ipynb

Runs a notebook's cells in order, in an empty folder."""

import contextlib
import json
import sys
import tempfile
from pathlib import Path

cells = json.loads(Path(sys.argv[1]).read_text())["cells"]
names = {"__name__": "__main__"}
with tempfile.TemporaryDirectory() as folder, contextlib.chdir(folder):
    for cell in cells:
        if cell["cell_type"] == "code":
            exec(compile("".join(cell["source"]), cell["id"], "exec"), names)
