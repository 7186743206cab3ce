#!/usr/bin/env python3
"""Loses the whole cluster again and again, and comes back from a locked backup as its guide says. It exits 1 if a promise was broken.

Usage, in the checkout's root after `make build servers`, as root:   disasters.py [--seed 1] [--seconds 60] [--retention 0] [--lock 3600] [--layouts 6,3+cold,same,external,4]

Each layout is three to six stores, with or without a cold tier, or `external`. `same` restores the cluster before it in place, to an earlier time.
Each cluster takes requests and jobs under the faults of overlap.py, while tenants are erased, tokens are revoked and keys are replaced. `backup --follow`
runs from a copy of the folder, and is killed now and then, as is each restore. The bucket often answers 503. A restored cluster can copy
nothing back for most of its life, so all of that meets results which are only in the backup. A --lock of 30 s has the follower renew and delete versions too.
"""
import argparse
import asyncio
import collections
import concurrent.futures
import dataclasses
import json
import math
import os
import shutil
import ssl
import subprocess
import sys
import threading
import time
from collections.abc import Awaitable, Callable
from datetime import datetime, timezone
from typing import Any

import locked
from jobs import Call, Jobs, spell
from lanes import Lanes
from machines import Bucket, Storage
from rig import BINARY, PYTHON, Clients, Cluster, cli, cores, enter, now, say, tensor

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
for flag, default in {"seed": 1, "seconds": 60, "retention": 0, "rate": 4, "lock": 3600}.items():
    parser.add_argument("--" + flag, type=int, default=default)
parser.add_argument("--layouts", default="6,3+cold,same,external,4", help="those that follow the first cluster, which has six stores")
args, scratch, thread = parser.parse_args(), enter(), asyncio.to_thread
os.environ["XDG_CONFIG_HOME"] = str(scratch / "config")
UNKNOWN, KEPT, AHEAD = (0, 429, 503), args.retention or math.inf, time.time() - now()
RETENTION = ["--retention", f"{args.retention}s"] * bool(args.retention)
master_keys: list[str] = []


def new_master_key() -> str:
    (file := scratch / f"master-{len(master_keys)}.key").write_text(os.urandom(32).hex())
    master_keys.append(str(file))
    return str(file)


cluster = Cluster(scratch, {"store": [[0, 1]], "gateway": [[1, 2]], "prover": [[2, 3], [3, 4]], "clients": [0, 5]}, 6, tenants=4, net=True,
                  flags=["--master-key", new_master_key(), *RETENTION])
all_places = dict(cluster.place)
servers = (Storage if "external" in args.layouts else Bucket)(cluster, cores(0, 1), PYTHON)
locked.create(cluster.address["bucket"])
writing, reading = locked.Front(cluster.address["bucket"]), locked.Front(cluster.address["bucket"])
cluster.activate(cluster.publish(1))
clients, over = Clients(cluster, args.seed), threading.Event()
check, rng, files = clients.check, clients.rng, Jobs(clients)
acts: collections.Counter[str] = collections.Counter()


@dataclasses.dataclass
class Use:
    """One use of an ID or of a job's name. Each time is when a client first knew it."""
    tenant: str
    path: str
    body: bytes
    rival: bytes
    outcomes: int
    sent: float = dataclasses.field(default_factory=now)
    accepted: float = math.inf
    answered: float = math.inf
    gone: float = math.inf
    answers: tuple[str, ...] = ()  # the hashes of its outcome, and of its receipt or results
    earlier: "Use | None" = None  # which has expired
    is_being_read: bool = False

    def put(self, body: bytes) -> Awaitable[Any]:
        return clients.insist(lambda: clients.call("PUT", self.path + "?model=fraud" * ("/jobs/" in self.path), self.tenant, body), 300, UNKNOWN)


@dataclasses.dataclass
class Guest:
    """A tenant that is added, and then perhaps revoked or erased."""
    name: str
    token: str
    added: float
    ending: float = math.inf  # when the command began
    ended: float = math.inf
    erased: bool = False
    uses: list[Use] = dataclasses.field(default_factory=list)


uses: dict[str, Use] = {}  # by path, the latest
guests: list[Guest] = []
dead_tokens: list[str] = []
old_disks: dict[str, list[str]] = {}  # by node. They outlast a restore in place
checkpoints: list[tuple[float, bytes, str]] = []  # with their times and the log's keys


async def command(promise: int, *words: object) -> Call:
    """Runs it again for as long as its effect is unknown."""
    end = now() + 300
    while (done := await thread(cli, *words, "--dir", cluster.dir, "--json", check=False)).returncode == 3 and now() < end:
        await asyncio.sleep(0.5)
    check(promise, not done.returncode, *words[:3], "exits with", done.returncode, done.stderr[-500:], json.loads(done.stdout).get("problems"))
    acts[" ".join(word for word in map(str, words[:2]) if word.isalpha())] += not done.returncode
    return dict(json.loads(done.stdout))


def new_use(tenant: str, path: str) -> Use:
    if "/jobs/" in path:
        lines = rng.choice([1, 7, 60, 300])
        return Use(tenant, path, spell(files.file(lines)), spell(files.file(lines)), lines)
    bodies = [json.dumps({"model": "fraud", "inputs": tensor([values]), "parameters": {"salt": salt}}).encode() for values, salt in (clients.claim(), clients.claim())]
    return Use(tenant, path, bodies[0], bodies[1], 1)


async def send(use: Use) -> None:
    uses[use.path] = use
    c = (await use.put(use.body))[0]
    if check(128, c["status"] in (200, 202), "a free ID is refused:", c):
        use.accepted = c["to"]
        await read(use)


async def read(use: Use, patience: float = 300) -> None:
    """Holds one use to all that has been seen of it."""
    answers = []
    for tail in "?wait=2", "/results?receipts=true" if "/jobs/" in use.path else "/receipt":
        c, _, data = await clients.insist(lambda tail=tail: clients.call("GET", use.path + tail, use.tenant), patience, (202, *UNKNOWN))
        may_expire = c["to"] - use.sent >= KEPT
        if c["status"] == 404 and check(127, may_expire, "is lost:", c) and not answers:
            use.gone = min(use.gone, c["to"])
        if c["status"] != 200:
            check(127, c["status"] == 404 or patience < 300, "has no outcome:", c)
            return
        check(106, c["from"] < use.gone, "has expired, and is back:", c)
        if may_expire and "/jobs/" in use.path:  # whose lines go one by one
            return
        check(14, b'"status":"failed"' not in data, "has failed:", c)
        answers.append(c["sha"])
    check(127, use.answers in ((), tuple(answers)), use.path, "has other bytes")
    use.answers, use.answered = tuple(answers), min(use.answered, now())


async def revisit() -> None:
    """Reads an old use, and tries another claim under its ID. Once the use has expired, that claim must be taken."""
    use = rng.choice(list(uses.values()) or [None])
    if use is None or use.tenant not in clients.tenants or use.answered == math.inf:
        return
    if use.is_being_read:  # or this call could spend the ID anew, and the other would take the new outcome for the old
        return
    use.is_being_read = True
    try:
        await read(use, 5)
    finally:
        use.is_being_read = False
    if use.gone < math.inf and uses[use.path] is use:
        acts["ID used again"] += 1
        await send(dataclasses.replace(new_use(use.tenant, use.path), earlier=use))
    elif not args.retention:  # under which the ID could come free during the call
        await check_spent(use)


async def check_spent(use: Use) -> None:
    c = (await use.put(use.rival))[0]
    check(127, c["status"] == 409, "an ID is not spent:", c)


async def new_work() -> None:
    await send(new_use(rng.choice(clients.tenants), rng.choices(["/v1/requests/", "/v1/jobs/"], [10, 1])[0] + clients.new_id()))


async def add_guest() -> None:
    token = (await command(85, "tenant", "add", name := clients.new_id("t")))["token"]
    cluster.tokens[name] = token
    guests.append(guest := Guest(name, token, now()))
    for path in "/v1/requests/", "/v1/jobs/":
        guest.uses.append(new_use(name, path + clients.new_id()))
        await send(guest.uses[-1])


async def end_guest(guest: Guest | None = None) -> None:
    """The oldest go first, so their results are often in an earlier cluster's backup."""
    idle = [g for g in guests[:-2] if g.ending == math.inf and len(g.uses) == 2 and all(use.answered < math.inf for use in g.uses)]
    if guest is None and idle:
        guest = idle[0]
        guest.erased, guest.ending = rng.random() < 0.6, now()
    if guest:
        await command(104, "tenant", *(["erase", "--accept-loss"] if guest.erased else ["revoke"]), guest.name)
        guest.ended = now()


async def replace_key() -> None:
    await command(107, "keys", "replace", *rng.choice([["certificates"], ["log-key"], ["master-key", "--master-key", new_master_key()]]))


async def take_checkpoint() -> None:
    c, _, data = await clients.call("GET", "/v1/checkpoint", clients.tenants[0])
    if c["status"] == 200:
        checkpoints.append((c["to"], data, json.loads((cluster.dir / "cluster.json").read_text())["log_key"]))


async def refuse() -> None:
    front = rng.choice([writing, reading])
    before, front.mode.value = front.mode.value, locked.REFUSING
    cluster.note("the bucket answers 503 to the", "follower" if front is writing else "stores", "for", seconds := rng.choice([1, 4, 10]), "s")
    await asyncio.sleep(seconds)
    front.mode.value = before


async def repeat(act: Callable[[], Awaitable[None]], pause: float) -> None:
    while not await thread(over.wait, rng.uniform(0, 2 * pause)):
        await act()


class Follower:
    def __init__(self, folder: str) -> None:
        self.folder, self.copy = folder, scratch / f"copy-{folder}"
        self.start()

    def start(self) -> None:
        shutil.copytree(cluster.dir, self.copy, dirs_exist_ok=True, ignore=shutil.ignore_patterns("data", "*.tmp*"))
        with open(scratch / "follower.log", "ab") as log:
            argv = [BINARY, "backup", "--dir", self.copy, "--out", writing.url(self.folder), "--follow", "--every", "2s", "--lock", f"{args.lock}s"]
            self.process = subprocess.Popen(argv, stdout=log, stderr=log)

    def kill(self) -> None:
        check(130, self.process.poll() is None, "the follower has exited:", (scratch / "follower.log").read_text()[-400:])
        self.process.kill()
        self.process.wait()

    async def restart(self) -> None:
        cluster.note("kill the follower")
        self.kill()
        if rng.random() < 0.5:
            shutil.rmtree(scratch / "cache/sliceproof-backups", ignore_errors=True)
        self.start()

    async def catch_up(self) -> float:
        """Returns a time before which the status says that all is in the backup."""
        began = now()
        status = await thread(cluster.until, lambda s: moment(s.get("followed_until", "2000-01-01T00:00:00Z")) > began, 180)
        check(130, status, "the follower does not catch up:", (scratch / "follower.log").read_text()[-400:])
        return began


def moment(text: str) -> float:
    whole, _, fraction = text.rstrip("Z").partition(".")
    return datetime.fromisoformat(whole + "+00:00").timestamp() + float("0." + (fraction or "0")) - AHEAD


def lay_out(layout: str, number: int) -> None:
    """Nothing is left of the old cluster, or of the operator's machine."""
    stores, _, cold = layout.partition("+")
    for folder in cluster.dir, scratch / "config", scratch / "cache", *(disk for disks in old_disks.values() for disk in disks):
        shutil.rmtree(folder, ignore_errors=True)
    old_disks.clear()
    count = 0 if stores == "external" else int(stores)
    cluster.place = {name: place for name, place in all_places.items() if not name.startswith("store") or int(name[6:]) <= count}
    flags = [word for role in ("store", "gateway", "prover") if cluster.named(role) for word in (f"--{role}-hosts", ",".join(map(cluster.address.get, cluster.named(role))))]
    own_folder = servers.url.replace("?", f"/{number}?")
    cluster.storage = None if count else servers
    if count:
        flags += ["--stores", stores] + ["--cold", own_folder, "--hot", "5s"] * bool(cold)
    else:
        servers.sql(servers.primary, f"CREATE DATABASE claims{number} OWNER sliceproof")
        flags += ["--database", servers.flags[1].replace("/claims?", f"/claims{number}?"), "--blobs", own_folder]
    cli("init", "--dir", cluster.dir, "--provers", 2, "--tenants", 0, "--master-key", new_master_key(), "--binary", BINARY, *flags, *RETENTION)
    cluster.read_layout()


def restore(folder: str, *flags: str) -> float:
    """Returns the start of the period that is lost. The operator does not know which master key the backup was taken under."""
    reading.mode.value = locked.FAITHFUL if cluster.storage else locked.NO_WHOLE_PACKS
    for key in reversed(master_keys):
        argv = [BINARY, "restore", reading.url(folder), "--dir", str(cluster.dir), "--master-key", key, *cluster.stores_flag(), *flags, "--json"]
        for limit in *(rng.uniform(0.1, 3) for _ in range(2)), 600:
            done = subprocess.run(["timeout", "-s", "KILL", f"{limit:.2f}", *argv], capture_output=True, text=True, check=False)
            acts["restore killed"] += done.returncode < 0
            if done.returncode >= 0:
                break
        if not done.returncode:
            return moment(json.loads(done.stdout)["lost_from"])
    raise RuntimeError(f"no restore succeeds: {done.stderr}")


async def come_back(layout: str, number: int, folder: str, backed_up: float) -> None:
    in_place, keep = layout == "same", rng.random() < 0.5
    as_of = ["--as-of", datetime.fromtimestamp(backed_up + AHEAD, timezone.utc).isoformat()] * (in_place or rng.random() < 0.3)
    cluster.note("restore to", layout, *as_of, "--keep-tokens" * keep)
    old_tokens = dict(cluster.tokens)
    if not in_place:
        dead_tokens.append(cluster.described["admin_token"])
        await thread(lay_out, layout, number)
    lost_from = await thread(restore, folder, *as_of, *["--accept-loss"] * in_place, *["--keep-tokens"] * (keep and not in_place))
    check(129, lost_from <= backed_up if as_of else lost_from > backed_up - 60, "the lost period begins", lost_from - backed_up, "s after the backup was seen")
    cluster.read_layout()
    clients.tls, clients.idle = ssl.create_default_context(cafile=cluster.described["ca"]), collections.defaultdict(list)
    await thread(cluster.start_all)
    await check_tokens(old_tokens, lost_from, in_place, keep)
    checkpoints[:] = [c for c in checkpoints if c[0] < lost_from]
    again = []
    for use in list(uses.values()):
        while use.sent > lost_from and use.earlier:
            use = uses[use.path] = use.earlier
        if use.answered > lost_from:
            use.answered, use.answers = math.inf, ()
        use.gone = use.gone if use.gone < lost_from else math.inf
        if use.tenant not in cluster.tokens:
            continue
        if use.sent > lost_from + 30:  # since the ledger is read a little after the time that is printed
            c = (await clients.insist(lambda use=use: clients.call("GET", use.path, use.tenant)))[0]
            check(128, c["status"] == 404, "was sent after the backup, and is there:", c)
        if use.accepted > lost_from:
            again.append(use)
    say(f"{now() - lost_from:.0f} s are lost, and {len(again)} of {len(uses)} IDs are sent again")
    await clients.each(again, send, 8)
    await check_all()


async def check_tokens(old_tokens: dict[str, str], lost_from: float, in_place: bool, keep: bool) -> None:
    """The operator adds again the tenants that were added in the lost period, and ends again those that were ended in it."""
    for guest in guests:
        if guest.ended < lost_from or in_place and guest.ended < math.inf:
            check(104, in_place or guest.name not in cluster.tokens, guest.name, "was ended, and has a new token")
        elif guest.ending < math.inf:
            if guest.name in cluster.tokens or guest.erased:
                await end_guest(guest)
            else:
                guest.ended = now()
            dead_tokens.append(cluster.tokens.get(guest.name, guest.token))
        elif guest.added > lost_from and guest.name not in cluster.tokens:
            await command(85, "tenant", "add", guest.name)
            old_tokens.pop(guest.name)
    cluster.read_layout()
    for guest in guests:
        if guest.ending < math.inf:
            dead_tokens.append(old_tokens.pop(guest.name, guest.token))
            cluster.tokens.pop(guest.name, None)
    for tenant, token in old_tokens.items():
        check(131, tenant in cluster.tokens, tenant, "has no token")
        c = (await clients.insist(lambda token=token: clients.call("GET", "/v1/models", "", token=token)))[0]
        check(131, c["status"] == (200 if keep or in_place else 401), tenant, "has an old token that gets", c["status"])
        dead_tokens.extend([token] * (not keep and not in_place))


async def check_all() -> None:
    readable = [use for use in uses.values() if use.tenant in cluster.tokens and not any(g.name == use.tenant and g.ending < math.inf for g in guests)]
    await clients.each(readable, read, 8)
    if not args.retention:
        await clients.each(readable, check_spent, 8)
    for token in set(dead_tokens) | {g.token for g in guests if g.ended < math.inf}:
        c = (await clients.insist(lambda token=token: clients.call("GET", "/v1/models", "", token=token)))[0]
        check(83, c["status"] == 401, "a dead token gets", c["status"])
    earlier = []
    if checkpoints:
        _, checkpoint, log_key = rng.choice(checkpoints)
        (scratch / "checkpoint").write_bytes(checkpoint)
        earlier = ["--checkpoint", str(scratch / "checkpoint"), "--log-key", log_key]
    report = await command(132, "audit", "--model", ",".join(cluster.versions), *earlier)
    say("the audit counts", {name: report.get(name) for name in ("verified", "failed", "erased", "expired")})
    if not args.retention:
        revoked = [use for g in guests if g.ending < math.inf and not g.erased for use in g.uses]  # whose work of a lost period is not sent again
        least = sum(use.outcomes for use in readable)
        check(104, least <= report.get("verified", 0) <= least + sum(use.outcomes for use in revoked), "the audit can read", report.get("verified"), "results, for", least)


async def live(folder: str) -> float:
    """Ends with every node killed under load. It returns a time by which the bucket had a backup."""
    over.clear()
    follower = Follower(folder)
    pauses = {add_guest: 4, end_guest: 5, replace_key: 25, take_checkpoint: 3, refuse: 8, follower.restart: 12}
    faults = Lanes(clients, rng.getrandbits(32), over, 0.3)
    faults.copies = old_disks
    lanes = asyncio.gather(faults.play(), *(repeat(*each) for each in pauses.items()))
    load = asyncio.gather(clients.offer(args.rate, 3600, new_work), clients.offer(args.rate, 3600, revisit))
    await asyncio.sleep(args.seconds)
    over.set()
    await lanes
    if rng.random() < 0.6:
        await copy_back()
    await follower.catch_up()
    await asyncio.sleep(1)  # since the bucket's dates have whole seconds
    backed_up = now()
    await asyncio.gather(add_guest(), end_guest(), asyncio.sleep(rng.uniform(0, 4)))
    cluster.note("every node is lost")
    for name in list(cluster.processes):
        cluster.kill(name)
    follower.kill()
    load.cancel()
    await asyncio.gather(load, return_exceptions=True)
    while clients.tasks:  # since a call that is just ending may miss its cancellation
        for task in clients.tasks:
            task.cancel()
        await asyncio.sleep(0.1)
    return backed_up


async def copy_back() -> None:
    """Once the status no longer asks for the old backup, that is gone."""
    reading.mode.value = locked.FAITHFUL
    done = await thread(cluster.until, lambda s: s["redundant"] and not any(store.get("in_backup") for store in s.get("stores") or []), 300)
    check(133, done, "the results are not copied back:", cluster.status())
    reading.mode.value = locked.REFUSING
    cluster.note("the old backup is gone")


async def main() -> bool:
    asyncio.ensure_future(clients.watch_stalls())
    asyncio.get_running_loop().set_default_executor(concurrent.futures.ThreadPoolExecutor(48))
    for number, layout in enumerate(args.layouts.split(",")):
        await come_back(layout, number, str(number), await live(str(number)))
        say("broken so far:", {promise: cases[0][:300] for promise, cases in clients.broken.items()})
    await copy_back()
    await check_all()
    await command(46, "fsck", *cluster.stores_flag())
    check(41, not cluster.exits, cluster.exits)
    held: bool = clients.verdict()
    print(f"{len(cluster.faults)} faults, {len(uses)} IDs and jobs, {len(guests)} guests; {dict(acts)}")
    return held


sys.exit(not asyncio.run(main()))
