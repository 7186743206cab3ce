"""Exporting a PyTorch module, such as a model from Hugging Face, so that it can be prepared as any ONNX file is."""

import contextlib
import functools
import importlib
import inspect
import io
import itertools
import json
import logging
import sys
import warnings
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import onnx

from .._categories import resolved
from .._objects import Table, as_table
from .._ragged import ragged
from . import forward, ladder
from .columns import Columns
from .convert import ATTENDS, REQUIRES
from .graph import Array, Unsupported
from .preparation import Request

_MAX_TYPINGS = 16
_LEAST_TRACED = 3  # The exporter takes a length of 1 for a fixed one.
_MOVES = ("Reshape", "Squeeze", "Unsqueeze", "Flatten", "Identity", "Cast", "Gather", "Slice")


@dataclass
class Export:
    model: onnx.ModelProto
    samples: dict[str, Any]  # by its inputs' names
    columns: Columns | None
    note: str  # for the report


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


def _rows(name: str, rows: Any) -> Sequence[Array]:
    """Returns the samples of one argument, which may differ in length. All have one type. Each column of a table has a value, or one for each position."""
    if (table := as_table(rows)) is not None:
        return [np.stack(cells, -1) for cells in zip(*(_rows(name, table[label]) for label in table.columns), strict=True)]
    if not np.ndim(next(iter(rows))):
        return list(_numbers(name, rows))
    return list(ragged(name, rows, functools.partial(_numbers, name)))


def _call(module: Any, tensors: Mapping[str, Any]) -> Any:
    """Gives forward its first arguments by position, since a module that torch.export has made takes no names for those."""
    parameters = inspect.signature(module.forward).parameters.values()
    first = [p.name for p in itertools.takewhile(lambda p: p.name in tensors and p.kind is not p.KEYWORD_ONLY, parameters)]
    return module(*(tensors[name] for name in first), **{name: x for name, x in tensors.items() if name not in first})


def _taken_types(module: Any, request: Request) -> dict[str, np.dtype[Any]]:
    """Returns types that forward takes. Whole numbers may be an embedding's indexes, or amounts that a table happens to hold as integers."""
    torch, single, errors = sys.modules["torch"], np.dtype(np.float32), []
    for types in itertools.islice(itertools.product(*([single] if x.dtype.kind == "f" else [x.dtype, single] for x in request.values())), _MAX_TYPINGS):
        try:
            _call(module, {name: torch.tensor(x.astype(dtype)) for (name, x), dtype in zip(request.items(), types, strict=True)})
        except Exception as error:  # noqa: BLE001 A module may raise anything.
            errors.append(error)
        else:
            return dict(zip(request, types, strict=True))
    raise ValueError(f"the module's own forward refuses the first sample: {errors[0]}") from errors[0]


def _varying(rows: Mapping[str, Any], request: Request, answer: Callable[[Request], Any]) -> dict[str, int]:
    """Returns the axis of each input whose samples differ in length. If none do, they have been padded: they are the longest that forward takes at another."""
    lengths = {name: tuple(map(len, rows[name])) for name, x in request.items() if x.ndim > 1}
    ranked = sorted(set(lengths.values()), key=lambda each: (len(set(each)) > 1, sum(each)), reverse=True)
    choices = [{name: 1 for name, own in lengths.items() if own == each} for each in ranked]
    if not choices:
        raise ValueError("with max_length, some input must have a list or an array of positions for each sample")
    if len(set(ranked[0])) == 1:
        for axes in choices:
            if forward.refusal(answer, ladder.at_length(request, axes, ladder.length_of(request, axes) - 1 or 2)) is None:
                return axes
    return choices[0]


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


def _name_probabilities(model: onnx.ModelProto, answer: Array) -> None:
    """A module doesn't say that it is a classifier. It is taken for one if it ends in a sigmoid or a softmax, or its answer adds up to 1."""
    makers, name = {out: node for node in model.graph.node for out in node.output}, "prediction"
    while name in makers and makers[name].op_type in _MOVES:
        name = makers[name].input[0]
    adds_up = answer.dtype.kind == "f" and answer.size > 1 and answer.min() >= 0 and abs(answer.sum() - 1) < 1e-5
    if adds_up or name in makers and makers[name].op_type in ("Sigmoid", "Softmax"):
        model.graph.node.append(onnx.helper.make_node("Identity", ["prediction"], ["probabilities"]))
        model.graph.output[0].name = "probabilities"


def _simplify(model: Any) -> None:
    """Stands in for the exporter's optimizer, whose rules take a constant near 0 or 1 for that number, and so would drop an epsilon.

    The one rule here changes only last bits, and saves a convolutional network in floats a tenth of its cost."""
    names = "onnxscript.optimizer", "onnxscript.rewriter", "onnxscript.rewriter.rules.common", "onnx_ir.passes.common"
    optimizer, rewriter, rules, passes = map(importlib.import_module, names)
    optimizer.inline(model)
    optimizer.fold_constants(model, onnx_shape_inference=True)
    rewriter.rewrite(model, [rules.fuse_batchnorm_into_conv_rule])
    tidying = passes.RemoveUnusedNodesPass(), passes.LiftConstantsToInitializersPass(True, 0), passes.DeduplicateInitializersPass()
    for each in *tidying, passes.CommonSubexpressionEliminationPass(), passes.OutputFixPass(), passes.NameFixPass():
        each(model)


def _traced(
    module: Any, example: Request, axes: Mapping[str, int], max_length: int | None, outputs: Sequence[str], is_quantized: bool, path: Path
) -> tuple[onnx.ModelProto, forward.Lengths | None]:
    """Returns the export, and the lengths at which that is not the module. The export's metadata lists what the module requires of a request."""
    torch, (tracing, formulas) = sys.modules["torch"], (importlib.import_module(name, __package__) for name in (".tracing", ".formulas"))
    traces = []

    class Named(torch.nn.Module):  # type: ignore[name-defined,misc]
        def __init__(self) -> None:
            super().__init__()
            self.inner, self.training = module, False

        def forward(self, *inputs: Any) -> tuple[Any, ...]:
            traces.append(trace := tracing.Tracing(is_quantized))
            with trace:
                results = _results(_call(self.inner, dict(zip(example, inputs, strict=True))))
            return *results.values(), *(ok for ok, _ in trace.required), *trace.attending

    def is_same(n: int) -> bool:
        """Is false only if the module has no answer at a length. It raises Unsupported if the module has another than the export."""
        inputs, own = tuple(map(torch.tensor, ladder.at_length(example, axes, n).values())), None
        with contextlib.suppress(Exception):  # A module may raise anything.
            own = torch.export.export(Named(), inputs, strict=False)
        if traces[-1].errors or own and not formulas.are_same(source, own, inputs, len(outputs)):
            raise forward.branches_at(n)
        return own is not None

    tensors = tuple(map(torch.tensor, example.values()))
    try:
        source = tracing.with_open_length(Named(), tensors, [name in axes for name in example]) if axes else Named()
        program = torch.onnx.export(source, tensors, input_names=list(example), output_names=outputs, dynamo=True, optimize=False)
    except ModuleNotFoundError as missing:
        raise Unsupported(f"PyTorch's exporter needs {missing.name}: install it") from None
    except Exception as error:  # The exporter passes on whatever the module raises.
        raise Unsupported(f"PyTorch can't export it: {str(error.__cause__ or error).strip().partition(chr(10))[0]}") from error
    if (trace := traces[-1]).errors:
        raise Unsupported("it branches on a request's values, inside a try that hides the exporter's error: use torch.where")
    _simplify(program.model)
    program.save(path)
    model = onnx.load(path)
    conditions = [value.name for value in model.graph.output[len(outputs) :]]
    faults = {name: fault for name, (_, fault) in zip(conditions, trace.required, strict=False)}
    model.metadata_props.add(key=REQUIRES, value=json.dumps(faults))
    model.metadata_props.add(key=ATTENDS, value=json.dumps(dict.fromkeys(conditions[len(faults) :], "a query sees no key")))
    del model.graph.output[len(outputs) :]
    return model, forward.Lengths(axes, max_length, tracing.untraced(source, max_length, is_same)) if max_length else None


def export(
    module: Any, samples: Any, is_quantized: bool, max_length: int | None, tolerance: float | None, columns: Columns | None, bound: Sequence[str], folder: Path
) -> Export:
    """Raises Unsupported unless the export has the module's answers. If requests vary, the axis after the batch is left open."""
    torch, samples = importlib.import_module("torch"), _arguments(module, samples, columns, bound)
    if any(p.dtype in (torch.float16, torch.bfloat16, torch.float64) for p in module.parameters()):
        raise Unsupported("its weights have 16 or 64 bits, and a proof has float32: call its float() first")
    rows = {name: _rows(name, given) if max_length else _numbers(name, given) for name, given in samples.items() if name not in bound}
    if len({len(each) for each in rows.values()}) > 1:
        raise ValueError("samples must have the same number of rows for each input")
    if max_length:
        columns = columns or {name: given.columns for name, given in samples.items() if isinstance(given, Table)}
        samples = rows

    def named(request: Request) -> dict[str, Array]:
        return {name: y.numpy() for name, y in _results(_call(module, {name: torch.tensor(x) for name, x in request.items()})).items()}

    def answer(request: Request) -> list[Array]:
        return list(named(request).values())

    with _quietly(module), torch.no_grad():
        types = _taken_types(module, {name: np.asarray(each[0])[None] for name, each in rows.items()})
        work, tried = forward.tried(sum(p.numel() for p in module.parameters()), rows, bool(max_length))
        requests = [{name: np.asarray(each[row])[None].astype(types[name]) for name, each in rows.items()} for row in tried]
        axes = _varying(rows, requests[0], answer) if max_length else {}
        if max_length:  # A transformer's samples may be longer than any request.
            requests = [ladder.at_length(each, axes, min(ladder.length_of(each, axes), max_length)) for each in requests]
        example = ladder.at_length(requests[0], axes, max(_LEAST_TRACED, ladder.length_of(requests[0], axes))) if axes else requests[0]
        first = named(example)
        model, lengths = _traced(module, example, axes, max_length, list(first), is_quantized, folder / "module.onnx")
        note = forward.compare(model, answer, requests, work, tolerance, lengths)
    if list(first) == ["prediction"]:
        _name_probabilities(model, first["prediction"])
    return Export(model, samples, columns, note)
