"""Taking each bias, and a normalization's mean, into the product before it.

A month such as 202401 makes a layer's sums huge, and the normalization after the layer takes that off again. If the sum were rounded
first, only a few of its digits would be left. As one more term of the sum the mean loses nothing, and costs the proof almost nothing.
"""

import collections
import copy
from collections.abc import Sequence

import numpy as np

from . import graph as g
from .graph import Tensor

_MAX_BIASES = 2  # of one product, as in the importer


def fused(results: Sequence[Tensor]) -> list[Tensor]:
    """Returns the results of a copy of the graph. In the copy, a product that only an Add of a constant for each column reads
    is a Gemm with a row for each such constant, and the Add does nothing."""
    copies: dict[Tensor, Tensor] = {}
    for t in g.ancestors(results):
        copies[t] = copy.copy(t)
        copies[t].args = [copies[x] if isinstance(x, Tensor) else x for x in t.args]
    results = [copies[t] for t in results]
    readers = collections.Counter([*results, *(x for t in copies.values() for x in t.tensors)])
    for t in copies.values():
        if t.op != "Add" or isinstance(constant := t.args[1], Tensor) or t.source.shape != t.shape:
            continue
        x, bias = t.source, np.broadcast_to(constant, t.shape)
        while x.op in ("Reshape", "Transpose") and readers[x] == 1:
            bias = bias.reshape(x.source.shape) if x.op == "Reshape" else bias.transpose(np.argsort(x.attributes["perm"]))
            x = x.source
        if x.op not in ("MatMul", "Gemm") or readers[x] > 1 or isinstance(x.args[1], Tensor):
            continue
        rows = bias.reshape(-1, x.shape[-1])
        terms = np.vstack([*map(np.asarray, x.args[2:]), rows[0]])
        if (rows == rows[0]).all() and np.isfinite(terms).all() and len(terms) <= _MAX_BIASES:
            x.op, x.args = "Gemm", [*x.args[:2], terms]
            t.op, t.args = "Reshape", [t.source]
    return results
