#!/usr/bin/env python3
"""Scenes with jobs open, on a cluster with three zones and a master key. Each exits 1 if a promise was broken.

Usage, in the checkout's root after `make build servers`, as root:   open-jobs.py SCENE [external]

  calm     no fault
  classes  live requests overtake bulk jobs, and standard requests are sent again as live ones
  zones    each zone is drained, and each is cut off, while the master key is replaced; then a tenant is erased
  restore  with no prover, the stores are wiped in turn and backed up; the master key is replaced, and the backup restored
"""
import asyncio
import os
import shutil
import subprocess
import sys
import time

from jobs import Jobs
from rig import Clients, Cluster, cli, enter, now

scratch, thread = enter(), asyncio.to_thread
(key := scratch / "master.key").write_text(os.urandom(32).hex())
cluster = Cluster(scratch, {"store": [[0, 1]], "gateway": [[1, 2]], "prover": [[3], [4], [5]], "clients": [5]}, 0 if "external" in sys.argv else 3, 3, 3,
                  net=True, flags=["--zones", "a,b,c", "--master-key", key])
cluster.activate(cluster.publish(1))
clients = Clients(cluster)
jobs, check, stores = Jobs(clients), clients.check, cluster.named("store")


def command(promise: int, *args: object) -> None:
    done = cli(*args, "--dir", cluster.dir, check=False)
    cluster.note(*args[:2], "exits", done.returncode)
    check(promise, not done.returncode, done)


def recover() -> None:
    check(40, cluster.until(lambda s: s["redundant"]), "the cluster does not recover")


async def calm() -> None:
    await asyncio.gather(jobs.offer(3, 10), clients.offer(3, 10, clients.score))


async def standard_then_live() -> None:
    request, claim = (clients.rng.choice(clients.tenants), clients.new_id()), clients.claim()
    await clients.insist(lambda: clients.put(*request, claim, service="standard"), again=(0, 429, 503))
    await clients.insist(lambda: clients.put(*request, claim, service="live"))


async def classes() -> None:
    """It judges by order and not by time: the bulk work is many times that of a live batch."""
    cluster.activate(cluster.publish(2, layers=8, width=256))
    await asyncio.gather(*(standard_then_live() for _ in range(10)))
    file, heavy = jobs.file(30_000), clients.tenants[0]
    for job in jobs.new(heavy), jobs.new(heavy):
        check(100, (await clients.insist(lambda job=job: jobs.put(job, file, "bulk")))["status"] == 202, "a bulk job is refused, though it has a day")
    live = await asyncio.gather(*map(clients.score, clients.tenants))
    check(100, all(clients.said[tenant, id][-1].get("state") == "done" for tenant, id, _ in live), "bulk work shuts live requests out")
    check(100, (c := await clients.insist(lambda: jobs.call(job, "GET")))["status"] == 202, "live requests have waited for all the bulk work")
    cluster.note("the live requests are done, and the second job has", c["job"]["counts"])


async def demand_result(without: str) -> None:
    request, claim = (clients.tenants[0], clients.new_id()), clients.claim()
    gateway = next(name for name in clients.gateways if cluster.nodes[name]["zone"] != without)
    await clients.insist(lambda: clients.put(*request, claim, gateway=gateway), 90, (0, 429, 503))
    check(101, (await clients.follow(*request, 90, gateway)).get("state") == "done", "there is no result without the zone", without)


def lose_zones(loop: asyncio.AbstractEventLoop) -> None:
    for zone in "abc":
        check(101, cluster.until(lambda s: s["zone_redundant"]), "the zones are not redundant")
        names = [name for name, node in cluster.nodes.items() if node["zone"] == zone]
        cluster.note("drain", zone)
        for name in names:
            began = now()
            check(102, cluster.stop(name) == 0 and now() - began < 30, name, "does not end with 0 in 30 s")
        asyncio.run_coroutine_threadsafe(demand_result(zone), loop).result()
        for name in names:
            cluster.start(name)
        recover()
        # External storage is redundant at once, and the command rightly exits 3 if a node is still starting.
        check(101, cluster.until(lambda s: all(node["up"] for node in s["nodes"])), "the zone's nodes don't return")
        command(103, "keys", "replace", "master-key")
        cluster.note("cut off", zone)
        heal = cluster.cut(names, list(cluster.address))
        time.sleep(6)
        asyncio.run_coroutine_threadsafe(demand_result(zone), loop).result()
        heal()


async def zones() -> None:
    await asyncio.gather(thread(lose_zones, asyncio.get_running_loop()), jobs.offer(0.7, 70), clients.offer(4, 70, clients.score))
    await clients.settle()
    erased = clients.tenants.pop()
    await clients.insist(lambda: jobs.put(jobs.new(erased), jobs.file(9000), "bulk"))
    await thread(command, 104, "tenant", "erase", erased, "--accept-loss")
    jobs.jobs = [job for job in jobs.jobs if job.tenant != erased]
    for table in clients.said, clients.acceptances:  # which no audit can match any more
        for request in [request for request in table if request[0] == erased]:
            del table[request]


async def restore() -> None:
    await calm()
    for _ in range(2):
        await clients.insist(lambda: jobs.put(jobs.new(), tuple((f"secret-{id}", claim) for id, claim in jobs.file(9000)), "bulk"))
    for name in cluster.named("prover"):
        cluster.kill(name)
    await clients.insist(lambda: jobs.cancel(jobs.jobs[-1]))
    for task in list(clients.tasks):
        task.cancel()
    for name in stores:
        cluster.kill(name)
        shutil.rmtree(cluster.nodes[name]["data"])
        cluster.start(name)
        recover()
    await asyncio.sleep(32)  # for two sweeps of the pieces
    command(47, "backup", "--out", backup := scratch / "backup")
    found = await thread(subprocess.run, ["grep", "-rl", "secret-l", backup, *(cluster.nodes[name]["data"] for name in stores)], capture_output=True)
    check(103, found.returncode == 1, "IDs can be read in", found.stdout)
    command(103, "keys", "replace", "master-key")
    for name in list(cluster.processes):
        cluster.kill(name)
    command(47, "restore", backup, "--accept-loss", "--master-key", key, *cluster.stores_flag())
    for name in cluster.nodes:
        cluster.start(name)
    recover()


async def main() -> bool:
    await {"calm": calm, "classes": classes, "zones": zones, "restore": restore}[sys.argv[1]]()
    await clients.settle()
    await clients.read_all()
    await jobs.read_all()
    clients.audit()
    command(46, "fsck", *cluster.stores_flag())
    clients.judge()
    jobs.judge()
    await jobs.verify_receipts(20)
    print(jobs.summary(), clients.timeliness())
    return bool(clients.verdict())


sys.exit(not asyncio.run(main()))
