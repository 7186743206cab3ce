#!/usr/bin/env python3
"""Records what clients send and get back while nodes fail, and judges the record against PROMISES.md.

Usage, in the checkout's root after `make build`, on 8 idle cores:

    recorder.py [--seed 1] [--seconds 150] [--stores 3] [--gateways 3] [--deadline 60] [--clocks bin/checked/sliceproof] [--external] [--power] [--keys]

It exits 1 if a promise of truth was broken, and lists how often each was tried. Lateness is printed, and left to scenes.py to judge.
--clocks takes the binary of `go run ./test/checker build`, and adds wrong clocks. --external runs on PostgreSQL and S3, with their faults.
--power gives the stores and gateways disks that lose their power, fill up, hang, fail and are damaged. --keys replaces keys throughout. RIG_KEEP=DIR keeps the nodes' logs and record.jsonl.
"""
import argparse, contextlib, threading
from rig import *

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
for flag, default in dict(seed=1, seconds=150, stores=3, gateways=3, deadline=60, rate=25).items():
    parser.add_argument("--" + flag, type=int, default=default)
parser.add_argument("--clocks")
# These cover PostgreSQL and S3, losses of power, and replaced keys, which is a gain that has no figure. They are off because each
# needs more of the machine: servers, root or time. Turn them on for a full check. See journal/promises-checked.md.
for flag in "--external", "--power", "--keys":
    parser.add_argument(flag, action="store_true")
args = parser.parse_args()
scratch = enter()
cluster = Cluster(scratch, {"store": [[0, 1]], "gateway": [[2, 3]], "prover": [[4], [5]], "clients": [6, 7]}, 0 if args.external else args.stores, args.gateways, provers=4, tenants=9, deadline=args.deadline,
                  net=True, disks=args.power, lies={"prover-4": "stall=0.05,hold=10s,corrupt=0.05,replay=0.05,lie=0.05"}, binary=os.path.abspath(args.clocks or BINARY))
versions = [cluster.publish(seed, exact=seed != 2) for seed in (1, 2, 3)]  # otherwise a small model runs in one slice
cluster.activate(versions[0])
stores, gateways, provers = (cluster.named(role) for role in ("store", "gateway", "prover"))
storage = Storage.NAMES if args.external else stores
clients, over, revoked = Clients(cluster, args.seed), threading.Event(), []
rng, check, limited = clients.rng, clients.check, clients.tenants.pop()
cli("tenant", "add", limited, "--rate", 12, "--dir", cluster.dir)
strangers = Strangers(cluster, cluster.ports(*cluster.nodes), 40, args.seconds, [[7]], streams=0.3, seed=args.seed)
say("offering the load")
KINDS = ["kill", "stop", "pause", "cut", "wipe", "roll back"] + ["clock"] * bool(args.clocks)
DISK_KINDS = ["power", "power", "damage", "damage in use", "damage in use", "fill", "freeze", "break the disk of"]


def disturb(rng, names, others, copies):
    """Plays one fault on some nodes, and ends it."""
    kind, seconds = rng.choice(KINDS + DISK_KINDS * (names[0] in cluster.disks)), rng.choice([0.2, 2, 5, 9, 14])
    names = names[:1] if kind == "clock" else names
    cluster.note(kind, *names, f"for {seconds} s")
    if kind == "freeze":
        with contextlib.ExitStack() as stack:
            [stack.enter_context(cluster.disks[name].frozen()) for name in names]
            return time.sleep(seconds)
    if kind == "cut":
        heal = cluster.cut(names, [n for n in others if n not in names])
    for name in names:
        data = cluster.nodes[name]["data"]
        if kind == "power":
            cluster.lose_power(name)
        elif kind == "stop":
            check(41, (status := cluster.stop(name)) == 0, name, "ends on SIGTERM with", status)
        elif kind == "break the disk of":  # every call to it fails, and the node runs on
            cluster.disks[name].cut_power()
        elif kind == "damage in use":
            cluster.note("damaged", name, [damage(rng, data) for _ in range(rng.randint(1, 3))])
        elif kind == "fill":
            cluster.disks[name].fill(rng.choice([0, 1 << 20, 100 << 20]))
        elif kind == "damage":
            cluster.kill(name), cluster.note("damaged", name, damage(rng, data))
        elif kind == "clock":
            cluster.set_clock(name, rng.choice([-400, 400, 4e7, -4e7]).__int__())
        elif kind == "pause":
            cluster.pause(name)
            if os.path.isdir(data):
                copies[name] = scratch / f"{name}.old"
                shutil.rmtree(copies[name], ignore_errors=True)
                subprocess.run(["cp", "-a", "--sparse=always", data, copies[name]], check=True)
        elif kind != "cut":
            cluster.kill(name)
            if kind != "kill":
                shutil.rmtree(data, ignore_errors=True)
            if kind == "roll back" and name in copies:
                subprocess.run(["cp", "-a", copies[name], data], check=True)
    time.sleep(seconds)
    if kind == "cut":
        return heal()
    for name in names:
        if kind in ("damage in use", "break the disk of"):  # a store that is damaged while it runs may exit
            if name in stores and cluster.processes[name].poll() is not None:
                cluster.note(name, "has exited"), cluster.processes.pop(name)
            else:  # the restart finds the damage now, so that no more than a minority is ever impaired
                cluster.kill(name)
            if kind != "damage in use":
                cluster.disks[name].restore_power()
            cluster.start(name)
            continue
        if kind == "fill":  # a store with no byte left may exit
            cluster.disks[name].free(), time.sleep(0.5)
            if cluster.processes[name].poll() is not None and name in stores:
                cluster.start(name)
            continue
        cluster.set_clock(name, 0) if kind == "clock" else cluster.resume(name) if kind == "pause" else cluster.start(name)


def store_faults(rng):
    copies = {}
    while not over.wait(rng.uniform(1, 4)):
        if args.external:
            cluster.storage.disturb(rng)
        elif rng.random() < 0.2 + 0.2 * args.power:
            cluster.note("every store loses its power" if args.power else "kill every store")
            cluster.lose_power(*stores), [cluster.start(name) for name in stores]
        else:
            disturb(rng, rng.sample(stores, rng.randint(1, (len(stores) - 1) // 2)), rng.choice([stores, gateways, stores + gateways]), copies)
        check(40, cluster.until(lambda s: s["redundant"], 180), "no redundancy 3 minutes after", cluster.faults[-3:])


def gateway_faults(rng):
    copies = {}
    while not over.wait(rng.uniform(1, 6)):
        disturb(rng, [cluster.scheduler() if rng.random() < 0.4 else rng.choice(gateways * 2 + cluster.named("sealer"))], rng.choice([storage, provers, gateways, storage + provers + gateways]), copies)


def prover_faults(rng):
    live, revoke_at = list(provers), now() + args.seconds / 2
    while not over.wait(rng.uniform(1, 8)):
        if len(live) == len(provers) and now() > revoke_at:
            cluster.note("revoke", victim := live.pop(0))
            revoked.append(victim)
            while cli("prover", "revoke", victim, "--dir", cluster.dir, check=False).returncode == 3:
                pass
        disturb(rng, rng.sample(live, rng.randint(1, len(live) - 1)), rng.choice([provers, gateways]), {})


def switches(rng):
    while not over.wait(rng.expovariate(1 / 2)):
        cluster.activate(rng.choice(versions))


def backups(rng):
    """One folder is brought up to date again and again, and half of those runs are killed."""
    folder, whole = scratch / "memory/backup", False
    while not over.wait(rng.uniform(2, 8)):
        limit = rng.choice([rng.uniform(0.02, 0.4), 300])
        done = subprocess.run(["timeout", "-s", "KILL", f"{limit:.3f}", BINARY, "backup", "--dir", cluster.dir, "--out", folder], capture_output=True, text=True)
        check(47, "lost" not in done.stderr, "a backup says that something was lost:", done.stderr)
        if whole := whole or not done.returncode:
            checked = cli("fsck", folder, check=False)
            check(67, not checked.returncode, "after a backup that ended with", done.returncode, done.stderr, checked.stdout[-400:], checked.stderr[-400:])


def keys(rng):
    while not over.wait(rng.uniform(5, 15)):
        cluster.note("replace", kind := rng.choice(["certificates", "admin-token", "enrolment-token"] + ["authority"] * (sum("authority" in f for _, f in cluster.faults) < 3)))
        end = now() + 180
        while (done := cli("keys", "replace", kind, "--dir", cluster.dir, check=False)).returncode and now() < end:
            if done.returncode == 3 and not cli("keys", "retire", kind, "--dir", cluster.dir, check=False).returncode or kind == "certificates":
                break
            if kind == "authority":  # a fourth would outlast the tenants' ca.pem
                while cli("keys", "retire", kind, "--dir", cluster.dir, check=False).returncode and now() < end:
                    time.sleep(1)
                break
        check(53, now() < end, "a key can't be replaced:", done.stderr)


async def tokens():
    """A tenant is given a token and loses it, again and again. No gateway may go back on what it was seen to do, though one with an old or empty disk may say 503."""
    refused = []

    async def ask(token, gateway):
        return (await clients.call("GET", "/v1/models", "turning", gateway=gateway, token=token, seconds=3))[0]

    async def command(verb):
        while (done := await asyncio.to_thread(cli, "tenant", verb, "turning", "--dir", cluster.dir, check=False)).returncode and not over.is_set():
            await asyncio.sleep(0.5)
        return done

    async def watch():
        while not over.is_set():
            await asyncio.sleep(0.1)
            if refused:
                token, gateway, since = rng.choice(refused[-6:])
                c = await ask(token, gateway)
                old_disk = any(at > since - 20 and what.split()[0] in ("wipe", "roll", "damage") and gateway in what for at, what in cluster.faults)
                check(15 if old_disk else 49, c["status"] != 200, "a revoked token works again", c)
    watcher = asyncio.ensure_future(watch())
    while not over.is_set() and not (added := await command("add")).returncode:
        await asyncio.sleep(1)
        await command("revoke")
        for gateway in gateways:
            if (await ask(token := added.stdout.split()[0], gateway))["status"] == 401:
                refused.append((token, gateway, now()))
        await asyncio.sleep(2)
    await watcher


def shipped(rng, python):
    """Scores a file with `submit`, or an array with the Python client. A run is killed now and then, and made again."""
    tenant, round = clients.tenants[python], 0
    while not over.is_set():
        round += 1
        claims = {f"s{round}-{i}": tuple(round_ / 8 for round_ in rng.choices(range(-16, 16), k=cluster.inputs)) for i in range(60)}
        file, out = scratch / f"claims-{python}.jsonl", scratch / f"receipts-{python}"
        file.write_text("".join(json.dumps({"id": id, "inputs": tensor([x])}) + "\n" for id, x in claims.items()))
        results = scratch / f"results-{python}-{round}.jsonl"
        argv = [BINARY, "submit", file, "--name", "fraud", "--model", ",".join(versions), "--out", out, "--results", results, "--dir", cluster.dir, "--tenant", tenant]
        if python:
            argv = [PYTHON, "-c", PYTHON_CLIENT, cluster.dir, tenant, file, out, results, *versions]
        while True:
            began, run = now(), subprocess.Popen(argv, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, start_new_session=True,
                                                 env=os.environ | {"PYTHONPATH": "python/src", "SLICEPROOF_BIN": BINARY, "PYTHONDONTWRITEBYTECODE": "1"})
            try:
                words = run.communicate(timeout=rng.choice([rng.uniform(0.1, 3), 600]))[0]
                break
            except subprocess.TimeoutExpired:
                os.killpg(run.pid, signal.SIGKILL), run.communicate()
        check(62, "checkpoint" not in words, words[-600:])
        if check(60, not run.returncode, f"exit {run.returncode} after {now() - began:.0f} s:", words[-600:]):
            lines = [json.loads(line) for line in results.read_text().splitlines()]
            check(59, [line["id"] for line in lines] == list(claims), "exit 0, and claims are missing")
            scored.extend((line["model_commitment"], (claims[line["id"]], "00"), line["outputs"][0]["data"]) for line in lines)


PYTHON_CLIENT = """
import json, sys, numpy, sliceproof
cluster, tenant, file, out, results, *versions = sys.argv[1:]
claims = [json.loads(line) for line in open(file)]
client = sliceproof.Client.from_cluster(cluster, tenant=tenant, model="fraud", commitments=versions)
scores = client.score({"claim": numpy.array([c["inputs"][0]["data"] for c in claims], "float32")}, ids=[c["id"] for c in claims], receipts=out)
with open(results, "w") as f:
    for id, version, score in zip(scores.ids, scores.commitments, scores["score"]):
        print(json.dumps({"id": id, "model_commitment": version, "outputs": [{"data": score.tolist()}]}), file=f)
"""
scored, checkpoints, unfinished = [], {}, []


def some_versions():
    return rng.sample(versions, rng.randint(1, 2))


async def plain():
    tenant, id, claim = await clients.score(listed=some_versions() if rng.random() < 0.5 else None)
    if (await clients.put(tenant, id, claim, some_versions()))["status"] == 202:
        await clients.follow(tenant, id)
    stranger = rng.choice([t for t in clients.tenants if t != tenant])
    check(19, (await clients.call("GET", f"/v1/requests/{id}", stranger))[0]["status"] in (0, 404, 503), "another tenant finds", id)
    if rng.random() < 0.1:
        await clients.intrude(id)


async def race():
    """One ID at every gateway at once, with two claims, and from two tenants."""
    id, claims = clients.new_id("r"), [clients.claim(), clients.claim()]
    claims[1] = rng.choice([claims[1], (claims[0][0], claims[1][1])])

    async def rival(tenant, gateway):
        claim, listed = rng.choice(claims), rng.choice([None, some_versions()])
        if rng.random() < 0.25:
            await clients.infer(tenant, id, [claim[0]], claim[1], gateway=gateway, seconds=rng.choice([0.01, 10]))
        else:
            await clients.put(tenant, id, claim, listed, wait=rng.choice([0, 3]), gateway=gateway, seconds=rng.choice([0.003, 12]))
        await clients.get(tenant, id)
    await asyncio.gather(*(rival(tenant, gateway) for tenant in rng.sample(clients.tenants, 2) for gateway in gateways))


async def rows():
    tenant, id, salt, version = rng.choice(clients.tenants), clients.new_id("m"), clients.claim()[1], rng.choice([None, rng.choice(versions)])
    values = [clients.claim()[0] for _ in range(rng.choice([2, 5, 40, 100]))]
    ask = lambda: clients.infer(tenant, id, values, salt, version, seconds=rng.choice([0.02, 20, 20]))
    (first, answer), _ = await asyncio.gather(clients.insist(ask, 60), ask())
    check(18, first["status"] != 409, "an infer call conflicts with itself", first)
    if answer:
        check(30, answer["parameters"]["ids"] == ",".join(f"{id}.{i}" for i in range(len(values))), id)
        second, _ = await clients.insist(ask)
        check(21, second["status"] == 200, "a finished infer call is answered", second)
        check(7, second["status"] != 200 or second["sha"] == first["sha"], "an infer call has two answers", first, second)


async def busy_rows():
    """Calls of several rows, from a tenant that is often over its rate. Each is sent again at the end."""
    id, salt, version = clients.new_id("l"), clients.claim()[1], rng.choice([None, rng.choice(versions)])
    values = [clients.claim()[0] for _ in range(rng.randint(2, 10))]
    ask = lambda: clients.infer(limited, id, values, salt, version)
    unfinished.append((ask, (await ask())[0]))


async def send_again(call):
    ask, first = call
    last, _ = await clients.insist(ask, 30)
    check(32, last["status"] not in (0, 503), "a healthy cluster gives an infer call no definite answer", last)
    if first["status"] == 200:
        check(21, last["status"] == 200, "a finished infer call is answered", last)
        check(7, last["status"] != 200 or last["sha"] == first["sha"], "an infer call has two answers", first, last)


async def many():
    tenant = rng.choice(clients.tenants)
    ids = [clients.new_id("w") for _ in range(8)]
    puts = await asyncio.gather(*(clients.put(tenant, id, clients.claim()) for id in ids))
    left, end = {id for id, said in zip(ids, puts) if said["status"] == 202}, now() + 4 * args.deadline
    after = min((int(said["after"]) for said in puts if said["status"] == 202), default=0)
    while left and check(26, now() < end, "the wait for many never gave", tenant, left):
        c, _, data = await clients.call("POST", "/v1/receipts?wait=3", tenant, {"ids": sorted(left), "after": after}, seconds=15)
        if c["status"] != 200:
            await asyncio.sleep(0.5)
            continue
        after = (answer := json.loads(data))["after"]
        for outcome in answer["outcomes"]:
            left.remove(outcome["id"])
            c, _, head = await clients.insist(lambda: clients.call("GET", f"/v1/requests/{outcome['id']}/receipt?proof=omit", tenant))
            check(26, c["status"] == 410 if "error" in outcome else head == base64.b64decode(outcome["receipt"]), "differs from GET", c)


async def checkpoint():
    """One size has one root, and every gateway can prove the largest size that any has signed."""
    c, _, data = await clients.call("GET", "/v1/checkpoint", clients.tenants[0])
    if c["status"] == 200:
        origin, size, root = data.decode().split("\n")[:3]
        check(55, checkpoints.setdefault(int(size), (origin, root)) == (origin, root), "two roots for the size", size)
        if int(size) > 1:
            c, _, _ = await clients.call("GET", f"/v1/consistency?from=1&to={size}", clients.tenants[0])
            check(55, c["status"] in (0, 200, 503), "a gateway denies a size that was signed", c)


async def main():
    asyncio.ensure_future(clients.watch_stalls())
    lanes = [store_faults, gateway_faults, prover_faults, switches, lambda rng: shipped(rng, 0)] + [lambda rng: shipped(rng, 1)] * os.path.exists(PYTHON)
    lanes += [backups] * bool(stores) + [keys] * args.keys
    lanes = [asyncio.to_thread(lane, random.Random(f"{args.seed} {i}")) for i, lane in enumerate(lanes)]
    asyncio.get_running_loop().set_default_executor(__import__("concurrent.futures").futures.ThreadPoolExecutor(16))
    lanes = asyncio.gather(*lanes, tokens())
    shares = {plain: 1, race: 0.3, rows: 0.06, many: 0.04, checkpoint: 0.2, busy_rows: 0.08, lambda: clients.malformed(rng.choice(clients.tenants)): 0.02}
    await asyncio.gather(*(clients.offer(args.rate * share, args.seconds, work) for work, share in shares.items()))
    over.set()
    await lanes
    say("the faults are over; strangers made", await strangers.join(), "connections")
    await clients.settle()
    status = cluster.until(lambda s: s["ready"] and s["redundant"] and s["provers"] == len(provers) - len(revoked))
    check(40, cluster.until(lambda s: s["ready"] and s["redundant"]), "the cluster does not recover")
    check(51, status, "the count of provers is not that of the unrevoked ones:", (cluster.status() or {}).get("provers"))
    for name in gateways:
        check(39, (peak := cluster.peak_mib(name)) <= 2048, name, "had", peak, "MiB")
    for name in stores:
        check(78, (peak := cluster.peak_mib(name)) <= 2048, name, "had", peak, "MiB")
    end = now() + 120
    while (checked := cli("fsck", "--dir", cluster.dir, *cluster.stores_flag(), check=False)).returncode and now() < end:
        await asyncio.sleep(3)
    check(46, not checked.returncode, "fsck goes on finding damage:", checked.stdout[-600:], checked.stderr[-300:])
    while cli("tenant", "add", limited, "--rate", 0, "--dir", cluster.dir, check=False).returncode == 3:
        pass
    await clients.each(unfinished, send_again, at_once=128)
    timeliness = clients.timeliness([key for key in clients.said if key[1][0] == "c"])
    await clients.read_all()
    clients.audit()
    cluster.note("the last reading: a minority of the stores is gone, and the gateways remember nothing")
    for name in rng.sample(stores, max(len(stores) - 1, 0) // 2) + gateways:
        cluster.kill(name)
    for name in gateways:
        shutil.rmtree(cluster.nodes[name]["data"], ignore_errors=True)
        cluster.start(name)
    await clients.read_all()
    await clients.verify_receipts(150)
    clients.judge()
    check(8, 8 not in clients.broken)
    expected = clients.expected({(version, claim) for version, claim, _ in scored})
    for version, claim, outputs in scored:
        check(58, expected[version, claim][1] == outputs, "a client returned a wrong score")
    for key, all in clients.said.items():
        if "version" in all[-1]:
            check(24, all[-1]["state"] != "failed", key, "failed")
    for log in [*scratch.glob("*.log"), cluster.dir / "admin.log"]:
        text = log.read_text(errors="replace")
        check(79, not any(token in text for token in [*cluster.tokens.values(), cluster.described["admin_token"]]), log.name, "has a token")
    if args.external:
        check(48, not clients.broken, "see the others")
    held = clients.verdict()
    say("plain requests:", timeliness)
    print(f"{len(cluster.faults)} faults, {len(cluster.switches)} switches, {sum('version' in all[-1] for all in clients.said.values())} accepted, "
          f"{len(scored)} more by the shipped clients; broken: {sorted(clients.broken) or 'none'}")
    return held


sys.exit(not asyncio.run(main()))
