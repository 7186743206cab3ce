"""Runs the Python of docs/guides/pretrained.md in an empty folder, with the paragraphs of the docs for its texts."""

import contextlib
import re
import tempfile
from pathlib import Path

import torch

docs = Path(__file__).parents[2] / "docs"
texts = [" ".join(text.split()) for page in sorted(docs.rglob("*.md")) for text in page.read_text().split("\n\n")]
names = {"__name__": "__main__"}
with tempfile.TemporaryDirectory() as folder, contextlib.chdir(folder):
    Path("texts.txt").write_text("\n".join(texts[:256]))
    for block in re.findall(r"(?s)```python\n(.*?)```", (docs / "guides/pretrained.md").read_text()):
        exec(block, names)  # noqa: S102
expected = names["Embedding"]()(torch.tensor(names["tokens"](["Hail broke the windscreen."])["input_ids"]))
cosine = float((expected.detach().numpy() * names["embedding"]).sum())
print(f"The verified embedding has a cosine of {cosine:.6f} with PyTorch's.")
assert cosine >= 0.9995 and not names["proofs"].marked
