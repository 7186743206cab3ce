#!/usr/bin/env python3
"""Every copy of some segments is lost, and `store give-up` is run under load and under the faults of overlap.py. It exits 1 if a promise was broken.

Usage, in the checkout's root after `make build servers`, as root:   losses.py [--seed 1] [--seconds 90] [--external]

The segments have results, jobs' lines and filed jobs. Only their outcomes may be lost, and no ID or job's name may come free unless the command
says so. At last a cluster of stores is restored from a backup, and all is read again.
"""
import argparse
import asyncio
import concurrent.futures
import io
import json
import subprocess
import sys
import threading
from pathlib import Path

from expiry import cbor
from jobs import Job, Jobs
from lanes import Lanes
from rig import BINARY, Clients, Cluster, cli, enter, now, say

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
for flag, default in {"seed": 1, "seconds": 90}.items():
    parser.add_argument("--" + flag, type=int, default=default)
parser.add_argument("--external", action="store_true")
args, scratch, thread = parser.parse_args(), enter(), asyncio.to_thread
cluster = Cluster(scratch, {"store": [[0, 1]], "gateway": [[1, 2]], "prover": [[2, 3], [3, 4]], "clients": [5]}, 0 if args.external else 3, 3, net=True)
cluster.activate(cluster.publish(1))
clients, over, stores, backup = Clients(cluster, args.seed), threading.Event(), cluster.named("store"), scratch / "memory/backup"
check, rng, early_jobs, jobs = clients.check, clients.rng, Jobs(clients), Jobs(clients)
AUDITOR = json.loads(cli("token", "add", "regulator", "--role", "auditor", "--dir", cluster.dir, "--json").stdout)["token"]
UNKNOWN = (0, 429, 503)
early: dict[tuple[str, str], tuple[str, int]] = {}  # each receipt's hash and segment, by tenant and path
lost: set[int] = set()
freed: set[int] = set()


async def read(path: str, tenant: str = "") -> tuple[dict[str, object], bytes]:
    c, _, data = await clients.insist(lambda: clients.call("GET", path, tenant, token=None if tenant else AUDITOR), again=UNKNOWN)
    return c, data


async def note_result(tenant: str, path: str) -> None:
    index = (await read(path + "/inclusion", tenant))[1].partition(b"\nindex ")[2].split()[0]
    early[tenant, path] = str((await read(path + "/receipt", tenant))[0]["sha"]), int(index) + 1


async def early_request() -> None:
    tenant, id, _ = await clients.score()
    del clients.said[tenant, id]  # which the judge would hold to its outcome
    await note_result(tenant, f"/v1/requests/{id}")


async def early_job() -> None:
    job, file = early_jobs.new(), early_jobs.file(rng.choice([1, 3]))
    await clients.insist(lambda: early_jobs.put(job, file), again=UNKNOWN)
    await early_jobs.follow(job)
    for id, _ in file:
        await note_result(job.tenant, f"/v1/jobs/{job.name}/requests/{id}")


async def headers() -> dict[int, dict[str, bytes]]:
    size = int((await read("/v1/checkpoint"))[1].split(b"\n")[1])
    return {n: cbor(io.BytesIO(cbor(io.BytesIO((await read(f"/v1/segments/{n}"))[1]))["Segment"][1:])) for n in range(1, size + 1)}


async def lose_segments() -> None:
    """The first segment after the results that has no seal is a filing."""
    first, end = min(segment for _, segment in early.values()), now() + 60
    while not (filings := [n for n, h in (await headers()).items() if n > first and not any(h.get("Seal", b""))]) and now() < end:
        await asyncio.sleep(1)
    lost.update(rng.sample(sorted({segment for _, segment in early.values()}), 4), filings[:1])
    cluster.note("segments", sorted(lost), "are lost, and", filings[0], "is a filing")
    for (tenant, path), (_, segment) in early.items():
        if segment in lost:  # an audit rightly fails if it is shown the acceptance of a lost outcome
            clients.acceptances.pop((tenant, path.split("/")[3] + "/" * ("/jobs/" in path)), None)
    known = await headers()
    for number in lost:
        if cluster.storage:
            root = next(name for name in cluster.storage.objects("") if name != "ready")
            cluster.storage.filer("DELETE", f"{root}/bodies/{known[number]['Body'].hex()}")
        for file in [file for name in stores for file in Path(cluster.nodes[name]["data"]).glob(f"archive/*/*/{number:09}.seg")]:
            file.unlink()


async def probe(given_up: bool = False) -> None:
    await probe_result(rng.choice(list(early)), given_up)


async def probe_result(result: tuple[str, str], given_up: bool = True) -> None:
    (tenant, path), (sha, segment) = result, early[result]
    c = (await clients.insist(lambda: clients.call("GET", path + "/receipt", tenant), 60 * given_up, UNKNOWN))[0]
    excused = (410,) * (segment in lost) + (404,) * (segment in freed) + UNKNOWN * (not given_up)
    check(8, c["sha"] == sha or c["status"] in excused, "a receipt of segment", segment, "is answered", c)
    if segment not in freed:
        name = path.split("/")[3]
        rival = await (early_jobs.put(Job(tenant, name), early_jobs.file(2)) if "/jobs/" in path else clients.put(tenant, name, clients.claim()))
        clients.said.pop((tenant, name), None)
        check(18, rival["status"] in (409, 410, *UNKNOWN), "an ID of segment", segment, "is not spent:", rival["call"], rival["status"])


def give_up() -> None:
    """Most runs are killed early."""
    end = now() + args.seconds + 180
    while now() < end:
        argv = ["timeout", "-s", "KILL", f"{rng.choice([rng.uniform(0.1, 1)] * 3 + [200]):.2f}", BINARY, "store", "give-up", "--accept-loss", "--dir", cluster.dir, "--json"]
        done = subprocess.run(argv, capture_output=True, text=True, check=False)
        cluster.note("store give-up ends with", done.returncode, done.stdout[:200].strip())
        if not done.returncode:
            freed.update(n for loss in json.loads(done.stdout)["segments"] if loss["frees_ids"] for n in range(loss["first"], loss["last"] + 1))
            return
        check(40, done.returncode in (3, -9), done)
    check(40, False, "the losses can't be given up")


async def read_everything() -> None:
    check(40, await thread(cluster.until, lambda s: s["ready"] and s["redundant"], 180), "the cluster does not recover:", cluster.status())
    await clients.each(list(early), probe_result)
    await clients.read_all()
    await clients.each(jobs.jobs, jobs.follow, 8)
    clients.audit()
    report = json.loads(cli("audit", "--dir", cluster.dir, "--model", *cluster.versions, "--json", check=False).stdout)
    check(57, lost == {n for loss in report.get("losses", []) for n in range(loss["first"], loss["last"] + 1)}, "the audit's losses are", report.get("losses"))
    check(46, not (checked := cli("fsck", "--dir", cluster.dir, *cluster.stores_flag(), check=False)).returncode, checked.stdout[-600:], checked.stderr[-300:])


def restore() -> None:
    if check(47, not (done := cli("backup", "--out", backup, "--dir", cluster.dir, check=False)).returncode, done) and stores:
        cluster.note("the backup is restored")
        for name in cluster.nodes:
            cluster.kill(name)
        check(67, not (done := cli("restore", backup, "--accept-loss", "--dir", cluster.dir, *cluster.stores_flag(), check=False)).returncode, done)
        for name in cluster.nodes:
            cluster.start(name)


async def operate() -> None:
    await asyncio.sleep(args.seconds / 5)
    await thread(give_up)


async def main() -> bool:
    asyncio.ensure_future(clients.watch_stalls())
    asyncio.get_running_loop().set_default_executor(concurrent.futures.ThreadPoolExecutor(32))
    await asyncio.gather(clients.offer(3, 15, early_request), clients.each(range(40), lambda _: early_job(), 6))
    await clients.settle()
    await lose_segments()
    faults = asyncio.gather(Lanes(clients, args.seed, over, 0.4).play(), operate())
    await asyncio.gather(clients.offer(8, args.seconds, clients.score), clients.offer(0.4, args.seconds, jobs.story), clients.offer(5, args.seconds, probe))
    over.set()
    await faults
    await clients.settle()
    await read_everything()
    await thread(restore)
    await read_everything()
    await clients.verify_receipts(30)
    clients.judge()
    jobs.judge()
    held: bool = clients.verdict()
    say(f"{len(cluster.faults)} faults, {clients.timeliness()['accepted']} accepted, {jobs.summary()}; IDs were freed in {sorted(freed)}")
    return held


sys.exit(not asyncio.run(main()))
