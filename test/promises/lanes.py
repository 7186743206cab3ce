"""Random faults that overlap: each node but the provers has a lane of its own. At most a minority of the stores are wiped or old at a time."""
import asyncio
import math
import os
import random
import shutil
import subprocess
import threading
import time

from machines import Storage
from rig import Clients, now

KINDS = ["kill", "kill", "kill", "stop", "pause", "pause", "cut", "deafen", "mute", "wipe", "roll back", "roll back"]


class Lanes:
    def __init__(self, clients: Clients, seed: int, over: threading.Event, pace: float = 1) -> None:
        self.cluster, self.check, self.seed, self.over, self.pace = clients.cluster, clients.check, seed, over, pace
        self.stores, self.gateways, self.lock = self.cluster.named("store"), self.cluster.named("gateway"), threading.Lock()
        self.impaired: dict[str, float] = {}  # by store, when it was started again
        self.copies: dict[str, list[str]] = {}  # by node, its old disks

    async def play(self) -> None:
        """Returns once `over` is set and every fault has ended. It needs a thread for each lane."""
        harmed = [name for name in self.cluster.nodes if not name.startswith("prover")]
        await asyncio.gather(*(asyncio.to_thread(self.lane, name) for name in harmed), *map(asyncio.to_thread, (self.storage_faults, self.watch)))

    def may_impair(self, name: str) -> bool:
        with self.lock:
            if name in self.stores and (name in self.impaired or len(self.impaired) < (len(self.stores) - 1) // 2):
                self.impaired[name] = math.inf
            return name in self.impaired or name not in self.stores

    def cut(self, name: str, kind: str, seconds: float, rng: random.Random) -> None:
        peers = [n for n in (self.stores or Storage.NAMES) + self.gateways * rng.randint(0, 1) if self.cluster.address[n] != self.cluster.address[name]]
        peers = rng.choice([peers, rng.sample(peers, 1)])
        with self.lock:
            heal = self.cluster.cut(peers, [name], one_way=True) if kind == "deafen" else self.cluster.cut([name], peers, one_way=kind == "mute")
        time.sleep(seconds)
        heal()

    def lane(self, name: str) -> None:
        rng, data = random.Random(f"{self.seed} {name}"), self.cluster.nodes[name]["data"]
        copies = self.copies.setdefault(name, [])
        while not self.over.wait(rng.expovariate(self.pace / (9 if name in self.stores else 20 if name in self.gateways else 40))):
            kind, seconds = rng.choice(KINDS), rng.choice([0.1, 0.5, 2, 5, 12])
            if kind in ("wipe", "roll back") and not self.may_impair(name):
                kind = "kill"
            self.cluster.note(kind, name, f"for {seconds} s")
            if kind in ("cut", "deafen", "mute"):
                self.cut(name, kind, seconds, rng)
                continue
            if kind == "pause":
                self.cluster.pause(name)
                time.sleep(seconds)
                self.cluster.resume(name)
                continue
            if kind == "stop":
                self.check(41, self.cluster.stop(name) == 0, name, "does not end with 0")
            else:
                self.cluster.kill(name)
            old = rng.choice(copies) if copies and kind == "roll back" else None
            if len(copies) < 3 and os.path.isdir(data):
                copies.append(f"{self.cluster.scratch}/{name}.{len(copies)}")
                subprocess.run(["cp", "-a", "--sparse=always", data, copies[-1]], check=True)
            if kind in ("wipe", "roll back"):
                shutil.rmtree(data, ignore_errors=True)
            if old:
                subprocess.run(["cp", "-a", old, data], check=True)
            time.sleep(seconds)
            self.cluster.start(name)
            with self.lock:
                if self.impaired.get(name) == math.inf:
                    self.impaired[name] = now()

    def storage_faults(self) -> None:
        rng = random.Random(f"{self.seed} storage")
        while self.cluster.storage and not self.over.wait(rng.uniform(1, 8)):
            self.cluster.storage.disturb(rng)

    def watch(self) -> None:
        while not self.over.wait(0.3):
            began, status = now(), self.cluster.status() or {}
            with self.lock:
                for name, back in list(self.impaired.items()):
                    if status.get("redundant") and back < began:
                        del self.impaired[name]
