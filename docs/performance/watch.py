#!/usr/bin/env python3
"""Prints a line every five seconds on what a running cluster's scheduler is doing.

    watch.py CLUSTER_FOLDER

`sliceproof load` reports what clients see and what the nodes spend. This adds the
scheduler's side: its batches, its forecast, and its counters, which start again at
each election. It needs only Python's standard library.
"""

import json
import pathlib
import ssl
import sys
import time
import urllib.request

folder = pathlib.Path(sys.argv[1])
cluster = json.loads((folder / "cluster.json").read_text())
tls = ssl.create_default_context(cafile=folder / "ca.pem")
tls.verify_flags &= ~ssl.VERIFY_X509_STRICT


def get(url):
    request = urllib.request.Request(url, headers={"Authorization": "Bearer " + cluster["admin_token"]})
    with urllib.request.urlopen(request, timeout=3, context=tls) as response:
        return response.read().decode()


def look(gateway):
    """Returns None unless the gateway is the scheduler."""
    samples = (line.rsplit(" ", 1) for line in get(gateway["metrics"]).splitlines() if line.startswith("sliceproof_scheduler_"))
    metrics = {name.removeprefix("sliceproof_scheduler_").replace('"', ""): float(value) for name, value in samples if "_bucket" not in name}
    if "state{of=provers}" not in metrics:
        return None
    overview = json.loads(get(gateway["url"] + "/v1/admin/overview"))
    batches = [[b["id"], b["rows"], b["requests"], round(b["age_seconds"])] for b in (overview.get("scheduler") or {}).get("batches", [])]
    return {"time": round(time.time(), 1), "scheduler": gateway["name"], "batches": batches, "metrics": metrics}


while True:
    for node in cluster["nodes"]:
        try:
            if node["role"] == "gateway" and (seen := look(node)):
                print(json.dumps(seen), flush=True)
        except OSError as error:
            print(node["name"], error, file=sys.stderr)
    time.sleep(5 - time.time() % 5)
