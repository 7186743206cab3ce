"""Exporting a PyTorch module, such as a model from Hugging Face, so that it can be prepared as any ONNX file is."""

import contextlib
import importlib
import inspect
import io
import itertools
import logging
import sys
import warnings
from collections.abc import Callable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

import numpy as np
import onnx

from .._categories import resolved
from .._objects import Table, as_table
from . import ladder
from .columns import Columns
from .graph import Array, Unsupported
from .writer import session

_MAX_TRIED, _MAX_VALUES = 500, 1 << 17  # of the samples on which the export is compared with forward
_MAX_TYPINGS = 16
_NEAR = 1e-4  # of an output's size. Two libraries' float32 sums differ by far less, and a misread step by far more
_MOVES = ("Reshape", "Squeeze", "Unsqueeze", "Flatten", "Identity", "Cast", "Gather", "Slice")


def is_module(model: Any) -> bool:
    """Never imports PyTorch, since whoever has a module has done so."""
    return "torch" in sys.modules and isinstance(model, sys.modules["torch"].nn.Module)


def _of_frame(table: Table, names: list[str], needed: list[str], columns: Columns | None, bound: Sequence[str]) -> dict[str, Any]:
    """Gives each argument the columns that are named for it, or else the column of its own name. A lone argument may take them all."""
    given = dict(columns) if isinstance(columns, Mapping) else {names[0]: columns} if columns else {}
    if not given and len(needed) <= 1 and names[0] not in table.columns:
        given = {names[0]: [label for label in table.columns if str(label).lower() != "id" and label not in bound]}
    for label in (label for labels in given.values() for label in labels if label not in table.columns):
        raise ValueError(f"the data frame has no column {label!r}")
    for name in (name for name in needed if name not in given and name not in table.columns):
        raise ValueError(f"forward takes {name!r}, which is no column of the data frame: list each argument's columns, as in columns={{{name!r}: [...]}}")
    return {name: table[list(given[name])] if name in given else table[name] for name in names if name in given or name in table.columns}


def _arguments(module: Any, samples: Any, columns: Columns | None, bound: Sequence[str]) -> dict[str, Any]:
    """Names the samples as forward names its arguments. A tensor is its first, and a tuple its first few."""
    parameters = inspect.signature(module.forward).parameters
    if any(p.kind is p.VAR_POSITIONAL for p in parameters.values()) and not isinstance(samples, Mapping):
        raise Unsupported("its forward doesn't name its arguments: wrap it in a module that does")
    if (table := as_table(samples)) is not None:
        samples = _of_frame(table, list(parameters), [name for name, p in parameters.items() if p.default is p.empty and p.kind is not p.VAR_KEYWORD], columns, bound)
    elif not isinstance(samples, Mapping):
        samples = dict(zip(parameters, samples if isinstance(samples, tuple) else (samples,), strict=False))
    return {name: rows.detach().cpu().numpy() if hasattr(rows, "detach") else rows for name, rows in samples.items()}


def _numbers(name: str, rows: Any) -> Array:
    """Returns some samples of one argument as an array."""
    values = np.asarray(as_table(rows) or rows)
    values = np.asarray(resolved(values, [False]).tolist()) if values.dtype == object else values
    if values.dtype.kind not in "fiub":
        raise ValueError(f"the samples of {name!r} are not all numbers: encode strings as for training, or name their columns in bound=")
    return values


def _call(module: Any, tensors: Mapping[str, Any]) -> Any:
    """Gives forward its first arguments by position, since a module that torch.export has made takes no names for those."""
    parameters = inspect.signature(module.forward).parameters.values()
    first = [p.name for p in itertools.takewhile(lambda p: p.name in tensors and p.kind is not p.KEYWORD_ONLY, parameters)]
    return module(*(tensors[name] for name in first), **{name: x for name, x in tensors.items() if name not in first})


def _as_taken(module: Any, rows: Mapping[str, Array]) -> dict[str, Any]:
    """Returns tensors that forward takes. Whole numbers may be an embedding's indexes, or amounts that a table happens to hold as integers."""
    torch, errors = sys.modules["torch"], []
    for types in itertools.islice(itertools.product(*([torch.float32] if x.dtype.kind == "f" else [None, torch.float32] for x in rows.values())), _MAX_TYPINGS):
        tensors = {name: torch.tensor(x, dtype=dtype) for (name, x), dtype in zip(rows.items(), types, strict=True)}
        try:
            _call(module, {name: x[:1].clone() for name, x in tensors.items()})
        except Exception as error:  # noqa: BLE001 A module may raise anything.
            errors.append(error)
        else:
            return tensors
    raise ValueError(f"the module's own forward refuses the first sample: {errors[0]}") from errors[0]


def _varying(samples: Mapping[str, Any]) -> list[str]:
    """Lists the inputs whose samples differ in length. If none do, they have been padded, and are the longest."""
    lengths = {name: [len(row) if np.ndim(row) else 0 for row in rows] for name, rows in samples.items()}
    longest = max(lengths.values(), key=lambda each: (len(set(each)) > 1, sum(each)))
    return [name for name, each in lengths.items() if each == longest and min(each) > 0]


def _results(y: Any) -> dict[str, Any]:
    """Names the tensors that a module returns. A mapping, such as Hugging Face's, keeps its keys, but not its caches."""
    named = y.items() if isinstance(y, Mapping) else enumerate(y) if isinstance(y, (tuple, list)) else [("prediction", y)]
    return {f"output_{key}" if isinstance(key, int) else key: value for key, value in named if hasattr(value, "dtype")}


@contextlib.contextmanager
def _quietly(module: Any) -> Iterator[None]:
    """Silences the exporter, and has the module in evaluation mode for the while."""
    modes, log = {each: each.training for each in module.modules()}, logging.getLogger("torch.onnx")
    level = log.level
    try:
        log.setLevel(logging.ERROR)
        with contextlib.suppress(NotImplementedError):  # A module that torch.export has made keeps its mode.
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


def _check_samples(forward: Callable[..., Any], tensors: Mapping[str, Any], path: Path, tolerance: float) -> str:
    """Holds the file, which takes one request, to the module's answers for a whole batch. Returns a note for the report."""
    file, count, greatest = session(path), len(next(iter(tensors.values()))), 0.0
    try:
        runs = [file.run(None, {name: x[i : i + 1].numpy() for name, x in tensors.items()}) for i in range(count)]
        answers = forward(*(x.clone() for x in tensors.values()))
    except Exception as error:  # Either may raise anything.
        raise Unsupported(f"the module or its export fails on the samples: {str(error).partition(chr(10))[0]}") from error
    for output, answer, parts in zip(file.get_outputs(), answers, zip(*runs, strict=True), strict=True):
        ours, expected = np.stack(parts).reshape(count, -1).astype(np.float64), answer.numpy().astype(np.float64)
        if ours.size != expected.size:
            raise Unsupported(f"its output {output.name!r} has no row for each request")
        expected = expected.reshape(ours.shape)
        errors, size = np.abs(ours - expected), np.sqrt(np.mean(np.nan_to_num(expected, posinf=0, neginf=0) ** 2))
        agrees = (errors <= tolerance * np.maximum(np.abs(expected), size)) | (ours == expected) | np.isnan(ours) & np.isnan(expected)
        if len(wrong := np.flatnonzero(~agrees.all(1))):
            raise Unsupported(
                f"its export differs from its forward by over {tolerance:g} on {len(wrong)} of {count} samples, such as row {wrong[0]}. "
                "Perhaps it draws random numbers, or a row's answer depends on the others in the batch. A greater tolerance= writes the file anyway"
            )
        greatest = max(greatest, np.nan_to_num(errors).max())
    return f"The original is PyTorch's export, which is within {greatest:.1g} of the module's own forward on {count} samples."


def _name_probabilities(model: onnx.ModelProto, answer: Array) -> None:
    """A module doesn't say that it is a classifier. It is taken for one if it ends in a sigmoid or a softmax, or its answer adds up to 1."""
    makers, name = {out: node for node in model.graph.node for out in node.output}, "prediction"
    while name in makers and makers[name].op_type in _MOVES:
        name = makers[name].input[0]
    adds_up = answer.dtype.kind == "f" and answer.size > 1 and answer.min() >= 0 and abs(answer.sum() - 1) < 1e-5
    if adds_up or name in makers and makers[name].op_type in ("Sigmoid", "Softmax"):
        model.graph.node.append(onnx.helper.make_node("Identity", ["prediction"], ["probabilities"]))
        model.graph.output[0].name = "probabilities"


def export(
    module: Any, samples: Any, max_length: int | None, tolerance: float | None, columns: Columns | None, bound: Sequence[str], folder: Path
) -> tuple[onnx.ModelProto, dict[str, Any], list[str]]:
    """Returns the file, the samples by its inputs' names, and notes for the report. If requests vary, the axis after the batch is left open."""
    torch, samples = importlib.import_module("torch"), _arguments(module, samples, columns, bound)
    if any(p.dtype in (torch.float16, torch.bfloat16, torch.float64) for p in module.parameters()):
        raise Unsupported("its weights have 16 or 64 bits, and a proof has float32: call its float() first")
    tried, varying, notes = {}, _varying(samples) if max_length else [], []
    if max_length:
        for name, rows in samples.items():
            row = np.asarray(rows.iloc[0] if hasattr(rows, "iloc") else rows[0])
            tried[name] = (np.concatenate([row] * 3) if name in varying and len(row) < 3 else row)[None]  # The exporter takes a length of 1 for a fixed one.
    else:
        whole = {name: _numbers(name, rows) for name, rows in samples.items() if name not in bound}
        count = np.clip(_MAX_VALUES // max(1, sum(x[:1].size for x in whole.values())), 2, _MAX_TRIED)
        tried = {name: x[:count] for name, x in whole.items()}

    class Named(torch.nn.Module):  # type: ignore[name-defined,misc]
        def __init__(self) -> None:
            super().__init__()
            self.inner, self.training = module, False

        def forward(self, *inputs: Any) -> tuple[Any, ...]:
            return tuple(_results(_call(self.inner, dict(zip(example, inputs, strict=True)))).values())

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
        tensors = _as_taken(module, tried)
        example = {name: x[:1].clone() for name, x in tensors.items()}
        first = _results(_call(module, {name: x.clone() for name, x in example.items()}))
        outputs = list(first)
        open_axes = (tuple({1: torch.export.Dim.DYNAMIC} if name in varying else None for name in example),) if max_length else None
        try:
            program = torch.onnx.export(Named(), tuple(example.values()), path, input_names=list(example), output_names=outputs, dynamic_shapes=open_axes, dynamo=True)
        except ModuleNotFoundError as missing:
            raise Unsupported(f"PyTorch's exporter needs {missing.name}: install it") from None
        except torch.onnx.OnnxExporterError as error:
            raise Unsupported(f"PyTorch can't export it: {str(error.__cause__ or error).strip().splitlines()[0]}") from error
        if max_length:
            _check_lengths(answer, feeds, path, sorted({*ladder.lengths(max_length), *_edges(program, max_length)}), tolerance or 0.01)
        else:
            notes.append(_check_samples(Named(), tensors, path, tolerance or _NEAR))
    model = onnx.load(path)
    if outputs == ["prediction"]:
        _name_probabilities(model, first["prediction"].detach().numpy())
    return model, samples, notes
