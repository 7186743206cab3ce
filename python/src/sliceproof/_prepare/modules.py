"""Exporting a PyTorch module, such as a model from Hugging Face, so that it can be prepared as any ONNX file is."""

import contextlib
import importlib
import inspect
import io
import logging
import sys
import warnings
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any

import numpy as np
import onnx

from .graph import Unsupported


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
        with warnings.catch_warnings(), contextlib.redirect_stdout(io.StringIO()):
            warnings.simplefilter("ignore")
            yield
    finally:
        log.setLevel(level)
        for each, training in modes.items():
            each.training = training


def export(module: Any, samples: Any, varies: bool, folder: Path) -> tuple[onnx.ModelProto, dict[str, Any]]:
    """Returns the file, and the samples by its inputs' names. If requests vary, the axis after the batch is left open."""
    torch, samples = importlib.import_module("torch"), _arguments(module, samples)
    if any(p.dtype in (torch.float16, torch.bfloat16) for p in module.parameters()):
        raise Unsupported("its weights have 16 bits, whose roundings no file can follow: call its float() first")
    example, varying = {}, _varying(samples) if varies else []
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

    path = folder / "module.onnx"
    with _quietly(module), torch.no_grad():
        outputs = list(_results(module(**example)))
        open_axes = (tuple({1: torch.export.Dim.DYNAMIC} if name in varying else None for name in example),) if varies else None
        try:
            torch.onnx.export(Named().eval(), tuple(example.values()), path, input_names=list(example), output_names=outputs, dynamic_shapes=open_axes, dynamo=True)
        except ModuleNotFoundError as missing:
            raise Unsupported(f"PyTorch's exporter needs {missing.name}: install it") from None
        except torch.onnx.OnnxExporterError as error:
            raise Unsupported(f"PyTorch can't export it: {str(error.__cause__ or error).strip().splitlines()[0]}") from error
    return onnx.load(path), samples
