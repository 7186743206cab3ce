#!/usr/bin/env python3
"""Six stores lose one zone after another, and the other four fail meanwhile. It exits 1 if a promise was broken.

Usage, in the checkout's root after `make build checked`, as root:   zones.py [--seed 1] [--rounds 6] [--clocks bin/checked/sliceproof]

Each round first pauses two stores, so that the last commits are on the zone that is then lost, on a store that crashes at that instant, and on only one other.
The four then lose their power, their disks or their room in turn, and work must go on after each. The round ends in one of three ways: the zone returns;
it is destroyed, and its stores are replaced; or two more stores lose their power together, and the operator goes on without the zone.
"""
import argparse
import asyncio
import concurrent.futures
import math
import os
import random
import shutil
import subprocess
import sys
import time

from jobs import Jobs
from rig import BINARY, Clients, Cluster, cli, enter, now, say

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
for flag, default in {"seed": 1, "rounds": 6, "rate": 8}.items():
    parser.add_argument("--" + flag, type=int, default=default)
parser.add_argument("--clocks", help="the binary of `go run ./test/checker build`, which adds wrong clocks")
args, scratch, thread = parser.parse_args(), enter(), asyncio.to_thread
cluster = Cluster(scratch, {"store": [[0, 1]], "gateway": [[1, 2]], "prover": [[3], [4]], "clients": [5]}, 6, 3, net=True, disks=True,
                  flags=["--zones", "a,b,c"], binary=os.path.abspath(args.clocks or BINARY))
cluster.activate(cluster.publish(1))
clients, rng, stores = Clients(cluster, args.seed), random.Random(args.seed), cluster.named("store")
jobs, check = Jobs(clients), clients.check
old_disks: dict[str, list[str]] = {name: [] for name in stores}
waits: list[float] = []


def crash(name: str) -> None:
    """The store stays down, with its own disk, an old one or an empty one."""
    data, disk = cluster.nodes[name]["data"], rng.choice(["its own", "an empty"] + ["an old"] * 2 * bool(old_disks[name]))
    cluster.note(name, "loses its power, and will have", disk, "disk")
    cluster.lose_power(name)
    old = rng.choice(old_disks[name] or [""])
    if len(old_disks[name]) < 2 and os.path.isdir(data):
        old_disks[name].append(f"{scratch}/memory/{name}.{len(old_disks[name])}")
        subprocess.run(["cp", "-a", "--sparse=always", data, old_disks[name][-1]], check=True)
    if disk != "its own":
        shutil.rmtree(data, ignore_errors=True)
    if disk == "an old":
        subprocess.run(["cp", "-a", old, data], check=True)
    cluster.disks[name].sync()


def restart(name: str) -> None:
    """The store may crash again in the midst of its recovery."""
    time.sleep(rng.choice([0, 1, 5]))
    if args.clocks:
        cluster.set_clock(name, rng.choice([0, 0, -400, 400]))
    cluster.start(name)
    if rng.random() < 0.4:
        time.sleep(rng.uniform(0.5, 5))
        crash(name)
        restart(name)


def fill(name: str) -> None:
    cluster.note("the disk of", name, "fills up")
    cluster.disks[name].fill(rng.choice([0, 1 << 20]))
    time.sleep(rng.choice([2, 8]))
    cluster.disks[name].free()
    if cluster.processes[name].poll() is not None:  # as a store with no byte left may
        cluster.start(name)


async def goes_on(promise: int, *without: str) -> None:
    """Returns once a new request has its result, and the status says that another store may restart."""
    key, claim, began = (clients.tenants[0], clients.new_id()), clients.claim(), now()
    await clients.insist(lambda: clients.put(*key, claim, seconds=3), 90, (0, 429, 503))
    waits.append(now() - began)
    done = (await clients.follow(*key, 90)).get("state") == "done"
    status = await thread(cli, "status", "--dir", cluster.dir, "--wait", "90s", *(word for name in without for word in ("--without", name)), check=False)
    if not check(promise, done and not status.returncode, "work does not go on after", cluster.faults[-3:], cli("status", "--dir", cluster.dir, check=False).stdout):
        clients.verdict()
        os._exit(1)
    if args.clocks:
        for name in stores:
            cluster.set_clock(name, 0)


def command(*words: str) -> None:
    end = now() + 120
    while (done := cli(*words, "--dir", cluster.dir, check=False)).returncode == 3 and now() < end:
        time.sleep(1)
    cluster.note(*words, "exits with", done.returncode)
    check(40, not done.returncode, *words, done.stderr)


async def play(zone: int, ending: str) -> None:
    away = stores[zone::3]
    left = rng.sample([name for name in stores if name not in away], 4)
    for name in left[2:]:
        cluster.pause(name)
    await asyncio.sleep(rng.uniform(1, 4))
    cluster.note("the zone of", *away, "is lost, while", *left[2:], "lag")
    heal = cluster.cut([*away, f"gateway-{zone + 1}"], left + cluster.named("gateway") + cluster.named("prover"))
    await thread(crash, left[0])
    for name in left[2:]:
        cluster.resume(name)
    await thread(restart, left[0])
    await goes_on(126, *away)
    for name in left[1:3]:
        if rng.random() < 0.3:
            await thread(fill, name)
            await goes_on(126, *away)
        await thread(crash, name)
        await thread(restart, name)
        await goes_on(126, *away)
    if ending == "replace":
        for name in away:
            cluster.kill(name)
            shutil.rmtree(cluster.nodes[name]["data"])
        for name in away:
            await thread(command, "store", "replace", name, "--host", cluster.address[name])
        cluster.read_layout()
        for name in away:
            old_disks[name].clear()
            cluster.start(name)
    elif ending == "go-on":
        cluster.note(*left[:2], "lose their power together")
        await thread(cluster.lose_power, *left[:2])
        for name in left[:2]:
            cluster.start(name)
        await asyncio.sleep(5)
        for name in away:  # since the command itself could reach them
            cluster.pause(name)
        await thread(command, "store", "go-on", "--without", ",".join(away), "--accept-loss")
        await goes_on(40, *away)
        for name in away:
            cluster.resume(name)
    cluster.note("the zone returns")
    heal()
    await goes_on(40)
    check(40, await thread(cluster.until, lambda s: s["redundant"]), "no redundancy:", cluster.status())


async def main() -> bool:
    asyncio.ensure_future(clients.watch_stalls())
    asyncio.get_running_loop().set_default_executor(concurrent.futures.ThreadPoolExecutor(8))
    load = asyncio.gather(clients.offer(args.rate, math.inf, clients.score), clients.offer(0.1, math.inf, jobs.story))
    for number in range(args.rounds):
        await play(rng.randrange(3), ["return", "replace", "go-on"][number % 3])
    load.cancel()
    await asyncio.gather(load, return_exceptions=True)
    await clients.settle()
    await clients.read_all()
    await jobs.read_all()
    clients.audit()
    check(46, not cli("fsck", "--dir", cluster.dir, *cluster.stores_flag(), check=False).returncode, "fsck finds damage")
    await clients.verify_receipts(30)
    clients.judge()
    jobs.judge()
    held: bool = clients.verdict()
    say(f"a request was accepted {sorted(waits)[len(waits) // 2]:.1f} s after a store's last start, and {max(waits):.1f} s at most")
    print(f"{len(cluster.faults)} faults, {clients.timeliness()['accepted']} accepted, {jobs.summary()}; broken: {sorted(clients.broken) or 'none'}")
    return held


sys.exit(not asyncio.run(main()))
