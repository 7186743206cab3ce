#!/usr/bin/env python3
"""Upgrades a cluster of release 0.2.1 as the guide says, with the faults of overlap.py before and after. It exits 1 if a promise was broken.

Usage, in the checkout's root after `make build servers`, as root:   upgrade.py PROGRAM [--seed 1] [--seconds 60] [--external]

PROGRAM is 0.2.1's. The first stop leaves work open, so the migration must refuse, and 0.2.1 must then finish that work. The second migration is
killed until it has had time to end. Afterwards the nodes may get their disks of 0.2.1 back.
"""
import argparse
import asyncio
import concurrent.futures
import json
import os
import subprocess
import sys
import threading

import rig
from jobs import Jobs
from lanes import Lanes
from rig import Clients, Cluster, cli, enter, now, say

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
parser.add_argument("program", type=os.path.abspath)
for flag, default in {"seed": 1, "seconds": 60}.items():
    parser.add_argument("--" + flag, type=int, default=default)
parser.add_argument("--external", action="store_true")
args, scratch, thread = parser.parse_args(), enter(), asyncio.to_thread
NEW, rig.BINARY = rig.BINARY, args.program
(key := scratch / "master.key").write_text(os.urandom(32).hex())
cluster = Cluster(scratch, {"store": [[0, 1]], "gateway": [[1, 2]], "prover": [[2, 3], [3, 4]], "clients": [5]}, 0 if args.external else 3, 3,
                  net=True, binary=args.program, flags=["--master-key", key])
versions = [cluster.publish(seed) for seed in (1, 2)]
clients, over = Clients(cluster, args.seed), threading.Event()
cluster.activate(versions[0])
cluster.activate(versions[1], clients.tenants[:3])
jobs, lanes, check, stores = Jobs(clients), Lanes(clients, args.seed, over, 0.5), clients.check, cluster.named("store")
receipts: dict[tuple[str, str], str] = {}


async def receipt(request: tuple[str, str]) -> None:
    c = (await clients.insist(lambda: clients.call("GET", f"/v1/requests/{request[1]}/receipt", request[0])))[0]
    check(7, c["status"] == 200 and receipts.setdefault(request, c["sha"]) == c["sha"], "a receipt is missing, or has changed", c)


async def plain() -> None:
    if clients.said[request := (await clients.score())[:2]][-1].get("state") == "done":
        await receipt(request)


async def send_again() -> None:
    """An ID and a job's name stay spent, and keep their versions."""
    if receipts:
        request = clients.rng.choice(list(receipts))
        await clients.put(*request, clients.rng.choice([clients.said[request][0]["claim"], clients.claim()]))
    if (job := clients.rng.choice(jobs.jobs) if jobs.jobs else None) and job.lines:
        await jobs.put(job, jobs.file(2))


async def load() -> None:
    over.clear()
    faults = asyncio.ensure_future(lanes.play())
    await asyncio.gather(clients.offer(8, args.seconds, plain), clients.offer(2, args.seconds, send_again), clients.offer(48 / args.seconds, args.seconds, jobs.story))
    over.set()
    await faults
    await clients.settle()
    check(40, await thread(cluster.until, lambda s: s["ready"] and s["redundant"]), "the cluster does not recover:", cluster.status())


def migrate(*flags: str, seconds: float = 600) -> subprocess.CompletedProcess[str]:
    argv = ["timeout", "-s", "KILL", f"{seconds:.2f}", NEW, "store", "migrate", "--dir", str(cluster.dir), "--json", *flags]
    done = subprocess.run(argv, capture_output=True, text=True, check=False)
    cluster.note("store migrate", *flags, "ends with", done.returncode, *done.stderr.splitlines()[-1:])
    return done


def run_only(names: list[str], program: str) -> None:
    for name in sorted(cluster.processes, key=lambda name: name in stores):
        cluster.stop(name) if name in stores else cluster.kill(name)
    for name in names:
        cluster.nodes[name]["argv"][0] = program
        cluster.start(name)


async def stop_too_soon() -> None:
    for name in cluster.named("prover"):
        cluster.pause(name)
    request, job = (clients.tenants[0], clients.new_id()), jobs.new()
    answers = await asyncio.gather(clients.put(*request, clients.claim()), jobs.put(job, jobs.file(7)))
    await thread(run_only, stores, NEW)
    if any(c["status"] == 202 for c in answers):
        check(109, (done := await thread(migrate)).returncode == 1 and "are open" in done.stderr, "work was open, and the migration says:", done)
    await thread(run_only, list(cluster.nodes), args.program)
    await asyncio.gather(clients.follow(*request), jobs.follow(job), plain())


def upgrade() -> dict[str, str]:
    run_only(stores, NEW)
    seconds = 0.05
    while (done := migrate(seconds=seconds)).returncode in (3, -9):
        seconds *= clients.rng.uniform(1, 1.5)
    if done.returncode:
        sys.exit(f"BROKEN 109: {done}")
    rig.BINARY = NEW
    run_only(list(cluster.nodes), NEW)
    return dict(json.loads(done.stdout)["commitments"])


async def main() -> bool:
    asyncio.ensure_future(clients.watch_stalls())
    asyncio.get_running_loop().set_default_executor(concurrent.futures.ThreadPoolExecutor(32))
    await load()
    prepared, _ = await asyncio.gather(thread(migrate, "--prepare"), clients.offer(4, 10, plain))
    await clients.settle()
    await stop_too_soon()
    await clients.read_all()
    await clients.each(jobs.jobs, jobs.follow, 8)
    say("0.2.1 has", len(receipts), "results and", jobs.summary())
    successors = await thread(upgrade)
    check(109, successors == json.loads(prepared.stdout).get("commitments"), "--prepare gave other commitments:", prepared)
    jobs.upgraded = True
    cluster.versions |= {new: cluster.versions[old] for old, new in successors.items()}
    cluster.switches += [s | {"version": successors[s["version"]], "sent": now(), "acknowledged": now()} for s in cluster.switches]
    await load()
    await clients.read_all()
    await jobs.read_all()
    await clients.each(list(receipts), receipt)
    await clients.verify_receipts(60)
    clients.audit()
    check(46, not (checked := cli("fsck", "--dir", cluster.dir, *cluster.stores_flag(), check=False)).returncode, checked)
    clients.judge()
    jobs.judge()
    await jobs.verify_receipts(20)
    held: bool = clients.verdict()
    print(f"{len(cluster.faults)} faults, {clients.timeliness()['accepted']} accepted, {jobs.summary()}")
    return held


sys.exit(not asyncio.run(main()))
