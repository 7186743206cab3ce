#!/usr/bin/env python3
"""Scenes in which a node, a disk or a command is left behind. Each exits 1 if a promise was broken.

Usage, in the checkout's root after `make build servers`, as root:   left-behind.py SCENE [external]

  switch     `model activate` hangs at a gateway that is cut off, and is interrupted. Two later switches succeed, and the cut heals
  revoked    a gateway and a store are cut off, and a token is revoked
  old-disk   a gateway starts from a disk from before a revocation, and is cut off with a store that never had it
  old-store  as in revoked, and a store that took the revocation then returns on their side with an old disk. Not with `external`
  go-on      a gateway and a store are cut off, and the rest go on without a result. Its ID is asked for at both gateways
  snapshots  all the storage is put back to a copy of its disks. The gateways run on, and then every node restarts
  minority   each minority is killed, paused and cut off in turn, and every client reads its results
"""
import asyncio
import itertools
import json
import os
import shutil
import signal
import subprocess
import sys
from collections.abc import Callable, Iterator
from typing import Any

from machines import Storage
from rig import BINARY, PYTHON, Clients, Cluster, cli, enter, now, say, tensor

Heal = Callable[[], Any]

SCENE, EXTERNAL, TENANT = sys.argv[1], "external" in sys.argv, "insurer-01"
scratch = enter()
cluster = Cluster(scratch, {"store": [[0, 1]], "gateway": [[1, 2]], "prover": [[3], [4]], "clients": [5]}, 0 if EXTERNAL else 3, net=True)
VERSION = cluster.publish(1)
cluster.activate(VERSION)
clients = Clients(cluster)
stores, gateways, storage, check = cluster.named("store"), cluster.named("gateway"), cluster.storage, clients.check
ASIDE = ["gateway-2", *stores[2:]]


def command(*args: str) -> subprocess.CompletedProcess[str]:
    done = cli(*args, "--dir", cluster.dir, check=False)
    cluster.note(*args[:2], "exits", done.returncode, (done.stdout + done.stderr).strip()[-400:].replace("\n", " "))
    return done


def isolate(names: list[str]) -> Heal:
    """Cuts nodes off from the other nodes, and not from the clients."""
    return cluster.cut(names, [name for name in cluster.address if name not in names])


def hide(names: list[str]) -> Heal:
    return cluster.cut(names, ["operator"], one_way=True)


def snapshot(*names: str) -> None:
    for name in names:
        cluster.pause(name)
    for name in names:
        subprocess.run(["cp", "-a", "--sparse=always", cluster.nodes[name]["data"], scratch / name], check=True)
    for name in names:
        cluster.resume(name)


def put_back(name: str) -> None:
    """Gives a node that is down its snapshot, or an empty disk if it has none."""
    shutil.rmtree(cluster.nodes[name]["data"])
    if (scratch / name).exists():
        subprocess.run(["cp", "-a", "--sparse=always", scratch / name, cluster.nodes[name]["data"]], check=True)


def restart(*names: str, old: bool = False) -> None:
    for name in names:
        cluster.kill(name)
    for name in names:
        if old:
            put_back(name)
        cluster.start(name)


def snapshot_storage() -> Heal:
    """Copies the stores, or the database and the names of the bucket's objects. The function that it returns puts all of them back."""
    if not EXTERNAL:
        snapshot(*stores)
        return lambda: restart(*stores, old=True)
    root = next(name for name in storage.objects("") if name != "ready")

    def objects() -> set[str]:
        return {name for folder in storage.objects(root) if folder.endswith(("/changes", "/heads", "/segments")) for name in storage.objects(folder)}
    storage.copy(scratch / "memory/old")
    kept = objects()

    def go_back() -> None:
        for name in objects() - kept:
            storage.filer("DELETE", name)
        storage.put_back(scratch / "memory/old")
    return go_back


def recovers() -> None:
    check(40, cluster.until(lambda s: s["ready"] and s["redundant"]), "the cluster does not recover")


async def score(id: str) -> dict[str, Any]:
    """Has gateway-1 decide a new claim."""
    claim = clients.claim()
    await clients.insist(lambda: clients.put(TENANT, id, claim, gateway="gateway-1"), again=(0, 429, 503))
    return await clients.follow(TENANT, id, gateway="gateway-1")


async def switch() -> None:
    second = cluster.publish(2)
    for seconds in 0.5, 1, 1, 3:
        recovers()
        show, heal = hide(["gateway-2"]), cluster.cut(["gateway-1"], stores or Storage.NAMES)
        interrupted = ["timeout", "-s", "INT", str(seconds), BINARY, "model", "activate", "fraud", second, "--dir", cluster.dir]
        await asyncio.to_thread(subprocess.run, interrupted, capture_output=True)
        show()
        show = hide(["gateway-1"])
        cluster.activate(second)
        cluster.activate(VERSION)
        heal()
        show()
        await asyncio.sleep(8)
        check(10, (await score(clients.new_id()))["version"] == VERSION, "an abandoned switch has undone an acknowledged one")


async def revoked() -> None:
    await score("x")
    recovers()
    token = cluster.tokens[TENANT]

    async def refused(*pauses: float) -> None:
        for pause in pauses:
            await asyncio.sleep(pause)
            c, _, _ = await clients.call("GET", "/v1/requests/x/receipt", TENANT, gateway="gateway-2", token=token)
            say("the revoked token gets", c["status"], f"in {c['to'] - c['from']:.1f} s")
            check(49, c["status"] in (0, 401, 503), "a revoked token reads a receipt:", c)

    check(8, (await clients.call("GET", "/v1/requests/x/receipt", TENANT, gateway="gateway-2"))[0]["status"] == 200)  # so it is in memory
    old = {"revoked": [], "old-disk": ["gateway-2"], "old-store": ["store-2"]}[SCENE]
    snapshot(*old)
    first = stores[2:] if SCENE == "old-disk" else ASIDE
    heal, show = isolate(first), hide(stores[2:])
    done = command("tenant", "revoke", TENANT)
    check(83, done.returncode == 0 if EXTERNAL else done.returncode == 3 and "store-3" in done.stderr, "with a store cut off:", done)
    await refused(0)
    heal_next = isolate(sorted({*ASIDE, *old}))
    heal()
    restart(*old, old=True)
    if SCENE == "old-store":  # these two are a majority that knows nothing of it, which is why the command has not exited 0
        heal_next()
        show()
        recovers()
        show = hide([])
        check(83, command("tenant", "revoke", TENANT).returncode == 0, "a revocation that was run again is not final")
        heal_next = isolate([*ASIDE, *old])
        restart(*old, "gateway-2", old=True)
    await refused(0, 3, 10)
    heal_next()
    show()
    recovers()
    check(83, command("tenant", "revoke", TENANT).returncode == 0, "a revocation that was run again is not final")
    await refused(0)


async def go_on() -> None:
    recovers()
    if EXTERNAL:
        go_back = snapshot_storage()
    else:
        cluster.kill("store-2")
    before = await score("x")
    check(7, (await clients.follow(TENANT, "x", gateway="gateway-2"))["sha"] == before["sha"])
    show, heal = hide(ASIDE), isolate(ASIDE)
    if EXTERNAL:
        go_back()
    else:
        restart("store-1", old=True)
        cluster.start("store-2")
        await asyncio.sleep(2)
    check(40, command("store", "go-on", "--accept-loss", *(["--without", "store-3"] if stores else [])).returncode == 0, "go-on fails")
    show()
    after, aside = await score("x"), await clients.get(TENANT, "x", gateway="gateway-2")
    check(47, after["sha"] != before["sha"], "the scene has undone nothing")
    check(6, aside["status"] != 200 or aside["sha"] == after["sha"], "one ID has two outcomes")
    heal()
    check(7, (await clients.follow(TENANT, "x", gateway="gateway-2"))["sha"] == after["sha"], "the gateway does not follow")


async def snapshots() -> None:
    for gateways_restart in False, True:
        await score(clients.new_id())
        recovers()
        go_back, id = snapshot_storage(), clients.new_id()
        await score(id)
        await asyncio.sleep(1)
        for name in gateways * gateways_restart:
            cluster.kill(name)
        go_back()
        for name in gateways * gateways_restart:
            cluster.start(name)
        claim = clients.claim()
        for stage in "at once", "after a restart of every node, with empty gateways":
            for name in gateways:
                second = await clients.insist(lambda id=id, claim=claim, name=name: clients.put(TENANT, id, claim, gateway=name), 8, (0, 429, 503))
                check(6, second["status"] not in (200, 202), stage, "one ID is accepted twice:", second)
            check(84, cluster.until(lambda s: not s["ready"] and "store go-on" in json.dumps(s), 30), stage, "status does not say why")
            if stage == "at once":
                command("status")
                restart(*stores, *cluster.named("prover"))
                restart(*gateways, old=True)
        check(84, command("store", "go-on", "--accept-loss").returncode == 0, "go-on fails")
        recovers()
        check(40, (await score(id))["status"] == 200, "nothing is decided after the go-on")
        for name in stores:
            shutil.rmtree(scratch / name)


PYTHON_CLIENT = """
import sys, numpy, sliceproof
client = sliceproof.Client.from_cluster(sys.argv[1], tenant=sys.argv[2], model="fraud", commitments=[sys.argv[3]])
print(client.score({"claim": numpy.eye(8, dtype="float32")}, ids=[f"python-{i}" for i in range(8)])["score"].tolist())
"""


async def read_by_every_client(turn: int) -> list[Any]:
    """Sends the same claims each time. `submit` is the Go client, which verifies each receipt and its place in the log."""
    rows, file = [tuple(float(i == j) for j in range(8)) for i in range(8)], scratch / "claims.jsonl"
    file.write_text("".join(json.dumps({"id": f"line-{i}", "inputs": tensor([row])}) + "\n" for i, row in enumerate(rows)))
    out = scratch / f"receipts-{turn}"
    submit = [BINARY, "submit", file, "--name", "fraud", "--model", VERSION, "--out", out, "--dir", cluster.dir, "--tenant", TENANT]
    environment = os.environ | {"PYTHONPATH": "python/src", "SLICEPROOF_BIN": BINARY, "PYTHONDONTWRITEBYTECODE": "1"}
    submitted, scored = await asyncio.gather(*(
        asyncio.to_thread(subprocess.run, ["timeout", "-s", "KILL", "60", *argv], capture_output=True, env=environment)
        for argv in (submit, [PYTHON, "-c", PYTHON_CLIENT, cluster.dir, TENANT, VERSION])))
    check(8, submitted.returncode == scored.returncode == 0, submitted.stderr[-300:], scored.stderr[-300:])
    answers = [submitted.returncode or (out / "results.jsonl").read_bytes(), scored.stdout]
    turns = itertools.cycle(gateways)  # a plain client must move on by itself
    for ask in (lambda: clients.call("GET", "/v1/requests/line-0/receipt", TENANT, gateway=next(turns), seconds=3),
                lambda: clients.infer(TENANT, "rows", rows, "00", gateway=next(turns), seconds=3)):
        c = (await clients.insist(ask, 30, (0, 429, 503)))[0]
        check(8, c["status"] == 200, c)
        answers.append(c["sha"])
    return answers


def minorities() -> Iterator[str]:
    """Yields while each fault lasts. The rig has two database servers, so one is lost only together with its failover."""
    def others(names: list[str]) -> list[str]:
        return [name for name in cluster.address if name not in names]
    for names in [["gateway-1", *stores[:1]], *([name] for name in stores[1:])]:
        cuts: dict[str, Callable[[], Heal]] = {
            "cut off": lambda names=names: isolate(names),
            "unheard": lambda names=names: cluster.cut(names, others(names), one_way=True),
            "deaf": lambda names=names: cluster.cut(others(names), names, one_way=True),
        }
        for how, cut in cuts.items():
            heal = cut()
            yield f"{how}: {names}"
            heal()
        for name in names:
            cluster.pause(name)
        yield f"paused: {names}"
        for name in names:
            cluster.kill(name)
        restart("gateway-2")
        yield f"killed, and the other gateway has restarted: {names}"
        for name in names:
            cluster.start(name)
        recovers()  # or the next fault would be a second one
    if EXTERNAL:
        storage.send(storage.primary, signal.SIGSTOP)
        storage.promote()
        storage.clone()
        yield "the primary has been replaced"


async def minority() -> None:
    want = await read_by_every_client(0)
    for turn, fault in enumerate(minorities(), 1):
        await asyncio.sleep(1.5)  # so that no earlier lease is left
        ready, _, _ = await clients.insist(lambda: clients.call("GET", "/v2/health/ready", TENANT, gateway="gateway-2", seconds=1), 30)
        check(42, ready["status"] == 200, "no answer within a second says ready, with", fault)
        began = now()
        check(8, await read_by_every_client(turn) == want, "the results differ, or can't be read, with", fault)
        say(f"{fault}; every client has read in {now() - began:.1f} s")
    recovers()


async def main() -> bool:
    scenes = {"switch": switch, "go-on": go_on, "snapshots": snapshots, "minority": minority} | dict.fromkeys(["revoked", "old-disk", "old-store"], revoked)
    await scenes[SCENE]()
    return clients.verdict()


sys.exit(not asyncio.run(main()))
