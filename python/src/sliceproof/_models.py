"""Working with a model's file: inspecting, running, proving and publishing it."""

import hashlib
import os
import re
import secrets
import tempfile
import warnings
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from functools import lru_cache
from pathlib import Path
from typing import Any

from . import _program
from ._inputs import check_inputs
from ._labels import frame_ids
from ._program import Refused
from ._tensors import Arrays, Inputs, Ports, stack, top_reasons, warn_if_saturated, write_requests

File = str | os.PathLike[str]


@dataclass(frozen=True)
class Proofs:
    """What ``prove`` made, with an entry for each row of its inputs."""

    commitment: str
    receipts: list[Path]
    #: A receipt can be tied to its inputs only with its salt. They are stored nowhere else.
    salts: list[bytes] = field(repr=False)
    #: The numbers of the rows that are marked, for a value outside the model's range or an unknown category.
    marked: list[int] = field(default_factory=list)


class Outputs(Arrays):
    """What ``run`` gives: a dictionary with an array for each output."""

    #: As in Proofs.
    marked: list[int]
    #: As in Scores.
    top_reasons: list[dict[str, float]]


def _naming(columns: Sequence[str] | None) -> list[str]:
    """Returns the flags that name a model's columns, each as a line of CSV."""
    if isinstance(columns, str):
        raise TypeError("columns must be a list of names")
    return [] if columns is None else ['--columns="' + str(name).replace('"', '""') + '"' for name in columns]


def _answer(args: Sequence[str], model: File, progress: bool = False) -> dict[str, Any]:
    answer = _program.run([*args, os.path.abspath(model)], {}, progress)
    if "error" in answer:
        raise Refused(answer["error"])
    return answer


def _answer_for_rows(args: Sequence[str], model: File, requests: str, progress: bool = False) -> dict[str, Any]:
    """Runs a command on a file of requests. An error names a row of the inputs, not a line of that file."""
    try:
        return _answer([*args, f"--requests={requests}"], model, progress)
    except Refused as error:
        message = re.sub(rf"{re.escape(requests)}:(\d+)", lambda line: f"row {int(line[1]) - 1}", str(error))
        raise Refused(message) from None


def inspect(model: File, *, slices: int = 64, columns: Sequence[str] | None = None) -> dict[str, Any]:
    """Returns a model's inputs, outputs and layers, and under "costs" what a batch of each size would cost.

    Raises Refused, naming every node that is in the way, if the model can't be proved.
    """
    return _answer(["model", "inspect", f"--slices={slices}", *_naming(columns)], model)


def _ports(model: File, columns: Sequence[str] | None) -> Ports:
    """Returns a model's inputs. Finding them takes an import of the model, so the last file's are kept."""
    digest = hashlib.sha256()
    with suppress(OSError), open(model, "rb") as file:  # the program says what is wrong with the file
        while block := file.read(1 << 20):
            digest.update(block)
    return list(_inspect_inputs(os.path.abspath(model), digest.digest(), *_naming(columns)))


@lru_cache(maxsize=1)
def _inspect_inputs(model: str, _digest: bytes, *naming: str) -> Ports:
    return list(_answer(["model", "inspect", "--no-costs", *naming], model)["inputs"])


def exact(model: File, out: File) -> None:
    """Writes a model's exact form: an ONNX file that any runtime computes as ``run`` and the receipts do, in every bit.

    The model is any file that sliceproof takes, such as trees or a quantized network. Both files have the same commitment.
    """
    _answer(["model", "exact", f"--out={os.fspath(out)}"], model)


# progress draws a bar on standard error. It changes no result, and has no measured gain. It is off because a library
# should be silent. Turn it on for a long call that someone watches. It has no journal entry.
def commit(model: File, *, slices: int = 64, columns: Sequence[str] | None = None, progress: bool = False) -> str:
    """Returns a model's commitment. It depends on ``slices``, the most slices that the model is cut into.

    It also depends on ``columns``, a name for each value that the model takes, in its order. They replace any in the file.
    """
    return str(_answer(["model", "commit", f"--slices={slices}", *_naming(columns)], model, progress)["commitment"])


# activate saves a second step, and nothing that was measured. It is off because tenants must pin a version before it is
# made active. Turn it on for a name's first version, or once they have. It has no journal entry. progress is as for
# commit.
def publish(
    model: File,
    name: str,
    cluster: File,
    *,
    slices: int = 64,
    columns: Sequence[str] | None = None,
    activate: bool = False,
    corrected: bool = False,
    progress: bool = False,
) -> str:
    """Publishes a version under a name, in the cluster whose folder is given, and returns its commitment.

    If the name has a version that release 0.2.0 made of the file, it keeps that. corrected makes a new one, as --corrected does."""
    args = ["model", "publish", f"--name={name}", f"--dir={os.fspath(cluster)}", f"--slices={slices}", *_naming(columns)]
    answer = _answer([*args, *["--activate"] * activate, *["--corrected"] * corrected], model, progress)
    if "warning" in answer:
        warnings.warn(answer["warning"].replace("--corrected", "corrected=True"), stacklevel=2)
    return str(answer["commitment"])


# columns_in_order and doubles are as for a Client.
def run(
    model: File, inputs: Inputs, *, columns: Sequence[str] | None = None, columns_in_order: bool = False, doubles: bool = False
) -> Outputs:
    """Returns the outputs that would be proved, a row for each row of the inputs, without proving them."""
    arrays, count = check_inputs(inputs, _ports(model, columns), columns_in_order)
    with tempfile.NamedTemporaryFile("w") as requests:
        write_requests(requests, arrays, count, None, None)
        requests.flush()
        results = _answer_for_rows(["model", "run", *_naming(columns)], model, requests.name)["results"]
    outputs = Outputs(stack([result["outputs"] for result in results]))
    outputs.marked = _marked([result.get("saturated", []) for result in results])
    outputs.top_reasons = [top_reasons(result) for result in results]
    return outputs


def _marked(lists: Sequence[Sequence[dict[str, Any]]]) -> list[int]:
    """Returns the numbers of the rows that have saturated values, and warns of them."""
    rows = [row for row, values in enumerate(lists) if values]
    warn_if_saturated(f"{len(rows)} of {len(lists)} rows have", lists, 3, f": see .marked, which begins {rows[:5]}")
    return rows


def prove(
    model: File,
    inputs: Inputs,
    out: File,
    *,
    ids: Sequence[str | int] | None = None,
    tenant: str = "local",
    slices: int = 64,
    columns: Sequence[str] | None = None,
    # columns_in_order and doubles are as for run, and progress as for commit.
    columns_in_order: bool = False,
    doubles: bool = False,
    progress: bool = False,
) -> Proofs:
    """Proves each row of the inputs on this machine, and writes a receipt for each into the folder ``out``.

    Give it all the rows at once: they share one proof, so a thousand cost little more than one.
    Without ``ids``, or a data frame's ``id``, a row's ID is its number.
    """
    ports = _ports(model, columns)
    arrays, count = check_inputs(inputs, ports, columns_in_order)
    ids = frame_ids(inputs, ids, lambda: ports)
    salts = [secrets.token_bytes(16) for _ in range(count)]
    with tempfile.NamedTemporaryFile("w") as requests:
        write_requests(requests, arrays, count, ids, salts)
        requests.flush()
        args = ["prove", f"--out={os.fspath(out)}", f"--tenant={tenant}", f"--slices={slices}", *_naming(columns)]
        answer = _answer_for_rows(args, model, requests.name, progress)
    marked = _marked([answer.get("saturated", {}).get(str(name), []) for name in (range(count) if ids is None else ids)])
    if answer["replaced_receipts"]:
        warnings.warn(f"{out} already had receipts, and those with the same numbers were replaced", stacklevel=2)
    return Proofs(answer["commitment"], [Path(out, f"{row}.receipt") for row in range(len(salts))], salts, marked)
