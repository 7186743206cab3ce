#!/usr/bin/env python3
"""Migrates the cluster of release 0.1.0 that test/upgrade keeps, and kills the command until it has had time to finish.
Then, under load, one store gets its disk of 0.1.0 back and the others are wiped in turn. It exits 1 if a promise was broken.

Usage, in the checkout's root after `make build`, as root and with zstd:   migration.py SEED
"""
import asyncio
import contextlib
import hashlib
import json
import os
import random
import shutil
import signal
import subprocess
import sys

from rig import BINARY, CORES, Clients, Cluster, cli, enter

seed, scratch, thread = int(sys.argv[1]), enter(), asyncio.to_thread
subprocess.run(["tar", "--zstd", "--no-same-owner", "-xf", "test/upgrade/testdata/0.1.0.tar.zst", "-C", scratch], check=True)
old = scratch / "builtin"
facts = json.loads((old / "facts.json").read_text())
(key := scratch / "master.key").write_text(os.urandom(32).hex())


class Migrated(Cluster):
    def __init__(self) -> None:
        self.begin(scratch, deadline=60)
        shutil.copytree(old / "drained/cluster", self.dir)
        cli("keys", "replace", "certificates", "--dir", self.dir, check=False)  # the old ones last a year, and no node is there to be told
        self.successors = self.migrate()
        self.place, self.inputs = {node["name"]: set(CORES) for node in json.loads((self.dir / "cluster.json").read_text())["nodes"]}, 4
        self.read_layout()
        active = self.successors[facts["Commitments"]["first.onnx"]]
        self.versions[active] = scratch / "first.onnx"
        self.switches.append({"version": active, "sent": 0, "acknowledged": 0})
        self.start_all()

    def migrate(self) -> dict[str, str]:
        rng, seconds = random.Random(seed), 0.2
        while True:
            with subprocess.Popen([BINARY, "store", "migrate", "--dir", self.dir, "--master-key", key, "--json"],
                                  stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True, start_new_session=True) as command:
                with contextlib.suppress(subprocess.TimeoutExpired):
                    report, said = command.communicate(timeout=seconds)
                    if command.returncode:
                        sys.exit(f"BROKEN 109: the migration exits {command.returncode}: {said}")
                    return dict(json.loads(report)["commitments"])
                os.killpg(command.pid, signal.SIGKILL)
                self.note(f"the migration is killed after {seconds:.1f} s:", *command.communicate()[1].splitlines()[-1:])
            seconds *= rng.uniform(1, 1.2 + seconds / 4)  # the first steps are short, and compiling is long


cluster = Migrated()
clients = Clients(cluster, seed)
check, stores, tenant = clients.check, cluster.named("store"), clients.tenants[0]


async def read_old() -> None:
    for path, digest in facts["Answers"].items():
        c, _, data = await clients.insist(lambda path=path: clients.call("GET", path, tenant))
        if c["status"] == 410:  # a problem is not stored, and has gained this one field
            data = data.replace(b'"code":"%s",' % json.loads(data)["code"].encode(), b"")
        check(81, hashlib.sha256(data).digest() == bytes(digest), "an old answer differs:", c)
    for id, body in facts["Requests"].items():
        for sent, status in (body, 200), (body.replace('"fraud"', '"alias"'), 409):
            c = (await clients.insist(lambda id=id, sent=sent: clients.call("PUT", f"/v1/requests/{id}", tenant, sent.encode())))[0]
            check(81, c["status"] == status, "an old ID is not spent:", c)


def swap_disks() -> None:
    for name in stores:
        cluster.kill(name)
        shutil.rmtree(data := cluster.nodes[name]["data"])
        if name == stores[0]:
            shutil.copytree(old / "drained/cluster" / name / "data", data)
        cluster.note(name, "gets", "its disk of 0.1.0" if name == stores[0] else "an empty disk")
        cluster.start(name)
        check(40, cluster.until(lambda s: s["redundant"]), "the cluster does not recover")


def restart(name: str) -> None:
    cluster.stop(name)
    cluster.start(name)
    check(40, cluster.until(lambda s: s["redundant"]), "the cluster does not recover")


def search_disks() -> None:
    found = subprocess.run(["grep", "-rlF", "\n".join(facts["Requests"]), *(cluster.nodes[name]["data"] for name in stores)], capture_output=True, check=False)
    check(109, not found.stdout, "old IDs can be read in", found.stdout)


async def main() -> bool:
    await thread(search_disks)
    await read_old()
    swapping = asyncio.ensure_future(thread(swap_disks))
    while not swapping.done():
        await asyncio.gather(clients.offer(4, 2, clients.score), read_old())
    await asyncio.gather(swapping, clients.settle())
    for name in stores[0], "gateway-1":  # the store deletes its old log, and the gateway forgets what it has read
        await thread(restart, name)
    await thread(search_disks)
    await read_old()
    await clients.read_all()
    await clients.verify_receipts(5)
    (acceptances := scratch / "acceptances").write_bytes((old / "acceptances").read_bytes() + b"".join(a + b"\n" for a in clients.acceptances.values()))
    audit = cli("audit", "--dir", cluster.dir, "--model", ",".join([*cluster.successors, *cluster.versions]),
                "--checkpoint", old / "checkpoint", "--acceptances", acceptances, check=False)
    check(81, not audit.returncode, audit)
    clients.judge()
    return bool(clients.verdict())


sys.exit(not asyncio.run(main()))
