#!/usr/bin/env python3
"""Scenes in which an operator mends a cluster under load, or its disks fail. Each exits 1 if a promise was broken.

Usage, in the checkout's root after `make build servers`, as root:   recovery.py SCENE [SEED]

  restore       a backup under load, more load, and a restore; the commands are killed, the power fails, and old disks return
  outlive       a restore of the stores alone, while the other nodes keep proofs of the undone requests, whose IDs are then spent on other claims
  go-on         `store go-on` that may lose nothing, and then one that must; the store that was left out returns
  old-database  PostgreSQL comes back from an old copy
  move          the cluster moves from its stores to a new one on PostgreSQL and S3
  full          every store's disk fills up
  damage        the files of one store after another are damaged, beside `status` and `fsck`
  no-quorum     two stores of three are lost and one returns, beside reads, waits and a revoked token
"""
from rig import *

SCENE, SEED = sys.argv[1], int(sys.argv[2]) if sys.argv[2:] else 1
scratch = enter()
cluster = Cluster(scratch, {"store": [[0, 1]], "gateway": [[2, 3]], "prover": [[4], [5]], "clients": [6, 7]}, 0 if SCENE == "old-database" else 3,
                  deadline=90, net=True, disks=SCENE != "old-database")
versions = [cluster.publish(1), cluster.publish(2)]
cluster.activate(versions[0])
clients, backup, thread = Clients(cluster, SEED), scratch / "memory/safe/backup", asyncio.to_thread
stores, gateways = cluster.named("store"), cluster.named("gateway")
users = gateways + cluster.named("scheduler")  # of the stores
rng, check = random.Random(SEED), clients.check


async def under_load(work, *args):
    """Runs some work beside new requests, of which none is sent twice."""
    async def one():
        key = clients.rng.choice(clients.tenants), clients.new_id()
        if (await clients.put(*key, clients.claim(), seconds=4))["status"] == 202:
            await clients.follow(*key, 3)
    load = asyncio.ensure_future(clients.offer(40, math.inf, one))
    await asyncio.sleep(2)
    result = await thread(work, *args)
    load.cancel()
    await clients.settle()
    return result


def command(*args, interrupted=0):
    """The command is first killed so many times."""
    for _ in range(interrupted):
        subprocess.run(["timeout", "-s", "KILL", f"{rng.uniform(0.02, 0.3):.3f}", BINARY, *map(str, args), "--dir", cluster.dir], capture_output=True)
    done = cli(*args, "--dir", cluster.dir, check=False)
    cluster.note(*args[:2], "exits", done.returncode, (done.stdout + done.stderr).strip()[-300:].replace("\n", " "))
    # A go-on that was killed may have done its work first, and the next then refuses rightly.
    return 0 if interrupted and "the cluster is not waiting for anyone" in done.stderr else done.returncode


def recovers():
    if not check(40, cluster.until(lambda s: s["ready"] and s["redundant"], 90), "the cluster does not recover:", cli("status", "--dir", cluster.dir, check=False).stdout):
        sys.exit(not clients.verdict())


def wipe(name, copy=None):
    shutil.rmtree(data := cluster.nodes[name]["data"], ignore_errors=True)
    if copy:
        subprocess.run(["cp", "-a", "--sparse=always", copy, data], check=True)


def keep(name):
    """Copies the data of a node that is down."""
    shutil.rmtree(copy := scratch / f"memory/{name}.old", ignore_errors=True)
    subprocess.run(["cp", "-a", "--sparse=always", cluster.nodes[name]["data"], copy], check=True)
    return copy


async def undo(since, results_stand=False):
    """Takes what was answered after `since` as unknown. Each ID that is free again is spent on another claim, so that the judge sees the old one if it returns."""
    for key, all in clients.said.items():
        if not (results_stand and any(s.get("state") == "done" for s in all)):
            all[:] = [s if s["to"] < since else {k: s[k] for k in ("from", "to", "claim", "listed")} | {"status": 0} for s in all if s["to"] < since or "claim" in s]
    undone = []

    async def spend(key):
        if (await clients.insist(lambda: clients.get(*key)))["status"] == 404:
            if check(47, not any("version" in s for s in clients.said[key]), key, "is gone, though it came before"):
                undone.append(key), clients.said[key].clear(), clients.acceptances.pop(key, None)
                claim = clients.claim()
                await clients.insist(lambda: clients.put(*key, claim), again=(0, 429, 503))
    await clients.each(list(clients.said), spend)
    cluster.note(len(undone), "of", len(clients.said), "IDs were free, and are spent again")


async def token_is_refused(token):
    for gateway in gateways:
        check(49, (c := (await clients.call("GET", "/v1/models", "gone", gateway=gateway, token=token))[0])["status"] != 200, "a revoked token works", c)


async def restore():
    backup.parent.mkdir()
    safe = Disk(backup.parent)
    for round in range(3):
        token, before = cli("tenant", "add", f"gone-{round}", "--dir", cluster.dir).stdout.split()[0], cluster.switches[-1]["version"]

        def back_up():
            cli("tenant", "add", "insurer-01", "--rate", 1000 + round, "--dir", cluster.dir)
            since = now()
            check(47, not command("backup", "--out", backup, interrupted=2), "no backup can be taken")
            safe.cut_power(), safe.restore_power()
            check(67, not (done := cli("fsck", backup, check=False)).returncode, "a backup does not outlast its disk's power:", done.stdout, done.stderr)
            time.sleep(2), cluster.activate(versions[before == versions[0]]), command("tenant", "revoke", f"gone-{round}"), time.sleep(2)
            cluster.lose_power(*stores, *users)
            return since
        since = await under_load(back_up)
        check(67, command("restore", backup, *cluster.stores_flag()), "restore undoes requests without --accept-loss")
        [cluster.start(name) for name in stores + users], await thread(recovers), await clients.read_all(), clients.judge()
        check(67, not clients.broken, "a restore that refused has lost something")
        cluster.lose_power(*stores, *users)
        copies, missed = {name: keep(name) for name in stores + users}, rng.sample(stores, round % 2)
        check(67, not command("restore", backup, "--accept-loss", "--stores", ",".join(n for n in stores if n not in missed), interrupted=2), "a sound backup can't be restored")
        [(disk.cut_power(), disk.restore_power()) for disk in cluster.disks.values()]
        cluster.switches.append({"version": before, "sent": now(), "acknowledged": now()})
        cluster.note("start; not restored are", *missed), [cluster.start(name) for name in stores + users]
        await token_is_refused(token), await thread(recovers), await token_is_refused(token), await undo(since)

        def return_old_disks():
            cluster.note("disks from before the restore return to", *(names := [rng.choice(stores), rng.choice(gateways)]))
            for name in names:
                cluster.kill(name), wipe(name, copies[name]), cluster.start(name)
        await thread(recovers), await under_load(return_old_disks), await clients.read_all(), await thread(recovers)
        [shutil.rmtree(old) for old in cluster.dir.glob("*/data/before-restore-*")], shutil.rmtree(backup)


async def outlive() -> None:
    """A scheduler's term outlasts an outage, and provers keep their proofs. Neither may bring an undone request's result into the new history."""
    backup.parent.mkdir()

    def lose(scheduler: str) -> float:
        cluster.note("the scheduler is", scheduler)
        since = now()
        check(47, not command("backup", "--out", backup), "no backup can be taken")
        time.sleep(4), cluster.lose_power(*stores)
        return since
    for asleep in False, True, False, True:
        scheduler = await thread(cluster.scheduler)
        since = await under_load(lose, scheduler)
        if asleep:
            cluster.note("pause", scheduler), cluster.pause(scheduler)
        check(67, not await thread(command, "restore", backup, "--accept-loss", *cluster.stores_flag()), "a sound backup can't be restored")
        [cluster.start(name) for name in stores]
        await undo(since)
        cluster.resume(scheduler)  # while the new claims are still open
        await clients.read_all(), await thread(recovers), clients.judge()
        [shutil.rmtree(old) for old in cluster.dir.glob("*/data/before-restore-*")], shutil.rmtree(backup)


async def go_on():
    for _ in range(2):
        missing, emptied, behind = rng.sample(stores, 3)

        def lose_nothing():
            cluster.lose_power(*stores), cluster.start(emptied), cluster.start(behind), time.sleep(2)
            check(67, command("store", "go-on", "--without", missing), "go-on needs no --accept-loss")
            check(40, not command("store", "go-on", "--without", missing, "--accept-loss", interrupted=2), "go-on fails")
            if rng.random() < 0.5:
                cluster.note("every store loses its power"), cluster.lose_power(emptied, behind), cluster.start(emptied), cluster.start(behind)
            time.sleep(4), cluster.start(missing), recovers()
        await under_load(lose_nothing), await clients.read_all(), clients.judge(), await thread(recovers)
        since = now()

        def lose_some():
            cluster.lose_power(behind), time.sleep(5), cluster.lose_power(missing, emptied), wipe(emptied), cluster.start(emptied), cluster.start(behind)
        await under_load(lose_some)
        check(40, not await thread(lambda: command("store", "go-on", "--without", missing, "--accept-loss", interrupted=2)), "go-on fails")
        await undo(since)
        await under_load(lambda: (cluster.note("the store that was left out returns"), cluster.start(missing), recovers()))
        await under_load(lambda: (cluster.lose_power(behind), wipe(behind), cluster.start(behind), recovers()))
        await clients.read_all()


async def old_database():
    storage, copy = cluster.storage, scratch / "memory/base"
    for restart in False, True:
        def lose():
            since = now()
            storage.copy(copy), time.sleep(5), cluster.note("the database is lost")
            [storage.send(name, signal.SIGSTOP) for name in storage.NAMES[:2]]
            for name in users * restart:
                cluster.kill(name), wipe(name)
            return since
        since = await under_load(lose)
        await thread(storage.put_back, copy), [cluster.start(name) for name in users * restart]

        async def refused():
            check(70, (s := await clients.put("insurer-01", clients.new_id(), clients.claim()))["status"] in (0, 429, 503), "an old database accepts", s)
            key = clients.rng.choice([key for key, all in clients.said.items() if any("version" in s for s in all)])
            check(70, (s := await clients.get(*key))["status"] in (0, 200, 503), "an old database answers", s)
        await clients.offer(10, 10, refused), await clients.settle()
        check(67, await thread(command, "store", "go-on"), "go-on needs no --accept-loss")
        check(40, not await thread(lambda: command("store", "go-on", "--accept-loss", interrupted=2)), "go-on fails")
        await thread(recovers), await undo(since, results_stand=True), await under_load(time.sleep, 1), await clients.read_all()


async def move():
    backup.parent.mkdir()
    cluster.storage = await thread(Storage, cluster, cores(0, 1), PYTHON)

    def stop():
        command("backup", "--out", backup), time.sleep(2), cluster.activate(versions[1]), time.sleep(2), [cluster.kill(name) for name in users]
    await under_load(stop)
    old, new, provers = cluster.dir, cluster.dir.with_name("new"), cluster.named("prover")
    hosts = [word for role in ("gateway", "prover") for word in (f"--{role}-hosts", ",".join(cluster.address[n] for n in cluster.named(role)))]
    cli("init", "--dir", new, "--from", old, "--provers", len(provers), "--deadline", f"{cluster.deadline}s", "--binary", BINARY, *hosts, *cluster.storage.flags)
    cluster.dir = new
    check(67, command("restore", backup), "a move beside stores that are newer is made")
    [cluster.kill(name) for name in stores]
    check(67, command("restore", backup), "a move leaves out requests without --accept-loss")
    [cluster.start(name) for name in stores], time.sleep(5)
    check(47, not cli("backup", "--out", backup, "--dir", old, check=False).returncode, "no backup can be taken")
    check(67, not command("restore", backup, interrupted=4), "a sound backup can't be moved")
    [cluster.kill(name) for name in stores + provers + cluster.named("sealer")]
    cluster.read_layout(), clients.idle.clear()
    clients.tls = ssl.create_default_context(cafile=cluster.described["ca"])
    stores.clear(), [cluster.start(name) for name in users + provers + cluster.named("sealer")]
    await thread(recovers), await under_load(lambda: [cluster.storage.disturb(rng) for _ in range(3)])


async def full():
    for leave in 200 << 20, 1 << 20, 0:
        def fill():
            cluster.note("every disk has", leave, "bytes left"), [cluster.disks[name].fill(leave) for name in stores + users], time.sleep(10)
            for name in stores:  # one with no byte left may exit
                if cluster.processes[name].poll() is not None:
                    cluster.note(name, "has exited"), cluster.start(name)
            time.sleep(3)
            [cluster.processes.pop(name) for name in stores if cluster.processes[name].poll() is not None]
            cluster.lose_power(*(name for name in stores if name in cluster.processes))
            [disk.free() for disk in cluster.disks.values()], [cluster.start(name) for name in stores], recovers()
        await under_load(fill), await clients.read_all()
    clients.judge()
    check(45, not clients.broken, "see the others")


async def damaged():
    await under_load(time.sleep, 5)

    def rounds():
        for _ in range(20):
            cluster.kill(name := rng.choice(stores))
            cluster.note(name, what := [damage(rng, cluster.nodes[name]["data"]) for _ in range(rng.randint(1, 3))]), cluster.start(name), time.sleep(1)
            if cluster.processes[name].poll() is not None:
                check(41, False, name, "exits at its start after", what), cluster.start(name)
            recovers()
            done = cli("fsck", cluster.nodes[name]["data"], check=False)
            check(68, not done.returncode, "status says redundant after", what, "and fsck says", done.stdout[-400:], done.stderr[-200:])
            end = now() + 120
            while done.returncode and now() < end:
                time.sleep(1)
                done = cli("fsck", cluster.nodes[name]["data"], check=False)
            check(46, not done.returncode, "two minutes after", what, "fsck says", done.stdout[-400:])
    await under_load(rounds)


async def no_quorum():
    token = cli("tenant", "add", "gone", "--dir", cluster.dir).stdout.split()[0]
    await under_load(command, "tenant", "revoke", "gone"), await clients.read_all(), await thread(recovers), await asyncio.sleep(2)
    done = [key for key, all in clients.said.items() if all[-1].get("state") == "done"]
    [cluster.pause(name) for name in cluster.named("prover")]
    await clients.put("insurer-01", "open", clients.claim())
    waits = asyncio.gather(*(clients.get("insurer-01", "open", 100, gateway) for gateway in gateways))
    await asyncio.sleep(1)
    cluster.lose_power(*(lost := rng.sample(stores, 2)), gateways[0]), cluster.note("lost are", *lost), cluster.start(gateways[0]), time.sleep(2)

    async def refused(key):
        check(82, (s := await clients.get(*key))["status"] == 503 and s["to"] < s["from"] + 1, "with one store of three:", key, s)

    async def read(key):
        check(8, (s := await clients.insist(lambda: clients.get(*key), 30))["status"] == 200, key, s)
    await asyncio.sleep(3), await clients.each(done, refused), await token_is_refused(token)
    cluster.start(lost[0]), await clients.each(done, read), await token_is_refused(token)
    began, last = now(), next(name for name in stores if name not in lost)
    cluster.lose_power(last, lost[0])
    check(25, (s := (await waits)[1])["status"] == 503 and s["to"] < began + 20, "a wait at a gateway with no stores ends", s["to"] - began, "s later:", s)
    await token_is_refused(token)
    [cluster.start(name) for name in stores], [cluster.resume(name) for name in cluster.named("prover")], await thread(recovers)


async def main():
    await {"restore": restore, "outlive": outlive, "go-on": go_on, "old-database": old_database, "move": move, "full": full, "damage": damaged, "no-quorum": no_quorum}[SCENE]()
    await clients.read_all(), await clients.verify_receipts(30), await thread(recovers)
    clients.judge(), clients.audit()
    check(46, not (done := cli("fsck", "--dir", cluster.dir, *cluster.stores_flag(), check=False)).returncode, done.stdout[-500:], done.stderr[-300:])
    check(24, not clients.timeliness()["failed"], "requests failed")
    held = clients.verdict()
    print(f"{clients.timeliness()['accepted']} accepted; broken: {sorted(clients.broken) or 'none'}")
    return held


sys.exit(not asyncio.run(main()))
