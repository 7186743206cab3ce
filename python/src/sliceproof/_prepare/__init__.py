"""From a float model to a file that sliceproof can prove (docs/prepare.md).

convert.py reduces the model to a plain graph, calibrate.py finds that graph's ranges, and quantize.py writes it out.
Nothing here is trusted: the result is an ordinary ONNX file, and that file is what is approved and committed to.
"""

import json
import os
import secrets
import sys
import tempfile
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import numpy as np
import onnx
from numpy.typing import ArrayLike
from onnx import helper, inliner

from .. import _program
from . import ports, quantized
from .calibrate import calibrate
from .convert import Converter
from .graph import Array, Tensor, Unsupported, ancestors
from .quantize import Quantizer
from .report import Accuracy, Report, compare
from .writer import Program, session

WIDTHS = (8, 12, 16)
# A narrower width is taken only if it meets the targets this many times over, since the samples are few.
_MARGIN = 10
_MAX_HELD_OUT = 20_000


class Preparation:
    """A model's plain graph, and the samples to quantize it by."""

    def __init__(self, model: onnx.ModelProto, samples: Mapping[str, ArrayLike]) -> None:
        model = inliner.inline_local_functions(model) if model.functions else model
        constants = {t.name for t in model.graph.initializer}
        self.inputs = [ports.read_input(value, samples) for value in model.graph.input if value.name not in constants]
        self.outputs, self.rows = list(model.graph.output), len(self.inputs[0].samples)
        if self.rows < 2 or any(len(x.samples) != self.rows for x in self.inputs):
            raise ValueError("samples must have the same number of rows for each input, and at least two")
        converter = Converter(model)
        results = converter.graph(model.graph, {x.declared.name: (x.tensor, x.samples.dtype) for x in self.inputs})
        if converter.refusals:
            raise Unsupported("; ".join(dict.fromkeys(converter.refusals)))
        self.results: list[Tensor] = [result for result, _ in results]
        self.numeric = [ports.numeric(result) for result in self.results]
        self.was_quantized = any(node.op_type in quantized.OPERATORS for node in model.graph.node)
        self.original = _loaded(model)
        self.batch_axes = ports.batch_axes(self.original, self.inputs, self.results) if self.original else None

    def feeds(self, row: int) -> dict[str, Array]:
        return {x.declared.name: x.samples[row : row + 1].reshape(x.tensor.shape) for x in self.inputs}

    def run(self, runner: Any, rows: Array) -> list[Array]:
        """Runs a file in ONNX Runtime, one request at a time."""
        outputs = [map(ports.as_array, runner.run(None, self.feeds(row))) for row in rows]
        return [np.stack(values) for values in zip(*outputs)]

    def expected(self, rows: Array) -> list[Array]:
        """Returns the float model's outputs."""
        if self.original and not self.was_quantized:
            return self.run(self.original, rows)
        program = Program(
            self.results
            if not any(t.op == "ZipMap" for t in self.results)
            else [t.source if t.op == "ZipMap" else t for t in self.results],
            [x.tensor for x in self.inputs],
        )
        outputs = zip(*(program.run({x.tensor: x.samples[row : row + 1] for x in self.inputs}) for row in rows))
        kinds = [value.type.tensor_type.elem_type or onnx.TensorProto.FLOAT for value in self.outputs]
        return [
            np.concatenate(values).astype(helper.tensor_dtype_to_np_dtype(kind)) for values, kind in zip(outputs, kinds)
        ]

    def candidates(self, rows: Array, widths: Sequence[int]) -> Iterator[tuple[int, onnx.ModelProto]]:
        statistics = calibrate(self.numeric, {x.tensor: x.samples[rows] for x in self.inputs})
        for bits in widths:
            q = Quantizer(self.numeric, statistics, bits)
            axes = self.batch_axes or [None] * len(self.outputs)
            with _deep_recursion(len(statistics)):
                outputs = [ports.write_output(q, *output) for output in zip(self.outputs, self.results, axes)]
            yield bits, q.writer.model([x.declared for x in self.inputs], outputs)

    def proved(self, path: Path, rows: Array) -> tuple[list[Array], int]:
        """Returns the outputs that sliceproof would prove, and the number of requests in which an input saturates."""
        with tempfile.TemporaryDirectory() as folder:
            requests = Path(folder, "requests.jsonl")
            with requests.open("w") as file:
                for row in rows:
                    print(
                        json.dumps({"id": f"sample-{row}", "inputs": ports.to_tensors(self.feeds(row))}), file=file
                    )
            answer = _program.run(["model", "run", str(path), "--requests", str(requests)], {})
        if "error" in answer:
            raise _program.Refused(f"sliceproof refuses the prepared file: {answer['error']}")
        outputs = [{t["name"]: np.array(t["data"]) for t in result["outputs"]} for result in answer["results"]]
        saturated = sum("saturated" in result for result in answer["results"])
        return [np.stack([output[value.name] for output in outputs]) for value in self.outputs], saturated


def _loaded(model: onnx.ModelProto) -> Any:
    try:
        return session(model)
    except Exception:  # such as tf2onnx's Erfc, which the plain graph does know
        return None


@contextmanager
def _deep_recursion(tensors: int) -> Iterator[None]:
    """The quantizer recurs from the outputs back to the inputs."""
    limit = sys.getrecursionlimit()
    sys.setrecursionlimit(limit + 10 * tensors)
    try:
        yield
    finally:
        sys.setrecursionlimit(limit)


def prepare(
    model: onnx.ModelProto, samples: Mapping[str, ArrayLike], out: Path, labels: ArrayLike | None, bits: int | None
) -> Report:
    p = Preparation(model, samples)
    truth = None if labels is None else np.asarray(labels).reshape(-1)
    if truth is not None and len(truth) != p.rows:
        raise ValueError(f"there are {len(truth)} labels for {p.rows} samples")
    shuffled = np.random.default_rng(0).permutation(p.rows)
    values = sum(t.size for t in ancestors(p.numeric))
    held_out, calibration = np.split(shuffled, [max(1, min(p.rows // 4, _MAX_HELD_OUT, max(16, 2**32 // values)))])

    def accuracies(expected: list[Array], outputs: list[Array], rows: Array) -> dict[str, Accuracy]:
        known = None if truth is None else truth[rows]
        return {value.name: compare(x, y.reshape(x.shape), known) for value, x, y in zip(p.outputs, expected, outputs)}

    # The width is chosen without the held-out samples, so that the report is no better than the truth.
    trial = calibration[: max(8, min(2000, 2**28 // values))]
    expected = p.expected(trial)
    for width, prepared in p.candidates(calibration, [bits] if bits else WIDTHS):
        if width == (bits or WIDTHS[-1]):
            break
        if not any(a.misses(_MARGIN) for a in accuracies(expected, p.run(session(prepared), trial), trial).values()):
            break
    helper.set_model_props(
        prepared,
        {entry.key: entry.value for entry in model.metadata_props} | {"sliceproof.salt": secrets.token_hex(32)},
    )
    with tempfile.TemporaryDirectory(dir=out.parent) as folder:
        draft = Path(folder, "prepared.onnx")
        onnx.save(prepared, draft)
        proved, saturated = p.proved(draft, held_out)
        os.replace(draft, out)
    notes = [f"In {saturated} of those an input was beyond its calibrated range, and saturated."] * bool(saturated)
    notes += [
        "The model was quantized already. The figures compare with its weights, and float activations."
    ] * p.was_quantized
    return Report(accuracies(p.expected(held_out), proved, held_out), width, len(calibration), len(held_out), notes)
