#!/usr/bin/env python3
"""Scenes for the promises that random faults don't try. Each exits 1 if a promise was broken.

Usage, in the checkout's root after `make build servers`, as root:   edges.py SCENE [--external] [--control]

  limits       a tenant far over its rate, which also sends known IDs again while the stores stand still for a moment
  waits        every kind of wait: how soon it answers, and how it ends when its token is revoked
  takeover     a light load, first with no fault, and then while the scheduler is killed, stopped, paused and cut off
  partitions   a light load while one link after another is cut for 40 s
  pact         each store in turn is cut off, and 30 s later another crashes and restarts
  reboot       of six stores, each zone's two in turn are cut off. Another crashes at once, and returns after 40 s, old or empty
  no-bucket    a light load at one gateway, on PostgreSQL and S3, while the other's host has the scheduler and can't reach the bucket
  hung-disk    a light load while the disk of each store, gateway and scheduler hangs in turn
  hung-tokens  a tenant and every prover are revoked while the disks of the scheduler and of a gateway hang
  flipped-bit  one bit flips in a gateway's file of tokens, first in a tenant's name and then in a revoked prover's
  roles        a prover's certificate and each kind of token try the others' calls; the logs are searched
  evidence     receipts and folders are changed and searched, and `submit` meets an unpinned version, a busy network and a fork
"""
import contextlib, http.client, itertools
from rig import *

# --control shows that a failure comes from the scene's fault, which is a gain that has no figure. It is off because the fault is the
# point. Turn it on after a failure. See journal/promises-checked.md.
# --external plays the scene on PostgreSQL and S3. It is off because it needs those servers. Turn it on after a change to that storage.
SCENE, CONTROL, EXTERNAL = sys.argv[1], "--control" in sys.argv, "--external" in sys.argv or sys.argv[1] == "no-bucket"
scratch = enter()
cluster = Cluster(scratch, {"store": [[0, 1]], "gateway": [[2, 3]], "prover": [[4], [5]], "clients": [6, 7]}, 0 if EXTERNAL else 6 if SCENE == "reboot" else 3, provers=3 if SCENE == "flipped-bit" else 2,
                  deadline=60, net=True, disks=SCENE.startswith("hung"))
versions = [cluster.publish(1), cluster.publish(2)]
cluster.activate(versions[0])
clients, thread = Clients(cluster), asyncio.to_thread
stores, gateways, provers = (cluster.named(role) for role in ("store", "gateway", "prover"))
check = clients.check


def operate(*args):
    return cli(*args, "--dir", cluster.dir).stdout


def recovers():
    check(40, cluster.until(lambda s: s["ready"] and s["redundant"] and s["provers"] == len(provers), 90), "the cluster does not recover")


async def limits():
    tenant, rate = "insurer-01", 20
    operate("tenant", "add", tenant, "--rate", rate), operate("tenant", "add", "insurer-02", "--models", "pricing")
    for gateway in gateways:
        check(38, (s := await clients.put("insurer-02", clients.new_id(), clients.claim(), gateway=gateway))["status"] == 404, "another model is served", s)
        for path in "/v2/models/fraud", f"/v1/models/{versions[0]}/card":
            check(38, (c := (await clients.call("GET", path, "insurer-02", gateway=gateway))[0])["status"] == 404, "another model is shown", c)
    claims = {}

    def put(id=None):
        id = id or clients.new_id()
        return clients.put(tenant, id, claims.setdefault(id, clients.claim()))
    await clients.offer(10 * rate, 6, put), await clients.settle()
    known = [id for (_, id), all in clients.said.items() if all[0]["status"] == 202]

    def hold(number):
        for name in () if CONTROL else stores or [cluster.storage.primary]:
            cluster.processes[name].send_signal(number) if stores else cluster.storage.send(name, number)
    for _ in range(3):
        await asyncio.sleep(2)
        hold(signal.SIGSTOP), cluster.note("the stores stand still for 1.3 s")
        calls = [asyncio.ensure_future(put(known.pop())) for _ in range(rate)]
        await asyncio.sleep(1.15)
        calls += [asyncio.ensure_future(put()) for _ in range(rate)]
        await asyncio.sleep(0.15)
        hold(signal.SIGCONT)
        await asyncio.gather(*calls), await asyncio.gather(*(put() for _ in range(rate)))
    new = [all[0] for (who, _), all in clients.said.items() if who == tenant and all[0]["status"] == 202]
    for first in new:  # only calls that both began and ended within one second are counted
        count = sum(first["from"] <= s["from"] and s["to"] < first["from"] + 1 for s in new)
        check(38, count <= rate, count, "new requests were sent and accepted within one second, at a rate of", rate)


async def waits():
    async def open_waits(tenant):
        id, claim, token = clients.new_id(), clients.claim(), cluster.tokens[tenant]
        [cluster.pause(name) for name in provers]
        after = int((await clients.insist(lambda: clients.put(tenant, id, claim), again=(0, 429, 503)))["after"])
        body = {"model": "fraud", "inputs": tensor([claim[0]]), "parameters": {"salt": claim[1]}}
        calls = [("GET", f"/v1/requests/{id}{tail}?wait=90", None) for tail in ("", "/receipt", "/proof", "/inclusion")]
        calls += [("PUT", f"/v1/requests/{id}?wait=90", body), ("POST", "/v1/receipts?wait=90", {"ids": [id], "after": after}), ("POST", "/v2/models/fraud/infer", body | {"id": id})]
        answers = asyncio.gather(*(clients.call(method, path, tenant, body, gateway, 100, token) for method, path, body in calls for gateway in gateways))
        await asyncio.sleep(1)
        return id, answers
    for round in range(6):
        id, answers = await open_waits(tenant := clients.tenants[round])
        if revoke := round % 2:
            cluster.note("revoke", tenant), await thread(operate, "tenant", "revoke", tenant)
        [cluster.resume(name) for name in provers]
        answers = [c for c, _, _ in await answers]
        for c in answers:
            if revoke:
                check(50, c["status"] == 401, "a wait whose token was revoked is answered", c)
            else:
                check(25, c["status"] == 200 and c["to"] < min(a["to"] for a in answers) + 2, "a wait ends long after another", c)
        if revoke:
            cluster.tokens[tenant] = (await thread(operate, "tenant", "add", tenant)).split()[0]
            check(50, (s := await clients.follow(tenant, id))["status"] == 200, "the new token gets", s)


async def longest_gaps(fault):
    """Plays a fault beside a light load at the gateway that it returns. Gives the longest times with no acceptance, and with no result."""
    start, accepted, results, healthy = now(), [], [], []

    async def one():
        key = clients.rng.choice(clients.tenants), clients.new_id()
        if (await clients.put(*key, clients.claim(), gateway=healthy[0]))["status"] == 202:
            accepted.append(now()), await clients.follow(*key, gateway=healthy[0]), results.append(now())
    steps = fault()
    healthy.append(await thread(next, steps))
    load = asyncio.ensure_future(clients.offer(10, math.inf, one))
    await asyncio.sleep(2)
    start = now()
    await thread(next, steps)
    end = now()
    load.cancel(), await thread(next, steps, None), await clients.settle(), await thread(recovers)
    gap = lambda times: round(max(b - a for a, b in itertools.pairwise([start, *(t for t in times if start < t < end), end])), 1)
    return gap(accepted), gap(results)


def other_than(name):
    return next(gateway for gateway in gateways if gateway != (name if name in stores else cluster.beside(name)))


async def takeover():
    await clients.offer(10, 20, clients.score), await clients.settle()
    answers = collections.Counter(c["status"] for c in clients.calls if c["call"].startswith("PUT"))
    check(37, answers[429] <= answers.total() / 100, "a light load is answered", dict(answers))
    for kind in "kill", "stop", "pause", "cut off":
        def fault():
            yield other_than(name := cluster.scheduler())
            cluster.note(kind, name)
            if kind == "cut off":
                heal = cluster.cut([name], [other_than(name), *provers, *(stores or Storage.NAMES)])
            elif kind == "stop":
                check(41, (status := cluster.stop(name)) == 0, name, "ends on SIGTERM with", status)
            else:
                getattr(cluster, kind)(name)
            yield time.sleep(20)
            heal() if kind == "cut off" else cluster.resume(name) if kind == "pause" else cluster.start(name)
        say("the longest times with no acceptance and no result were", gaps := await longest_gaps(fault))
        check(42, max(gaps) < 15, "after", kind, "the times with no acceptance and no result were", gaps)


async def partitions():
    def sides(name):
        if not stores:
            return [([name], [cluster.storage.primary]), ([other_than(name)], [cluster.storage.primary]), ([other_than(name)], ["bucket"]), (gateways, [cluster.storage.standby])]
        return [(provers[:1], provers[1:]), ([name], provers), ([name], provers[:1]), ([name], [other_than(name)]), ([name], stores[1:]), (stores[:1], stores[1:2]), (stores[1:2], stores[2:]),
                ([name], [other_than(name), *provers]), ([name, stores[0]], stores[1:])]
    for i in range(len(sides(gateways[0]))):
        def fault():
            first, second = sides(name := cluster.beside(cluster.scheduler()))[i]
            yield name if first[0] != name or second in ([other_than(name)], provers[:1]) else other_than(name)
            cluster.note("cut", *first, "from", *second, "while the scheduler is beside", name)
            heal = cluster.cut(first, second)
            yield time.sleep(40)
            heal()
        say("the longest times with no acceptance and no result were", gaps := await longest_gaps(fault))
        check(42, max(gaps) < 30, "after", cluster.faults[-1][1], "the times with no acceptance and no result were", gaps)
    check(52, not (bans := cluster.logged("prover banned")), bans[:1])
    check(14, not clients.timeliness()["failed"], clients.timeliness())


async def pact() -> None:
    for silent, crashing in zip(stores, stores[1:] + stores[:1], strict=True):
        cluster.note("cut off", silent)
        heal = cluster.cut([silent], stores + gateways)
        await clients.offer(10, 29, clients.score)
        await asyncio.sleep(cluster.faults[-1][0] + 30 - now())
        cluster.note("restart", crashing), cluster.kill(crashing), cluster.start(crashing)
        key, claim = (clients.tenants[0], clients.new_id()), clients.claim()
        said = await clients.insist(lambda key=key, claim=claim: clients.put(*key, claim), 30, (0, 429, 503))
        check(121, said["status"] in (200, 202), "work waits for", silent, said)
        heal(), await clients.settle(), await thread(recovers)


async def reboot() -> None:
    for zone, disk in enumerate(["own", "old", "empty"]):
        silent, crashing = stores[zone::3], stores[zone + 1]
        data, image = cluster.nodes[crashing]["data"], scratch / f"{crashing}.old"
        cluster.pause(crashing), subprocess.run(["cp", "-a", "--sparse=always", data, image], check=True), cluster.resume(crashing)
        await clients.offer(10, 3, clients.score)
        cluster.note("cut off", *silent, "and crash", crashing, "which returns with a disk that is", disk)
        heal = cluster.cut(silent, [name for name in stores + gateways if name not in silent])
        cluster.kill(crashing)
        if disk != "own":
            shutil.rmtree(data)
        if disk == "old":
            shutil.move(image, data)
        await asyncio.sleep(40)
        cluster.start(crashing)
        key, claim, began = (clients.tenants[0], clients.new_id()), clients.claim(), now()
        said = await clients.insist(lambda key=key, claim=claim: clients.put(*key, claim), 30, (0, 429, 503))
        say(f"work goes on {now() - began:.1f} s after the store's start")
        check(126, said["status"] in (200, 202), "work waits for", silent, said)
        await clients.settle(), await clients.read_all()
        heal(), await thread(recovers)


async def no_bucket():
    for elected in False, True:
        def fault():
            first = cluster.scheduler()
            bad = cluster.beside(other_than(first), "scheduler") if elected else first
            yield other_than(bad)
            cluster.note("cut off from the bucket is", bad, "which is then elected" if elected else "which is the scheduler")
            heal = cluster.cut([bad], ["bucket"] * (not CONTROL))
            if elected:
                cluster.stop(first), cluster.until(lambda s: s.get("scheduler") == bad, 10), cluster.start(first)
            time.sleep(150), say(cli("status", "--dir", cluster.dir, check=False).stdout)
            yield
            heal()
        say("the longest times with no acceptance and no result were", gaps := await longest_gaps(fault), clients.timeliness())
        check(42, max(gaps) < 30, "after", cluster.faults[-1][1], "the times with no acceptance and no result were", gaps)
    check(14, not clients.timeliness()["failed"], clients.timeliness())


async def hung_disk():
    for name in stores + gateways + cluster.named("scheduler"):
        def fault():
            yield other_than(name)
            cluster.note("the disk hangs of", name)
            with cluster.disks[name].frozen():
                yield time.sleep(20)
        say("the longest times with no acceptance and no result were", gaps := await longest_gaps(fault))
        check(43, max(gaps) < 15, "beside the hung disk of", name, "the times with no acceptance and no result were", gaps)


async def hung_tokens():
    name, tenant = cluster.beside(scheduler := cluster.scheduler()), "insurer-01"
    token, id = cluster.tokens[tenant], (await clients.score(tenant))[1]
    # prover revoke rewrites the operator's copy of each node.json, which on real hosts is not on that node's disk.
    operator = shutil.copytree(cluster.dir, scratch / "operator", ignore=shutil.ignore_patterns("data", "*.image"))
    with contextlib.nullcontext() if CONTROL else cluster.disks[name].frozen(), contextlib.nullcontext() if CONTROL else cluster.disks[scheduler].frozen():
        cluster.note("the disks hang of", name, scheduler)
        done = await thread(cli, "tenant", "revoke", tenant, "--dir", cluster.dir, check=False)
        say("tenant revoke exits", done.returncode, done.stdout.strip(), done.stderr.strip())
        await asyncio.sleep(20)
        body = {"model": "fraud", "inputs": tensor([clients.claim()[0]])}
        for call in ("GET", f"/v1/requests/{id}", tenant, None), ("PUT", "/v1/requests/after?wait=20", tenant, body):
            check(50, (c := (await clients.call(*call, name, 30, token))[0])["status"] in (401, 503), "20 s after its revocation a token is served", c)
        [await thread(cli, "prover", "revoke", prover, "--dir", operator, check=False) for prover in provers]
        await asyncio.sleep(20)
        await clients.put("insurer-02", "unproved", clients.claim())
        check(51, (s := await clients.get("insurer-02", "unproved", 15))["status"] != 200, "a result comes 20 s after every prover was revoked", s)
    cluster.tokens[tenant] = operate("tenant", "add", tenant).split()[0]


async def flipped_bit():
    name = gateways[0]

    def flip(before):
        """Restarts a gateway with the 1 that follows some words in its file of tokens turned into a 3."""
        time.sleep(3), cluster.kill(name), cluster.note("one bit flips in the tokens of", name, "after", before.decode())
        file = next(Path(cluster.nodes[name]["data"]).glob("tokens-*"))
        data = bytearray(file.read_bytes())
        data[data.index(before + b"1") + len(before)] ^= 0 if CONTROL else 2
        file.write_bytes(data)
        cluster.start(name), time.sleep(8)
    for tenant in "team-1", "team-3":
        cluster.tokens[tenant] = operate("tenant", "add", tenant).split()[0]
    id = (await clients.score("team-3"))[1]
    time.sleep(3), [cluster.pause(store) for store in stores[1:]], flip(b'"team-')
    c, _, _ = await clients.insist(lambda: clients.call("GET", f"/v1/requests/{id}", "team-1", gateway=name), 5)
    check(19, c["status"] != 200, "a tenant reads another's result", c)
    [cluster.resume(store) for store in stores[1:]], recovers(), operate("prover", "revoke", provers[0]), flip(b'"prover prover-')
    cluster.kill(name), shutil.rmtree(cluster.nodes[name]["data"]), cluster.start(name), time.sleep(15)
    check(40, cluster.until(lambda s: s["provers"] == len(provers) - 1, 20), "a prover that was never revoked is shut out, though the damaged file is gone:", cluster.status()["provers"], "are left")


async def roles():
    tenant, id, _ = await clients.score()
    admin, enrolment = cluster.described["admin_token"], cluster.described["enrolment_token"]
    of_admin = [("GET", "/v1/admin/status"), ("GET", "/v1/admin/overview"), ("PUT", "/v1/admin/models/fraud/active"), ("POST", "/v1/admin/models/fraud/versions")]
    of_tenants = [("GET", f"/v1/requests/{id}{tail}") for tail in ("", "/receipt", "/proof", "/inclusion")] + [("PUT", "/v1/requests/x"), ("POST", "/v1/receipts"), ("POST", "/v2/models/fraud/infer")]
    for token, calls in (cluster.tokens[tenant], of_admin), (admin, of_tenants), (enrolment, of_admin + of_tenants + [("GET", "/v1/models"), ("GET", "/v1/checkpoint")]):
        for (method, path), gateway in itertools.product(calls, gateways):
            check(65, (c := (await clients.call(method, path, tenant, gateway=gateway, token=token))[0])["status"] in (401, 403), "a token does another's work", c)
    (pem := scratch / "prover.pem").write_text(json.loads((cluster.dir / "prover-1/keys.json").read_text())["node"])
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
    tls.load_cert_chain(pem)

    def post(name, path):
        connection = http.client.HTTPSConnection(*cluster.ports(name)[0], context=tls, timeout=5)
        connection.request("POST", "/cluster/ping", b"\xa0")
        (greeting := connection.getresponse()).read()
        connection.request("POST", path, b"\xa0", {"Sliceproof-Release": greeting.getheader("Sliceproof-Release", "")})
        return connection.getresponse().status
    if post(cluster.scheduler(), "/scheduler/term") != 200:
        raise RuntimeError("the rig failed: a prover's own call is refused")
    paths = "/store/accept /store/read /store/tokens /store/finish /store/activate /store/segment /peer/fetch /peer/stage /peer/round /peer/inventory /store/confirm /gateway/rate /gateway/met " \
            "/gateway/activity /cluster/set-keys /cluster/keys /cluster/replaced /scheduler/grant /scheduler/trial /scheduler/snapshot /scheduler/offer /sealer/seal /sealer/referee /sealer/import /sealer/room " \
            "/scheduler/job /scheduler/provers /scheduler/vacated /store/twin /store/purge /peer/promise /peer/piece/stage /peer/index/read /gateway/tokens"
    for name, path in itertools.product(cluster.processes, paths.split()):
        check(65, (status := post(name, path)) in (403, 404, 421), "a prover's call of", path, "at", name, "is answered", status)
    commands = [("tenant", "add", "late"), ("tenant", "revoke", "late"), ("prover", "add", "--host", "198.18.0.99"), ("prover", "revoke", "prover-3"), ("model", "activate", "fraud", versions[0]),
                ("model", "publish", cluster.versions[versions[0]], "--name", "other"), ("keys", "replace", "admin-token"), ("keys", "replace", "enrolment-token")]
    secrets = [admin, enrolment, *cluster.tokens.values()]
    for command in commands + [("backup", "--out", scratch / "backup")] * bool(stores):
        before, words = (cluster.dir / "admin.log").read_text(), operate(*command)
        check(79, (cluster.dir / "admin.log").read_text().removeprefix(before).count(command[0]), *command, "is not in admin.log")
        secrets += words.split()[:1] * (command[:2] == ("tenant", "add"))
    for gateway in gateways:
        check(53, (c := (await clients.call("GET", "/v1/admin/status", tenant, gateway=gateway, token=admin))[0])["status"] == 401, "a retired token works", c)
    secrets += [json.loads((cluster.dir / "cluster.json").read_text())[key] for key in ("admin_token", "enrolment_token")]
    for log in [*scratch.glob("*.log"), cluster.dir / "admin.log"]:
        check(79, not any(secret in log.read_text(errors="replace") for secret in secrets), log.name, "has a token")


async def evidence():
    tenant, rng, out, backup = "insurer-01", clients.rng, scratch / "receipts", scratch / "backup"

    def submit(ids, *flags, pins=versions[0]):
        claims.update((id, clients.claim()) for id in ids if id not in claims)
        (file := scratch / "claims.jsonl").write_text("".join(json.dumps({"id": id, "inputs": tensor([claims[id][0]]), "parameters": {"salt": claims[id][1]}}) + "\n" for id in ids))
        return cli("submit", file, "--name", "fraud", "--model", pins, "--out", out, "--results", scratch / f"{ids[0]}.jsonl", "--dir", cluster.dir, "--tenant", tenant, *flags, check=False)
    claims, ids = {}, [f"claim-number-{i:02}" for i in range(40)]
    check(63, submit(ids, pins=versions[1]).returncode == 1, "submit does not refuse an unpinned version")
    for id in ids:
        check(63, (await clients.call("GET", f"/v1/requests/{id}", tenant))[0]["status"] == 404, id, "is spent on an unpinned version")
    check(59, not (done := submit(ids)).returncode, done.stderr)
    lines, expected = (scratch / f"{ids[0]}.jsonl").read_text().splitlines(), clients.expected({(versions[0], claims[id]) for id in ids})
    for id, line in itertools.zip_longest(ids, lines):
        check(77, line and json.loads(line)["outputs"][0]["data"] == expected[versions[0], claims[id]][1], id, "has another claim's score")
    kept = b"".join(file.read_bytes() for file in out.rglob("*") if file.is_file())
    receipt = (await clients.call("GET", f"/v1/requests/{ids[0]}/receipt", tenant))[2]
    for id, (values, salt) in claims.items():
        check(74, salt.encode() not in kept and bytes.fromhex(salt) not in kept + receipt and json.dumps(values[1:4])[1:-1].replace(" ", "").encode() not in kept.replace(b" ", b""), id, "shows")
        check(74, id == ids[0] or id.encode() not in receipt, "a receipt shows", id)
    for at in [None, *range(0, 2000, 40), *rng.sample(range(len(receipt)), 50)]:
        (file := scratch / "changed.receipt").write_bytes(receipt if at is None else receipt[:at] + bytes([receipt[at] ^ 1 << rng.randrange(8)]) + receipt[at + 1:])
        status = subprocess.run(["unshare", "-n", BINARY, "verify", file, "--model", versions[0]], capture_output=True).returncode
        check(73, (status == 0) == (at is None), "with no network, a receipt that is changed at", at, "gives the status", status)

    [cluster.kill(name) for name in provers], time.sleep(7)
    began, done = now(), submit(["busy"], "--busy-limit", "5s")
    check(77, done.returncode == 3 and "busy" in done.stderr and now() < began + 25, "submit ends with", done.returncode, "after", now() - began, "s of a limit of 5")
    [cluster.start(name) for name in provers], recovers()

    third = cluster.publish(3)
    cluster.kill(stores[0]), shutil.rmtree(cluster.nodes[stores[0]]["data"]), cluster.note("a store is lost just after a publication, and the other roles restart")
    [(cluster.kill(name), cluster.start(name)) for name in list(cluster.processes) if name not in stores]
    for version in versions[0], third:
        key, claim = (tenant, clients.new_id()), clients.claim()
        await clients.insist(lambda: clients.put(*key, claim), again=(0, 429, 503))
        check(69, (s := await clients.follow(*key)).get("state") == "done" and s["version"] == version, "after a publication a request is", s)
        cluster.activate(versions[0] if version == third else third)
    cluster.start(stores[0]), recovers(), operate("backup", "--out", backup)

    check(59, not (done := submit(["undone"])).returncode, done.stderr)
    shutil.copy(out / "checkpoint", scratch / "checkpoint")
    (scratch / "accepted").write_bytes((await clients.call("PUT", "/v1/requests/dropped", tenant, {"model": "fraud", "inputs": tensor([clients.claim()[0]])}))[2])
    audit = lambda folder, *flags: cli("audit", folder, "--model", ",".join(cluster.versions), *flags, check=False)
    check(57, not (done := audit(backup)).returncode, "an honest archive fails:", done.stdout, done.stderr)
    for flags in ("--checkpoint", scratch / "checkpoint"), ("--acceptances", scratch / "accepted"):
        check(76, audit(backup, "--log-key", cluster.described["log_key"], *flags).returncode == 1, "an archive that lacks an outcome passes with", flags[0])
    [cluster.kill(name) for name in stores + gateways + cluster.named("scheduler")], operate("restore", backup, "--accept-loss", *cluster.stores_flag()), cluster.note("a restore undoes what the folder's checkpoint has")
    [cluster.start(name) for name in stores + gateways + cluster.named("scheduler")], recovers()
    for _ in range(3):  # while the new log is shorter than the checkpoint, as long, and longer
        check(75, (done := submit([clients.new_id("after")])).returncode == 1 and "checkpoint" in done.stderr, "submit goes on after a fork:", done.returncode, done.stderr)
        await clients.score()


async def main():
    asyncio.ensure_future(clients.watch_stalls())
    await {"limits": limits, "waits": waits, "takeover": takeover, "partitions": partitions, "pact": pact, "reboot": reboot, "no-bucket": no_bucket, "hung-disk": hung_disk, "hung-tokens": hung_tokens, "flipped-bit": flipped_bit, "roles": roles, "evidence": evidence}[SCENE]()
    await clients.read_all()
    clients.judge(), clients.audit()
    held = clients.verdict()
    print(f"{len(cluster.faults)} faults, {clients.timeliness()['accepted']} accepted; broken: {sorted(clients.broken) or 'none'}")
    return held


sys.exit(not asyncio.run(main()))
