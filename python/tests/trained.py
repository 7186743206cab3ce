"""Quantizes the models of zoo/export_trained.py, and holds them to the float ones: trained.py FOLDER [NAME...].

It prints the second table of docs/guides/pretrained.md, and leaves each prepared file beside its model, as NAME.prepared.
ROWS limits the requests of each set. They are run in sliceproof's own arithmetic, which is what would be proved.
"""

import os
import sys
import tempfile
from pathlib import Path

import numpy as np
import onnx

import sliceproof
from sliceproof._prepare.preparation import Preparation
from sliceproof._prepare.report import compare
from sliceproof._prepare.rewrite import rewrite

EMBEDDINGS = ("dinov2",)
IN_FLOATS = "distilgpt2", "gpt2"  # They end in an argmax at every position.
TIMED = "resnet18", "gpt2"
SLICES = 7


def holds(model: Path, prepared: Path, part: str) -> bool:
    p = Preparation(onnx.load(model), dict(np.load(model.with_suffix(f".{part}.npz"))), rewrite)
    rows = np.arange(min(p.rows, int(os.environ.get("ROWS", p.rows))))
    (expected,), proved = p.of_original(rows), p.proved(prepared, rows)
    accuracy = compare(expected, y := proved.outputs[0].reshape(expected.shape), None)
    print(f"{model.stem}, {len(rows)} {part}: {proved.marked.sum()} marked; {accuracy}", flush=True)
    if model.stem.endswith("perplexity"):
        print(f"  perplexity {np.exp(y.mean()):.3f}, and {np.exp(expected.mean()):.3f} in floats")
        is_near = abs(y.mean() - expected.mean()) <= 0.002
    elif model.stem in EMBEDDINGS:
        is_near = accuracy.cosine >= 0.9995
    else:
        is_near = accuracy.agreement is None or accuracy.agreement >= (0.99 if accuracy.error is None else 0.995)
    return is_near and (accuracy.error_over_spread or 0) <= 0.01 and proved.marked.mean() <= 0.02


def core_seconds() -> float:
    return sum(os.times()[:4])


def prove(model: Path, prepared: Path) -> None:
    """Times whole calls of prove, once the model is compiled."""
    requests, began = np.load(model.with_suffix(".like.npz")), core_seconds()
    commitment = sliceproof.commit(prepared, slices=SLICES)
    print(f"{model.stem}: compiled in {core_seconds() - began:.0f} core-seconds")
    for count in (1, 4):
        with tempfile.TemporaryDirectory() as folder:
            began = core_seconds()
            proofs = sliceproof.prove(prepared, {name: x[:count] for name, x in requests.items()}, folder, slices=SLICES)
            print(f"{model.stem}: {count} proved in {core_seconds() - began:.0f} core-seconds", flush=True)
            sliceproof.verify(proofs.receipts[-1], commitment)


def main(folder: Path, names: list[str]) -> None:
    missed = []
    for model in [folder / f"{name}.onnx" for name in names] or sorted(folder.glob("*.onnx")):
        began, prepared = core_seconds(), model.with_suffix(".prepared")
        report = sliceproof.prepare(model, dict(np.load(model.with_suffix(".npz"))), prepared, bits="auto")
        print(f"{model.stem}: prepared in {core_seconds() - began:.0f} core-seconds, {prepared.stat().st_size >> 20} MiB", flush=True)
        missed += [f"{model.stem} (kept in floats)"] * (report.bits is None and model.stem not in IN_FLOATS)
        missed += [f"{model.stem} ({part})" for part in ("like", "unlike") if not holds(model, prepared, part)]
        if model.stem in TIMED:
            prove(model, prepared)
    sys.exit(f"not near enough: {', '.join(missed)}" if missed else 0)


if __name__ == "__main__":
    main(Path(sys.argv[1]), sys.argv[2:])
