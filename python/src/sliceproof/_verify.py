"""Extracting and verifying one receipt, offline."""

import json
import os
import tempfile
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from ._inputs import check_inputs
from ._program import Refused, run
from ._tensors import Arrays, Inputs, Ports, from_tensors, request, top_reasons, warn_if_saturated


@dataclass(frozen=True)
class Proved:
    """What a receipt proves."""

    tenant: str
    id: str
    input_commitment: str
    outputs: Arrays
    security_bits: int
    #: As one claim's in ``Scores.saturated``. It names values of the inputs only if those were given.
    saturated: list[tuple[str, int]]
    #: A bound on the request's length, if the version takes any. Otherwise 0.
    length_class: int = 0
    #: As one claim's in ``Scores.top_reasons``.
    top_reasons: dict[str, float] = field(default_factory=dict)


def extract(folder: str | os.PathLike[str], id: str | int, *, tenant: str | None = None) -> bytes:
    """Returns one receipt of a folder that ``score`` wrote.

    ``tenant`` is needed only if the folder has that ID for several.
    """
    with tempfile.TemporaryDirectory() as scratch:
        file = Path(scratch, "receipt")
        answer = run(["extract", f"--out={file}", f"--tenant={tenant or ''}", "--", os.fspath(folder), str(id)], {})
        if "error" in answer:
            raise Refused(answer["error"])
        return file.read_bytes()


def verify(
    receipt: bytes | str | os.PathLike[str],
    commitment: str,
    *,
    tenant: str | None = None,
    id: str | None = None,
    inputs: Inputs | None = None,
    salt: bytes = b"",
    doubles: bool = False,
) -> Proved:
    """Verifies a receipt, given as its bytes or its path, against a model commitment.

    Raises Refused if it fails, or differs from anything given. The inputs are one
    claim's, with a first dimension of 1. ``doubles`` is as for a Client.
    """
    args = [f"--{flag}={value}" for flag, value in {"tenant": tenant, "id": id}.items() if value is not None]
    if inputs is not None:
        arrays, count = check_inputs(inputs, _ports(receipt, commitment), in_order=True)  # or else it is rejected
        if count != 1:
            raise ValueError(f"a receipt is for one claim, and the inputs have {count} rows")
        with tempfile.TemporaryDirectory() as folder:
            Path(folder, "request.json").write_text(json.dumps(request(arrays, 0, salt)))
            a = _verify(receipt, commitment, [*args, f"--request={folder}/request.json"])
    elif salt:
        raise ValueError("a salt can only be checked together with the inputs")
    else:
        a = _verify(receipt, commitment, args)
    saturated = [(value["input"], value["index"]) for value in a.get("saturated", [])]
    warn_if_saturated("the claim has", [a.get("saturated", [])], 2, ": see Proved.saturated")
    return Proved(a["tenant"], a["id"], a["input_commitment"], from_tensors(a["outputs"]), a["security_bits"], saturated, a.get("length_class", 0), top_reasons(a))


def _verify(receipt: bytes | str | os.PathLike[str], commitment: str, flags: list[str]) -> dict[str, Any]:
    with tempfile.TemporaryDirectory() as folder:
        path = Path(folder, "receipt") if isinstance(receipt, bytes) else Path(receipt)
        if isinstance(receipt, bytes):
            path.write_bytes(receipt)
        answer = run(["verify", f"--model={commitment}", *flags, os.path.abspath(path)], {})
    if "error" in answer:
        raise Refused(answer["error"])
    return answer


def _ports(receipt: bytes | str | os.PathLike[str], commitment: str) -> Ports:
    """Returns the inputs on a receipt's card (docs/reference/protocol.md, section 3), once the receipt has verified."""
    return list(_verify(receipt, commitment, ["--inputs"])["inputs"])
