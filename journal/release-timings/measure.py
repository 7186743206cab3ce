#!/usr/bin/env python3
"""Runs `sliceproof bench` once for each argument, and prints a short line for each run.

An argument is a name, the name of a cluster's folder and the flags, as in "peak exchange --scene peak --scale 0.1".
Runs that name the same folder use its cluster again, and so publish nothing. A run that fails or times out prints why.
"""

import argparse
import json
import os
import pathlib
import subprocess
import time
from typing import Any


def withheld() -> float:
    """Returns the core-seconds for which the host has held this machine's processors back."""
    return int(pathlib.Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


def waits(tally: dict[str, Any]) -> str:
    return "/".join(f"{tally[key]:.3g}" for key in ("p50_seconds", "p99_seconds", "p999_seconds") if key in tally)


def describe(report: dict[str, Any]) -> str:
    costs, results = report["costs"], max(report["verified"], 1)
    parts = [f"n={report['offered']}"]
    parts += [f"{fate}={report[fate]}" for fate in ("refused", "late", "failed", "lost", "wrong") if report[fate]]
    parts += [f"{name}={waits(group)}" for name, group in (report.get("groups") or {"all": report}).items()]
    parts += [f"ms={1e3 * costs['core_seconds_per_result']:.3g}", f"end={report['elapsed_seconds']:.0f}"]
    parts.append(describe_roles(costs, results))
    if stored := costs.get("archive_bytes"):
        parts.append(f"bytes={stored / results:.0f}")
    if between := costs.get("bytes_between_regions"):
        parts.append(f"wan={between / results:.0f}")
    if paid := report.get("paid"):
        parts.append(f"paid={1e3 * paid.get('per_result_of_day', paid['per_result']):.3g}")
    if recovery := report.get("recovery"):
        parts.append(f"after={waits(recovery['after'])} normal={str(recovery['normal_after_seconds'])[:4]}")
    if starts := (report.get("bought") or {}).get("seconds"):
        parts.append(f"useful={starts[len(starts) // 2]:.1f}/{starts[-1]:.1f}")
    if len(report.get("phases", [])) > 1:
        parts += ["\n" + describe_phase(phase) for phase in report["phases"]]
    return " ".join(parts)


def describe_roles(costs: dict[str, Any], results: int) -> str:
    """Returns the core-milliseconds that each role spent on a result."""
    return " ".join(f"{role['role']}={1e3 * role['core_seconds'] / results:.3g}" for role in costs["roles"])


def describe_phase(phase: dict[str, Any]) -> str:
    groups = " ".join(f"{name[:2]}={group['p99_seconds']:.3g}" for name, group in phase.get("groups", {}).items())
    paid = phase["paid_cores"]
    return f"{phase['rate']:.0f}/s {paid['provers']:.1f}+{paid['other_roles']:.1f} refused={phase['refused']} {groups}"


def bench(command: list[str], limit: float) -> str:
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as process:
        try:
            out, notes = process.communicate(timeout=limit)
        except subprocess.TimeoutExpired:
            process.terminate()
            return "timed out: " + process.communicate()[1][-120:]
    try:
        return describe(json.JSONDecoder().raw_decode(out)[0])
    except (KeyError, ValueError):
        return "failed: " + (notes + out)[-160:]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bench", default="bin/sliceproof", help="the build that offers the load")
    parser.add_argument("--program", help="another build, whose nodes are run")
    parser.add_argument("--clusters", type=pathlib.Path, required=True, help="where the clusters' folders are kept")
    parser.add_argument("--limit", type=float, default=600, help="the seconds that each run may take")
    parser.add_argument("runs", nargs="+")
    args = parser.parse_args()
    args.clusters.mkdir(parents=True, exist_ok=True)
    for run in args.runs:
        name, folder, *flags = run.split()
        if args.program:
            flags += ["--program", args.program]
        began, held = time.monotonic(), withheld()
        line = bench([args.bench, "--json", "bench", "--dir", str(args.clusters / folder), *flags], args.limit)
        print(name, f"took={time.monotonic() - began:.0f} held={withheld() - held:.0f}", line, flush=True)


if __name__ == "__main__":
    main()
