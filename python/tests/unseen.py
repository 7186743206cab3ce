"""Holding random models to their own answers, on requests that are odder than the few samples that prepare saw.

random_lengths.py and random_modules.py draw the models. To try the seeds of a range: python FILE FIRST LAST [PROCESSES]
"""

import multiprocessing
import sys
import tempfile
import traceback
import warnings
from collections import Counter
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import numpy as np
import onnx

import sliceproof
from cases import Array
from sliceproof._prepare.preparation import run_each
from sliceproof._prepare.writer import session

Request = dict[str, Array]  # with no batch axis
IN_FLOATS, SCALED = 1e-3, 0.1  # of the samples' spread, or of a result's distance from them: the error that one request may have
MOST_REFUSED = 0.02  # of the models that the docs list


@dataclass
class Drawn:
    story: str
    model: Any  # a module, or an ONNX file's contents
    samples: list[Request]
    later: list[Request]
    is_listed: bool = True  # whether the docs say that such a model is taken
    options: dict[str, Any] = field(default_factory=dict)
    answer: Callable[[Request], Array] | None = None  # takes a batch of one, and raises an error to refuse it. By default it is ONNX Runtime


def batch(request: Request) -> Request:
    return {name: np.asarray(x)[None] for name, x in request.items()}


def prepare(drawn: Drawn, folder: Path) -> Path:
    source = drawn.model
    if isinstance(source, onnx.ModelProto):
        onnx.save(source, source := folder / "float.onnx")
    samples = {name: [request[name] for request in drawn.samples] for name in drawn.samples[0]}
    samples = samples if "max_length" in drawn.options else {name: np.stack(rows) for name, rows in samples.items()}
    with warnings.catch_warnings():
        warnings.simplefilter("ignore")
        sliceproof.prepare(source, samples, out := folder / "prepared.onnx", quiet=True, **drawn.options)
    return out


def differences(drawn: Drawn, out: Path) -> tuple[list[str], int]:
    """Describes each later result that has no mark, and is not the model's. It also counts those that are marked or refused."""
    original = None if drawn.answer else session(drawn.model, 1)
    answer = drawn.answer or (lambda request: original.run(None, request)[0])
    usual = np.stack([np.ravel(answer(batch(request))) for request in drawn.samples]).astype(np.float64)
    results, _ = run_each(out, map(batch, drawn.later), [onnx.load(out).graph.output[0].name])
    share, found = SCALED if drawn.options.get("bits") else IN_FLOATS, []
    for request, result in zip(drawn.later, results, strict=True):
        if result.refusal or result.is_marked:
            continue
        ours = result.outputs[0].ravel()
        try:
            theirs = np.ravel(answer(batch(request)))
        except Exception as error:  # noqa: BLE001 Each library refuses with errors of its own.
            found.append(f"{ours} for {request}, which the model refuses: {error!s:.100}")
            continue
        scale = max(usual.std(0).max(), np.abs(theirs - usual.mean(0)).max()) * share + 1e-4 * np.abs(theirs).max() + 1e-6
        if not np.abs(ours - theirs).max() <= (scale if theirs.dtype.kind == "f" else 0):
            found.append(f"{ours}, and not {theirs}, for {request}")
    return found, sum(bool(result.refusal or result.is_marked) for result in results)


def outcome(drawn: Drawn) -> tuple[str, str]:
    """Is "right", "refused", "wrong" or "crashed", and what was seen."""
    with tempfile.TemporaryDirectory() as folder:
        try:
            out = prepare(drawn, Path(folder))
        except sliceproof.Refused as refusal:
            return "refused", str(refusal).partition("can't be prepared: ")[2]
        except Exception:  # noqa: BLE001 Any other error is a fault of prepare's.
            return "crashed", traceback.format_exc(-2)
        found, marked = differences(drawn, out)
    return ("wrong", f"{len(found)} results, such as {found[0]}") if found else ("right", f"{marked} of {len(drawn.later)}")


def _tried(job: tuple[Callable[[int], Drawn], int]) -> tuple[int, bool, str, str, str]:
    drawn = job[0](job[1])
    return job[1], drawn.is_listed, drawn.story, *outcome(drawn)


def main(draw: Callable[[int], Drawn], arguments: Sequence[str] = sys.argv[1:]) -> None:
    first, last, processes = (*map(int, arguments), 4)[:3]
    counts: Counter[tuple[bool, str]] = Counter()
    marked = np.zeros(2, int)
    with multiprocessing.get_context("spawn").Pool(processes, maxtasksperchild=50) as pool:
        for seed, is_listed, story, verdict, seen in pool.imap_unordered(_tried, [(draw, seed) for seed in range(first, last + 1)]):
            counts[is_listed, verdict] += 1
            if verdict == "right":
                marked += [int(n) for n in seen.split(" of ")]
            elif verdict != "refused" or is_listed:
                print(f"{seed} {verdict}: {story}: {' '.join(seen.split()):.500}", flush=True)
    for (is_listed, verdict), count in sorted(counts.items()):
        print(f"{'listed' if is_listed else 'not listed'}, {verdict}: {count}")
    print(f"{marked[0]} of {marked[1]} later requests were marked or refused")
    listed = sum(count for (is_listed, _), count in counts.items() if is_listed)
    sys.exit(int(any(verdict in ("wrong", "crashed") for _, verdict in counts) or counts[True, "refused"] > MOST_REFUSED * listed))
