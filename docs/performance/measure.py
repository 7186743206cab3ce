#!/usr/bin/env python3
"""Runs one measurement with bin/sliceproof, and prints it as a row of this folder's tables.

    measure.py network [--timeline] FLAGS OF BENCH    a row of network.csv, and of timeline.csv
    measure.py prove SLICES COUNT FLAGS OF GENERATE   a row of prove.csv

It needs only Python's standard library and Linux.
"""

import collections
import datetime
import json
import os
import pathlib
import statistics
import subprocess
import sys
import tempfile
import time

BINARY = os.environ.get("SLICEPROOF", "bin/sliceproof")
Usage = collections.namedtuple("Usage", "seconds core_seconds mib")


def run(*args, prefix=()):
    """Returns a command's JSON, and what its process used."""
    start = time.monotonic()
    with subprocess.Popen([*prefix, BINARY, "--json", *map(str, args)], stdout=subprocess.PIPE) as child:
        output = child.stdout.read()
        _, status, used = os.wait4(child.pid, 0)
    usage = Usage(time.monotonic() - start, used.ru_utime + used.ru_stime, used.ru_maxrss / 1024)
    answer, _ = json.JSONDecoder().raw_decode(output.decode())
    if status:
        print("failed:", answer.get("error") or answer.get("errors"))
    return answer, usage


def row(*cells):
    print(",".join(f"{c:.4g}" if isinstance(c, float) and c < 1000 else f"{c:.0f}" if isinstance(c, float) else str(c) for c in cells))


def logged(folder, role, message):
    """Yields what a role's nodes logged under one message."""
    for log in sorted(folder.glob(role + "-*/node.log")):
        for line in log.read_text().splitlines():
            if f'"msg":"{message}"' in line:
                yield json.loads(line)


def network(work, *flags):
    folder = work / "cluster"
    if timeline := "--timeline" in flags:
        os.environ["SLICEPROOF_LOG_LEVEL"] = "debug"
    r, _ = run("bench", "--dir", folder, *(f for f in flags if f != "--timeline"))
    costs, results = r["costs"], max(r["verified"], 1)
    batches = [b for b in logged(folder, "gateway", "batch proved") if not b["trial"]]
    classes = collections.Counter(b["rows"] for b in batches)
    archive = folder / "store-1/data/archive"
    stored = sum(f.stat().st_size for part in ("segments", "index") for f in (archive / part).rglob("*") if f.is_file())
    row(r["publish_seconds"], r["offered"], r["verified"], r["refused"], r["late"], r["results_per_second"],
        r["p50_seconds"], r["p99_seconds"], r["worst_seconds"], " ".join(f"{f['p99_seconds']:.0f}" for f in r["fifths"]),
        costs["core_seconds_per_result"], *(role["core_seconds"] / results for role in costs["roles"]),
        costs["generator_core_seconds"] / results, *(role["peak_memory_bytes"] >> 20 for role in costs["roles"]),
        costs["bytes_between_nodes"] / results / 1e3, stored // results,
        " ".join(f"{n}x{rows}" for rows, n in sorted(classes.items())))
    if timeline:
        largest = [b for b in batches if b["rows"] == max(classes)]
        print_timeline(folder, largest[len(largest) // 2])


def print_timeline(folder, batch):
    """Prints each prover's tasks for a batch: a kind's letter, then its start and length in tenths of a second."""
    def began(line):
        return datetime.datetime.fromisoformat(line["time"]).timestamp() - line["took"] / 1e9

    row(batch["requests"], batch["rows"], batch["took"] / 1e9)
    lanes = collections.defaultdict(list)
    for task in logged(folder, "prover", "task"):
        if task["batch"] == batch["batch"]:
            letter = {"run": "f", "root": "r"}.get(task["kind"], task["kind"][0]) if task["outcome"] == "done" else "x"
            lanes[task["node"]].append(f"{letter}{10 * (began(task) - began(batch)):.0f}+{task['took'] / 1e8:.0f}")
    for prover, tasks in lanes.items():
        row(prover, " ".join(tasks))


def prove(work, slices, count, *flags):
    model, requests, receipt = work / "model.onnx", work / "requests.jsonl", work / "receipts/0.receipt"
    run("model", "generate", model, "--requests", requests, "--count", count, *flags)
    r, proving = run("prove", model, "--slices", slices, "--tenant", "t", "--requests", requests, "--out", receipt.parent)
    # A child's peak memory starts at its parent's, so a small parent reports it.
    one_core = ["time", "-f", "%M", "-o", work / "kib", "taskset", "-c", str(min(os.sched_getaffinity(0)))]
    checks = [run("verify", receipt, "--model", r["commitment"], prefix=one_core) for _ in range(21)]
    milliseconds = [usage.seconds * 1e3 for _, usage in checks]
    row(r["parameters"], r["slices"], r["requests"], r["compile_seconds"], r["prove_seconds"], *proving,
        receipt.stat().st_size, checks[0][0]["security_bits"], statistics.median(milliseconds), max(milliseconds),
        int((work / "kib").read_text()) / 1024)


if __name__ == "__main__":
    measurements = {"network": network, "prove": prove}
    if len(sys.argv) < 2 or sys.argv[1] not in measurements:
        sys.exit(__doc__)
    with tempfile.TemporaryDirectory() as scratch:
        measurements[sys.argv[1]](pathlib.Path(scratch), *sys.argv[2:])
