"""Exporting a PyTorch module, such as a model from Hugging Face, so that it can be prepared as any ONNX file is."""

import contextlib
import importlib
import inspect
import io
import logging
import sys
import warnings
from collections.abc import Callable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

import numpy as np
import onnx

from . import ladder
from .graph import Array, Unsupported
from .writer import session


def is_module(model: Any) -> bool:
    """Never imports PyTorch, since whoever has a module has done so."""
    return "torch" in sys.modules and isinstance(model, sys.modules["torch"].nn.Module)


def _arguments(module: Any, samples: Any) -> dict[str, Any]:
    """Names the samples as forward names its arguments. A tensor is its first, and a tuple its first few."""
    names = list(inspect.signature(module.forward).parameters)
    if not isinstance(samples, Mapping):
        samples = dict(zip(names, samples if isinstance(samples, tuple) else (samples,), strict=False))
    return {name: rows.detach().cpu().numpy() if hasattr(rows, "detach") else rows for name, rows in samples.items()}


def _varying(samples: Mapping[str, Any]) -> list[str]:
    """Lists the inputs whose samples differ in length. If none do, they have been padded, and are the longest."""
    lengths = {name: [len(row) if np.ndim(row) else 0 for row in rows] for name, rows in samples.items()}
    longest = max(lengths.values(), key=lambda each: (len(set(each)) > 1, sum(each)))
    return [name for name, each in lengths.items() if each == longest and min(each) > 0]


def _results(y: Any) -> dict[str, Any]:
    """Names the tensors that a module returns. A mapping, such as Hugging Face's, keeps its keys, but not its caches."""
    named = y.items() if isinstance(y, Mapping) else enumerate(y) if isinstance(y, (tuple, list)) else [("output", y)]
    return {f"output_{key}" if isinstance(key, int) else key: value for key, value in named if hasattr(value, "dtype")}


@contextlib.contextmanager
def _quietly(module: Any) -> Iterator[None]:
    """Silences the exporter, and has the module in evaluation mode for the while."""
    modes, log = {each: each.training for each in module.modules()}, logging.getLogger("torch.onnx")
    level = log.level
    try:
        log.setLevel(logging.ERROR)
        module.eval()
        with warnings.catch_warnings(), contextlib.redirect_stdout(io.StringIO()), contextlib.redirect_stderr(io.StringIO()):
            warnings.simplefilter("ignore")
            yield
    finally:
        log.setLevel(level)
        for each, training in modes.items():
            each.training = training


def _edges(program: Any, max_length: int) -> set[int]:
    """Returns the nearest lengths for which the exporter says that the module takes another branch than it traced."""
    ranges = program.exported_program.range_constraints.values()
    return {int(n) for each in ranges for n in (each.lower - 1, each.upper + 1) if 1 <= n <= max_length}


def _check_lengths(answer: Callable[[int], Any], feeds: Callable[[int], dict[str, Array]], path: Path, rungs: Sequence[int], tolerance: float) -> None:
    """Holds the file to the module itself, since an export follows only the branches that its one example took."""
    file, runs = session(path), {}
    for n in rungs:
        if (theirs := answer(n)) is None or any(np.isnan(y).any() for y in theirs):
            continue
        try:
            runs[n] = theirs, file.run(None, feeds(n))
        except Exception as error:  # noqa: BLE001 ONNX Runtime's errors have no other class in common.
            raise Unsupported(f"the module takes the length {n}, and its export doesn't: {error}") from None
    for i, output in enumerate(file.get_outputs()):
        if len({run[i].shape for pair in runs.values() for run in pair}) == 1:  # An output that varies is refused later.
            expected, ours = (np.stack([pair[side][i] for pair in runs.values()]) for side in (0, 1))
            ladder.check(output.name, list(runs), expected, ours, tolerance)


def export(module: Any, samples: Any, max_length: int | None, tolerance: float, folder: Path) -> tuple[onnx.ModelProto, dict[str, Any]]:
    """Returns the file, and the samples by its inputs' names. If requests vary, the axis after the batch is left open."""
    torch, samples = importlib.import_module("torch"), _arguments(module, samples)
    if any(p.dtype in (torch.float16, torch.bfloat16) for p in module.parameters()):
        raise Unsupported("its weights have 16 bits, whose roundings no file can follow: call its float() first")
    example, varying = {}, _varying(samples) if max_length else []
    for name, rows in samples.items():
        row = np.asarray(rows.iloc[0] if hasattr(rows, "iloc") else rows[0])
        row = np.concatenate([row] * 3) if name in varying and len(row) < 3 else row  # The exporter takes a length of 1 for a fixed one.
        example[name] = torch.tensor(row[None], dtype=torch.float32 if row.dtype.kind == "f" else None)

    class Named(torch.nn.Module):  # type: ignore[name-defined,misc]
        def __init__(self) -> None:
            super().__init__()
            self.inner = module

        def forward(self, *inputs: Any) -> tuple[Any, ...]:
            return tuple(_results(self.inner(**dict(zip(example, inputs, strict=True)))).values())

    def feeds(length: int) -> dict[str, Array]:
        return ladder.at_length({name: x.numpy() for name, x in example.items()}, dict.fromkeys(varying, 1), length)

    def answer(length: int) -> list[Array] | None:
        """A module may have no answer to a short request, as if it picks the second token."""
        try:
            return [y.numpy() for y in Named()(*map(torch.tensor, feeds(length).values()))]
        except Exception as error:  # A module may raise anything.
            if length == max_length:
                raise Unsupported(f"it fails at the length {length}, so give a smaller max_length: {str(error).partition(chr(10))[0]}") from error
            return None

    path = folder / "module.onnx"
    with _quietly(module), torch.no_grad():
        outputs = list(_results(module(**example)))
        open_axes = (tuple({1: torch.export.Dim.DYNAMIC} if name in varying else None for name in example),) if max_length else None
        try:
            program = torch.onnx.export(Named().eval(), tuple(example.values()), path, input_names=list(example), output_names=outputs, dynamic_shapes=open_axes, dynamo=True)
        except ModuleNotFoundError as missing:
            raise Unsupported(f"PyTorch's exporter needs {missing.name}: install it") from None
        except torch.onnx.OnnxExporterError as error:
            raise Unsupported(f"PyTorch can't export it: {str(error.__cause__ or error).strip().splitlines()[0]}") from error
        if max_length:
            _check_lengths(answer, feeds, path, sorted({*ladder.lengths(max_length), *_edges(program, max_length)}), tolerance)
    return onnx.load(path), samples
