#!/usr/bin/env python3
"""Everything that deletes, moves or switches, at once and under the faults of overlap.py. It exits 1 if a promise was broken.

Usage, in the checkout's root after `make build servers`, as root:   together.py [--seed 1] [--seconds 150] [--retention 60] [--jobs 0.3] [--external]

IDs and jobs' names are used, watched until they expire, and used again. Meanwhile results move to a cold bucket that often hangs, tenants are erased
as they send, canaries come and go, versions are retired and published again, the master key is replaced, a backup is updated, and an outsider audits.
Then a store loses its disk while a zone is away, and at last the cluster is restored from the backup. With --retention 0 nothing expires.
"""
import argparse
import asyncio
import collections
import concurrent.futures
import functools
import json
import math
import os
import shutil
import signal
import subprocess
import sys
import threading
from collections.abc import Awaitable, Callable

from expiry import check_against_log
from jobs import Call, Job, Jobs, spell
from lanes import Lanes
from rig import Clients, Cluster, cli, enter, now, say, tensor

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
for flag, default in {"seed": 1, "seconds": 150, "retention": 60, "rate": 10, "stores": 3}.items():
    parser.add_argument("--" + flag, type=int, default=default)
parser.add_argument("--jobs", type=float, default=0.3, help="jobs a second. Their records are filed only while 32 have ended and not expired")
parser.add_argument("--external", action="store_true")
args, scratch, thread = parser.parse_args(), enter(), asyncio.to_thread
(key := scratch / "master.key").write_text(os.urandom(32).hex())
cluster = Cluster(scratch, {"store": [[0, 1]], "gateway": [[1, 2]], "prover": [[2, 3], [3, 4]], "clients": [0, 5]}, 0 if args.external else args.stores, 3,
                  net=True, hot="1s", flags=["--master-key", key, "--zones", "a,b,c"] + ["--retention", f"{args.retention}s"] * bool(args.retention))
versions = [cluster.publish(seed) for seed in (1, 2, 3)]
cluster.activate(versions[0])
clients, over, kept = Clients(cluster, args.seed), threading.Event(), args.retention or math.inf
jobs, check, rng, stores, backup = Jobs(clients, kept), clients.check, clients.rng, cluster.named("store"), scratch / "memory/backup"
AUDITOR = json.loads(cli("token", "add", "regulator", "--role", "auditor", "--dir", cluster.dir, "--json").stdout)["token"]
AUDIT, UNKNOWN = ("audit", "--model", ",".join(versions)), (0, 429, 503)
erased: list[str] = []
unread: list[Job] = []  # whose first lines expired before their reader had the last
acts: collections.Counter[str] = collections.Counter()


async def command(promise: int, *words: object, allowed: tuple[int, ...] = (0,)) -> subprocess.CompletedProcess[str]:
    """Runs it again for as long as its effect is unknown."""
    end = now() + 300
    while (done := await thread(cli, *words, "--dir", cluster.dir, "--json", check=False)).returncode == 3 and now() < end:
        await asyncio.sleep(0.5)
    check(promise, done.returncode in allowed, *words[:3], "exits with", done.returncode, done.stderr[-400:], json.loads(done.stdout).get("problems"))
    acts[" ".join(word for word in map(str, words[:2]) if word.isalpha())] += not done.returncode
    return done


async def expires(tenant: str, paths: list[str], sent: float) -> bool:
    """Reads some paths until they answer 404, or the faults end. An outcome is younger than its request."""
    seen: dict[str, str] = {}
    while not over.is_set():
        c = (await clients.call("GET", path := rng.choice(paths), tenant))[0]
        whole = c["to"] - sent < kept  # after which a job's lines go one by one
        check(106 if args.retention else 108, c["status"] in (200, *UNKNOWN) or not whole, "gone after", c["to"] - sent, c)
        if c["status"] == 200 and (whole or "/jobs/" not in path):
            check(7, seen.setdefault(path, c["sha"]) == c["sha"], "other bytes:", c)
        if c["status"] == 404 and path == paths[0]:
            for c, _, _ in await asyncio.gather(*(clients.call("GET", path, tenant, gateway=g, seconds=3) for path in paths for g in clients.gateways)):
                check(106, c["status"] in (404, *UNKNOWN), "it is back:", c)
            return True
        await asyncio.sleep(min(max(0.3, (sent + kept - now()) / 3), rng.uniform(5, 40)))
    return False


async def lone(once: bool = False) -> None:
    """The judge gets each use that has expired under an ID of its own."""
    request = rng.choice(clients.tenants), clients.new_id()
    while True:
        claim, sent = clients.claim(), now()
        put = await clients.insist(lambda claim=claim: clients.put(*request, claim), 300, UNKNOWN)
        check(106, put["status"] in (200, 202), "an ID is not free:", put)
        await clients.follow(*request)
        if once or not await expires(request[0], [f"/v1/requests/{request[1]}{tail}" for tail in ("", "/receipt?proof=omit", "/proof")], sent):
            return
        clients.said[request[0], clients.new_id(request[1] + "#")] = clients.said.pop(request)
        acts["ID expired"] += 1
        if rng.random() < 0.5:
            return


async def job() -> None:
    use, more = jobs.new(), True
    while more:
        file, sent = jobs.file(rng.choice([1, 7, 60, 600])), now()
        put = await clients.insist(lambda use=use, file=file: jobs.put(use, file), 300, UNKNOWN)
        check(106, put["status"] in (200, 202), "a job's name is not free:", put["error"])
        await jobs.follow(use)
        if now() - sent >= kept and not (use.shown()[-1]["status"] == 200 and len(use.lines) == len(file) == use.reads[-1]["end"]):
            unread.append(use)
        paths = [f"/v1/jobs/{use.name}{tail}" for tail in ("", "/results", "/requests/l0", "/requests/l0/receipt?proof=omit")]
        if use.lines and (line := await clients.call("GET", paths[2], use.tenant))[0]["status"] == 200 and len(use.lines) == len(file):
            check(106, line[2].strip() in use.lines.values(), "a line is of the name's last use:", line)
        if more := await expires(use.tenant, paths, sent):
            jobs.jobs.append(use := Job(use.tenant, use.name))
            acts["job expired"] += 1


async def erase() -> None:
    if (added := await command(85, "tenant", "add", tenant := clients.new_id("t"))).returncode:
        return  # which has been noted as a broken promise, with the command's reason
    cluster.tokens[tenant] = json.loads(added.stdout)["token"]
    await asyncio.gather(clients.score(tenant), jobs.put(Job(tenant, "first"), jobs.file(60)))
    body = {"model": "fraud", "inputs": tensor([clients.claim()[0]])}
    sending = clients.offer(5, 4, lambda: clients.call("PUT", f"/v1/requests/{clients.new_id()}", tenant, body, token=cluster.tokens[tenant]))
    last_job = clients.call("PUT", "/v1/jobs/last?model=fraud", tenant, spell(jobs.file(600)), token=cluster.tokens[tenant])
    await asyncio.gather(sending, last_job, command(104, "tenant", "erase", tenant, "--accept-loss"))
    erased.append(tenant)


async def switch() -> None:
    for _ in range(rng.randint(1, 4)):
        await thread(cluster.activate, rng.choice(versions), rng.sample(clients.tenants, 3))
        await asyncio.sleep(rng.expovariate(1 / 3))
    active, retired = rng.sample(versions, 2)
    await thread(cluster.activate, active)
    while (await command(114, "model", "retire", "fraud", retired, allowed=(0, 1))).returncode and not over.is_set():
        await asyncio.sleep(0.3)
    await asyncio.sleep(rng.choice([0, 3, 10]))
    await command(114, "model", "publish", cluster.versions[retired], "--name", "fraud", "--slices", 2)


async def replace_key() -> None:
    await command(107, "keys", "replace", "master-key")


async def back_up() -> None:
    await command(47, "backup", "--out", backup)
    checked = await thread(cli, "fsck", backup, check=False)
    check(67, not checked.returncode, checked.stdout[-500:], checked.stderr[-300:])


async def audit_from_outside() -> None:
    flags = "--gateway", ",".join(cluster.urls.values()), "--ca", cluster.described["ca"], "--log-key", cluster.described["log_key"]
    done = await thread(cli, *AUDIT, *flags, "--json", check=False, env={"SLICEPROOF_TOKEN": AUDITOR})
    check(115, done.returncode in (0, 3), "a false alarm:", json.loads(done.stdout).get("problems"), done.stderr[-300:])
    acts["audit --gateway"] += not done.returncode


async def hang_bucket() -> None:
    if cluster.cold:
        cluster.note("pause the cold bucket for", seconds := rng.choice([1, 5, 15]), "s")
        cluster.cold.send("bucket", signal.SIGSTOP)
        await asyncio.sleep(seconds)
        cluster.cold.send("bucket", signal.SIGCONT)


async def repeat(act: Callable[[], Awaitable[None]], pause: float) -> None:
    while not await thread(over.wait, rng.uniform(0, 2 * pause)):
        await act()


async def recover() -> None:
    check(40, await thread(cluster.until, lambda s: s["ready"] and s["redundant"], 180), "the cluster does not recover:", cluster.status())


async def restart_beside_a_lost_zone() -> None:
    zone = [name for name, node in cluster.nodes.items() if node["zone"] == "c"]
    cluster.note("zone c is killed")
    for name in zone:
        cluster.kill(name)
    await asyncio.gather(asyncio.sleep(10), lone(once=True))  # in which three stores make their pact
    for name in stores[:2]:
        cluster.note(name, "restarts")
        cluster.kill(name)
        if name == stores[0]:
            shutil.rmtree(cluster.nodes[name]["data"])
        cluster.start(name)
        request = clients.tenants[0], clients.new_id()
        await asyncio.gather(hang_bucket(), clients.insist(functools.partial(clients.put, *request, clients.claim()), 150, UNKNOWN))
        check(117, (await clients.follow(*request, 60)).get("state") == "done", "no result after", name, "restarted:", cluster.status())
    for name in zone:
        cluster.start(name)


async def restore() -> None:
    await back_up()
    cluster.note("the backup is restored, and one store loses its copy")
    for name in cluster.nodes:
        cluster.kill(name)
    await command(67, "restore", backup, "--accept-loss", *cluster.stores_flag())
    shutil.rmtree(cluster.nodes[rng.choice(stores)]["data"])
    for name in cluster.nodes:
        cluster.start(name)


def drop_expiry(calls: list[Call]) -> None:
    """Leaves out the 404s that retention explains."""
    born = min(c["from"] for c in calls)
    calls[:] = [c for c in calls if c["status"] != 404 or c["to"] - born < kept]


async def judge() -> None:
    for tenant in erased:
        c = (await clients.insist(lambda t=tenant: clients.call("GET", "/v1/requests", t, token=cluster.tokens[t])))[0]
        check(104, c["status"] == 401, c)
    report = json.loads((await command(57, *AUDIT)).stdout)
    say("the audit counts", {name: report.get(name) for name in ("verified", "failed", "erased", "expired")})
    for table in clients.said, clients.acceptances:
        for request in [request for request in table if request[0] in erased]:
            del table[request]
    if args.retention:
        await clients.each([r for r in clients.said if "#" not in r[1]], lambda request: clients.follow(*request))
        await check_against_log(clients, AUDITOR, args.retention)
        for calls in *clients.said.values(), *(use.calls for use in jobs.jobs):
            drop_expiry(calls)
            while calls[-1]["status"] in UNKNOWN and len(calls) > 1:
                calls.pop()
    else:
        await clients.read_all()
        await jobs.read_all()
        clients.audit()
        await clients.verify_receipts(50)
    outcomes = clients.timeliness()["accepted"] + sum(use.shown()[0]["job"]["counts"]["total"] for use in jobs.jobs if use.shown())
    usage = (await clients.insist(lambda: clients.call("GET", "/v1/usage?from=2020-01-01&to=2100-01-01", "", token=cluster.described["admin_token"])))[2]
    counted = sum(row["done"] for row in json.loads(usage)["data"] if row["tenant"] not in erased)
    check(99, counted == outcomes, "usage counts", counted, "of", outcomes)
    check(104, args.retention or report.get("verified") == outcomes, "the audit can read other results than the", outcomes, "that are kept")
    for use in unread:
        jobs.jobs.remove(use)
    clients.judge()
    jobs.judge()


async def main() -> bool:
    asyncio.ensure_future(clients.watch_stalls())
    asyncio.get_running_loop().set_default_executor(concurrent.futures.ThreadPoolExecutor(40))
    pauses = {erase: 10, switch: 1, replace_key: 25, back_up: 8, audit_from_outside: 8, hang_bucket: 15}
    lanes = asyncio.gather(Lanes(clients, args.seed, over, 0.4).play(), *(repeat(*each) for each in pauses.items()))
    await asyncio.gather(clients.offer(args.rate, args.seconds, lone), clients.offer(args.jobs, args.seconds, job))
    over.set()
    await lanes
    await clients.settle()
    await recover()
    for stage in [restart_beside_a_lost_zone, restore] * bool(stores):
        await stage()
        await recover()
    await judge()
    await command(46, "fsck", *cluster.stores_flag())
    held: bool = clients.verdict()
    print(f"{len(cluster.faults)} faults, {len(cluster.switches)} switches, {len(clients.said)} requests, {jobs.summary()}, {len(unread)} expired unread; {dict(acts)}")
    return held


sys.exit(not asyncio.run(main()))
