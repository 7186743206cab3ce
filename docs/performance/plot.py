#!/usr/bin/env python3
"""Draws this folder's plots from its tables. It needs only Python's standard library."""

import csv
import math
import pathlib
import re

HERE = pathlib.Path(__file__).parent
WIDTH, HEIGHT = 640, 300
LEFT, RIGHT, TOP, BOTTOM = 70, WIDTH - 24, 56, HEIGHT - 46
INK, GRID = "#333", "#e2e2e2"
BLUE, ORANGE, GREEN, PURPLE, GREY = "#0072b2", "#d55e00", "#009e73", "#aa4499", "#999"


def table(name):
    with open(HERE / name) as file:
        return list(csv.DictReader(file))


def current(name):
    """The tables keep earlier commits' rows, which these plots leave out."""
    return [r for r in table(name) if r["commit"] in ("0f05b23", "9488571", "dc79489", "f0a45b3")]


def scale(ticks, start, end, log):
    bend = math.log if log else float
    low, high = bend(ticks[0]), bend(ticks[-1])
    return lambda value: round(start + (end - start) * (bend(value) - low) / (high - low), 1)


class Plot:
    """An axis is its title, its ticks, and whether it is logarithmic."""

    def __init__(self, title, x, y=None):
        self.parts, self.legend_at = [], LEFT
        self.text(LEFT, 20, title, "start", 'font-size="14" font-weight="bold"')
        self.x = scale(x[1], LEFT, RIGHT, x[2])
        self.text((LEFT + RIGHT) / 2, HEIGHT - 10, x[0])
        for tick in x[1]:
            self.path([(self.x(tick), TOP), (self.x(tick), BOTTOM)], GRID)
            self.text(self.x(tick), BOTTOM + 16, f"{tick:,}")
        if y:
            self.y = scale(y[1], BOTTOM, TOP, y[2])
            self.text(-(TOP + BOTTOM) / 2, 20, y[0], extra='transform="rotate(-90)"')
            for tick in y[1]:
                self.path([(LEFT, self.y(tick)), (RIGHT, self.y(tick))], GRID)
                self.text(LEFT - 6, self.y(tick) + 4, f"{tick:,}", "end")

    def text(self, x, y, words, anchor="middle", extra=""):
        self.parts.append(f'<text x="{x:g}" y="{y:g}" text-anchor="{anchor}" {extra}>{words}</text>')

    def path(self, points, colour, extra=""):
        self.parts.append(f'<polyline points="{" ".join(f"{x:g},{y:g}" for x, y in points)}" fill="none" stroke="{colour}" {extra}/>')

    def box(self, x, y, width, height, colour):
        self.parts.append(f'<rect x="{x:g}" y="{y:g}" width="{width:g}" height="{height:g}" fill="{colour}"/>')

    def legend(self, name, colour):
        self.box(self.legend_at, 33, 10, 10, colour)
        self.text(self.legend_at + 14, 42, name, "start")
        self.legend_at += 30 + 7 * len(name)

    def series(self, name, colour, points):
        """Marks every point, and joins the means of those with one x."""
        self.legend(name, colour)
        heights = {x: [y for at, y in points if at == x] for x, _ in sorted(points)}
        self.path([(self.x(x), self.y(sum(ys) / len(ys))) for x, ys in heights.items()], colour, 'stroke-width="1.5"')
        self.parts += [f'<circle cx="{self.x(x)}" cy="{self.y(y)}" r="3" fill="{colour}"/>' for x, y in points]

    def limit(self, name, value):
        self.path([(LEFT, self.y(value)), (RIGHT, self.y(value))], INK, 'stroke-dasharray="4"')
        self.text(LEFT + 6, self.y(value) - 5, name, "start")

    def save(self, name):
        (HERE / name).write_text(
            f'<svg xmlns="http://www.w3.org/2000/svg" width="{WIDTH}" height="{HEIGHT}" viewBox="0 0 {WIDTH} {HEIGHT}" '
            f'font-family="sans-serif" font-size="12" fill="{INK}">\n<rect width="100%" height="100%" fill="#fff"/>\n'
            + "\n".join(self.parts) + "\n</svg>\n")


def latency():
    runs = [r for r in current("network.csv") if r["set"] in ("load", "headline")]
    plot = Plot("Latency against load: 60M parameters, one machine",
                ("requests offered a second", [0, 200, 400, 600, 800, 1000], False), ("seconds", [0, 25, 50, 75, 100], False))
    plot.limit("deadline", 90)
    for name, colour in ("p99", ORANGE), ("p50", BLUE):
        plot.series(name, colour, [(int(r["rate"]), float(r[name + "_s"])) for r in runs])
    for r in runs:
        if (refused := int(r["refused"]) / int(r["offered"])) > 0.1:
            plot.text(plot.x(int(r["rate"])) - 2, plot.y(float(r["p99_s"])) - 16, f"{refused:.0%} refused", "end")
    plot.save("latency.svg")


def cost():
    batches = [b for b in current("batch.csv") if b["slices"] == "64"]
    plot = Plot("The cost of a batch, by the model's parameters",
                ("requests in the batch", [0, 2048, 4096, 6144, 8192], False), ("core-seconds", [0, 50, 100, 150, 200, 250, 300], False))
    for size, colour in ("240M", PURPLE), ("60M", ORANGE), ("15M", GREEN), ("1M", BLUE):
        plot.series(size, colour, [(int(b["rows"]), float(b["core_s"])) for b in batches if b["parameters"] == size])
    plot.save("cost.svg")


def capacity():
    runs = table("provers.csv")
    points = {name: [(int(r["provers"]), int(r["results_per_s"])) for r in runs if r["set"] == name] for name in ("capacity", "earlier")}
    plot = Plot("Capacity against provers: 60M parameters, a machine of one core each",
                ("provers", [0, 50, 100, 150, 200], False), ("verified results a second", [0, 3000, 6000, 9000, 12000], False))
    few, rate = min(points["capacity"])
    plot.series("measured", BLUE, points["capacity"])
    plot.legend("earlier commits", GREY)
    plot.parts += [f'<circle cx="{plot.x(x)}" cy="{plot.y(y)}" r="3" fill="none" stroke="{GREY}"/>' for x, y in points["earlier"]]
    plot.legend(f"goal: 70% of what a core does among {few}", ORANGE)
    plot.path([(plot.x(x), plot.y(0.7 * rate * x / few)) for x in (few, 200)], ORANGE, 'stroke-dasharray="4"')
    plot.save("capacity.svg")


def timeline():
    kinds = {"f": ("forward pass", GREY), "s": ("slice", BLUE), "e": ("ends", GREEN), "j": ("join", ORANGE), "r": ("root", PURPLE)}
    plot = Plot("One batch of 16,384 on eight provers of 4 cores", ("seconds after the batch closed", [0, 5, 10, 15, 20], False))
    for name, colour in kinds.values():
        plot.legend(name, colour)
    provers = current("timeline.csv")
    pitch = (BOTTOM - TOP) / len(provers)
    for i, prover in enumerate(provers):
        plot.text(LEFT - 6, TOP + pitch * (i + 0.5) + 3, prover["prover"], "end")
        free = [0, 0, 0]  # when each of its lanes is next free
        for start, length, kind in sorted((int(s) / 10, int(n) / 10, k) for k, s, n in re.findall(r"([fsejr])(-?\d+)\+(\d+)", prover["tasks"])):
            lane = next(k for k, at in enumerate(free) if at <= max(start, 0) + 0.15)
            free[lane] = start + length
            left = plot.x(max(start, 0))
            plot.box(left, TOP + pitch * (i + 0.05 + 0.3 * lane), plot.x(start + length) - left - 1, pitch * 0.26, kinds[kind][1])
    plot.save("timeline.svg")


if __name__ == "__main__":
    latency()
    cost()
    capacity()
    timeline()
