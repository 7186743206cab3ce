"""Holds the requests that have expired to the log, which keeps each outcome's tenant, version, class and time for good."""
import bisect
import collections
import io
import math
import time
from datetime import datetime
from typing import Any

from rig import Clients, now, say

LIVE = 0  # the class of every lone request here, and of no job


def cbor(data: io.BytesIO) -> Any:
    kind, n = divmod(data.read(1)[0], 32)
    n = n if n < 24 else int.from_bytes(data.read(1 << n - 24), "big")
    if kind == 4:
        return [cbor(data) for _ in range(n)]
    if kind == 5:
        return {cbor(data): cbor(data) for _ in range(n)}
    return data.read(n) if kind == 2 else data.read(n).decode() if kind == 3 else {0: n, 1: -1 - n, 7: n == 21}[kind]


async def logged_results(clients: Clients, auditor: str) -> dict[tuple[str, str], list[float]]:
    """The times of the lone requests' results, by tenant and version, in order."""
    async def read(path: str) -> bytes:
        return bytes((await clients.insist(lambda: clients.call("GET", path, "", token=auditor)))[2])

    times, ahead = collections.defaultdict(list), time.time() - now()
    for number in range(int((await read("/v1/checkpoint")).split(b"\n")[1])):
        segment = io.BytesIO(cbor(io.BytesIO(await read(f"/v1/segments/{number + 1}")))["Segment"][1:])
        header, _, listed = cbor(segment), segment.read(4), cbor(segment)
        whole, _, fraction = header["Time"].rstrip("Z").partition(".")
        at = datetime.fromisoformat(whole + "+00:00").timestamp() + float("0." + fraction) - ahead
        rows = [(tenant, *listed["Kinds"][kind]) for tenant, kind, leaves in listed["Runs"] or [] for _ in range(len(leaves) // 32)]
        for i, (tenant, _, version, service_class, failure) in enumerate(rows):
            if service_class == LIVE and not failure and i not in header.get("Overtaken", []):
                times[tenant, version.hex()].append(at)
    return times


async def check_against_log(clients: Clients, auditor: str, retention: int) -> None:
    """Holds every accepted request to two rules. It needs their 404s.

    1. It has a result of its own in the log, dated after it was sent, and a retention before it was gone.
    2. It was not gone within the retention of a call that found it pending. A segment's date may be long before its commit."""
    windows = []
    for request, calls in clients.said.items():
        if shown := [c for c in calls if "version" in c]:
            gone = min((c["to"] for c in calls if c["status"] == 404 and c["from"] > shown[0]["to"]), default=math.inf)
            ended = min((c["to"] for c in shown if c["state"] != "pending"), default=math.inf)
            pending = max((c["from"] for c in shown if c["state"] == "pending"), default=-math.inf)
            clients.check(106, gone - pending >= retention, request, "is gone", gone - pending, "s after it was pending")
            windows.append((min(ended, gone - retention), calls[0]["from"], request, shown[0]["version"]))
    results = await logged_results(clients, auditor)
    for latest, earliest, request, version in sorted(windows):  # which finds a match for all, if there is one
        times = results[request[0], version]
        i = bisect.bisect_left(times, earliest)
        if clients.check(5, i < len(times) and times[i] <= latest, request, "has no result in the log, or another of its tenant's at that time has none"):
            del times[i]
    say(sum(map(len, results.values())), "of the log's results are left over, as erased tenants' are")
