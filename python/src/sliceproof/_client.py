"""Scoring claims."""

import json
import os
import tempfile
from collections.abc import Sequence
from dataclasses import dataclass, field
from functools import cache
from pathlib import Path
from typing import Any

from numpy.typing import NDArray

from ._program import Error, Refused, run
from ._tensors import Arrays, Inputs, Shapes, check_id, check_inputs, stack, warn_if_saturated, with_shapes, write_requests


@dataclass(frozen=True)
class Scores:
    """Verified results, a row for each claim. ``scores[name]`` is one output."""

    outputs: Arrays
    ids: list[str]
    #: The version that scored each claim.
    commitments: list[str]
    #: By ID, the values that lay outside the model's range and were clamped, or are unknown categories, as an input's name and a flat index.
    saturated: dict[str, list[tuple[str, int]]]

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
    """Scores one tenant's claims with one model. It holds no connection, and threads may share it."""

    gateways: Sequence[str]
    tenant: str
    token: str = field(repr=False)
    #: The model's name.
    model: str
    #: The versions whose results are acceptable. Pin both for the time of a rollout.
    commitments: Sequence[str]
    #: The authority of the gateways' certificates, if it is not a public one.
    ca: str | os.PathLike[str] | None = None
    #: The file of the secret from which salts are derived, if it is not in the usual place.
    salt_key: str | os.PathLike[str] | None = None
    #: The cluster's ``log_key``, and after commas any retired ones. With it, each result must be in the network's transparency log.
    log_key: str | None = None
    #: Whether float64 arrays are sent as they are, for a model that takes doubles. Otherwise all floats go as float32.
    #: That keeps a double's precision, whose effect on scores was not measured. It is off because most models take float32,
    #: and NumPy makes float64 unasked. Turn it on if the model's card has an FP64 input. See journal/trees.md.
    doubles: bool = False

    # doubles is Client.doubles, which says why it is off and when to turn it on.
    @classmethod
    def from_cluster(
        cls, folder: str | os.PathLike[str], *, tenant: str, model: str, commitments: Sequence[str], doubles: bool = False
    ) -> "Client":
        """Takes the gateways, the public keys and the tenant's token from a cluster's folder."""
        layout = json.loads(Path(folder, "cluster.json").read_bytes())
        if tenant not in layout["tenants"]:
            raise ValueError(f"the cluster has no tenant {tenant!r}, but has {', '.join(layout['tenants'])}")
        return cls(
            gateways=layout["gateways"],
            tenant=tenant,
            token=layout["tenants"][tenant],
            model=model,
            commitments=commitments,
            ca=layout["ca"],
            doubles=doubles,
            log_key=",".join([layout["log_key"], *layout.get("retired_log_keys", [])]),
        )

    # progress draws a bar on standard error. It changes no result, and has no measured gain. It is off because a library
    # should be silent. Turn it on for a long call that someone watches. It has no journal entry.
    def score(
        self,
        inputs: Inputs,
        *,
        ids: Sequence[str | int] | None = None,
        salts: Sequence[bytes] | None = None,
        receipts: str | os.PathLike[str] | None = None,
        # columns_in_order lets a model that has no names for its columns take a data frame. It is off because a frame in another
        # order then gets wrong scores. Turn it on once you have compared its order with the model's. See journal/tables.md.
        columns_in_order: bool = False,
        progress: bool = False,
    ) -> Scores:
        """Scores each row of the inputs, and verifies each receipt.

        It waits while the network is busy, and fails over between gateways. After an
        interruption, make the same call again. Nothing is scored twice: without ``ids``
        they are derived from the inputs, the model and the commitments, and without
        ``salts`` those are derived from the salt key. ``receipts`` is a folder in which
        to keep the receipts, and calls that share one take turns.
        """
        described = cache(self._describe)
        arrays, count = check_inputs(inputs, self.doubles, lambda: described()["inputs"], columns_in_order)
        # Inputs that were read by a card may go only to the versions that are known to read them alike.
        only = described()["versions"] if described.cache_info().currsize else []
        return with_shapes(
            lambda shapes: self._score(arrays, shapes, count, ids, salts, receipts, only, progress), arrays, lambda: described()["inputs"]
        )

    def _score(
        self,
        arrays: Arrays,
        shapes: Shapes,
        count: int,
        ids: Sequence[str | int] | None,
        salts: Sequence[bytes] | None,
        receipts: str | os.PathLike[str] | None,
        only: Sequence[str],
        progress: bool,
    ) -> Scores:
        # The requests' file has no name, so not even a kill leaves claims on the disk.
        with tempfile.TemporaryFile("w+") as requests, tempfile.TemporaryDirectory(prefix="sliceproof-") as scratch:
            write_requests(requests, arrays, shapes, count, ids, salts)
            requests.seek(0)
            results = Path(scratch, "results.jsonl")
            args = ["submit", "-", f"--results={results}", *self._flags(), *(f"--only={version}" for version in only)]
            args += [f"--out={scratch}", "--no-receipts"] if receipts is None else [f"--out={os.fspath(receipts)}"]
            # The token is not among the arguments, which other users of the machine can read.
            try:
                answer = run(args, {"SLICEPROOF_TOKEN": self.token}, progress, stdin=requests)
                if "results" not in answer:
                    raise Refused(answer["error"])
            except Error as error:
                if (unmet := Path(scratch, "acceptances.jsonl")).exists():
                    error.acceptances = unmet.read_text(encoding="utf-8")
                raise
            lines = [json.loads(line) for line in results.read_bytes().splitlines()]
        if [line["index"] for line in lines] != list(range(count)):
            raise Error(f"sliceproof gave {len(lines)} results for {count} rows")

        verified = [line for line in lines if "error" not in line]
        scores = Scores(
            outputs=stack([line["outputs"] for line in verified]),
            ids=[line["id"] for line in verified],
            commitments=[line["model_commitment"] for line in verified],
            saturated={
                id: [(value["input"], value["index"]) for value in values]
                for id, values in answer.get("saturated", {}).items()
            },
        )
        marked = answer.get("saturated", {}).values()
        warn_if_saturated(f"{len(marked)} of {count} claims have", marked, 5, ": see Scores.saturated")  # at the caller of score
        if len(verified) < count:
            raise Incomplete({line["index"]: line["error"] for line in answer["refusals"]}, scores)
        return scores

    def salt(self, id: str | int) -> bytes:
        """Returns the salt that ``score`` gives a claim, unless it is given ``salts``."""
        answer = run(["salt", f"--tenant={self.tenant}", *self._key_flags(), "--", check_id(id)], {})
        if "error" in answer:
            raise Error(answer["error"])
        return bytes.fromhex(answer["salt"])

    def _describe(self) -> dict[str, Any]:
        """Asks the network for the "inputs" of the pinned versions, which must be the same, and for the "versions" that it has."""
        args = ["model", "inputs", *self._tenant_flags(), *_several(self.commitments)]
        answer = run(args, {"SLICEPROOF_TOKEN": self.token})
        if "error" in answer:
            raise Refused(answer["error"])
        return answer

    def _flags(self) -> list[str]:
        flags = [f"--name={self.model}", *self._tenant_flags(), *self._key_flags()]
        flags += [f"--log-key={self.log_key}"] if self.log_key else []
        return flags + [f"--model={commitment}" for commitment in _several(self.commitments)]

    def _tenant_flags(self) -> list[str]:
        flags = [f"--tenant={self.tenant}", *(f"--gateway={gateway}" for gateway in _several(self.gateways))]
        if self.ca is not None:
            flags.append(f"--ca={os.fspath(self.ca)}")
        return flags

    def _key_flags(self) -> list[str]:
        return [] if self.salt_key is None else [f"--salt-key={os.fspath(self.salt_key)}"]


def _several(texts: Sequence[str]) -> Sequence[str]:
    return [texts] if isinstance(texts, str) else texts
