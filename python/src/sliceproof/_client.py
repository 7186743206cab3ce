"""Scoring claims."""

import json
import os
import tempfile
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from ._program import Refused, run
from ._tensors import Arrays, check_inputs, from_tensors, request


@dataclass(frozen=True)
class Scores:
    """Verified results, a row for each claim. ``scores[name]`` is one output."""

    outputs: Arrays
    ids: list[str]
    #: The version that scored each claim.
    commitments: list[str]
    #: Each claim's receipt, if they were kept.
    receipts: list[Path]

    def __getitem__(self, name: str) -> NDArray[Any]:
        return self.outputs[name]

    def __len__(self) -> int:
        return len(self.ids)


class Incomplete(Refused):
    """Some claims were refused, or failed. ``errors`` says why by row, and ``scores`` has the others."""

    def __init__(self, errors: dict[int, str], scores: Scores) -> None:
        row = min(errors)
        super().__init__(f"{len(errors)} of {len(errors) + len(scores)} claims have no result; row {row}: {errors[row]}")
        self.errors = errors
        self.scores = scores


@dataclass(frozen=True, kw_only=True)
class Client:
    """One tenant's way to one model. It holds no connection, and threads may share it."""

    gateways: Sequence[str]
    tenant: str
    token: str = field(repr=False)
    #: The model's name.
    model: str
    #: The versions whose results are acceptable. Pin both for the time of a rollout.
    commitments: Sequence[str]
    #: The authority of the gateways' certificates, if it is not a public one.
    ca: str | os.PathLike[str] | None = None

    @classmethod
    def from_cluster(cls, folder: str | os.PathLike[str], *, tenant: str, model: str, commitments: Sequence[str]) -> "Client":
        """Takes the gateways, the authority and the tenant's token from a cluster's folder."""
        layout = json.loads(Path(folder, "cluster.json").read_text())
        return cls(
            gateways=layout["gateways"],
            tenant=tenant,
            token=layout["tenants"][tenant],
            model=model,
            commitments=commitments,
            ca=layout["ca"],
        )

    def score(
        self,
        inputs: Mapping[str, ArrayLike],
        *,
        ids: Sequence[str | int] | None = None,
        salts: Sequence[bytes] | None = None,
        receipts: str | os.PathLike[str] | None = None,
        progress: bool = False,
    ) -> Scores:
        """Scores each row of the inputs, and verifies each receipt.

        It waits while the network is busy, and fails over between gateways. After an
        interruption, make the same call again: nothing is scored twice, because
        without ``ids`` they are derived from the inputs. ``receipts`` is a folder in
        which to keep each ``<id>.receipt``.
        """
        if receipts is not None:
            os.makedirs(receipts, exist_ok=True)
        # A new folder each time, so that all that is returned was verified by this
        # call. It is inside receipts so that they can be moved instead of copied.
        with tempfile.TemporaryDirectory(prefix=".sliceproof-", dir=receipts) as name:
            folder = Path(name).absolute()
            count = _write_requests(folder / "requests.jsonl", inputs, ids, salts)
            answer = self._submit(folder, keep=receipts is not None, progress=progress)
            lines = _read_results(folder / "results.jsonl")
            if len(lines) != count:
                raise Refused(answer.get("error", "some results are missing"))
            verified = [line for line in lines if "error" not in line]
            kept = []
            if receipts is not None:
                files = [f"{line['id']}.receipt" for line in verified]
                kept = [(folder / file).replace(Path(receipts, file)) for file in files]

        rows = [from_tensors(line["outputs"]) for line in verified]
        scores = Scores(
            outputs={name: np.concatenate([row[name] for row in rows]) for name in (rows[0] if rows else ())},
            ids=[line["id"] for line in verified],
            commitments=[line["model_commitment"] for line in verified],
            receipts=kept,
        )
        if len(verified) < count:
            raise Incomplete({line["index"]: line["error"] for line in lines if "error" in line}, scores)
        return scores

    def _submit(self, folder: Path, keep: bool, progress: bool) -> dict[str, Any]:
        args = ["submit", f"{folder}/requests.jsonl", f"--out={folder}", f"--name={self.model}", f"--tenant={self.tenant}"]
        args += [f"--gateway={gateway}" for gateway in _several(self.gateways)]
        args += [f"--model={commitment}" for commitment in _several(self.commitments)]
        if self.ca is not None:
            args.append(f"--ca={os.fspath(self.ca)}")
        if not keep:
            args.append("--no-receipts")
        # Not among the arguments, which other users of the machine can read.
        return run(args, {"SLICEPROOF_TOKEN": self.token}, progress)


def _several(texts: Sequence[str]) -> Sequence[str]:
    return [texts] if isinstance(texts, str) else texts


def _id(given: str | int) -> str:
    # Not str(given) for anything at all: a missing value would become the ID "nan".
    if not isinstance(given, (str, int, np.integer)):
        raise TypeError(f"ids must be strings or integers, and one is {given!r}")
    return str(given)


def _write_requests(path: Path, inputs: Mapping[str, ArrayLike], ids: Sequence[str | int] | None, salts: Sequence[bytes] | None) -> int:
    arrays, count = check_inputs(inputs)
    for name, given in {"ids": ids, "salts": salts}.items():
        if given is not None and (isinstance(given, (str, bytes)) or len(given) != count):
            raise ValueError(f"{name} must be a list with one for each of the {count} rows")
    # By position, since a pandas Series would look a row's number up among its labels.
    id_list = [None] * count if ids is None else [_id(given) for given in ids]
    salt_list = [b""] * count if salts is None else list(salts)
    with path.open("w") as file:
        for row in range(count):
            print(json.dumps({"id": id_list[row], **request(arrays, row, salt_list[row])}), file=file)
    return count


def _read_results(path: Path) -> list[dict[str, Any]]:
    if not path.exists():
        return []
    with path.open() as file:
        return sorted((json.loads(line) for line in file), key=lambda line: line["index"])
