"""Rounding a linear form to integers.

An operand and each row of weights have a norm of about 2^15. By Cauchy and Schwarz no sum then passes 2^30, whatever its
length and wherever its outliers are. So no samples are needed.
"""

import math
from dataclasses import dataclass, replace

import numpy as np

from ..graph import Array, Shape, Unsupported
from . import codes, limbs, rests
from .codes import Coded
from .program import AIM, NORM, NORMALIZED, WIDE, Factor, Node, Program, Term
from .reals import Dense, Integers, Lookup, Part, Real, as_dense, fitted

_TINY = 1e-30  # stands for the size of a row of zeros
# Each row of a layer's weights has a whole gain, so that small rows keep their bits. But a token's update is dropped once its unit
# is below that of the residual sum, which great gains bring about sooner. Only a stream that is never normalized grows so far
# beyond its updates. So a typical row gets one of two gains, within a limit.
_GAIN_IN_STREAM, _TYPICAL_GAIN, _MAX_GAIN = 1.5, 8, 32


def norms(rows: Array) -> Array:
    return np.asarray(np.sqrt(np.einsum("...i,...i", rows, rows, dtype=np.float64)))


def _spectral(matrix: Array) -> float:
    """Estimates how far a matrix can lengthen a vector, by the power method. Too low a figure could cause a mark, but no wrong result."""
    y = np.random.default_rng(0).standard_normal(len(matrix), np.float32)
    for _ in range(10):
        x = y @ matrix
        y = matrix @ (x / np.float32(norms(x) + _TINY))
    return 1.05 * float(norms(y))


def reach(layer: Dense) -> Array:
    """Bounds each result. The importer adds the greatest bias to the greatest product, so each has its own share."""
    product, bias = norms(layer.weights) * NORM, np.abs(layer.bias)
    share = float((bias / (product + bias + _TINY)).max().clip(0, 0.1))
    return np.asarray(np.maximum(np.maximum(product / (1 - share), bias / max(share, _TINY)), _TINY))


def terms_of(p: Program, layer: Dense, units: Array | float, shape: Shape, letters: str) -> list[Term]:
    """Gives a layer's results, each in its own unit, some axes. It leaves out the operand's exponent."""
    x, units = layer.operand.node, np.broadcast_to(units, layer.bias.shape)
    weights = p.constant((layer.weights / units[:, None].astype(np.float32)).reshape(shape + x.shape[:-1]))
    terms: list[Term] = [(1, (weights, letters + x.letters[:-1]), (x, x.letters))]
    if layer.bias.any():
        terms.append((1, (p.constant((layer.bias / units).reshape(shape)), letters)))
    return terms


def single_layer(p: Program, x: Real) -> Dense | None:
    """Returns x as one layer whose operand has no exponent, with a row for each channel, if it is one."""
    (part, *others) = x.parts
    if others or not isinstance(part.source, Dense) or part.source.operand.exponent or x.columns(x.bias).shape[1] > 1:
        return None
    layer = as_dense(p, part.source, x.vector(part.rows), x.vector(part.gain))
    return replace(layer, bias=layer.bias + x.vector(x.bias))


@dataclass
class _Piece:
    """One summand: node·2^(exponent + shift). It may be multiplied by 2^room."""

    node: Node
    letters: str
    norm: float  # of the node's tokens, at most
    size: float  # bounds the norm of what it stands for
    shift: int
    room: int
    exponent: Coded | None = None
    gains: Array | None = None  # of the channels, each at most 1 in size. They are rounded only once the multiplier is known
    rest: rests.Rest | None = None
    is_stream: bool = False  # whether it is an earlier sum, and not a layer's result or a table


def _table_piece(p: Program, columns: Array, letters: str, index: Node | None = None, least: int = -200) -> _Piece:
    size = max(float(norms(columns.T).max()), _TINY)
    shift = max(least, math.ceil(math.log2(max(size / 2**17, float(np.abs(columns).max()) / 32767))))
    node = p.gather(columns / 2.0**shift, index) if index else p.constant((columns if len(letters) > 1 else columns[:, 0]) / 2.0**shift)
    return _Piece(node, letters, size / 2.0**shift, size, shift, math.floor(math.log2(2**27 / (size / 2.0**shift))))


def _dense_piece(p: Program, layer: Dense, is_fixed: bool, is_in_stream: bool) -> _Piece:
    """Rounds a layer without its bias."""
    x, layer = layer.operand, replace(layer, bias=np.zeros(len(layer.bias)))
    units, letters = reach(layer) / AIM, "o" + x.node.token
    shift = math.ceil(math.log2(units.max() / (1 if is_fixed else _MAX_GAIN)))
    shift = shift if is_fixed else max(shift, math.floor(math.log2(np.median(units) / (_GAIN_IN_STREAM if is_in_stream else _TYPICAL_GAIN))))
    gains = np.ceil(units / 2.0**shift)
    q = p.rounded(letters, 1 << 15, AIM * 1.01, *terms_of(p, layer, gains * 2.0**shift, gains.shape, "o"))
    if not is_fixed:
        q = p.sum(letters, q.size * gains.max(), (1, (q, letters), (p.constant(gains), "o")))
    size = float(norms(layer.weights.ravel())) * x.size * 1.1 + 2.0 ** (shift + 15 + (x.exponent.values.max() if x.exponent else 0)) * float(norms(gains))
    norm = max(_spectral(layer.weights) * NORM / 2.0 ** (shift + 15), q.size)
    share = 0.15 if is_in_stream else 0.3  # of the sum's range. A stream's sum may have two updates
    return _Piece(q, letters, norm, size, shift + 15, 14 if is_fixed else math.floor(math.log2(share * WIDE / norm)), x.exponent)


def _is_stream(x: Real) -> bool:
    """Whether a part of a sum is an earlier sum that has not been normalized."""
    return any(isinstance(part.source, Integers) and part.source.exponent for part in x.parts)


def _piece(p: Program, x: Real, part: Part, is_fixed: bool) -> tuple[_Piece, Array]:
    """Also returns the bias that the piece leaves out."""
    source, rows, gain, letters = part.source, x.vector(part.rows), x.vector(part.gain), "o" + x.letter
    if isinstance(source, Lookup):
        return _table_piece(p, source.table[rows] * gain[:, None].astype(np.float32), letters, source.index), np.zeros(())
    top = max(float(np.abs(gain).max()), _TINY)
    shift = math.ceil(math.log2(top))
    has_gains = (gain != 2.0**shift).any()
    is_in_order = isinstance(source, Integers) and len(source.node.shape) == 2 and np.array_equal(rows, np.arange(source.rows))
    # In a fixed unit, the product with the gains leaves no room for the token's exponent.
    if isinstance(source, Dense) or not is_in_order or is_fixed and has_gains and fitted(p, source).exponent:
        layer = as_dense(p, source, rows, gain)
        return _dense_piece(p, layer, is_fixed, _is_stream(x)), layer.bias[:, None]
    source = fitted(p, source)
    gains, rest = (gain / 2.0**shift, None) if has_gains else (None, source.rest)
    return _Piece(source.node, letters, NORM, source.size * 2.0**shift, shift, 14, source.exponent, gains, rest, is_stream=True), np.zeros(())


def _pieces(p: Program, x: Real, is_fixed: bool) -> list[_Piece]:
    found = [_piece(p, x, part, is_fixed) for part in x.parts]
    pieces, bias = [piece for piece, _ in found], x.columns(x.bias) + sum(bias for _, bias in found)
    if bias.any():
        pieces.append(_table_piece(p, bias, "oT" if bias.shape[1] > 1 else "o"))
    return pieces


def _terms(p: Program, piece: _Piece, shifts: Array, code: Coded | None, keeps_small: bool) -> list[Term]:
    """Multiplies a piece by a power of two: one for all tokens, or one for each value of their code."""
    by, factor = np.floor(2.0**shifts), (piece.node, piece.letters)

    def times(x: Factor, by: Array) -> Term:
        if code is None or len(by) == 1:
            return int(by[0]), x
        return 1, x, (codes.whole(p, replace(code, values=by)), code.letters)

    if piece.gains is not None:
        table = piece.gains[:, None] * 2.0**shifts
        return [(1, factor, (p.constant(table[:, 0]), "o") if code is None or len(by) == 1 else (p.gather(table, codes.index(p, code)), piece.letters))]
    if piece.node.name in p.constants and len(by) == 1 and by[0] == 0:  # a bias that is small beside what the others could be
        return [(1, (p.constant(p.constants[piece.node.name] * 2.0 ** shifts[0]), piece.letters))]
    if keeps_small and (by == 0).any():
        # A fixed unit suits the greatest possible token, and a stream's unit suits the stream. A small piece is taken from its
        # leading bits, so no error is over 2^7 units.
        leading = p.rounded(piece.letters, 1 << 7, piece.node.size, (1, factor))
        return [times(factor, by), times((leading, piece.letters), np.floor(2.0 ** (shifts + 7)) * (by == 0))]
    return [times(factor, by)]


def _add_up(p: Program, x: Real, pieces: list[_Piece], is_fixed: bool, keeps_rest: bool = False) -> tuple[Node, Coded | int]:
    """Returns the sum, and the exponent of its unit. That is the least for which no piece passes its room, for each token or for all."""
    varying = [piece for piece in pieces if piece.exponent]
    exponents = codes.joined(p, *(piece.exponent for piece in varying if piece.exponent)) if varying else []
    own = {id(piece): exponent.values for piece, exponent in zip(varying, exponents, strict=True)}
    shifts = [own.get(id(piece), np.zeros(1)) + piece.shift for piece in pieces]
    # No token is to overflow its fit. A sum with a fixed unit is never fitted, and may fill the whole range.
    share = rests.SHARE if keeps_rest else 0.95
    extra = math.floor(math.log2(share * WIDE / sum(max(piece.node.size if is_fixed else piece.norm, 1) * 2.0**piece.room for piece in pieces)))
    rooms = [piece.room + (extra if is_fixed else min(extra, 0)) for piece in pieces]
    unit = np.max(np.broadcast_arrays(*(shift - room for shift, room in zip(shifts, rooms, strict=True))), 0)
    unit = unit.max(keepdims=True) if is_fixed else unit
    code = exponents[0] if exponents else None
    terms: list[Term] = []
    for piece, shift in zip(pieces, shifts, strict=True):
        terms += _terms(p, piece, shift - unit, code, is_fixed or keeps_rest and not piece.is_stream)
    if len(unit) == 1:
        return p.sum("o" + x.letter, WIDE - 1, *terms), int(unit[0])
    units = replace(exponents[0], values=unit)
    terms += [rests.term(p, piece.rest, piece.shift, units) for piece in pieces if piece.rest]
    return p.sum("o" + x.letter, WIDE - 1, *terms), units


def settle(p: Program, x: Real, is_embedding: bool = False) -> tuple[Integers, float]:
    """Returns fitted integers with a row for each channel, and their gain. x mostly becomes just those, so that its parts are added once.

    The importer knows the norms of embeddings, so those need no exponent, and attention can follow them."""
    (part, *others), channels = x.parts, len(x.columns(x.bias))
    is_plain = not others and not x.bias.any() and part.gain.min() == part.gain.max() > 0
    if is_plain and isinstance(part.source, Integers) and np.array_equal(x.vector(part.rows), np.arange(part.source.rows)):
        return fitted(p, part.source), float(part.gain.min())
    if not is_embedding and (in_limbs := limbs.residual(p, x)):
        source, gain = fitted(p, in_limbs[0], 0), in_limbs[1]
        x.parts, x.bias = Real.of(source, x.shape, x.token, gain).parts, np.zeros(())
        return source, gain
    pieces = _pieces(p, x, False)
    # A stream's roundings add up over the layers. So with just one update it stays as it was, for the next sum to read.
    stays = len(x.parts) == 2 and all(piece.exponent for piece in pieces[:2])
    keeps_rest = _is_stream(x) and not stays
    y, unit = _add_up(p, x, pieces, False, keeps_rest)
    size, gain = sum(piece.size for piece in pieces) * 1.01, 1.0
    if isinstance(unit, int):
        size, gain = size / 2.0**unit, 2.0**unit
    if is_embedding:
        by = 1 << max(13, math.ceil(math.log2(size / (NORM - 2 * math.sqrt(channels)))))
        source, gain = Integers(p.rounded(y.letters, by, size, (1, (y, y.letters))), NORM, True), gain * by
    else:
        source = fitted(p, Integers(y, size, False, None if isinstance(unit, int) else unit))
    assert source.rows == channels
    if keeps_rest and not isinstance(unit, int):
        source.rest = rests.of_fit(p, y, unit)
    if not stays:
        settled = Real.of(source, x.shape, x.token, gain)
        x.parts, x.bias = settled.parts, settled.bias
    return source, gain


def fixed(p: Program, x: Real, is_output: bool = False) -> tuple[Node, float]:
    """Returns integers with a row for each channel, and the one unit of all tokens. An output's is a power of two."""
    if layer := single_layer(p, x):
        unit = float(reach(layer).max()) / AIM
        unit = 2.0 ** math.ceil(math.log2(unit)) if is_output else unit
        return p.sum("o" + x.letter, WIDE - 1, *terms_of(p, layer, unit, layer.bias.shape, "o")), unit
    y, exponent = _add_up(p, x, _pieces(p, x, True), True)
    assert isinstance(exponent, int)
    return y, 2.0**exponent


def times_matrix(p: Program, x: Real, matrix: Array) -> Real:
    """Is x @ matrix, where the last axis has all the channels."""
    if len(x.columns(x.bias)) != x.shape[-1] or x.token == len(x.shape) - 1 or matrix.ndim != 2:
        raise Unsupported("its weights multiply along the tokens, or only some of a token's values")
    is_embedding = all(isinstance(part.source, Lookup) for part in x.parts)
    if is_embedding or x.token is not None and (len(x.parts) > 1 or x.columns(x.bias).shape[1] > 1):
        source, gain = settle(p, x, is_embedding)
        x = Real.of(source, x.shape, x.token, gain)
    # Each pooled part has a product of its own, since a feature may be far greater than the values of a text.
    shape, bias = (*x.shape[:-1], matrix.shape[1]), x.vector(x.bias).astype(np.float32) @ matrix
    parts: list[Part] = []
    for part in x.parts:
        if isinstance(part.source, Lookup):
            settle(p, alone := Real(x.shape, x.token, [part]), True)
            (part,) = alone.parts
        layer = as_dense(p, part.source, x.vector(part.rows), x.vector(part.gain), matrix.T)
        parts += Real.of(replace(layer, bias=layer.bias + bias * (not parts)), shape, x.token).parts
    return Real(shape, x.token, parts)


def _settle_with_floor(p: Program, x: Real, least: int) -> None:
    """Fits embeddings from a unit of at least 2^least. Epsilon then stays in range for a row of zeros, such as a pad token's."""
    (part,) = x.parts
    assert isinstance(part.source, Lookup)
    table = part.source.table[x.vector(part.rows)] * x.vector(part.gain)[:, None].astype(np.float32)
    piece = _table_piece(p, table, "o" + x.letter, part.source.index, least)
    up = min(piece.room, piece.shift - least)
    y = p.sum(piece.letters, piece.node.size << up, (1 << up, (piece.node, piece.letters)))
    x.parts = Real.of(fitted(p, Integers(y, piece.norm * 1.01 * 2**up), 0), x.shape, x.token, 2.0 ** (piece.shift - up)).parts


def normalized(p: Program, x: Real, epsilon: float, centered: bool) -> Real:
    if len(x.columns(x.bias)) != (width := x.shape[-1]) or x.token == len(x.shape) - 1:
        raise Unsupported("it normalizes along the tokens, or only some of a token's values")
    if len(x.parts) == 1 and isinstance(x.parts[0].source, Lookup) and not x.bias.any() and epsilon > 0:
        _settle_with_floor(p, x, math.ceil(math.log2(epsilon * width / WIDE) / 2) - 1)
    source, gain = settle(p, x)
    exponent = source.exponent or codes.of_tokens(p.sum(x.letter, (0, 0), (0, (source.node, source.node.letters))))
    floor = exponent.map(lambda e: np.rint(epsilon * width / (gain * 2.0**e) ** 2))
    m = codes.marked(p, source.node, floor.map(lambda v: v > WIDE))
    y = p.node("Normalize", [m, codes.whole(p, floor.map(lambda v: np.minimum(v, WIDE)))], m.shape, -NORM, NORM, centered=int(centered))
    return Real.of(Integers(y, NORM, True, None, centered), x.shape, x.token, math.sqrt(width) / NORMALIZED)
