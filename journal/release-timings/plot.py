#!/usr/bin/env python3
"""Draws docs/images/wait-and-cost.svg from the table beside this file. It needs only Python's standard library."""

import csv
import math
import pathlib

HERE = pathlib.Path(__file__).parent
WIDTH, HEIGHT = 720, 340
LEFT, RIGHT, TOP, BOTTOM = 56, 700, 56, 292
WAITS = (0.8, 1, 1.5, 2, 3, 4, 4.6)  # the first and the last are the ends of the axis
COST_STEP = 5
COLOURS = {"0.3.0": "#1f6feb", "0.2.1": "#8c8c8c"}


def text(x: float, y: float, words: str, anchor: str = "middle", colour: str = "#333") -> str:
    return f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}" fill="{colour}">{words}</text>'


def line(points: list[tuple[float, float]], colour: str, width: float) -> str:
    pairs = " ".join(f"{x:.0f},{y:.0f}" for x, y in points)
    return f'<polyline points="{pairs}" fill="none" stroke="{colour}" stroke-width="{width}"/>'


def draw(runs: list[dict[str, str]]) -> list[str]:
    most = COST_STEP * (int(max(float(run["core_ms"]) for run in runs) / COST_STEP) + 1)

    def x(wait: float) -> float:
        return LEFT + (RIGHT - LEFT) * math.log(wait / WAITS[0]) / math.log(WAITS[-1] / WAITS[0])

    def y(cost: float) -> float:
        return BOTTOM - (BOTTOM - TOP) * cost / most

    shapes = [
        text(LEFT - 40, 22, "<tspan font-weight='bold'>The scene in-line.</tspan> Each point is one run, labelled with its target.", "start"),
        text(LEFT - 40, TOP - 12, "Core-ms a result, over all roles", "start"),
        text((LEFT + RIGHT) / 2, HEIGHT - 10, "p99 of the wait, in seconds"),
    ]
    for wait in WAITS[1:-1]:
        shapes += [line([(x(wait), TOP), (x(wait), BOTTOM)], "#e5e5e5", 1), text(x(wait), BOTTOM + 17, f"{wait:g}")]
    for cost in range(0, most + 1, COST_STEP):
        shapes += [line([(LEFT, y(cost)), (RIGHT, y(cost))], "#e5e5e5", 1), text(LEFT - 8, y(cost) + 4, str(cost), "end")]
    for i, (release, colour) in enumerate(COLOURS.items()):
        own = [run for run in runs if run["release"] == release]
        points = [(x(float(run["p99_s"])), y(float(run["core_ms"]))) for run in own]
        shapes += [line(points, colour, 2), line([(RIGHT - 170 + 90 * i, TOP - 16), (RIGHT - 145 + 90 * i, TOP - 16)], colour, 2)]
        shapes.append(text(RIGHT - 139 + 90 * i, TOP - 12, release, "start"))
        for j, (run, (px, py)) in enumerate(zip(own, points, strict=True)):
            label = f"{run['target_s']} s"
            shapes.append(f'<circle cx="{px:.0f}" cy="{py:.0f}" r="4" fill="{colour}"/>')
            # Labels take turns above and below, since some points are close together.
            shapes.append(text(px - 6, py + 17, label, "end", colour) if (i + j) % 2 == 0 else text(px + 8, py - 7, label, "start", colour))
    return shapes


def main() -> None:
    with open(HERE / "wait-and-cost.csv") as file:
        shapes = draw(list(csv.DictReader(file)))
    head = f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {HEIGHT}" width="{WIDTH}" font-family="sans-serif" font-size="13">'
    background = f'<rect width="{WIDTH}" height="{HEIGHT}" fill="white"/>'
    (HERE.parents[1] / "docs/images/wait-and-cost.svg").write_text("\n".join([head, background, *shapes, "</svg>\n"]))


if __name__ == "__main__":
    main()
