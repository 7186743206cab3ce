"""Clients of jobs, the listing and usage, and the judge of what they were told. The numbers are those of PROMISES.md."""
import asyncio
import base64
import collections
import dataclasses
import gzip
import hashlib
import json
import math
import zlib
from typing import Any

from rig import REFUSALS, Clients, cli, now, tensor

Call = dict[str, Any]
Claim = tuple[tuple[float, ...], str]
File = tuple[tuple[str, Claim], ...]  # each line's ID and claim


@dataclasses.dataclass
class Job:
    tenant: str
    name: str
    calls: list[Call] = dataclasses.field(default_factory=list)  # about the whole job
    reads: list[Call] = dataclasses.field(default_factory=list)  # of its results
    lines: dict[int, bytes] = dataclasses.field(default_factory=dict)  # the first outcome that was seen of each, from 0
    cancelled: float = math.inf  # when that was first asked for

    def shown(self) -> list[Call]:
        return [c for c in self.calls if "job" in c]


def request(id: str, claim: Claim) -> bytes:
    return json.dumps({"id": id, "inputs": tensor([claim[0]]), "parameters": {"salt": claim[1]}}).encode() + b"\n"


def spell(file: File) -> bytes:
    return b"".join(request(*line) for line in file)


class Jobs:
    def __init__(self, clients: Clients, kept: float = math.inf) -> None:
        self.kept = kept  # the retention
        self.clients, self.cluster, self.check, self.rng = clients, clients.cluster, clients.check, clients.rng
        self.jobs: list[Job] = []
        self.upgraded = False  # from a release that measured no cost
        self.streamed: dict[str, list[Call]] = collections.defaultdict(list)  # by tenant, its listing as it grew

    def new(self, tenant: str | None = None) -> Job:
        self.jobs.append(Job(tenant or self.rng.choice(self.clients.tenants), self.clients.new_id("j")))
        return self.jobs[-1]

    def file(self, lines: int) -> File:
        """All jobs use the same IDs, in no order."""
        return tuple((f"l{i}", self.clients.claim()) for i in self.rng.sample(range(lines), lines))

    def rival(self, file: File) -> File:
        id, (values, salt) = file[-1]
        last = [(id + "x", (values, salt)), (id, (values, "00")), (id, (self.clients.claim()[0], salt))]
        return self.rng.choice([(*file[:-1], line) for line in last] + [file[:-1], file[::-1]] * (len(file) > 1))

    async def call(self, job: Job, method: str, tail: str = "", body: bytes = b"", head: str = "", **more: Any) -> Call:
        unanswered = {"from": now(), "status": 0, "error": None} | more
        try:
            c, _, data = await self.clients.call(method, f"/v1/jobs/{job.name}{tail}", job.tenant, body, head=head)
        except asyncio.CancelledError:
            job.calls.append(unanswered)
            raise
        said: Call = c | more
        if c["status"] in (200, 202):
            said["job"] = json.loads(data)
            if method == "PUT" and c["status"] == 202 and self.check(54, "acceptance" in said["job"], "no acceptance", c):
                self.clients.acceptances[job.tenant, job.name + "/"] = data.strip()
        job.calls.append(said)
        return said

    async def put(self, job: Job, file: File, service: str = "") -> Call:
        service, zipped = service or self.rng.choice(["standard", "bulk"]), self.rng.random() < 0.3
        body = gzip.compress(spell(file)) if zipped else spell(file)
        return await self.call(job, "PUT", f"?model=fraud&service_class={service}", body, "Content-Encoding: gzip\r\n" * zipped, file=file, service=service)

    async def break_off(self, job: Job, file: File, manner: int) -> None:
        """Sends whole lines of a file that never ends, in one of four manners. The judge finds out if they become a job."""
        body, token = spell(file), self.cluster.tokens[job.tenant]
        zipper = zlib.compressobj(wbits=31)
        zipped = zipper.compress(body) + zipper.flush(zlib.Z_SYNC_FLUSH)  # so that every line can be read before the break
        framing, body = [(f"Content-Length: {len(body) + 1}", body), ("Transfer-Encoding: chunked", b"%x\r\n%s\r\n" % (len(body), body)),
                         (f"Content-Encoding: gzip\r\nContent-Length: {len(zipped)}", zipped), (f"Content-Length: {len(body) + 1}", body + b"{")][manner]
        head = f"PUT /v1/jobs/{job.name}?model=fraud HTTP/1.1\r\nHost: g\r\nAuthorization: Bearer {token}\r\nConnection: close\r\n{framing}\r\n\r\n"
        try:
            status = (await asyncio.wait_for(self.clients.exchange(self.rng.choice(self.clients.gateways), head.encode(), body), 1.5))[0]
        except (OSError, EOFError, ValueError, asyncio.TimeoutError):
            status = 0
        self.check(92, status in (0, 400, 408, 429, 503), job.name, "broke off, and is answered", status)
        self.check(92, (await self.call(job, "GET"))["status"] in (0, 404, 503), job.name, "broke off, and is recorded")

    def saw(self, job: Job, number: int, line: bytes) -> None:
        self.check(93, job.lines.setdefault(number, line) == line, job.name, "has two outcomes of a line:", job.lines[number], line)

    async def read(self, job: Job, skip: int = 0, wait: int = 0) -> Call:
        c, _, data = await self.clients.call("GET", f"/v1/jobs/{job.name}/results?from={skip}&wait={wait}", job.tenant, seconds=30)
        if c["status"] == 200:
            job.reads.append(c | {"skip": skip, "end": skip + len(data.splitlines())})
            for number, line in enumerate(data.splitlines(), skip):
                self.saw(job, number, line)
        return dict(c)

    async def read_line(self, job: Job, number: int) -> None:
        path = f"/v1/jobs/{job.name}/requests/" + json.loads(job.lines[number])["id"].partition("/")[2]
        c, _, data = await self.clients.insist(lambda: self.clients.call("GET", path, job.tenant), again=(0, 429, 503))
        if c["status"] == 404 and c["to"] - job.calls[0]["from"] >= self.kept:
            return
        if self.check(93, c["status"] == 200, "a decided line is answered", c):
            self.saw(job, number, data.strip())
        other = self.rng.choice([t for t in self.clients.tenants if t != job.tenant])
        self.check(19, (await self.clients.call("GET", path, other))[0]["status"] in (0, 404, 503), other, "finds", path)

    async def follow(self, job: Job, patience: float = 300) -> None:
        end = now() + patience
        while (await self.call(job, "GET", "?wait=1"))["status"] not in (200, 404, 410) and now() < end:
            await self.read(job, self.rng.randint(0, len(job.lines)), 2)
            await asyncio.sleep(0.5)
        await self.clients.insist(lambda: self.read(job), again=(0, 429, 503))
        if job.lines:
            await self.read_line(job, self.rng.choice(list(job.lines)))

    async def story(self) -> None:
        """What one tenant does about one new job."""
        clients, job, draw = self.clients, self.new(), self.rng.random()
        file = self.file(self.rng.choices([1, 7, 60, 500, 4200], [10, 20, 20, 6, 1])[0])
        if draw < 0.2:
            await asyncio.gather(*(self.break_off(job, self.rival(file), manner) for manner in range(4)))
        elif draw < 0.5:
            await asyncio.gather(self.put(job, file), self.put(job, self.rival(file)), self.put(job, file), self.call(job, "GET"))
        elif draw < 0.6:  # a lone request may have a job's name
            await clients.put(job.tenant, job.name, clients.claim())
        await clients.insist(lambda: self.put(job, file))
        if self.rng.random() < 0.3:
            await asyncio.sleep(self.rng.expovariate(1 / 2))
            await self.cancel(job)
        await self.follow(job)
        if job.shown():
            await self.cancel(job) if draw > 0.9 else await self.put(job, self.rng.choice([file, self.rival(file)]))

    async def cancel(self, job: Job) -> Call:
        job.cancelled = min(job.cancelled, now())
        return await self.call(job, "POST", "/cancel")

    async def page(self, path: str, tenant: str, after: str, wait: str = "") -> Call:
        query = f"?limit={self.rng.choice([3, 100, 1000, 1000])}{wait}" + f"&after={after}" * bool(after)
        c, _, data = await self.clients.insist(lambda: self.clients.call("GET", path + query, tenant, seconds=30), again=(0, 429, 503))
        return dict(json.loads(data)) if self.check(98, c["status"] == 200, c) else {"data": [], "after": after, "has_more": False}

    async def stream(self, tenant: str, until: float) -> None:
        """Follows a tenant's listing from gateway to gateway."""
        page = {"after": ""}
        while now() < until:
            page = await self.page("/v1/requests", tenant, page["after"], "&wait=2")
            self.streamed[tenant] += page["data"]
            await asyncio.sleep(0.2)

    async def whole(self, path: str, tenant: str) -> list[Call]:
        items: list[Call] = []
        page: Call = {"after": "", "has_more": True}
        while page["has_more"]:
            page = await self.page(path, tenant, page["after"])
            items += page["data"]
        return items

    async def offer(self, rate: float, seconds: float) -> None:
        await asyncio.gather(self.clients.offer(rate, seconds, self.story), *(self.stream(tenant, now() + seconds) for tenant in self.clients.tenants[:3]))

    async def read_all(self) -> None:
        """Call it after the clients' own, when nothing is being submitted."""
        await self.clients.each(self.jobs, self.follow, 8)
        await self.clients.each(self.clients.tenants, self.account, 2)

    async def account(self, tenant: str) -> None:
        """Holds a tenant's lists and usage to the outcomes that it has read."""
        jobs = [job for job in self.jobs if job.tenant == tenant and job.shown()]
        lone = {id: all[-1] for (owner, id), all in self.clients.said.items() if owner == tenant and all[-1]["status"] == 200}
        outcomes = {id: (s["state"], s["version"], s["input"], s["outputs"]) for id, s in lone.items()}
        usage = collections.Counter((self.clients.said[tenant, id][0].get("service") or "live", s["state"]) for id, s in lone.items())

        def gist(o: Call) -> tuple[Any, ...]:
            return o["status"], o["model_commitment"], o["input_commitment"], o["outputs"][0]["data"] if o["status"] == "done" else None
        for job in jobs:
            for outcome in map(json.loads, job.lines.values()):
                outcomes[outcome["id"]] = gist(outcome)
                usage[job.shown()[0]["job"]["service_class"], outcome["status"]] += 1
        items = await self.whole("/v1/requests", tenant)
        listed = {item["outcome"]["id"]: gist(item["outcome"]) for item in items}
        self.check(98, len(listed) == len(items), tenant, "has an outcome listed twice")
        self.check(98, listed == outcomes, tenant, "has a listing that differs in", [id for id in listed | outcomes if listed.get(id) != outcomes.get(id)])
        self.check(98, items[:len(self.streamed[tenant])] == self.streamed[tenant], tenant, "was streamed another listing")
        self.check(98, sorted(j["id"] for j in await self.whole("/v1/jobs", tenant)) == sorted(job.name for job in jobs), tenant, "has other jobs listed")
        data = (await self.clients.insist(lambda: self.clients.call("GET", "/v1/usage?from=2020-01-01&to=2100-01-01", tenant)))[2]
        for row in json.loads(data)["data"]:
            self.check(99, row["tenant"] == tenant, tenant, "sees", row)
            self.check(123, (row["core_seconds"] > 0) == (row["done"] > 0) or self.upgraded and not row["core_seconds"], "results, and only results, must be billed:", row)
            usage.subtract({(row["service_class"], state): row[state] for state in ("done", "failed")})
        self.check(99, not any(usage.values()), tenant, "has outcomes less usage of", usage)

    async def verify_receipts(self, count: int) -> None:
        """Call it after judge."""
        done = [(job, numbers) for job in self.jobs if (numbers := [n for n, line in job.lines.items() if b'"outputs"' in line])]
        for job, numbers in self.rng.sample(done, min(count, len(done))):
            await self.verify_line(job, self.rng.choice(numbers[-50:]))

    async def verify_line(self, job: Job, number: int) -> None:
        async def get(tail: str) -> bytes:
            return bytes((await self.clients.insist(lambda: self.clients.call("GET", f"/v1/jobs/{job.name}/{tail}", job.tenant)))[2])
        outcome = json.loads(job.lines[number])
        for id, claim in {c["file"][number] for c in job.calls if c.get("wins")}:
            receipt, proof, inclusion = [await get(f"requests/{id}/{part}") for part in ("receipt", "proof", "inclusion")]
            line = json.loads((await get(f"results?from={number}&receipts=true")).splitlines()[0])
            self.check(27, base64.b64decode(line["receipt"]) + proof == receipt and line["proof_sha256"] == hashlib.sha256(proof).hexdigest(), outcome["id"])
            files = [self.cluster.scratch / name for name in ("r.receipt", "r.json", "r.tlog-proof")]
            for file, data in zip(files, (receipt, request(id, claim), inclusion), strict=True):
                file.write_bytes(data)
            verified = cli("verify", files[0], "--model", outcome["model_commitment"], "--tenant", job.tenant, "--id", outcome["id"], "--request", files[1],
                           "--inclusion", files[2], "--log-key", self.cluster.described["log_key"], "--json", check=False)
            self.check(94, not verified.returncode and json.loads(verified.stdout)["outputs"] == outcome["outputs"], outcome["id"], verified.stderr)

    def judge(self) -> None:
        """Call read_all first."""
        accepted = [(job, job.shown()[0]["job"]["model_commitment"]) for job in self.jobs if job.shown()]
        expected = self.clients.expected({(version, claim) for job, version in accepted for c in job.calls for _, claim in c.get("file", ())})
        for job in self.jobs:
            if not job.shown():
                self.check(95, all(c["status"] != 409 for c in job.calls) and job.calls[-1]["status"] == 404, job.name, "was never accepted", job.calls[-1]["status"])
        for job, version in accepted:
            self.judge_progress(job)
            self.judge_lines(job, version, expected)

    def judge_progress(self, job: Job) -> None:
        check, shown = self.check, job.shown()
        known, last = min(c["to"] for c in shown), shown[-1]["job"]
        check(91, not any(c["status"] in (404, 410) and c["from"] > known for c in job.calls), job.name, "is lost")
        fixed = "model_commitment", "service_class", "accepted", "deadline"
        check(91, all(c["job"][field] == last[field] for c in shown for field in fixed), job.name, "was accepted twice")
        states = collections.Counter(json.loads(line)["status"] for line in job.lines.values())
        counts = {"total": len(job.lines), "done": states["done"], "failed": states["failed"]}
        check(93, job.calls[-1]["status"] == 200 and last["counts"] == counts and job.reads[-1]["end"] == len(job.lines), job.name, "ends as", last, "with", counts)
        check(95, len({c["sha"] for c in shown if c["status"] == 200}) <= 1, job.name, "has changed since it ended")
        for c in shown:
            before = [b["job"]["counts"] for b in shown if b["to"] < c["from"]]
            check(97, all(b[state] <= c["job"]["counts"][state] for b in before for state in counts), job.name, "has counts that go back")
        for c in job.reads:
            before = [b["end"] for b in job.reads if b["to"] < c["from"] and b["end"] > b["skip"] and b["skip"] <= c["end"]]
            check(97, c["end"] >= max(before, default=0), job.name, "has results that go back")

    def judge_lines(self, job: Job, version: str, expected: dict[tuple[str, Claim], tuple[str, list[float]]]) -> None:
        check, known = self.check, min(c["to"] for c in job.shown())
        outcomes, sent = [json.loads(job.lines[n]) for n in sorted(job.lines)], [c for c in job.calls if "file" in c]
        named = [(o["id"], o["model_commitment"], o["input_commitment"]) for o in outcomes]
        for c in sent:
            c["wins"] = named == [(f"{job.name}/{id}", version, expected[version, claim][0]) for id, claim in c["file"]]
        takers = [c for c in sent if c["wins"] and c["status"] not in REFUSALS and c["from"] < known]
        if not check(91, takers, job.name, f"has {len(named)} outcomes, which are of no whole file that may have been accepted"):
            return
        for c in sent:
            wrong = (409, *REFUSALS * (c["from"] > known)) if c["wins"] else (200, 202)
            check(95, c["status"] not in wrong, job.name, "is sent again, or a rival is, and gets", c["status"], c["error"])
        check(94, version in self.cluster.possibly_active(min(c["from"] for c in takers), known, job.tenant), job.name, "has a version that was not active")
        check(100, job.shown()[0]["job"]["service_class"] in {c["service"] for c in takers}, job.name, "has a class that it did not ask for")
        ended = min((c["to"] for c in job.shown() if c["status"] == 200), default=math.inf)
        for outcome, (_, claim) in zip(outcomes, takers[0]["file"], strict=True):
            if outcome["status"] == "done":
                check(94, outcome["outputs"][0]["data"] == expected[version, claim][1], "a wrong score:", outcome)
            else:
                check(96, outcome["error"] == "cancelled" and job.cancelled < ended, "a line has failed:", outcome)

    def summary(self) -> str:
        lines = [line for job in self.jobs for line in job.lines.values()]
        return f"{sum(bool(job.shown()) for job in self.jobs)} jobs of {len(self.jobs)} accepted, with {len(lines)} lines, {sum(b'cancelled' in n for n in lines)} cancelled"
