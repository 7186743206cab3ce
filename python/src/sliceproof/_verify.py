"""Extracting and verifying one receipt, offline."""

import json
import os
import tempfile
from dataclasses import dataclass
from pathlib import Path

from ._program import Refused, run
from ._tensors import Arrays, Inputs, check_inputs, from_tensors, request


@dataclass(frozen=True)
class Proved:
    """What a receipt proves."""

    tenant: str
    id: str
    input_commitment: str
    outputs: Arrays
    security_bits: int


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
    args = ["verify", f"--model={commitment}"]
    args += [f"--{flag}={value}" for flag, value in {"tenant": tenant, "id": id}.items() if value is not None]
    with tempfile.TemporaryDirectory() as folder:
        if inputs is not None:
            arrays, count = check_inputs(inputs, doubles)
            if count != 1:
                raise ValueError(f"a receipt is for one claim, and the inputs have {count} rows")
            Path(folder, "request.json").write_text(json.dumps(request(arrays, 0, salt)))
            args.append(f"--request={folder}/request.json")
        elif salt:
            raise ValueError("a salt can only be checked together with the inputs")
        if isinstance(receipt, bytes):
            Path(folder, "receipt").write_bytes(receipt)
            receipt = Path(folder, "receipt")
        a = run([*args, os.path.abspath(receipt)], {})
    if "error" in a:
        raise Refused(a["error"])
    return Proved(a["tenant"], a["id"], a["input_commitment"], from_tensors(a["outputs"]), a["security_bits"])
