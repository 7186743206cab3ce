"""The integers of a quantized file, and the nodes that lead to them and from them."""

from dataclasses import dataclass, replace

import numpy as np

from .graph import Array
from .writer import Writer

INT16 = 2**15 - 1


@dataclass(frozen=True)
class Codes:
    """A 16-bit tensor of the file. Its values, from lo to hi, stand for themselves times the scale."""

    name: str
    scale: float
    lo: int
    hi: int

    @property
    def levels(self) -> int:
        return self.hi - self.lo + 1

    @property
    def magnitude(self) -> int:
        return max(self.hi, -self.lo, 1)


def single(x: float) -> float:
    return float(np.float32(x))


class Coder:
    def __init__(self) -> None:
        self.writer = Writer()

    def clipped(self, name: str, like: Codes) -> Codes:
        limits = (np.array(code * like.scale, np.float32) for code in (like.lo, like.hi))
        return replace(like, name=self.rounded(self.writer.node("Clip", name, *limits), like))

    def mark(self, name: str, where: int = 1) -> None:
        """Marks a result as saturated if some value of 0 or 1 is the given one."""
        flag = self.clipped(name, Codes("", 1, 0, 1)).name
        self.writer.ends[flag] = [where]
        self.writer.guards.append(flag)

    def rounded(self, name: str, like: Codes) -> str:
        zero = np.zeros((), np.uint16 if like.lo >= 0 and like.hi > INT16 else np.int16)
        return self.writer.node("QuantizeLinear", name, np.array(like.scale, np.float32), zero)

    def values(self, codes: Codes) -> str:
        return self.writer.node("DequantizeLinear", codes.name, np.array(codes.scale, np.float32))

    def integers(self, codes: Codes) -> str:
        return self.values(replace(codes, scale=1))

    def constant(self, integers: Array, scale: float, dtype: type) -> str:
        return self.writer.node("DequantizeLinear", np.asarray(integers, dtype), np.array(scale, np.float32))

    def times(self, codes: Codes, integers: Array, unit: float) -> str:
        return self.writer.node("Mul", self.values(codes), self.constant(integers, unit / codes.scale, np.int32))

    def apply(self, op: str, *operands: str | float) -> str:
        return self.writer.node(op, *(x if isinstance(x, str) else np.array(x, np.float32) for x in operands))
