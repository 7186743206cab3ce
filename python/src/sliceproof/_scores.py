"""The results of the commands submit and fetch."""

import json
import os
import sys
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from numpy.typing import NDArray

from ._program import Error, Refused
from ._tensors import Arrays, stack, top_reasons, warn_if_saturated


@dataclass(frozen=True)
class Scores:
    """Verified results, a row for each claim. ``scores[name]`` is one output."""

    outputs: Arrays
    ids: list[str]
    #: The version that scored each claim.
    commitments: list[str]
    #: By ID, the values that lay outside the model's range and were clamped, or are unknown categories, as an input's name and a flat index.
    #: A job that was found again by its name has ("", -2) for those, since a folder does not say which they were.
    saturated: dict[str, list[tuple[str, int]]]
    #: For each claim, the shares of up to three reasons that raise its score most, by name and the greatest first.
    top_reasons: list[dict[str, float]] = field(default_factory=list)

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

    def __reduce__(self) -> tuple[Any, ...]:
        return type(self), (self.errors, self.scores), self.__dict__


@dataclass(frozen=True)
class Folder:
    """Where one command writes."""

    flags: list[str]
    results: Path
    jobs: Path

    def scores(self, answer: dict[str, Any], stacklevel: int) -> Scores:
        """Reads the results. stacklevel says whom to warn of saturated values."""
        indexes: list[int] = []
        ids: list[str] = []
        commitments: list[str] = []
        reasons: list[dict[str, float]] = []

        def verified() -> Iterator[Any]:
            with self.results.open(encoding="utf-8") as file:
                for line in map(json.loads, file):
                    indexes.append(line["index"])
                    if "error" not in line:
                        ids.append(line["id"])
                        commitments.append(sys.intern(line["model_commitment"]))
                        reasons.append(top_reasons(line))
                        yield line["outputs"]

        outputs = stack(verified())
        if indexes != list(range(answer["requests"])):
            raise Error(f"sliceproof gave {len(indexes)} results for {answer['requests']} rows")
        scores = Scores(
            outputs=outputs,
            ids=ids,
            commitments=commitments,
            top_reasons=reasons,
            saturated={id: [(value["input"], value["index"]) for value in values] for id, values in answer.get("saturated", {}).items()},
        )
        marked = answer.get("saturated", {}).values()
        warn_if_saturated(f"{len(marked)} of {len(indexes)} claims have", marked, stacklevel, ": see Scores.saturated")
        if len(ids) < len(indexes):
            raise Incomplete({line["index"]: line["error"] for line in answer["refusals"]}, scores)
        return scores


@contextmanager
def open_folder(receipts: str | os.PathLike[str] | None, accept_new_log: bool) -> Iterator[Folder]:
    with tempfile.TemporaryDirectory(prefix="sliceproof-") as scratch:
        out, results = scratch if receipts is None else os.fspath(receipts), Path(scratch, "results.jsonl")
        flags = [f"--out={out}", f"--results={results}"]
        flags += ["--no-receipts"] if receipts is None else []
        flags += ["--accept-new-log"] if accept_new_log else []
        try:
            yield Folder(flags, results, Path(out, "jobs.jsonl"))
        except Error as error:
            for unmet in Path(scratch, "acceptances.jsonl"), Path(scratch, "jobs.jsonl"):
                if unmet.exists():
                    error.acceptances += unmet.read_text(encoding="utf-8")
            raise
