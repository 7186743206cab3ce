"""The function prepare. Its work is in package _prepare, which needs ONNX Runtime and so is imported only when used."""

import os
import sys
import warnings
from collections.abc import Mapping
from pathlib import Path
from typing import TYPE_CHECKING

from numpy.typing import ArrayLike

from ._program import Error, Refused

if TYPE_CHECKING:
    from ._prepare.report import Report


def prepare(
    model: str | os.PathLike[str],
    samples: Mapping[str, ArrayLike],
    out: str | os.PathLike[str],
    labels: ArrayLike | None = None,
    *,
    bits: int | None = None,
    # quiet keeps the report from being printed, and has no measured gain. It is off because the report warns of lost
    # accuracy. Turn it on if your program reads the report that is returned. See journal/prepare.md.
    quiet: bool = False,
) -> "Report":
    """Writes a quantized copy of a float ONNX model that sliceproof can prove, and reports what accuracy it lost.

    samples maps each input's name to an array with a row for each request, or is a data frame. They should be like
    real requests, and there should be some hundreds. A quarter are held out, and the report is of the proved outputs
    for those. With a label for each sample, it has the AUC too. It is printed to standard error unless quiet, and if
    the model is not accurate, or marks over a fifth of them as saturated, there is a warning.

    Activations get the fewest of 8, 12 and 16 bits that are accurate, and if none is, each product is split in two.
    With bits, from 8 to 16, they get at most so many, and nothing is split.
    Raises Refused, naming every node that is in the way, if the model can't be prepared.
    """
    if bits is not None and not 8 <= bits <= 16:
        raise ValueError("bits must be from 8 to 16")
    try:
        import onnx

        from . import _prepare
    except ModuleNotFoundError as missing:
        raise Error(f"prepare needs {missing.name}: install sliceproof[prepare]") from None
    try:
        report = _prepare.prepare(onnx.load(model), samples, Path(out), labels, bits)
    except _prepare.graph.Unsupported as reason:
        raise Refused(f"{model} can't be prepared: {reason}") from None
    if not quiet:
        print(report, file=sys.stderr)
    if report.misses:
        warnings.warn(f"{out} is not accurate: {'; '.join(report.misses)}", stacklevel=2)
    elif report.often_saturated:
        warnings.warn(f"{out} marks {report.saturated} of {report.held_out} ordinary results as saturated", stacklevel=2)
    return report
