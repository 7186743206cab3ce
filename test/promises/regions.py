"""Three regions for the rig's hosts. Each has a bridge, and a relay holds back the frames between those. It needs no netem in the kernel."""
import fcntl
import heapq
import itertools
import multiprocessing
import os
import select
import struct
import time

from machines import run

BRIDGES = ["hub", "hub-1", "hub-2"]  # the clients and the commands are on the first
MTU = 60000  # so that the relay has few frames to carry


def bridge_of(name: str) -> str:
    """Deals a role's nodes to the regions in turn. The bucket is in the first."""
    number = name.rpartition("-")[2]
    return BRIDGES[(int(number) - 1) % len(BRIDGES) if number.isdigit() else 0]


def open_tap(bridge: str) -> int:
    tap, name = os.open("/dev/net/tun", os.O_RDWR), "to-" + bridge
    fcntl.ioctl(tap, 0x400454CA, struct.pack("16sH", name.encode(), 0x1002))  # TUNSETIFF, for bare Ethernet frames
    run("ip", "link", "set", name, "mtu", MTU, "master", bridge, "up")
    return tap


def relay(taps: list[int], delays: dict[frozenset[int], float]) -> None:
    """It is a switch that learns where each address is."""
    homes: dict[bytes, int] = {}
    held: list[tuple[float, int, int, bytes]] = []
    order = itertools.count()
    while True:
        for tap in select.select(taps, [], [], max(0, held[0][0] - time.monotonic()) if held else None)[0]:
            frame = os.read(tap, 1 << 16)
            homes[frame[6:12]] = tap
            for to in {homes[frame[:6]]} - {tap} if frame[:6] in homes else set(taps) - {tap}:
                heapq.heappush(held, (time.monotonic() + delays[frozenset((tap, to))], next(order), to, frame))
        while held and held[0][0] <= time.monotonic():
            os.write(*heapq.heappop(held)[2:])


def join_regions(round_trips: str) -> None:
    """`round_trips` has three, in milliseconds: from the first region to the second, to the third, and between those two."""
    for bridge in BRIDGES[1:]:
        run("ip", "link", "add", bridge, "up", "type", "bridge")
    taps = [open_tap(bridge) for bridge in BRIDGES]
    delays = {frozenset(pair): float(trip) / 2000 for pair, trip in zip(itertools.combinations(taps, 2), round_trips.split(","), strict=True)}
    multiprocessing.get_context("fork").Process(target=relay, args=(taps, delays), daemon=True).start()
