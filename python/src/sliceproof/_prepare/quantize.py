"""Writing the rewritten graph as a quantized file.

Every activation becomes 16-bit codes with no zero point, and a Clip says how many of them it uses. A proof can
requantize only a sum whose values are at most 2^28 apart, for any input. That budget is all that limits precision, so
each product shares it between its operands. Weights have one scale for the tensor: with so many bits they need no
more, and all channels then share one table in the proof.

Where that is not accurate enough, a precision names the noise that one rounding may add. A tensor that would add more gets
more levels, a product is split (digits.py), and a normalization's outlying rows get a scale of their own (outlying.py).

An integer is exact unless the writer lists it as inexact. It is listed once it is rounded, and so is all that is computed
from it, up to a jump or an ArgMax, which may then fall on the other side. An output of integers and an index must be exact,
or the model is refused.
"""

import math
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass, replace

import numpy as np
from onnx import TensorProto

from . import algebra, digits, jumps, outlying, steep
from . import graph as g
from . import guards
from .calibrate import MAX_STANDARDIZED, Statistics
from .codes import INT16, Coder, Codes, single
from .graph import Array, Tensor
from .linear import Linear, Term, collect, is_linear

BUDGET = 0.99 * 2**28
FINE = 1 << 14  # levels for a value that no product limits
HIDING = 20  # a masked score is this far below every other, which leaves it under 2^-28 of the probability
UNROUNDED = 1 << 10  # the most values of an output that get four codes each
DIGIT = 1 << 12  # the base in which a wide integer is read
FLOAT_DIGITS = 5  # of a float that is compared with another
WINDOW = 64  # a compared sum has codes for this part of its range on each side of the constants
MAX_NODES = 16  # of a function that leaves room for its digits, within the importer's limit on one table
DRIFT = 1 << 20  # units by which a bias may move each way, in the room that BUDGET leaves
RESTS = 0.6 * BUDGET  # the most that the rests of the weights may take of a sum
SLIGHT = 32  # times smaller than the largest tensor: the digits of such a one cost little
STEP = 0.5  # of the allowed noise: the step of a rounding that can be made finer at no cost to a row


@dataclass(frozen=True)
class Precision:
    bits: int  # the most bits that an activation has
    noise: float = math.inf  # the error that one rounding may add to a tensor, over the size of its typical values
    reach: float = math.inf  # how many times larger the extremes may make a range
    utmost: bool = False  # whether weights have two digits, which doubles the file, and codes that are never negative are uint16
    doubt: int = 0  # how many codes a value may be off. Where that would decide the next, steep.py marks the result
    margins: tuple[int, ...] | None = None  # of the jumps, in the order in which they are written. With none, they are not looked for


class Inexact(g.Unsupported):
    """An output of integers or an index would be rounded at this precision."""


class Quantizer(Coder):
    """Writes each tensor when it is first asked for, since only its reader knows how many levels it may have."""

    def __init__(
        self, results: Sequence[Tensor], exact: Sequence[Tensor], statistics: dict[Tensor, Statistics], precision: Precision
    ) -> None:
        super().__init__()
        self.exact = set(exact)  # the results that are of no use if they are a unit off
        self.statistics = {t: s.widened(precision.reach) for t, s in statistics.items()}
        self.most, self.noise, self.utmost = 1 << precision.bits, precision.noise, precision.utmost
        self.doubt, self._finds_jumps = precision.doubt, precision.margins is not None
        self.jumps: list[jumps.Jump] = []
        self.tensors = g.ancestors(results)
        deciding = [t.source for t in self.tensors if t.op in ("ArgMax", "Embed")] + [t.base for t in self.tensors if t.op in g.JUMPS]
        self._decisive = set(g.ancestors([*exact, *deciding]))  # the least change of these can make a large one
        self.readers = Counter([*results, *(x for t in self.tensors for x in t.tensors)])
        self._largest = max(t.size for t in self.tensors)
        self._guards: set[Tensor] = set()
        self._floats: dict[Tensor, str] = {}
        self._raw: dict[Tensor, str] = {}
        self._codes: dict[Tensor, list[Codes]] = {}
        self._parts: dict[Tensor, tuple[Tensor, Tensor]] = {}
        self._standardized: dict[tuple[Tensor, bool], tuple[Tensor, Array, Array]] = {}
        self._digits: dict[tuple[Codes, g.Shape], digits.Digits] = {}
        self._normalizations = {t.source: t for t in self.tensors if t.op == "Normalize"}
        self._two_scales: dict[Tensor, outlying.TwoScales] = {}

    # Codes.

    def range(self, t: Tensor, levels: float) -> tuple[float, float]:
        # An embedding's range is its whole table's.
        lo, hi = self.statistics[t].range(1e9 if t.op == "Embed" else 0.25 if levels <= 256 else 1 if levels < FINE else 2)
        return (lo, hi) if lo < hi else (0, 1)

    def codes(self, t: Tensor, levels: float, exact: bool = True) -> Codes:
        """Quantizes t to at most so many levels. If exact, integers stay as they are where they fit."""
        levels = max(2, int(levels))
        lo, hi = self.range(t, levels)
        exact = exact and t.integer and math.ceil(hi) - math.floor(lo) < levels and max(hi, -lo) <= INT16
        for known in self._codes.setdefault(t, []):
            if known.scale == 1 if exact else levels / 3 <= known.levels <= levels:
                return known
        multiple = collect(t, self.readers).as_multiple() if is_linear(t) and not exact else None
        if multiple:
            inner = self.codes(multiple[0], levels, exact=False)
            made = replace(inner, scale=single(inner.scale * multiple[1]))
        elif t.op in g.MOVES and (t.op != "Take" or self._has(t.source, levels) or t.size > t.source.size):
            inner = self.codes(t.source, levels, exact)
            made = replace(inner, name=self.writer.write(t, inner.name) if t.op != "Pad" else self._same(t, inner))
        elif t.op in ("MaxPool", "ReduceMax"):
            inner = self.codes(t.source, min(levels, self._most(max(FINE, self._needed(t)))), exact)
            made = replace(inner, name=self._same(t, inner))
        else:
            if t.op == "Softmax":
                lo, hi = 0, 1
            greatest = 2 * INT16 if self.utmost and lo >= 0 and t.op != "Embed" else INT16
            steps = max(1, levels - 1 - (lo < 0))
            scale = 1.0 if exact else single(max((hi - lo) / steps, max(hi, -lo) / greatest, 1e-30))
            outward = 0.49 * exact
            made = self._quantize(t, Codes("", scale, round(lo / scale - outward), round(hi / scale + outward)))
        self._codes[t].append(made)
        return made

    def is_exact(self, t: Tensor, codes: Codes) -> bool:
        """Whether some codes of t are its integers, with no rounding on the way."""
        return t.integer and codes.scale == 1 and codes.name not in self.writer.inexact

    def _has(self, t: Tensor, levels: int) -> bool:
        return any(levels / 3 <= known.levels <= levels for known in self._codes.get(t, []))

    def _most(self, levels: float) -> float:
        return min(levels, self.most)

    def _is_stretched(self, t: Tensor) -> bool:
        """Whether the extremes have widened t's range, so that the samples use only a part of its codes."""
        s = self.statistics[t]
        return s.range(1) != s.widened(1).range(1)

    def _enough(self, t: Tensor, levels: float) -> float:
        return self._most(max(4 * levels if self._is_stretched(t) else levels, self._needed(t)))

    def _allowed(self, t: Tensor) -> float:
        """Returns the RMS error that one rounding may add to t."""
        return self.noise * (self.statistics[t].typical or self.statistics[t].rms or 1)

    def _needed(self, t: Tensor) -> float:
        """Returns the levels with which rounding t adds far less than is allowed."""
        lo, hi = self.range(t, FINE)
        return (hi - lo) / (STEP * self._allowed(t))

    def _row_levels(self, t: Tensor) -> float:
        """Returns the levels of a normalization's input."""
        lo, hi = self.range(t, FINE)
        outliers = hi - lo > 40 * self.statistics[t].rms
        room = BUDGET / t.shape[-1]  # for the sum of a row, and for that of its high bytes' squares
        return self._most(min(max(1 << 16 if outliers else FINE, self._needed(t)), room, 250 * math.sqrt(room)))

    def _outlying(self, t: Tensor) -> outlying.TwoScales | None:
        """Quantizes a sum in two scales, if it is normalized, one scale would add too much noise, and two add less."""
        if t in self._normalizations and t not in self._two_scales and is_linear(t) and not (t.raw or t.integer):
            magnitude, most = max(map(abs, self.range(t, FINE))), int(self._row_levels(t) - 1) // 2
            if magnitude / most / math.sqrt(12) > self._allowed(t):
                if (ratio := outlying.best_ratio(self._normalizations[t], self.statistics[t].peaks, magnitude)) > 1:
                    self._two_scales[t] = outlying.in_two_scales(self, self.floats(t), Codes("", single(magnitude / most), -most, most), ratio)
        return self._two_scales.get(t)

    def _fine(self, t: Tensor, levels: float = FINE) -> Codes:
        """Returns codes that are fine enough to be accurate. An integer keeps all its values."""
        known = max(self._codes.get(t, []), key=lambda c: c.levels, default=None)
        if t.integer:
            return self.codes(t, 1 << 16)
        return known if known and known.levels >= min(self._enough(t, 1 << 11), FINE) else self.codes(t, self._enough(t, levels))

    def _quantize(self, t: Tensor, like: Codes) -> Codes:
        if t.op == "Embed":
            table = np.rint(np.asarray(t.args[1], np.float64) / like.scale).clip(like.lo, like.hi).astype(np.int16)
            codes = replace(like, name=self.writer.node("Gather", table, self._index(t.source, len(table))))
        else:
            codes = self.clipped(self.floats(t), like)
        if t.integer and like.scale != 1:
            self.writer.inexact.add(codes.name)
        ends = self._watched(t, like)
        if ends and t.op == "Embed":
            codes = self.clipped(self.values(codes), like)
        # If the card computes the value, it reports that itself.
        if ends and not (t.raw and self._raw.get(t, "") == self._floats.get(t)):
            self.writer.ends[codes.name] = ends
        return codes

    def _watched(self, t: Tensor, like: Codes) -> list[int]:
        """Lists the ends of some codes beyond which t can lie."""
        lo, hi = (bound / like.scale for bound in self.statistics[t].bounds)
        return [end for end, beyond in ((like.lo, lo < like.lo - 0.51), (like.hi, hi > like.hi + 0.51)) if beyond]

    def guard(self, t: Tensor) -> None:
        if t.raw:
            self.writer.guards.append(self.clipped(self.raw(t), Codes("", 1, 0, 1)).name)
        elif self.statistics[t].bounds[0] < 1:
            self._guards.add(t)
            self.mark(self.floats(t), 0)

    def _same(self, t: Tensor, operand: Codes) -> str:
        """Writes a node whose results are among its operand's values."""
        return self.rounded(self.writer.write(t, self.values(operand)), operand)

    def _index(self, t: Tensor, rows: int) -> str:
        if t.raw:
            return self.writer.node("Cast", self.raw(t), to=TensorProto.INT64)
        if rows > INT16:
            raise g.Unsupported(
                f"the model computes the indices of a table of {rows} rows, and the limit for that is {INT16}"
            )
        if self.floats(t) in self.writer.inexact:
            raise Inexact("it computes an index from integers that are too wide to be computed exactly")
        lo, hi = self.statistics[t].bounds
        within = Codes("", 1, 0, rows - 1)
        if lo >= 0 and hi < rows:
            return self.writer.node("Cast", self._quantize(t, within).name, to=TensorProto.INT64)
        # A negative index counts from the end. One that is outside the table has a code at an end, and so is reported.
        index = self.values(self._quantize(t, Codes("", 1, -rows - 1, rows)))
        negative = self.writer.node("Less", index, np.zeros((), np.float32))
        row = self.writer.node("Where", negative, self.writer.node("Add", index, np.array(rows, np.float32)), index)
        return self.writer.node("Cast", self.clipped(row, within).name, to=TensorProto.INT64)

    # Floats, in the forms that sliceproof can quantize.

    def raw(self, t: Tensor) -> str:
        return self.writer.write_all([t], self._raw)[0]

    def floats(self, t: Tensor) -> str:
        if t not in self._floats:
            self._floats[t] = self._write(t)
        return self._floats[t]

    def _is_public(self, t: Tensor) -> bool:
        """Whether the card is to compute t. A gain for each column may be weights, which must not go into it."""
        _, gain, bias = algebra.affine(t)
        return t.raw and (gain.ndim == bias.ndim == 0 or t in self._raw)

    def _write(self, t: Tensor) -> str:
        if t.op == "Input" or self._is_public(t):
            return self.raw(t)
        if is_linear(t):
            linear = collect(t, self.readers)
            multiple = linear.as_multiple()
            if multiple:
                inner = self._fine(multiple[0])
                return self.values(replace(inner, scale=inner.scale * multiple[1]))
            return self.sum(t, linear)
        match t.op:
            case "Reshape" | "Transpose" | "Take" | "Expand" | "Concat":
                return self.writer.write(t, *map(self.floats, t.tensors))
            case "Max" | "Min" if t.args[0] is t.source and not isinstance(t.args[1], Tensor):
                return self.writer.write(t, self.floats(t.source))
            case "Embed" | "Pad" | "MaxPool" | "ReduceMax":
                return self.values(self._fine(t))
            case "ReduceSum" | "AveragePool":
                count = math.prod(t.attributes.get("kernel_shape", [t.source.size // t.size]))
                codes = self.codes(t.source, min(self._most(max(FINE, self._needed(t.source))), BUDGET / count))
                return self.writer.write(t, self.values(codes))
            case "Normalize":
                both = self._outlying(t.source)
                codes = both.rows if both else self.codes(t.source, self._row_levels(t.source), exact=False)
                if self.doubt:
                    steep.mark_flat_rows(self, t, codes, self.doubt)
                return self.writer.write(t, self.values(codes))
            case "Softmax":
                return self.writer.node("Softmax", self._scores(t))
            case "ArgMax":
                return self.writer.node("Cast", self.argmax(t), to=TensorProto.FLOAT)
        return self._product(t) if t.base is t else self.function(t, self._compared(t) or self._operand(t))

    def _operand(self, t: Tensor) -> str:
        if t.base.op == "ArgMax" and t.base.source.shape[-1] > INT16:  # It is too wide for codes, and a table can read it as it is.
            return self.floats(t.base)
        codes = self._around_edges(t) or self._fine(t.base)
        guards.check_table(t, np.arange(codes.lo, codes.hi + 1) * codes.scale, self.is_exact(t.base, codes))
        if t not in self._guards and not self.is_exact(t.base, codes):
            if self.doubt:
                steep.mark_slopes(self, t, codes, self.doubt, self.range(t, FINE))
            if self._finds_jumps and t in self.readers and algebra.jumps(t):
                if (edges := jumps.edges(t, codes, _edges(t) or [], t not in self._decisive)).any():
                    self.jumps.append(jumps.Jump(t.base, codes, edges))
        return self.values(codes)

    def _around_edges(self, t: Tensor) -> Codes | None:
        """Spends all the codes of a sum near the constants with which t compares it, if 16 bits were not accurate.

        Further from them t doesn't change, so nothing saturates."""
        if self.noise == math.inf or t.base.raw or t.base.integer or not is_linear(t.base) or not (edges := _edges(t)):
            return None
        lo, hi = self.range(t.base, FINE)
        reach = (hi - lo) / WINDOW
        lo, hi = min(min(edges) - reach, 0), max(max(edges) + reach, 0)
        if hi - lo > WINDOW / 2 * reach:
            return None
        scale = single((hi - lo) / FINE)
        return self.clipped(self.floats(t.base), Codes("", scale, round(lo / scale), round(hi / scale)))

    def function(self, t: Tensor, base: str) -> str:
        (y,) = self.writer.write_all([t], {t.base: base})
        if t.integer and algebra.only_jumps(t):
            self.writer.inexact.discard(y)
        if not algebra.may_be_nan(t):
            return y
        # Some codes may lie outside the function's domain, and a NaN would pass through any Clip. It counts as saturated.
        missing = self.writer.node("IsNaN", y)
        self.mark(self.writer.node("Where", missing, np.ones((), np.float32), np.zeros((), np.float32)))
        return self.writer.node("Where", missing, np.array(self.statistics[t].least.min(), np.float32), y)

    def _compared(self, t: Tensor) -> str | None:
        """Writes t's base, if that is a sum too wide for exact codes, t only compares it with constants, and it can be exact.

        The codes then hold the integers near those constants. Beyond them t doesn't change, so nothing saturates."""
        total = t.base
        while total.op in g.MOVES - {"Pad"}:
            total = total.source
        if total.raw or not is_linear(total) or not (edges := _edges(t)):
            return None
        first, last = math.floor(min(edges)) - 1, math.ceil(max(edges)) + 1
        if not total.integer:
            name = None if any(edges) else self._sign_of_floats(total)
        elif any(term.operand.raw and self._is_inexact(term.operand) for term in collect(total, self.readers).terms):
            if t in self._guards:  # The model makes no such comparison, so it is enough to mark a value near the limit.
                return None
            raise g.Unsupported(g.INEXACT)
        elif last - first > INT16 or max(last, -first) >= g.EXACT:
            return None
        elif self.floats(total) in self.writer.inexact:
            name = self._near_integers(total, first, last)
        else:
            name = None if self.fits(t.base) else self.floats(total)
        if name is None or name in self.writer.inexact:
            return None
        guards.check_table(t, np.arange(first, last + 1), exact=True)
        (name,), shift = self.writer.write_all([t.base], {total: name}), np.array(first, np.float32)
        near = self.clipped(self.writer.node("Sub", name, shift), Codes("", 1, 0, last - first))
        return self.writer.node("Add", self.values(near), shift)

    def _near_integers(self, total: Tensor, first: int, last: int) -> str | None:
        """Writes a sum of integers that passes the budget. It is exact from first to last, and on the right side beyond."""
        linear, high, low = collect(total, self.readers), [], []
        for term in linear.terms:
            *upper, lower = self._in_digits(term)
            high += [replace(digit, weights=term.weights) for digit in upper]
            low.append(lower)
        rest = sum(_spread(term, term.weights, self._fine(term.operand)) for term in low)
        limit = math.ceil((rest + last - first) / DIGIT) + 1
        carried, left = np.divmod(linear.bias - first, DIGIT)
        if not high or limit > INT16:
            return None
        return self._by_places(total, [Linear(high, np.asarray(carried)), Linear(low, np.asarray(left + first))], limit)

    def _sign_of_floats(self, total: Tensor) -> str | None:
        """Writes an integer that has the sign of a sum of two floats, if the card can read both of them in digits."""
        if total.op != "Add" or len(total.tensors) != 2 or not all(map(self._is_public, total.tensors)):
            return None
        exponent = math.frexp(max(abs(end) for x in total.tensors for end in self.range(x, FINE)))[1]
        if abs(exponent) > 60 or total.double:
            return None
        places = [Linear([], np.zeros(())) for _ in range(FLOAT_DIGITS)]
        for x in total.tensors:
            above = None
            for k, place in enumerate(places, 1):
                scaled = algebra.mul(x, DIGIT**k * 2.0**-exponent)
                whole = algebra.elementwise("Floor", scaled)
                digit = self._integer(whole, -INT16, INT16) if above is None else self._integer(algebra.sub(whole, above), 0, DIGIT - 1)
                place.terms.append(Term(digit, np.ones(())))
                above = algebra.mul(whole, DIGIT)
            # A value that is some 10^11 times smaller than the samples' can have bits beyond the last digit.
            self.mark(self.raw(self._integer(algebra.elementwise("Less", whole, scaled), 0, 1)))
        return self._by_places(total, places, 3)

    def _by_places(self, total: Tensor, places: Sequence[Linear], limit: int) -> str:
        """Adds up sums of digits by Horner's rule. A carry is clipped at a limit that no lower places can outweigh."""
        carry: list[Term] = []
        for place in places:
            partial = self._integer(Tensor("Carry", [total], total.shape), -limit, limit)
            name = self._floats[partial] = self.sum(partial, Linear(carry + place.terms, place.bias))
            carry = [Term(partial, np.array(float(DIGIT)))]
        return name

    def _integer(self, t: g.Value, lo: float, hi: float) -> Tensor:
        """Gives a code for each integer from lo to hi to a tensor that the plain graph lacks."""
        assert isinstance(t, Tensor)
        t.integer, self.statistics[t] = True, Statistics(np.array(lo), np.array(hi), max(hi, -lo) / 2, 2**64, (lo, hi))
        return t

    def fits(self, t: Tensor) -> bool:
        """Whether each of an integer's values can have a code."""
        return max(map(abs, self.range(t, 1 << 16))) <= INT16

    def _is_inexact(self, t: Tensor) -> bool:
        return bool(max(self.statistics[t].greatest.max(), -self.statistics[t].least.min()) >= g.EXACT)

    def _in_digits(self, term: Term) -> list[Term]:
        """Has the card read a wide integer as two digits, so that a sum of integers stays exact."""
        x = term.operand
        if term.product or not x.raw or x.op == "Expand" or self.fits(x) or self._is_inexact(x):
            return [term]
        if x not in self._parts:
            high = algebra.elementwise("Floor", algebra.mul(x, 1 / DIGIT))
            # Where float32 could round the integer, the reading of its high digit saturates.
            lo, hi = np.clip(self.range(x, 1 << 16), DIGIT - g.EXACT, g.EXACT - 1) // DIGIT
            self._parts[x] = self._integer(high, lo, hi), self._integer(algebra.sub(x, algebra.mul(high, DIGIT)), 0, DIGIT - 1)
        return [Term(digit, term.weights * worth) for digit, worth in zip(self._parts[x], (DIGIT, 1))]

    def argmax(self, t: Tensor) -> str:
        """Compares a layer's sums as they are, since rounding them would make ties."""
        x = t.source
        whole = is_linear(x) and not x.raw and not collect(x, self.readers).as_multiple() and self.readers[x] == 1
        name = self.writer.node("ArgMax", self.floats(x) if whole else self.values(self.output(x)), axis=-1, keepdims=0)
        self.writer.inexact.discard(name)
        if self._finds_jumps and x.shape[-1] > 1 and not (x.integer and whole and self.floats(x) not in self.writer.inexact):
            if not self.is_exact(x, codes := self.output(x)):
                self.jumps.append(jumps.Jump(x, codes))
        return name

    def unrounded(self, t: Tensor) -> str | None:
        """Writes a short output as a sum that is neither rounded nor clamped, and what the card makes of it, if it is one."""
        if t.raw or t.size > UNROUNDED:
            return None
        if is_linear(t) and _follows_sum(t):
            linear = collect(t, self.readers)
            return None if linear.as_multiple() else self.sum(t, linear, public=True)
        by_scalar = t.op in ("Add", "Mul", "Max", "Min") and len(t.tensors) == 1 and t.args[1].ndim == 0
        if by_scalar or t.op in ("Exp", "Sigmoid", "Reshape", "Transpose", "Take"):
            inner = self.unrounded(t.source)
            return inner and self.writer.write(t, inner)
        return None

    def output(self, t: Tensor) -> Codes:
        return self.codes(t, max(FINE, self.most))

    def _product(self, t: Tensor) -> str:
        """Writes a product of two activations. One chooses its codes, and leaves the rest of the budget to the other."""
        operands, count = t.tensors, t.source.shape[-1] if t.op == "MatMul" else 1
        if t.op == "MatMul" and (_sums_to_one(operands[0], -1) or _sums_to_one(operands[1], -2)):
            first = int(not _sums_to_one(operands[0], -1))
            a = self.codes(operands[first], self._most(FINE))
            total = 1.02 * a.hi + count
        elif not any(x.integer for x in operands) and self._product_error(t, count) > self._allowed(t):
            return self._split_product(t, count)
        else:
            first = int(operands[1].integer and not operands[0].integer)
            a = self._within(operands[first], math.sqrt(BUDGET / count / 2))
            total = a.magnitude * count
        b = self._within(operands[1 - first], BUDGET / total / 2)
        return self.writer.write(t, *(self.values(c) for c in ((b, a) if first else (a, b))))

    def _product_error(self, t: Tensor, count: int) -> float:
        """Estimates what rounding adds to a product of two activations that share the budget equally."""
        a, b = t.tensors
        errors = (max(map(abs, self.range(x, 1 << 12))) * self.statistics[y].rms for x, y in ((a, b), (b, a)))
        return math.hypot(*errors) * count / math.sqrt(6 * BUDGET)

    def _split_product(self, t: Tensor, count: int) -> str:
        a = self._digits_of(self._fine(t.source), t.source.shape)
        b = self._within(t.tensors[1], BUDGET / (1 + 3 / a.base) / (a.magnitude * count) / 2)
        reach, other = a.magnitude * b.magnitude * count, self.writer.reshape(self.values(b), (1, *t.tensors[1].shape))
        high, low = digits.products(self, t, a, other)
        return self.apply("Add", high, digits.divided(self, low, a.base, a.scale * b.scale, reach, STEP * self._allowed(t)))

    def _within(self, t: Tensor, magnitude: float) -> Codes:
        """Returns codes of at most some magnitude."""
        codes = self.codes(t, self._most(min(max(FINE, self._needed(t)), 2 * magnitude)))
        while codes.magnitude > max(magnitude, 1):
            codes = self.codes(t, codes.levels * magnitude / codes.magnitude - 1)
        return codes

    def _scores(self, t: Tensor) -> str:
        scores = t.source
        lo, hi = self.range(scores, FINE)
        codes = self.codes(scores, min(max(self.most, 1 << 12), max(256, (hi - lo) * 2**11)), exact=False)
        if codes.scale > 2:
            raise g.Unsupported(
                f"the scores of a softmax span {hi - lo:.3g}, which is too wide to quantize. Scale them or the inputs down. If that "
                "comes from a mask, prepare doesn't recognize it: add the mask to the scores, or use Where"
            )
        if len(t.args) == 1:
            return self.values(codes)
        penalty, kept = codes.levels + min(math.ceil(HIDING / codes.scale), 1 << 25), t.args[1]
        if not isinstance(kept, Tensor):
            total = self.times(codes, np.ones(()), codes.scale)
            total = self.writer.node("Add", total, self.constant((kept - 1) * penalty, codes.scale, np.int32))
        else:
            # A hidden score becomes 0, and every other gains the penalty. A row that is all hidden is then uniform, as in floats.
            bits = self.codes(kept, 2)
            total = self.writer.node("Mul", self.values(codes), self.values(bits))
            total = self.writer.node("Add", total, self.times(bits, np.array(penalty), codes.scale))
        return total

    # Sums with weights.

    def _constant(self, integers: Array, scale: float, dtype: type) -> str:
        return self.writer.node("DequantizeLinear", np.asarray(integers, dtype), np.array(scale, np.float32))

    def times(self, codes: Codes, integers: Array, unit: float) -> str:
        return self.writer.node("Mul", self.values(codes), self.constant(integers, unit / codes.scale, np.int32))

    def sum(self, t: Tensor, linear: Linear, public: bool = False) -> str:
        """Writes products that all have one unit, which is the finest that the budget allows, and adds them up.

        A public unit goes into the card, so it is a round number that says little about the weights."""
        plain, bias, integer = [], linear.bias, t.integer
        # The latest operand goes first, so that a layer quantizes its input before the connection that skips it does.
        ordered = sorted(linear.terms, key=lambda term: (term.product is None, -term.operand.number))
        if self.noise < math.inf:  # The first gain is exact, and only a small operand can afford two digits for another.
            ordered.sort(key=lambda term: 0 if term.product else 1 / g.unexpanded(term.operand).size)
        for term in [part for term in ordered for part in (self._in_digits(term) if integer else [term])]:
            if term.operand.raw and term.operand.op != "Expand" and not integer:
                term, shift = self._standardize(term)
                bias = bias + shift
            plain.append(term)
        operands, small = self._with_fine_gains(t, self._operands(t, plain), public)
        for term in plain:
            if self.doubt and term.product and term.product.op == "Conv" and term.operand.raw and not term.operand.integer:
                steep.mark_faint(self, term.operand, self._fine(term.operand), self.doubt)
        terms = [(replace(term, weights=term.weights * codes.scale), codes) for term, codes in operands]
        # A low digit's product is base times smaller than the high one's, and has as much room on both sides of zero.
        spare = max([3 / codes.base for _, codes in terms if isinstance(codes, digits.Digits)], default=0)
        unit = _unit(terms, bias, integer, (BUDGET - max(self._room_for_rests(*each) for each in terms)) / (1 + spare), public)
        names, drift = [], np.zeros(())
        for term, codes in terms:
            has_rests = self._room_for_rests(term, codes) > 0
            integers = effective = np.rint(term.weights / unit) if has_rests else term.rounded(unit)
            names += self._term(term, integers, codes, unit)
            if isinstance(codes, digits.Digits):
                reach = max(map(abs, _ends(term, integers, codes)))
                if has_rests:
                    rests, coarse = np.rint((term.weights / unit - integers) * digits.REST), digits.for_rests(self, codes, term.operand.shape)
                    (rest,), effective = self._term(term, rests, coarse, unit), integers + rests / digits.REST
                    names[-1], reach = self.apply("Add", names[-1], rest), reach + max(map(abs, _ends(term, rests, coarse)))
                while small:
                    gains, digit = small.pop()
                    gains = np.rint(gains * digit.scale * codes.base / unit)
                    names[-1], reach = self.apply("Add", names[-1], self.times(digit, gains, unit)), reach + np.abs(gains).max() * digit.magnitude
                names[-1] = digits.divided(self, names[-1], codes.base, unit, reach, STEP * self._allowed(t))
            # A sum with no bias keeps its exact zeros.
            if bias.any() and not integer and term.product and (means := self.statistics[term.product].means).size:
                drift = drift + term.of_constant(means / codes.scale, effective * unit - term.weights)
        # What rounding the weights adds to the samples on average is taken off again.
        bias = bias - np.clip(drift, -DRIFT * unit, DRIFT * unit)
        total = names[0]
        for name in names[1:] + [self.constant(np.rint(bias / unit), unit, np.int32)] * bool(bias.any() or bias.ndim):
            total = self.writer.node("Add", total, name)
        # The card has a public sum as a float32, whatever a request makes of it.
        if integer and (unit != 1 or public and _magnitude(terms, bias) >= g.EXACT):
            self.writer.inexact.add(total)
        return total

    def _room_for_rests(self, term: Term, codes: Codes) -> float:
        """Returns the budget that a split product needs for a second digit of its weights, or 0 if they have none."""
        if not self.utmost or not isinstance(codes, digits.Digits):
            return 0
        room = len(term.by_channel(term.weights)) * (codes.base**2 + digits.REST)
        return room if room <= RESTS else 0

    def _term(self, term: Term, integers: Array, codes: Codes, unit: float) -> list[str]:
        if term.product is None:
            return [self.times(codes, integers, unit)]
        weights = self.constant(integers, unit / codes.scale, np.int16)
        if isinstance(codes, digits.Digits):
            names = digits.products(self, term.product, codes, weights)
        else:
            names = [self.writer.write(term.product, self.values(codes), weights)]
        for move in term.moves:
            names = [self.writer.write(move, name) for name in names]
        return names

    def _operands(self, total: Tensor, terms: Sequence[Term]) -> list[tuple[Term, Codes]]:
        """Quantizes the operands of a sum. A term is listed once for each of the codes that add up to its operand."""
        shares = {i: self._share(term, BUDGET / len(terms)) for i, term in enumerate(terms) if term.product and not total.integer}
        # The coarsest product sets the unit of all, so they are split together.
        split = math.hypot(*(error for _, error in shares.values())) > self._allowed(total)
        found: list[tuple[Term, Codes]] = []
        for i, term in enumerate(terms):
            x = term.operand
            if i not in shares:
                both = None if term.product else self._outlying(x)
                found += [(term, both.fine), (term, both.excess)] if both else [(term, self._fine(x, FINE / 2 if term.weights.ndim else FINE))]
                continue
            # Bytes stay as they are, unless the weights of other terms need the finer unit of finer codes.
            levels, exact = shares[i][0], len(terms) == 1 and not x.raw and self._is_stretched(x)
            if split:
                # The operand's error still falls with its levels, and the weights' now grows only with their root. Fine codes have more room.
                levels = 0.95 * RESTS / len(term.by_channel(term.weights)) if self.utmost else 2 * levels ** (4 / 3)
                found.append((term, self._split(x, max(FINE, levels), exact)))
            else:
                found.append((term, self.codes(x, min(self._enough(x, FINE), levels), exact)))
        return found

    def _with_fine_gains(self, total: Tensor, terms: list[tuple[Term, Codes]], public: bool) -> tuple[list[tuple[Term, Codes]], list[tuple[Array, Codes]]]:
        """A gain is a whole number of units for each code. Where fine codes make that too coarse, this keeps only their high digit.

        It also returns the gains and low digits that are left out, for a split product to add to its own. If there is none, they stay."""
        if self.noise == math.inf or total.integer or all(term.product for term, _ in terms):
            return terms, []
        # Unless it is public, the unit will divide the first gain that is a single number, and so any multiple of that.
        plain = next((float(term.weights) * codes.scale for term, codes in terms if not term.weights.ndim), 1)
        unit = sum(_spread(term, term.weights, codes) * codes.scale for term, codes in terms) / BUDGET
        base = next((codes.base for _, codes in terms if isinstance(codes, digits.Digits)), 0)
        kept: list[tuple[Term, Codes]] = []
        small: list[tuple[Array, Codes]] = []
        for term, codes in terms:
            is_whole = not (public or term.weights.ndim) and (float(term.weights) * codes.scale / plain).is_integer()
            # This error is the same in every request, so it stays in a mean, and in a difference of two large values.
            allowed = self._allowed(total) if SLIGHT * term.operand.size > self._largest else 0
            if term.product or is_whole or codes.levels <= 256 or unit * self.statistics[term.operand].rms / codes.scale <= allowed:
                kept.append((term, codes))
                continue
            high, low = self._digits_of(codes, term.operand.shape).apart
            # Beside a greater base than its own, the low digit takes more of that sum's budget than the high one does of this.
            fits = base and not small and _spread(term, term.weights, low) * (low.scale * base - high.scale) / unit < BUDGET * 2 / base
            kept += [(term, high)] + [(term, low)] * (not fits)
            small += [(term.weights, low)] * bool(fits)
        return kept, small

    def _share(self, term: Term, budget: float) -> tuple[float, float]:
        """Returns the levels of a product's operand at which rounding it and the weights do equal harm, and that harm."""
        columns, (lo, hi) = term.by_channel(term.weights), self.range(term.operand, 1 << 12)
        longest, size = np.abs(columns).sum(0).max(), math.sqrt(np.mean(columns**2))
        rms = max(self.statistics[term.operand].rms, (hi - lo) / 1000)
        if not size:
            return 2, 0
        levels = math.sqrt(budget * (hi - lo) * size / (longest * rms))
        return levels, size * math.sqrt(len(columns) / 6) * (hi - lo) / levels

    def _split(self, t: Tensor, levels: float, exact: bool) -> digits.Digits:
        """Quantizes t as two digits. Each digit of a function is a table of its own, so together they can have more levels than an int16."""
        shape, t = t.shape, t.source if t.op == "Reshape" and self.readers[t] == 1 else t
        is_function = t.base is not t and not (t.raw or t.integer or is_linear(t) or t.op in ("Max", "Min"))
        if levels <= INT16 or not is_function or self.readers[t] > 1 or len(g.ancestors([t], [t.base])) > MAX_NODES:
            return self._digits_of(self.codes(t, self._most(levels), exact), shape)
        lo, hi = self.range(t, levels)
        scale = single((hi - lo) / min(levels, 1 << 18))
        like = Codes("", scale, round(lo / scale), round(hi / scale))
        whole = self.apply("Round", self.apply("Clip", self.apply("Div", self.floats(t), scale), like.lo, like.hi))
        return digits.digits_of(self, whole, like, shape, self._watched(t, like))

    def _digits_of(self, codes: Codes, shape: g.Shape) -> digits.Digits:
        if (codes, shape) not in self._digits:
            self._digits[codes, shape] = digits.digits_of(self, self.integers(codes), codes, shape)
        return self._digits[codes, shape]

    def _standardize(self, term: Term) -> tuple[Term, Array]:
        """Brings an input's columns to one size, since they will share a scale. Also returns the bias that this takes."""
        x, by_column = term.operand, term.product is not None
        if by_column and (term.moves or term.product and term.product.op != "MatMul" or term.weights.ndim != 2):
            return term, np.zeros(())
        if (x, by_column) not in self._standardized:
            self._standardized[x, by_column] = self._standard(x, tuple(range(x.ndim - 1)) if by_column else ())
        standard, gain, center = self._standardized[x, by_column]
        if by_column:
            shift = (center + np.zeros(x.shape[-1])) @ term.weights
            return replace(term, operand=standard, weights=gain.reshape(-1, 1) * term.weights), shift
        return replace(term, operand=standard, weights=g.compact(gain * term.weights)), g.compact(center * term.weights)

    def _standard(self, x: Tensor, shared_axes: tuple[int, ...]) -> tuple[Tensor, Array, Array]:
        s = self.statistics[x]
        lo = np.broadcast_to(s.least, x.shape).min(shared_axes)
        hi = np.broadcast_to(s.greatest, x.shape).max(shared_axes)
        # These go into the public card, so they are round numbers that say little about the samples.
        gain = 2 ** np.ceil(np.log2(np.where(lo < hi, hi - lo, np.maximum(np.abs(hi), 1)).astype(np.float64)))
        center = np.where((lo > 0) | (hi < 0), np.rint(2 * (lo + hi) / gain) * gain / 4, 0)
        if lo.size > MAX_STANDARDIZED or gain.max() <= 2 * gain.min() and not center.any():
            return x, np.ones(()), np.zeros(())
        # If the model rounds x to float32 before it computes on it, then so must the card.
        wide = g.is_wide(x) and any(t.double and x in t.tensors and t.op not in g.MOVES | {"Concat"} for t in self.tensors)
        standard = algebra.mul(algebra.elementwise("Add", x, -center, double=wide), 1 / gain)
        assert isinstance(standard, Tensor)
        self.statistics[standard] = Statistics((lo - center) / gain, (hi - center) / gain, 0.2, s.count)
        self.readers[standard] += 1
        self.raw(standard)
        return standard, gain, center


def _unit(terms: Sequence[tuple[Term, Codes]], bias: Array, integer: bool, budget: float, public: bool = False) -> float:
    """Returns the finest unit in which a sum keeps within the budget, and its products' weights within int16."""

    def spread(weights: Sequence[Array], unit: float) -> float:
        total = sum(_spread(term, w, codes) for (term, codes), w in zip(terms, weights))
        return total + float(max(bias.max(), 0) - min(bias.min(), 0)) / unit

    largest = max([np.abs(term.weights).max() for term, _ in terms if term.product], default=0)
    unit = max(spread([term.weights for term, _ in terms], 1) / budget, float(largest) / (INT16 - 1), 1e-36)
    if not math.isfinite(unit):
        raise g.Unsupported("a weight, or a value that the samples lead to, is infinite or NaN")
    if integer and unit <= 1 and all(codes.scale == 1 for _, codes in terms):
        unit = 1.0
    # A whole multiple of the unit carries a residual connection along with no error.
    plain = next((abs(float(term.weights)) for term, _ in terms if term.weights.ndim == 0), 0)
    while True:
        if public:
            fraction, exponent = math.frexp(unit)
            unit = math.ldexp(math.ceil(32 * fraction) / 32, exponent)
        elif plain > unit:
            unit = plain / math.floor(plain / unit)
        if spread([term.rounded(unit) for term, _ in terms], unit) + 2 <= budget:
            return unit
        unit *= 1.01


def _spread(term: Term, weights: Array, codes: Codes) -> float:
    """Bounds the distance between two values of a term, whatever the codes are."""
    least, greatest = _ends(term, weights, codes)
    return greatest - least


def _ends(term: Term, weights: Array, codes: Codes) -> tuple[float, float]:
    columns = term.by_channel(weights) if term.product else weights.reshape(1, -1)
    up, down = np.maximum(columns, 0).sum(0), np.minimum(columns, 0).sum(0)
    return float((up * codes.lo + down * codes.hi).min()), float((up * codes.hi + down * codes.lo).max())


def _magnitude(terms: Sequence[tuple[Term, Codes]], bias: Array) -> float:
    """Bounds the magnitude of a sum, whatever the codes are."""
    spreads = (_spread(term, term.weights, replace(codes, lo=-codes.magnitude, hi=codes.magnitude)) for term, codes in terms)
    return sum(spreads) / 2 + float(np.abs(bias).max())


def _follows_sum(t: Tensor) -> bool:
    """Whether t only scales, shifts and rearranges a sum. Its gain and bias are then that layer's own, and are secret."""
    leaf = algebra.affine(t)[0]
    return is_linear(leaf) or leaf.op in ("Reshape", "Transpose") and _follows_sum(leaf.source)


def _edges(t: Tensor) -> list[float] | None:
    """Lists the values of t's base at which t may change, if t only compares it with constants."""
    found: dict[Tensor, list[float] | None] = {t.base: None}
    for x in g.ancestors([t], [t.base]):
        parts = [found[operand] for operand in x.tensors]
        if None not in parts:
            found[x] = list({edge for part in parts for edge in part or []})
        elif x.op in g.COMPARISONS | {"Sign"} and len(parts) == 1:
            found[x] = _solutions(x.source, [float(c) for c in x.args if not isinstance(c, Tensor)] or [0])
        else:
            found[x] = None
    return found[t]


def _solutions(t: Tensor, values: list[float]) -> list[float] | None:
    """Lists the values of t's base at which t may pass one of some values."""
    while t is not t.base:
        if algebra.is_scaling(t):
            c = float(np.asarray(t.args[1]))
            values = [value / c if t.op == "Mul" else value - c for value in values]
        elif t.op == "Abs":
            values = list({*values, *(-value for value in values)})
        else:
            return None
        t = t.source
    return values if all(map(math.isfinite, values)) else None


def _sums_to_one(t: Tensor, axis: int) -> bool:
    """Whether t is a softmax along an axis."""
    axis %= t.ndim
    if t.op == "Transpose":
        return _sums_to_one(t.source, t.attributes["perm"][axis])
    if t.op == "Reshape":
        for inner in range(t.source.ndim):
            if [math.prod(t.source.shape[inner + k :]) for k in (0, 1)] == [
                math.prod(t.shape[axis + k :]) for k in (0, 1)
            ]:
                return _sums_to_one(t.source, inner)
    return t.op == "Softmax" and axis == t.ndim - 1
