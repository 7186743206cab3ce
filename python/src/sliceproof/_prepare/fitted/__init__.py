"""Preparing a model of XGBoost, LightGBM, CatBoost or scikit-learn, as it was fitted (docs/guides/prepare.md).

A library's module reads the model into an ONNX graph, with features.py and forest.py. Nothing rests on that reading
being right: the new file is compared with the model's own predict, on the samples and on rows from samples.py.
"""

import os
import re
import secrets
import tempfile
import warnings
from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

import numpy as np
import onnx
from numpy.typing import ArrayLike
from onnx import helper

from ..._frames import _is_missing, text_of_gap
from .. import bound, exported, floats
from ..graph import Array, Unsupported
from ..preparation import Preparation, run_file
from ..report import Report, compare
from . import libraries, reasons
from .features import GAP_TEXT, UNNAMED, Graph, Matrix, NeedsFloats, Number, Source
from .samples import column_of, made_rows, rows_of, sources_of, table_of

_MAX_TRIED = 2000  # of the samples
_MAX_VALUES = 1 << 17  # of the samples that are tried


@dataclass(frozen=True)
class _Report(Report):
    made: int = 0
    method: str = ""

    def __str__(self) -> str:
        _, figures = super().__str__().split("\n", 1)
        return f"Against the model's own {self.method}, on {self.held_out} samples and {self.made} rows made at its splits and edges:\n{figures}"


@dataclass
class _Reading:
    """A model as an ONNX file, before sliceproof has seen it."""

    file: onnx.ModelProto
    graph: Graph
    sources: list[Source]  # of each column of the samples


def _labels(table: Any) -> list[Any]:
    return list(table.columns if hasattr(table, "iloc") else range(table.shape[1]))


def _read(model: Any, whole: Any, table: Any, method: str, shape: Sequence[int], named: reasons.Reasons | None, trees_only: bool) -> _Reading:
    sources = sources_of(whole)
    if named is not None:
        reasons.assign(named, _labels(whole), sources)
    g = Graph(trees_only, list(named or ()))
    scores = libraries.of(model).read(g, model, Matrix([Number(source) for source in sources], table), method)
    if scores.width != np.prod(shape):
        raise Unsupported(f"prepare misreads it, since its {method} gives {np.prod(shape)} values")
    name = "probabilities" if method == "predict_proba" else "prediction"
    outputs = {name: (scores.tensor, g.real if name == "prediction" else np.float32, shape)}
    if named:
        outputs[reasons.OUTPUT] = reasons.chosen(g, scores, method), np.float32, [len(named)]
    by_input: dict[str, list[Source]] = {}
    for i, source in enumerate(sources):
        is_plain = source.dtype is not object and column_of(table, i).dtype.kind in "fiub"
        if source.tensor in g.read_as or is_plain and source.tensor in g.given:
            by_input.setdefault(source.tensor, []).append(source)
    for name in outputs.keys() & by_input:
        raise Unsupported(f"its output would have the name of the column {name!r}: rename that column")
    inputs = [g.declared(tensor, group) for tensor, group in by_input.items()]
    return _Reading(g.finish(inputs, outputs), g, sources)


def _gap(source: Source, value: Any) -> Any:
    """Returns what a client sends for a missing value."""
    if source.dtype is not object:
        return np.nan
    return source.other_gap if source.other_gap and source.other_gap == text_of_gap(value) else GAP_TEXT


def _arrays(reading: _Reading, table: Any) -> dict[str, Array]:
    """Returns the file's inputs for some rows."""
    dtypes = {value.name: helper.tensor_dtype_to_np_dtype(value.type.tensor_type.elem_type) for value in reading.file.graph.input}
    columns: dict[str, list[Array]] = {name: [] for name in dtypes}
    for i, source in enumerate(reading.sources):
        if source.tensor in dtypes:
            column = np.asarray(column_of(table, i))
            is_plain = column.dtype.kind in "fiub" and source.dtype is not object
            columns[source.tensor].append(np.array(column if is_plain else [_gap(source, value) if _is_missing(value) else value for value in column], dtypes[source.tensor]))
    return {name: np.stack(each, 1) for name, each in columns.items()}


def _in_floats(file: onnx.ModelProto, arrays: dict[str, Array]) -> onnx.ModelProto:
    try:
        return floats.written(Preparation(file, {name: np.repeat(x[:1], 2, 0) for name, x in arrays.items()}, floats.lower))
    except Unsupported as reason:  # Its advice is for an exported file.
        cause = re.split(r": export|[.] Otherwise|; node", str(reason))[0]
        raise Unsupported(f"a step can't be proved in floats: {cause}") from None


def _check(groups: Sequence[tuple[str, Any, Array]], proved: Array, method: str, g: Graph, tolerance: float) -> None:
    """A prediction is held to its own size, or to the samples' usual one if that is greater."""
    usual, start = float(np.sqrt(np.mean(groups[0][2] ** 2))), 0
    for what, rows, expected in groups:
        ours, start = proved[start : start + len(expected)].reshape(expected.shape), start + len(expected)
        allowed = max(tolerance, g.rounding) * (1 if method == "predict_proba" else np.maximum(np.abs(expected), usual))
        wrong = np.flatnonzero((~(np.abs(ours - expected) <= allowed) & ~(np.isnan(ours) & np.isnan(expected))).reshape(len(ours), -1).any(1))
        if len(wrong):
            row = rows.iloc[wrong[0]].to_dict() if hasattr(rows, "iloc") else rows[wrong[0]].tolist()
            raise Unsupported(
                f"the new file differs from its {method} by over {tolerance:g} on {len(wrong)} of {len(ours)} {what}. "
                f"It gives {ours[wrong[0]]}, and not {expected[wrong[0]]}, for {row!s:.1000}. "
                + "".join(f"Perhaps {doubt}. " for doubt in sorted(g.doubts))
                + "A greater tolerance= writes the file anyway"
            )


def prepare(
    model: Any,
    samples: Any,
    out: Path,
    labels: ArrayLike | None,
    tolerance: float,
    columns: Sequence[str] | None,
    bound_columns: list[str],
    named: reasons.Reasons | None,
    say: Callable[[str], None],
) -> Report:
    library = libraries.of(model)
    method, names = library.method_of(model), library.names_of(model)
    whole = table_of(samples, names, columns, bound_columns)
    if labels is not None and np.size(labels) != len(whole):
        raise ValueError(f"there are {np.size(labels)} labels for {len(whole)} samples")
    tried = np.sort(np.random.default_rng(0).permutation(len(whole))[: np.clip(_MAX_VALUES // whole.shape[1], 100, _MAX_TRIED)])
    table = rows_of(whole, tried)

    def own(rows: Any) -> Array:
        y = np.asarray(library.predict(model, rows.copy(), method))
        if y.dtype.kind not in "fiu" or len(y) != len(rows):
            raise Unsupported(f"its {method} gives no row of numbers for each request")
        return (np.stack([1 - y, y], 1) if method == "predict_proba" and y.ndim == 1 else y).astype(np.float64)

    # The libraries warn of unseen categories and of arrays with no names, which only these tests give them.
    with warnings.catch_warnings(), np.errstate(all="ignore"), tempfile.TemporaryDirectory(dir=out.parent) as folder:
        warnings.simplefilter("ignore")
        try:
            groups = [("samples", table, own(table))]
        except ValueError as error:
            raise ValueError(f"the model's own {method} refuses the samples: {error}") from error
        say("reading the model")
        try:
            reading = _read(model, whole, table, method, groups[0][2].shape[1:], named, True)
        except NeedsFloats:
            reading = _read(model, whole, table, method, groups[0][2].shape[1:], named, False)
        for what, rows in made_rows(table, reading.sources):
            try:
                groups.append((what, rows, own(rows)))
            except Exception:  # noqa: BLE001, S112 The model has no answer, and each library says so with errors of its own.
                continue
        parts = [_arrays(reading, rows) for _, rows, _ in groups]
        arrays = {name: np.concatenate([part[name] for part in parts]) for name in parts[0]}
        arrays |= bound.add_inputs(reading.file, arrays, bound_columns)

        say("writing the file")
        file, draft = reading.file, Path(folder, "prepared.onnx")
        if not reading.graph.trees_only:
            file = _in_floats(file, arrays)
        helper.set_model_props(file, {entry.key: entry.value for entry in file.metadata_props} | reasons.metadata(reading.graph) | {"sliceproof.salt": secrets.token_hex(32)})
        onnx.save(file, draft)
        exported.make_exact(draft)
        count, output = sum(len(rows) for _, rows, _ in groups), file.graph.output[0].name
        say(f"comparing the file with the model's own {method} on {count} rows")
        proved = run_file(draft, {f"row-{i}": {name: x[i : i + 1] for name, x in arrays.items()} for i in range(count)}, [output])
        _check(groups, proved.outputs[0], method, reading.graph, tolerance)
        os.replace(draft, out)

    expected = np.concatenate([y for _, _, y in groups])
    ours = proved.outputs[0].reshape(expected.shape)
    accuracy = compare(expected[: len(table)], ours[: len(table)], None if labels is None else np.asarray(labels).reshape(-1)[tried])
    accuracy = replace(accuracy, greatest=float(np.nanmax(np.abs(ours - expected))))
    notes = sorted(reading.graph.notes)
    if method == "predict_proba" and hasattr(model, "classes_"):
        notes.append(f"The columns of probabilities are the classes {np.asarray(model.classes_).tolist()!s:.200}.")
    if unread := [source.tensor for source in reading.sources if source.tensor not in arrays]:
        notes.append(f"The model reads nothing of {', '.join(unread):.300}, so no receipt depends on those columns. bound= ties them to it.")
    if unused := [name for name in bound_columns if all(source.tensor != name for source in reading.sources)]:
        notes.append(f"Receipts are tied to {unused!s:.300}. Whatever you compute from those before sending a request is outside the proof.")
    if named and (left := [label for label, source in zip(_labels(whole), reading.sources, strict=True) if source.reason == UNNAMED and source.tensor in arrays]):
        notes.append(f"No reason names the columns {left!s:.300}, so their share of the score is in none, and they are never a top reason.")
    return _Report({output: accuracy}, None, 0, len(table), notes, {}, int(proved.marked[: len(table)].sum()), proved.row_cost, 0, count - len(table), method)
