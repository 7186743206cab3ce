#!/usr/bin/env python3
"""Random faults that overlap, which recorder.py never plays on the stores: it waits for redundancy after each of theirs.

Usage, in the checkout's root after `make build servers`, as root:   overlap.py [--seed 1] [--seconds 150] [--stores 3] [--external] [--jobs 0.5] [--liar]

Each store, gateway, scheduler and sealer has a lane of its own, so any number are down, paused or cut off at once, also in one direction
or from one peer. At most a minority of the stores are wiped or old at a time, and an old disk may be of any age.
Meanwhile versions are switched, by commands that are often interrupted, and tokens are issued and revoked. It exits 1 if a promise was broken.
"""
import argparse
import asyncio
import concurrent.futures
import math
import random
import shutil
import subprocess
import sys
import threading

from jobs import Jobs
from lanes import Lanes
from rig import BINARY, Clients, Cluster, cli, enter, now, say

Key = tuple[str, str]

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
for flag, default in {"seed": 1, "seconds": 150, "stores": 3, "rate": 15}.items():
    parser.add_argument("--" + flag, type=int, default=default)
parser.add_argument("--external", action="store_true")
parser.add_argument("--jobs", type=float, help="jobs a second, beside the lone requests")
parser.add_argument("--liar", action="store_true", help="add a prover that stalls, corrupts, replays and lies")
args = parser.parse_args()
scratch = enter()
cluster = Cluster(scratch, {"store": [[0, 1]], "gateway": [[1, 2]], "prover": [[3], [4]], "clients": [5]}, 0 if args.external else args.stores, 3,
                  provers=2 + args.liar, net=True, lies={"prover-3": "stall=0.05,hold=10s,corrupt=0.1,replay=0.1,lie=0.2"} if args.liar else None)
versions = [cluster.publish(1), cluster.publish(2, exact=True)]  # only the second has boundaries
cluster.activate(versions[0])
clients, over = Clients(cluster, args.seed), threading.Event()
stores, gateways, check = cluster.named("store"), cluster.named("gateway"), clients.check
jobs = Jobs(clients)
receipts: dict[Key, str] = {}


def switches() -> None:
    """An interrupted switch may take effect until the next is acknowledged."""
    rng = random.Random(args.seed)
    while not over.wait(rng.expovariate(1 / 4)):
        if rng.random() < 0.5:
            cluster.switches.append({"version": (version := rng.choice(versions)), "sent": now(), "acknowledged": math.inf})
            abandoned, limit = cluster.switches[-1], f"{rng.choice([rng.uniform(0.02, 0.3), 2]):.3f}"
            argv = ["timeout", "-s", "KILL", limit, BINARY, "model", "activate", "fraud", version, "--dir", cluster.dir]
            subprocess.run(argv, capture_output=True, check=False)
            cluster.activate(rng.choice(versions))
            abandoned["acknowledged"] = cluster.switches[-1]["acknowledged"]
        else:
            cluster.activate(rng.choice(versions))


async def tokens() -> None:
    """From the exit of `tenant add` no gateway calls the token invalid, and from that of `tenant revoke` none takes it."""
    valid: list[str] = []
    revoked: list[str] = []

    async def command(verb: str, tenant: str) -> str:
        while (done := await asyncio.to_thread(cli, "tenant", verb, tenant, "--dir", cluster.dir, check=False)).returncode == 3:
            await asyncio.sleep(0.5)
        check(83, done.returncode == 0, done)
        return done.stdout

    async def probe() -> None:
        for promise, wrong, held in (85, 401, valid), (83, 200, revoked):
            if held:
                token = clients.rng.choice(held[-3:])
                c = (await clients.call("GET", "/v1/checkpoint", "turning", token=token))[0]
                check(promise, c["status"] != wrong or token not in held, c)

    probing = asyncio.ensure_future(clients.offer(10, args.seconds, probe))
    while not over.is_set():
        valid.append((await command("add", tenant := clients.new_id("t"))).split()[0])
        await asyncio.sleep(3)
        token = valid.pop()
        await command("revoke", tenant)
        revoked.append(token)
    await probing


async def receipt(key: Key) -> None:
    c = (await clients.insist(lambda: clients.call("GET", f"/v1/requests/{key[1]}/receipt", key[0])))[0]
    check(7, c["status"] == 200 and receipts.setdefault(key, c["sha"]) == c["sha"], "a receipt is missing, or has changed", c)


async def plain() -> None:
    key = (await clients.score())[:2]
    if clients.said[key][-1].get("state") == "done":
        await receipt(key)


async def race() -> None:
    key, claims = (clients.rng.choice(clients.tenants), clients.new_id("r")), [clients.claim(), clients.claim()]
    for _ in range(3):
        await asyncio.gather(*(clients.put(*key, clients.rng.choice(claims), gateway=g, seconds=4) for g in gateways), clients.get(*key))
        await asyncio.sleep(clients.rng.expovariate(1 / 6))


async def give_the_liar_work() -> None:
    """A light load stays in the scheduler's region, so a liar in another region may have had no task in which to lie."""
    honest, end = ["prover-1", "prover-2"], now() + 60
    cluster.note("pause", *honest, "until the liar is blamed")
    for name in honest:
        cluster.pause(name)
    while not cluster.cheats() and now() < end:
        await clients.offer(args.rate, 1, plain)
    for name in honest:
        cluster.resume(name)


async def main() -> bool:
    asyncio.ensure_future(clients.watch_stalls())
    asyncio.get_running_loop().set_default_executor(concurrent.futures.ThreadPoolExecutor(32))
    lanes = asyncio.gather(Lanes(clients, args.seed, over).play(), asyncio.to_thread(switches), tokens())
    await asyncio.gather(clients.offer(args.rate, args.seconds, plain), clients.offer(args.rate / 3, args.seconds, race),
                         *([jobs.offer(args.jobs, args.seconds)] if args.jobs else []))
    over.set()
    await lanes
    if args.liar and not cluster.cheats():
        await give_the_liar_work()
    await clients.settle()
    recovered = cluster.until(lambda s: s["ready"] and s["redundant"])
    for promise in 40, 84:  # stores that have stopped stay so
        check(promise, recovered, "the cluster does not recover:", cluster.status())
    timeliness = clients.timeliness([key for key in clients.said if key[1][0] == "c"])
    await clients.read_all()
    await jobs.read_all()
    clients.audit()
    check(46, not cli("fsck", "--dir", cluster.dir, *cluster.stores_flag(), check=False).returncode, "fsck finds damage")
    for name in clients.rng.sample(stores, max(len(stores) - 1, 0) // 2) + gateways:
        cluster.kill(name)
    for name in gateways:
        shutil.rmtree(cluster.nodes[name]["data"], ignore_errors=True)
        cluster.start(name)
    await clients.read_all()
    await clients.each(list(receipts), receipt)
    await clients.verify_receipts(100)
    await jobs.read_all()
    clients.judge()
    jobs.judge()
    check(52, bool(cluster.cheats()) == args.liar, "the liar was never caught")
    await jobs.verify_receipts(30)
    held: bool = clients.verdict()
    say("plain requests:", timeliness, jobs.summary())
    print(f"{len(cluster.faults)} faults, {len(cluster.switches)} switches, {clients.timeliness()['accepted']} accepted; broken: {sorted(clients.broken) or 'none'}")
    return held


sys.exit(not asyncio.run(main()))
