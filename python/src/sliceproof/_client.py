"""Scoring claims."""

import json
import os
import tempfile
import time
import warnings
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from datetime import datetime
from pathlib import Path
from typing import IO, Any, TypeVar

from ._inputs import check_for_each, is_plain
from ._labels import frame_ids
from ._program import Error, Refused, run
from ._scores import Scores, open_folder
from ._tensors import Arrays, Inputs, check_id, warn_if_saturated, write_pages, write_requests


T = TypeVar("T")
_SOME_INPUT = -2  # the index of a mark that a folder has kept, which names no value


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
    #: Changes nothing, since each input gets the type that the model's card gives it.
    doubles: bool = False
    #: Has each request proved as if it had at least this length, so that its receipt shows less of its own.
    least_length: int = 0
    # What _describe last learned. A card never changes.
    _described: dict[str, Any] = field(default_factory=dict, init=False, repr=False, compare=False)

    @classmethod
    def from_cluster(
        cls, folder: str | os.PathLike[str], *, tenant: str, model: str, commitments: Sequence[str], doubles: bool = False, least_length: int = 0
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
            least_length=least_length,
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
        service_class: str | None = None,
        # accept_new_log is submit's --accept-new-log, which says why it is off and when to turn it on.
        accept_new_log: bool = False,
    ) -> Scores:
        """Scores each row of the inputs, and verifies each receipt.

        It waits while the network is busy, and fails over between gateways. After an
        interruption, make the same call again. Nothing is scored twice: without ``ids``, or a data frame's ``id``,
        they are derived from the inputs, the model and the commitments, and without
        ``salts`` those are derived from the salt key. ``receipts`` is a folder in which
        to keep the receipts, and calls may share one. ``service_class`` is
        "live", which is the default, or "standard".
        """

        def attempt(flags: list[str], requests: IO[str]) -> Scores:
            with open_folder(receipts, accept_new_log) as folder:
                return folder.scores(self._call(["submit", "-", *flags, *folder.flags], progress, requests), stacklevel=5)

        return self._send(attempt, write_requests, inputs, ids, salts, columns_in_order, service_class, receipts)

    # The switches are those of score, which says why they are off and when to turn them on.
    def submit(
        self,
        inputs: Inputs,
        *,
        job: str,
        ids: Sequence[str | int] | None = None,
        salts: Sequence[bytes] | None = None,
        receipts: str | os.PathLike[str] | None = None,
        service_class: str | None = None,
        deadline: datetime | None = None,
        columns_in_order: bool = False,
        progress: bool = False,
        accept_new_log: bool = False,
    ) -> "Job":
        """Sends the rows as a job, and returns once it is accepted. For many rows that is far quicker than ``score``.

        A bad row stops the call before anything is sent.
        After an interruption, make the same call again. ``service_class`` is "standard", which is the
        default, or "bulk". A bulk job is due by its ``deadline``, by default in 24 hours.
        """
        due = [] if deadline is None else [f"--deadline={deadline.astimezone().isoformat()}"]

        def attempt(flags: list[str], requests: IO[str]) -> Job:
            with open_folder(receipts, accept_new_log) as folder:
                answer = self._call(["submit", "-", "--format=arrays", f"--job={job}", "--detach", "--read-first=0", *due, *flags, *folder.flags], progress, requests)
                marked = answer.get("saturated", {}).values()
                warn_if_saturated(f"{len(marked)} of {answer['requests']} claims have", marked, 4, ": see the saturated of this job's scores")
                return Job(self, job, receipts, folder.jobs.read_text(encoding="utf-8"), answer.get("saturated", {}))

        return self._send(attempt, write_pages, inputs, ids, salts, columns_in_order, service_class, receipts)

    def job(self, name: str, *, receipts: str | os.PathLike[str] | None = None) -> "Job":
        """Returns a job that was submitted earlier. Only the folder that ``submit`` was given ties its scores to the rows that were sent."""
        return Job(self, name, receipts)

    def _send(
        self,
        attempt: Callable[[list[str], IO[str]], T],
        write: Callable[[IO[str], Arrays, int, Sequence[str | int] | None, Sequence[bytes] | None], None],
        inputs: Inputs,
        ids: Sequence[str | int] | None,
        salts: Sequence[bytes] | None,
        columns_in_order: bool,
        service_class: str | None,
        receipts: str | os.PathLike[str] | None,
    ) -> T:
        pins, described = set(_several(self.commitments)), self._describe(receipts)
        versions = dict(zip(described["versions"], described["each"]))
        arrays, count, alike = check_for_each(inputs, versions, columns_in_order, described["begun"])
        ids = frame_ids(inputs, ids, lambda: versions[alike[0]])
        if not isinstance(inputs, Mapping) and len(pins) > 1:
            arrays = dict(sorted(arrays.items()))  # or the derived IDs would depend on which version has been published
        flags = [*self._flags(), *self._key_flags(), f"--least-length={self.least_length}", f"--service-class={service_class or ''}"]
        # Inputs whose meaning came from a card may go only to the versions that are known to read them alike.
        if len(alike) < len(pins) and not is_plain(inputs):
            flags += [f"--only={version}" for version in alike]
        if receipts is not None:
            flags += [f"--read-by={version}" for version in alike]
        # The requests' file has no name, so not even a kill leaves claims on the disk.
        with tempfile.TemporaryFile("w+") as requests:
            write(requests, arrays, count, ids, salts)
            requests.seek(0)
            return attempt(flags, requests)

    def _call(self, args: list[str], progress: bool, stdin: IO[str] | None = None) -> dict[str, Any]:
        """Raises the command's error, unless that concerns only some of its results."""
        # The token is not among the arguments, which other users of the machine can read.
        answer = run([*args, *self._tenant_flags()], {"SLICEPROOF_TOKEN": self.token}, progress, stdin)
        if "error" in answer and "results" not in answer:
            raise Refused(answer["error"].replace("--accept-new-log", "accept_new_log=True"))
        return answer

    def salt(self, id: str | int) -> bytes:
        """Returns the salt that ``score`` gives a claim, unless it is given ``salts``."""
        answer = run(["salt", f"--tenant={self.tenant}", *self._key_flags(), "--", check_id(id)], {})
        if "error" in answer:
            raise Error(answer["error"])
        return bytes.fromhex(answer["salt"])

    def _describe(self, receipts: str | os.PathLike[str] | None) -> dict[str, Any]:
        """Returns the pinned "versions" that the network has, the inputs of "each", and whether the folder has been "begun"."""
        pins = _several(self.commitments)
        is_lasting = receipts is None or len(pins) == 1  # since a folder decides which of several versions comes first
        if is_lasting and self._described.get("versions") == list(pins):
            return self._described
        folder = [] if receipts is None else [f"--out={os.fspath(receipts)}"]
        described = self._call(["model", "inputs", "--each", *folder, *pins], False)
        if is_lasting:
            self._described.update(described)
        return described

    def _flags(self) -> list[str]:
        flags = [f"--name={self.model}"]
        flags += [f"--log-key={self.log_key}"] if self.log_key else []
        return flags + [f"--model={commitment}" for commitment in _several(self.commitments)]

    def _tenant_flags(self) -> list[str]:
        flags = [f"--tenant={self.tenant}", *(f"--gateway={gateway}" for gateway in _several(self.gateways))]
        if self.ca is not None:
            flags.append(f"--ca={os.fspath(self.ca)}")
        return flags

    def _key_flags(self) -> list[str]:
        return [] if self.salt_key is None else [f"--salt-key={os.fspath(self.salt_key)}"]


@dataclass(frozen=True)
class Job:
    """Rows that the network has accepted. Each has the ID ``NAME.N/ID``, where N counts the jobs into which they were cut."""

    client: Client
    name: str
    receipts: str | os.PathLike[str] | None = None
    # What submit learned, for a job that has no folder to keep it in.
    _sent: str = field(default="", repr=False)
    _saturated: dict[str, Any] | None = field(default=None, repr=False)

    def wait(self, timeout: float | None = None) -> dict[str, int]:
        """Returns the counts of "total", "done" and "failed" rows once all have ended, or raises ``TimeoutError`` after so many seconds."""
        began = time.monotonic()
        while (answer := self.client._call(["job", "status", self.name], False))["status"] != "done":
            waited = time.monotonic() - began
            if timeout is not None and waited >= timeout:
                raise TimeoutError(f"the job {self.name} has not ended: {answer['counts']}")
            time.sleep(min(0.5 + waited / 10, 30 if timeout is None else min(30, timeout - waited)))
        return dict(answer["counts"])

    def cancel(self) -> None:
        """Fails the rows that have not started. ``scores`` then raises ``Incomplete``, which has the others."""
        self.client._call(["job", "cancel", self.name], False)

    # The switches are those of Client.score, which says why they are off and when to turn them on.
    def scores(self, *, progress: bool = False, accept_new_log: bool = False) -> Scores:
        """Waits for the results, and verifies each receipt."""
        with open_folder(self.receipts, accept_new_log) as folder:
            if self.receipts is None:
                folder.jobs.write_text(self._sent, encoding="utf-8")
            try:
                answer = self.client._call(["fetch", f"--job={self.name}", *self.client._flags(), *folder.flags], progress)
            except Refused as refusal:  # Python's submit only sends, so the command's remedy would change nothing
                remedy = f"client.job({self.name!r}).scores() gives them, on the operator's word"
                refusal.args = (str(refusal).replace("Run submit again with it", remedy),)
                raise
            if answer.get("untied"):
                warnings.warn(f"the job {self.name} was not sent from this folder, so only the operator says that these are all of its rows", stacklevel=2)
            marked = answer.setdefault("saturated", {})
            if answer.get("marks_unknown"):
                warnings.warn(f"the job {self.name} has no rows to look at, so its saturated has only the receipts' own marks", stacklevel=2)
            for id, values in (self._saturated or {}).items():
                marked[id] = values + [value for value in marked.get(id, []) if value["index"] != _SOME_INPUT]
            return folder.scores(answer, stacklevel=3)


def _several(texts: Sequence[str]) -> Sequence[str]:
    return [texts] if isinstance(texts, str) else texts
