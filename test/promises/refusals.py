#!/usr/bin/env python3
"""With no fault, one tenant's flood must neither shut a light tenant out, nor make accepted work late.

Two gateways have a core each. One tenant sends 12,000 requests a second over HTTP/1.1, which the gateways have time to refuse. Another sends 5 a second.
Usage: refusals.py [--control] [--answers] [DEADLINE]
--control gives the other gateway the same share of the flood, and the scheduler's none.
--answers also demands promise 11: that none of the flood gets 503, or no answer, in place of busy.
"""
from rig import *

# --control shows that a failure comes from the scene's fault, which is a gain that has no figure. It is off because the fault is the
# point. Turn it on after a failure. See journal/promises-checked.md.
# --answers also judges the flood's own answers. It is off because that fails today (journal/bugs, P2). Turn it on to work on that bug.
DEADLINE, SECONDS, CONTROL = int(sys.argv[-1]) if sys.argv[-1].isdigit() else 30, 70, "--control" in sys.argv
cluster = Cluster(enter(), {"store": [[0]], "gateway": [[1], [2]], "prover": [[3], [4]], "clients": [5]}, deadline=DEADLINE)
cluster.activate(cluster.publish(1, inputs=1000))
time.sleep(6)  # for the trial to end
others = [name for name in cluster.urls if name != cluster.beside(cluster.scheduler())]
flood = Flood(cluster, "insurer-01", 6000 if CONTROL else 12000, SECONDS, [[6], [7]], connections=9000, gateways=others if CONTROL else None)
clients = Clients(cluster)


async def light():
    """It asks the other gateway too before it takes busy for an answer."""
    id, claim = clients.new_id(), clients.claim()
    for gateway in clients.rng.sample(clients.gateways, 2):
        if (await clients.insist(lambda: clients.put("insurer-02", id, claim, gateway=gateway)))["status"] != 429:
            return await clients.follow("insurer-02", id)


async def main():
    asyncio.ensure_future(clients.watch_stalls())
    await clients.offer(5, SECONDS, light)
    seconds, sample = await flood.join()
    await clients.settle()
    answers = sum(seconds.values(), collections.Counter())
    say("the flood's answers:", dict(answers))
    offered, accepted = len(clients.said), clients.timeliness()["accepted"]
    clients.acceptances.update({("insurer-01", id): body for id, body in sample})
    ages = []

    async def age(key):
        ages.append(await clients.decided_after(key))
    await clients.each(list(clients.acceptances), age)
    late = sum(age > DEADLINE for age in ages)
    say(clients.conditions())
    print(f"the light tenant had {offered - accepted} of {offered} refused by both gateways; of {len(ages)} accepted requests of both tenants, "
          f"{late} were decided after the deadline of {DEADLINE} s by the log's own times, the worst after {max(ages):.0f} s")
    return not late and accepted >= 0.9 * offered and not ("--answers" in sys.argv and answers[0] + answers[503])


sys.exit(not asyncio.run(main()))
