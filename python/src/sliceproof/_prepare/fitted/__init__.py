"""Preparing a model of XGBoost, LightGBM, CatBoost or scikit-learn, as it was fitted (docs/guides/prepare.md).

A library's module reads the model into an ONNX graph, with features.py and forest.py. It takes only what it knows, since no test
could show every misreading. The new file is then compared with the model's own predict, on the samples and on rows from samples.py.
"""

import functools
import itertools
import os
import re
import tempfile
import warnings
from collections import defaultdict
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import onnx
from numpy.typing import ArrayLike
from onnx import helper

from ..._frames import _is_missing, text_of_gap
from .. import bound, exported, floats, made
from ..comparison import Kind, OfSize, Trials, compare
from ..graph import Array, Unsupported
from ..preparation import Preparation
from ..report import Report
from ..writer import stamp
from . import estimators, libraries, reasons
from .features import GAP_TEXT, UNNAMED, Graph, Matrix, NeedsFloats, Number, Source
from .samples import FAR, column_of, made_rows, rows_of, sources_of, table_of

_FAR_SLACK = 100  # A year of 0 is a thousand spreads from the samples, and float32's rounding grows as much.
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


def _read(model: Any, whole: Any, table: Any, method: str, shape: Sequence[int], named: reasons.Reasons | None, tolerance: float, trees_only: bool) -> _Reading:
    sources = sources_of(whole)
    if named is not None:
        reasons.assign(named, _labels(whole), sources)
    g = Graph(trees_only, tolerance, list(named or ()))
    # A linear model's shares need each feature's mean over all the samples.
    scores = estimators.scores_of(g, model, Matrix([Number(source) for source in sources], whole if named and not trees_only else table), method)
    if scores.width != np.prod(shape):
        raise Unsupported(f"prepare misreads it, since its {method} gives {np.prod(shape)} values")
    name = "probabilities" if method == "predict_proba" else "prediction"
    outputs = {name: (g.marked(scores.tensor), g.real if name == "prediction" else np.float32, shape)}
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
    return text if (text := text_of_gap(value)) in source.gap_texts() else GAP_TEXT


def _arrays(reading: _Reading, table: Any) -> dict[str, Array]:
    """Returns the inputs that the model reads, for some rows."""
    dtypes = {value.name: helper.tensor_dtype_to_np_dtype(value.type.tensor_type.elem_type) for value in reading.file.graph.input}
    columns: dict[str, list[Array]] = defaultdict(list)
    for i, source in enumerate(reading.sources):
        if source.tensor in dtypes:
            column = np.asarray(column_of(table, i))
            is_plain = column.dtype.kind in "fiub" and source.dtype is not object
            columns[source.tensor].append(np.array(column if is_plain else [_gap(source, value) if _is_missing(value) else value for value in column], dtypes[source.tensor]))
    return {name: np.stack(each, 1) for name, each in columns.items()}


def _in_floats(file: onnx.ModelProto, arrays: dict[str, Array]) -> tuple[onnx.ModelProto, int]:
    """Returns the file in floats, and the values that it computes for a request."""
    try:
        p = Preparation(file, {name: np.repeat(x[:1], 2, 0) for name, x in arrays.items()}, floats.lower)
        return floats.written(p), floats.values_of(p)
    except Unsupported as reason:  # Its advice is for an exported file.
        cause = re.split(r": export|[.] Otherwise|; node", str(reason))[0]
        raise Unsupported(f"a step can't be proved in floats: {cause}") from None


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
    libraries.own_class(model)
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
            expected = own(table)
        except ValueError as error:
            raise ValueError(f"the model's own {method} refuses the samples: {error}") from error
        say("reading the model")
        read = functools.partial(_read, model, whole, table, method, expected.shape[1:], named, tolerance)
        try:
            reading = read(trees_only=True)
        except NeedsFloats:
            reading = read(trees_only=False)
        g, file, draft = reading.graph, reading.file, Path(folder, "prepared.onnx")
        unread = bound.add_inputs(file, _arrays(reading, whole) if bound_columns else {}, bound_columns)

        def inputs_of(rows: Any) -> dict[str, Array]:
            return _arrays(reading, rows) | {name: np.repeat(x[:1], len(rows), 0) for name, x in unread.items()}

        def trials(what: str, kind: Kind, rows: Any) -> Trials:
            inputs = inputs_of(rows)
            requests = [{name: x[i : i + 1] for name, x in inputs.items()} for i in range(len(rows))]
            show = (lambda i: rows.iloc[i].to_dict()) if hasattr(rows, "iloc") else (lambda i: rows[i].tolist())
            slack = _FAR_SLACK if what in FAR and not g.trees_only else 1
            return Trials(what, kind, requests, lambda some: [expected[some] if rows is table else own(rows_of(rows, some))], show, slack)

        say("writing the file")
        file, values = (file, 1) if g.trees_only else _in_floats(file, inputs_of(table))
        helper.set_model_props(file, {entry.key: entry.value for entry in file.metadata_props} | reasons.metadata(g) | stamp())
        onnx.save(file, draft)
        exported.make_exact(draft)
        say(f"comparing the file with the model's own {method}")
        rows = made_rows(table, reading.sources, g.trees_only, made.affordable(len(table), values))
        groups = [trials("samples", Kind.SAMPLES, table), *itertools.starmap(trials, rows)]
        limit = OfSize(max(tolerance, g.rounding), 1 if method == "predict_proba" else None)
        known = None if labels is None else np.asarray(labels).reshape(-1)[tried]
        verdict = compare(draft, groups, [file.graph.output[0].name], limit, subject=f"its {method}", labels=known, doubts=sorted(g.doubts))
        os.replace(draft, out)

    inputs = {value.name for value in file.graph.input}
    notes = sorted(g.notes)
    if method == "predict_proba" and hasattr(model, "classes_"):
        notes.append(f"The columns of probabilities are the classes {np.asarray(model.classes_).tolist()!s:.200}.")
    if spare := [source.tensor for source in reading.sources if source.tensor not in inputs]:
        notes.append(f"The model reads nothing of {', '.join(spare):.300}, so no receipt depends on those columns. bound= ties them to it.")
    if unused := [name for name in bound_columns if all(source.tensor != name for source in reading.sources)]:
        notes.append(f"Receipts are tied to {unused!s:.300}. Whatever you compute from those before sending a request is outside the proof.")
    if named and (left := [label for label, source in zip(_labels(whole), reading.sources, strict=True) if source.reason == UNNAMED and source.tensor in inputs]):
        notes.append(f"No reason names the columns {left!s:.300}, so their share of the score is in none, and they are never a top reason.")
    return _Report(verdict.outputs, None, 0, len(table), notes, {}, int(verdict.marked.sum()), verdict.row_cost, 0, verdict.made, method)
