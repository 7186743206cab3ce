"""A rule for each operator of the plain graph. They know no model's family: whatever composes of them is taken."""

import functools
import math
from collections.abc import Callable, Mapping, Sequence
from dataclasses import replace
from typing import Any, TypeAlias

import numpy as np

from .. import algebra, functions, patterns
from .. import graph as g
from ..graph import Array, Tensor, Unsupported
from ..sweep import Findings
from . import attention, codes, curves, faint, margins, masks, pooling, sums
from .attention import Ramp, Scores, Weights
from .codes import Coded
from .curves import Function, Gauge
from .features import Features
from .pooling import Pooled, Weighted
from .program import Program
from .reals import Lookup, Part, Real, summed

Value: TypeAlias = Array | Coded | Real | Function | Ramp | Scores | Weights | Weighted | Pooled

_SAME = {"Single", "Widened"}  # They round to a type that has more digits than any activation.
_MAX_JOINED = 1 << 16  # possible sums of some pooled fractions, beyond which those are added as activations
_EVALUATED: dict[str, Callable[..., Any]] = functions.FUNCTIONS | {
    "AtMost": np.less_equal,
    "IsNaN": np.isnan,
    **{op: lambda x: x for op in _SAME},
    **{op: functools.partial(g.elementwise, op) for op in g.CARD_FUNCTIONS - _SAME | {"Erf", "Tanh", "Quotient"}},
}


def _evaluate(t: Tensor, *args: Array) -> Array:
    with np.errstate(all="ignore"):
        return np.asarray(_EVALUATED[t.op](*args, **t.attributes), np.float64)


def _exactly(t: Tensor, *args: Array) -> Array:
    """Rounds the result as the model does, since a later jump may turn on its last bit."""
    y = _evaluate(t, *args)
    with np.errstate(over="ignore"):
        return y if t.double and t.op != "Single" else y.astype(np.float32).astype(np.float64)


def _unshaped(t: Tensor) -> Tensor:
    return t.source if t.op == "Reshape" else t


def _token_after(t: Tensor, axis: int) -> int:
    """Follows an axis of tokens through a rearrangement."""
    if t.op == "Transpose":
        return int(t.attributes["perm"].index(axis))
    if t.op != "Reshape":
        return axis
    before, tokens = math.prod(t.source.shape[:axis]), t.source.shape[axis]
    for after, n in enumerate(t.shape):
        if n == tokens and math.prod(t.shape[:after]) == before:
            return after
    raise Unsupported("it splits the axis of the tokens, or joins that to another")


class Lowering:
    """Computes tensors of the plain graph, each once."""

    def __init__(self, p: Program, inputs: Mapping[Tensor, Coded], features: Features, names: Mapping[Tensor, str], swept: Findings | None) -> None:
        """names are those that tensors have in the original. swept is None unless the original takes any length."""
        self.p, self.margins = p, margins.Margins(p, self.real)
        self.faults: list[Coded] = []  # Each marks the result if it is true anywhere.
        self._features, self._swept = features, swept
        self._names = {_unshaped(t): name for t, name in names.items()}
        self._values: dict[Tensor, Value] = dict(inputs)
        self._functions: dict[Tensor, Function] = {}  # the activations that are functions of an earlier one
        self._reals: dict[Tensor, Real] = {}
        self._means: dict[Tensor, Weighted] = {}  # the tokens of each mean

    def value(self, result: Tensor) -> Value:
        pending = [(result, result)]
        while pending:
            t, spelled = pending[-1]
            if t not in self._values and self._features.has(t):
                self._values[t] = self._features.read(t)
            if spelled is t and t not in self._values and t.op in ("Mul", "Div") and len(t.tensors) == 2:
                spelled = _as_normalization(t)
                pending[-1] = t, spelled
            if t not in self._values and (missing := [x for x in spelled.tensors if x not in self._values]):
                pending += [(x, x) for x in reversed(missing)]
                continue
            if t not in self._values:
                try:
                    self._values[t] = self._apply(spelled, t)
                except (Unsupported, ValueError) as reason:  # NumPy raises ValueError for a layout that is not handled
                    raise Unsupported(f"{t.origin or t.op}: {reason}") from None
            pending.pop()
        return self._values[result]

    def real(self, t: Tensor) -> Real:
        if t not in self._reals:
            x = self.value(t)
            x = self._computed(x) if isinstance(x, Function) else pooling.as_sum(self.p, x) if isinstance(x, Pooled) else x
            if isinstance(x, Coded) and (not x.axes or len(x.axes) == 1 and t.size == self.p.tokens):
                lookup = Lookup(x.values[None], codes.index(self.p, x))
                x = replace(Real.of(lookup, t.shape, x.axes[0]) if x.axes else Real.of(lookup, (1,) * t.ndim, None), shape=t.shape)
            if not isinstance(x, Real):
                raise Unsupported("it needs an activation, and gets attention's scores or weights, a mask, or masked tokens")
            self._reals[t] = x
        return self._reals[t]

    def gauge(self, t: Tensor) -> Gauge | None:
        if name := self._names.get(t := _unshaped(t)):
            return Gauge(name, t)
        is_negated = t.op == "Mul" and not isinstance(c := t.args[1], Tensor) and (c == -1).all()
        return replace(inner, slope=-inner.slope) if is_negated and (inner := self.gauge(t.source)) else None

    def _computed(self, y: Function) -> Real:
        if y.is_rough and (table := curves.of_table(y)):
            return table
        self.margins.function(y)
        return curves.computed(self.p, y)

    def _normalized(self, t: Tensor, epsilon: float, centered: bool) -> Real:
        for lookup, is_faint in faint.rows(t.source, epsilon, centered):
            if is_faint.any() and isinstance(index := self.value(lookup.source), Coded):
                self.faults.append(replace(index, values=1.0 * is_faint.take(np.nan_to_num(index.values).astype(int) % len(is_faint))))
        x = self.real(t.source)
        if x.token is None and any(map(self._features.has, g.ancestors([t.source]))):
            self.margins.normalization(x, self.gauge(t.source), epsilon, centered)
        return sums.normalized(self.p, x, epsilon, centered)

    def _apply(self, t: Tensor, original: Tensor) -> Value:
        args = [self._values[x] if isinstance(x, Tensor) else x for x in t.args]
        if self._swept and t.origin in self._swept.counting and t.op not in g.MOVES | {"ReduceSum"}:
            if t.op == "Div" and isinstance(args[0], Pooled) and (mean := self._mean(t, args[0], args[1])):
                return mean
            raise Unsupported("it computes with the number of tokens, and not as a mean of activations does")
        if t.op in g.MOVES - {"Pad"}:
            return self._move(t, args[0])
        if t.op in _EVALUATED:
            return self._elementwise(t, original, args)
        x, p, last = args[0], self.p, t.source.ndim - 1
        match t.op:
            case "Embed" if isinstance(x, Coded):
                table = np.asarray(t.args[1])
                return self._embed(self._own_place(x) if self._swept and (t.origin, len(table)) in self._swept.tables else x, table, t.shape)
            case "Normalize":
                return self._normalized(t, t.attributes["epsilon"], t.attributes["centered"])
            case "Unit":
                return self._normalized(t, 0, False).times(np.array(t.shape[-1] ** -0.5))
            case "MatMul":
                return self._product(t, *args)
            case "Softmax":
                return attention.softmax(p, x) if isinstance(x, Scores) else self._weights_of_tokens(t, x)
            case "ReduceSum" | "ReduceMax" if len(t.attributes["axes"]) == 1:
                return self._reduce(t, x, t.attributes["axes"][0])
            case "ArgMax" if isinstance(x, Coded) and x.axes == (last,):
                return codes.first_greatest(p, x)
            case "Gather" | "Pick" if isinstance(x, Coded) and not x.axes:
                return self._pick(t, t.tensors[1], x, 0 if t.op == "Gather" else last)
            case "Concat":
                return self._concat(t)
        raise Unsupported(f"there is no rule for {t.op} of such values")

    def _move(self, t: Tensor, x: Value) -> Value:
        axis = t.attributes.get("axis")
        tokens = x.axes if isinstance(x, Coded) else (x.x.token,) if isinstance(x, Weighted) else ()
        if isinstance(x, (Real, Function)):
            tokens = ((x.base if isinstance(x, Function) else x).token,)
        if t.op == "Take" and axis in tokens and axis is not None:
            if len(places := t.attributes["indices"]) > 1:
                raise Unsupported("it takes some of the tokens, and not one or all")
            place, known = int(places[0]), self._swept.from_the_end if self._swept else {}
            # A file of one length doesn't say from which end it counts. It is held to its answers for padded requests.
            return self._pick(t, t.source, place - self.p.tokens * known.get((t.origin, place), 2 * place >= self.p.tokens), axis)
        match x:
            case np.ndarray():
                return x if x.size == 1 else np.asarray(g.redo(t, np.broadcast_to(x, t.source.shape)))
            case Coded():
                return replace(x, axes=tuple(_token_after(t, axis) for axis in x.axes))
            case Ramp():
                return masks.moved_ramp(t, x)
            case Scores():
                return masks.moved(t, x)
            case Weights() if x.is_of_tokens and t.op != "Take":
                return x if t.op == "Expand" else replace(x, shape=t.shape)
            case Weights() if t.op == "Reshape" and t.shape[-2:] == x.shape[-2:]:
                return replace(x, shape=t.shape)
            case Pooled():
                return replace(x, x=_moved(t, x.x))
            case Function():
                return replace(x, base=_moved(t, x.base)) if t.source not in self._reals else _moved(t, self._reals[t.source])
            case Weighted() if isinstance(x.weights, Coded):
                return replace(x, x=_moved(t, x.x), weights=replace(x.weights, axes=(_token_after(t, x.weights.axes[0]),)))
        return _moved(t, self.real(t.source))

    def _pick(self, t: Tensor, source: Tensor, place: Coded | int, axis: int) -> Value:
        """Takes one token, and gives the result t's shape."""
        if isinstance(x := self.value(source), Coded) and x.axes == (axis,):
            y = codes.total(self.p, codes.multiply(self.p, x, codes.one_hot(self.p, place, axis)), axis)
            return replace(y, code=codes.marked_if_lacking(self.p, y.code, place))
        if (real := self.real(source)).token != axis or t.size * self.p.tokens != source.size:
            raise Unsupported("it picks by an index that depends on the request, and not one of the tokens")
        return pooling.picked(self.p, real, place).each(lambda a: a.reshape(t.shape), t.shape, None)

    def _own_place(self, index: Coded) -> Coded:
        """Is for a table that has a row for each of the request's tokens, and no more."""
        place = codes.from_start(self.p, index)
        self.faults += [place.map(lambda v: v < 0), codes.add(self.p, place, codes.length(self.p).map(np.negative)).map(lambda gap: gap >= 0)]
        return place.map(lambda v: np.clip(v, 0, self.p.tokens - 1))

    def _embed(self, index: Coded, table: Array, shape: g.Shape) -> Coded | Real:
        is_outside = index.map(lambda i: ~((-len(table) <= i) & (i < len(table))))
        rows = np.where(is_outside.values, 0, index.values).astype(int) % len(table)
        index = replace(index, code=codes.marked(self.p, index.code, is_outside), values=rows.astype(np.float64))
        if table.ndim == 1:
            return replace(index, values=table[rows].astype(np.float64))
        if len(index.axes) > 1 or math.prod(shape) != table[0].size * self.p.tokens ** len(index.axes):
            raise Unsupported("it looks up embeddings by two tokens, or repeats them")
        return Real.of(Lookup(table.reshape(len(table), -1).T, codes.whole(self.p, index)), shape, index.axes[0] if index.axes else None)

    def _elementwise(self, t: Tensor, original: Tensor, args: list[Value]) -> Value:
        args = [g.compact(x) if isinstance(x, np.ndarray) else x for x in args]
        if t.op == "Where" and isinstance(args[0], np.ndarray) and args[0].size == 1:
            return args[1 if args[0] else 2]
        if len(constants := [x for x in args if isinstance(x, np.ndarray)]) == len(args):
            return _exactly(t, *constants)
        if t.op in _SAME and not isinstance(args[0], Coded):
            return args[0]
        if t.op == "IsNaN" and not isinstance(args[0], Coded):
            return np.zeros(())
        if ramp := masks.as_ramp(t, args):
            return ramp
        if any(isinstance(x, (Scores, Ramp)) for x in args) or masks.is_mask_and_bias(t, args):
            return masks.apply(self.p, t, args)
        if len(exact := [x for x in args if isinstance(x, (Coded, np.ndarray))]) == len(args) and not self._is_for_activations(t, exact):
            return self._with_codes(t, exact)
        if y := self._mean(t, args[0], args[1]) if t.op == "Div" and isinstance(args[0], Pooled) else self._weighted(t, args):
            return y
        is_affine = t.op in ("Add", "Mul", "Div") and isinstance(args[1], np.ndarray)
        if function := self._as_function(t, args, is_affine):
            self._functions[original] = function
        if function and (not is_affine or isinstance(args[0], Function)):
            return function
        if is_affine:
            x, c = replace(self.real(t.source), shape=t.shape), np.asarray(args[1], np.float64)
            return x.plus(c) if t.op == "Add" else x.times(c if t.op == "Mul" else 1 / c)
        if t.op == "Add":
            x, y = map(self.real, t.tensors)
            if x.token != y.token:
                raise Unsupported("it adds a pooled value to tokens")
            return summed(t.shape, x.token, x.parts + y.parts, x.bias + y.bias)
        if t.op == "Mul":
            for factor in (x for x in args if isinstance(x, Function)):
                self.margins.function(factor)
            return curves.product(self.p, *(x if isinstance(x, Function) else self.real(arg) for x, arg in zip(args, t.tensors, strict=True)))
        raise Unsupported(f"there is no rule for {t.op} of two activations, or with a constant that differs by channel")

    def _as_function(self, t: Tensor, args: list[Value], is_affine: bool) -> Function | None:
        """Returns t as a function of one activation, if all its constants are single numbers."""
        own: list[Array | Function] = []
        for arg, x in zip(t.args, args, strict=True):
            if isinstance(x, (np.ndarray, Function)):
                own.append(x)
            elif isinstance(arg, Tensor):
                own.append(self._functions.get(arg) or Function(self.real(arg), lambda v: v, self.gauge(arg)))
        inner = [x for x in own if isinstance(x, Function)]
        if any(x.base is not inner[0].base for x in inner) or any(isinstance(x, np.ndarray) and x.size > 1 for x in own):
            return None

        def operands(v: Array) -> list[Array]:
            return [x.f(v) if isinstance(x, Function) else x for x in own]

        gaps = tuple(dict.fromkeys(gap for x in inner for gap in x.gaps))
        if t.op == "Equal" and not all(x.is_rough and g.is_integer(arg) for x, arg in zip(inner, t.tensors, strict=True)):
            gaps += (lambda v: np.subtract(*operands(v)),)
        is_linear, is_rough = is_affine and inner[0].is_linear, margins.is_rough(t) or any(x.is_rough for x in inner)
        y = Function(inner[0].base, lambda v: _evaluate(t, *operands(v)), next((x.gauge for x in inner if x.gauge), None), is_linear, is_rough, gaps)
        if y.gauge is None and is_linear and (gauge := self.gauge(t)):  # as after the product within a Gemm
            offset, end = y.f(np.arange(2.0))
            return replace(y, gauge=replace(gauge, slope=gauge.slope * (end - offset), offset=gauge.slope * offset))
        return y

    def _is_for_activations(self, t: Tensor, args: Sequence[Coded | Array]) -> bool:
        """Whether t gives pooled values a weight for each channel, or adds up those of many rules, whose sums are too many to list."""
        coded, last = [x for x in args if isinstance(x, Coded)], args[-1]
        if any(x.axes for x in coded) or t.op not in ("Add", "Mul", "Div"):
            return False
        if isinstance(last, np.ndarray):
            return last.size > 1 and not (set(last.shape) <= {1, self.p.tokens} and g.is_integer(last))
        are_fractions = len({x.code for x in coded}) == 2 and not all(x.is_whole for x in coded)
        return t.op == "Add" and are_fractions and math.prod(len(np.unique(x.values)) for x in coded) > _MAX_JOINED

    def _with_codes(self, t: Tensor, args: Sequence[Coded | Array]) -> Coded:
        p, operands = self.p, [codes.of_constant(self.p, x) if isinstance(x, np.ndarray) and x.size > 1 else x for x in args]
        if t.op == "Quotient" and isinstance(divisor := operands[1], Coded):
            self.faults.append(divisor.map(lambda v: v == 0))
            operands[1] = divisor.map(lambda v: np.maximum(v, 1))
        coded = [x for x in operands if isinstance(x, Coded)]
        if len({(x.code, x.axes) for x in coded}) == len(operands) == 2 and all(x.is_whole for x in coded):
            if t.op in ("Add", "Mul"):
                return (codes.add if t.op == "Add" else codes.multiply)(p, *coded)
            if t.op in ("Less", "Equal", "AtMost"):
                return codes.add(p, coded[0], coded[1].map(np.negative)).map(lambda gap: _evaluate(t, gap, np.zeros(())))
        coded = codes.joined(p, *coded)
        tables = iter(coded)
        return replace(coded[0], values=_exactly(t, *(next(tables).values if isinstance(x, Coded) else x for x in operands)))

    def _weighted(self, t: Tensor, args: list[Value]) -> Weighted | None:
        """Recognizes the ways in which tokens are masked or weighed: a product, a Where, or the sum with a huge negative number."""
        found = [x for x in args if isinstance(x, (Coded, Weights))]
        others = [arg for arg, x in zip(t.args, args, strict=True) if isinstance(arg, Tensor) and not isinstance(x, (Coded, Weights, np.ndarray))]
        if len(found) != 1 or len(others) != 1 or (tokens := replace(self.real(others[0]), shape=t.shape)).token is None:
            return None
        if isinstance(weights := found[0], Weights):
            return Weighted(tokens, weights) if t.op == "Mul" and weights.is_of_tokens and weights.shape[tokens.token] > 1 else None
        if weights.axes != (tokens.token,):
            return None
        if t.op == "Mul":
            return Weighted(tokens, weights)
        if t.op == "Add" and (is_hidden := masks.hides(weights.values)).any() and not weights.values[~is_hidden].any():
            return Weighted(tokens, weights.map(lambda v: v == 0), True)
        fill = next((x for x in args[1:] if isinstance(x, np.ndarray)), None)
        if t.op == "Where" and args[0] is weights and fill is not None and (not fill.any() or masks.is_hiding(fill)):
            return Weighted(tokens, weights.map(lambda condition: (condition != 0) == (fill is args[2])), bool(fill.any()))
        return None

    def _mean(self, t: Tensor, x: Pooled, divisor: Value) -> Real | None:
        if isinstance(divisor, Coded):
            self._means[t] = x.tokens
            return pooling.mean(self.p, x, divisor)
        # The graph was traced at the greatest length, which a mean over the tokens has for their number.
        is_length = isinstance(divisor, np.ndarray) and divisor.size == 1 and divisor == self.p.tokens and (self._swept is None or t.origin in self._swept.counting)
        return self._mean(t, x, x.count) if is_length and x.count.code == codes.length(self.p).code else None

    def _product(self, t: Tensor, x: Value, y: Value) -> Value:
        last = t.ndim - 1
        if isinstance(y, np.ndarray):
            if isinstance(x, Coded) and x.axes == (last,) and y.shape == (self.p.tokens,) * 2:
                return codes.times_matrix(self.p, x, y)
            tokens = self._means.get(t.source.source if t.source.op == "Reshape" else t.source)
            if tokens and y.ndim == 2 and y.shape[1] <= len(y) == tokens.x.shape[-1] == t.source.size:
                return pooling.mean_of_layer(self.p, tokens, y, t.shape)
            return sums.times_matrix(self.p, self.real(t.source), y)
        right = self.real(t.tensors[1])
        if isinstance(x, Weights) and not x.is_of_tokens:
            return attention.attend(self.p, x, right, t.shape)
        if isinstance(x, (Weights, Coded)) and t.source.size == self.p.tokens and right.token == last - 1:
            return pooling.total(self.p, Weighted(right, x))
        if (left := self.real(t.source)).token != last - 1 or right.token != last or left.shape[:-2] != t.shape[:-2]:
            raise Unsupported("it multiplies two activations, and not as attention does")
        return Scores(t.shape, (left, right))

    def _weights_of_tokens(self, t: Tensor, x: Value) -> Weights:
        """Is a softmax of one score for each token, as a head that pools by attention has."""
        masked = x if isinstance(x, Weighted) and x.is_hiding else None
        real = masked.x if masked else self.real(t.source)
        if real.token != t.ndim - 1 or t.size != self.p.tokens:
            raise Unsupported("its softmax is neither attention's, nor one over the tokens, nor the model's last step")
        return attention.of_tokens(self.p, real, masked.weights if masked and isinstance(masked.weights, Coded) else None)

    def _reduce(self, t: Tensor, x: Value, axis: int) -> Value:
        p, is_sum = self.p, t.op == "ReduceSum"
        if isinstance(x, Coded) and axis in x.axes:
            return codes.total(p, x, axis) if is_sum else codes.greatest(p, x)
        if isinstance(x, Weighted) and x.x.token == axis and x.is_hiding != is_sum:
            if is_sum:
                return pooling.total(p, x)
            assert isinstance(x.weights, Coded)
            return pooling.greatest(p, x.x, x.weights)
        if (real := self.real(t.source)).token == axis:
            return pooling.total(p, Weighted(real, codes.of_node(p.constant(np.ones(p.tokens)), (axis,)))) if is_sum else pooling.greatest(p, real, None)
        if is_sum and axis == t.ndim - 1:
            return sums.times_matrix(p, real, np.ones((t.source.shape[-1], 1), np.float32))
        raise Unsupported("it reduces along another axis than the tokens'")

    def _concat(self, t: Tensor) -> Real:
        axis, first = t.attributes["axis"], 0
        token, bias = self.real(t.source).token, np.zeros(())
        parts: list[Part] = []
        for arg in t.args:
            x = self.real(arg) if isinstance(arg, Tensor) else Real(arg.shape, token, [], g.compact(arg))
            if x.token != token or axis == token:
                raise Unsupported("it joins tokens to other tokens, or to pooled values")
            widths = [(first, t.shape[axis] - first - arg.shape[axis]) if other == axis else (0, 0) for other in range(t.ndim)]
            padded = x.each(functools.partial(np.pad, pad_width=widths), t.shape, token)
            parts, bias, first = parts + padded.parts, bias + padded.bias, first + arg.shape[axis]
        return summed(t.shape, token, parts, bias)


def _moved(t: Tensor, x: Real) -> Real:
    token = None if x.token is None else _token_after(t, x.token)

    def move(a: Array) -> Array:
        if t.op == "Reshape":
            return a.reshape([a.shape[x.token or 0] if axis == token else n for axis, n in enumerate(t.shape)])
        return a if t.op == "Expand" else np.asarray(g.redo(t, a))

    return x.each(move, t.shape, token)


def _as_normalization(t: Tensor) -> Tensor:
    """Finds a normalization that an exporter has spelled out. The search gives its gain by trial, so with the noise of float32."""
    if t.tensors[0].size == t.tensors[1].size or (y := patterns.as_normalization(t)) is t or not isinstance(y, Tensor):
        return t
    normalized, gain, _ = algebra.affine(y)
    scaled = Tensor("Mul", [normalized, np.array(np.median(gain))], t.shape)
    return scaled if np.ptp(gain) < 1e-3 * np.abs(gain).max() else t
