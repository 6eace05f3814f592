#!/usr/bin/python3
"""Draws the plots of second-core.md and first-design.md from the reports beside this file. Needs matplotlib."""
import json
from pathlib import Path

import matplotlib.pyplot as plt

HERE = Path(__file__).parent
COLOURS = {"claim_lost": "#c2410c", "claim_uncontested": "#1d4ed8", "lookup": "#15803d"}
LABELS = {"claim_lost": "contested claim", "claim_uncontested": "uncontested claim", "lookup": "lookup"}
plt.rcParams.update({"axes.spines.top": False, "axes.spines.right": False, "axes.grid": True, "grid.alpha": 0.25, "font.size": 9})


def report(name):
    return json.loads((HERE / name).read_text())


def figure(name, *panels):
    fig, axes = plt.subplots(1, len(panels), figsize=(10, 3.4), layout="constrained", squeeze=False)
    for ax, (draw, title, xlabel, ylabel) in zip(axes[0], panels):
        draw(ax)
        ax.set(title=title, xlabel=xlabel, ylabel=ylabel, ylim=(0, None))
        ax.legend(frameon=False)
    fig.savefig(HERE.parent / "img" / name, dpi=110)


def against_load(name, seconds, classes):
    def draw(ax):
        phases = report(name)["phases"]
        rates = [sum(s["offered"] for c, s in p.items() if c.startswith("claim")) / seconds / 1000 for p in phases]
        for c in classes:
            ax.plot(rates, [p[c]["p99_ms"] for p in phases], "o-", color=COLOURS[c], label=LABELS[c] + ", p99")
            ax.plot(rates, [p[c]["p50_ms"] for p in phases], ":", color=COLOURS[c], label="p50")
    return draw


def through_time(name, fault):
    def draw(ax):
        series = report(name)["series"][:30]
        for c in COLOURS:
            ax.plot([s[c]["p99_ms"] for s in series], color=COLOURS[c], label=LABELS[c])
        ax.axvline(fault, color="grey", linestyle="--")
    return draw


def scaling(counts, rates, unit):
    def draw(ax):
        ax.plot(counts, rates, "o-", color="#1d4ed8", label=unit)
        ax.plot(counts, [rates[0] * n for n in counts], ":", color="grey", label="in proportion")
        ax.set_xticks(counts)
    return draw


figure("latency-load.png",
       (against_load("one-machine/curve.d3422e2.json", 6, ["claim_lost", "claim_uncontested"]),
        "All on one machine, 4 liars, half contested", "thousands of claims a second", "ms"),
       (against_load("machines/curve-4-cores.41f7c83.json", 10, ["claim_uncontested"]),
        "4 cores for each operator (refusing from 45)", "thousands of claims a second", "ms"))
figure("latency-failure.png",
       (through_time("one-machine/kill-4.d3422e2.json", 10), "4 operators killed", "second of sending", "p99, ms"),
       (through_time("one-machine/pause-4.d3422e2.json", 10), "4 operators paused", "second of sending", "p99, ms"))
# The highest step of each run that kept the limits: see journal/separate-machines.md.
figure("scaling.png",
       (scaling([1, 2, 4], [14, 28, 56], "p99 under 600 ms"), "Writes", "shards, one core for each process", "thousands of claims a second"),
       (scaling([1, 2, 4, 8, 16], [100, 200, 400, 480, 1280], "p99 under 400 ms"), "Lookups", "mirrors of one core", "thousands a second"))


def timeline(name, *events):
    def draw(ax):
        series = report("redesign/machines-" + name)["series"]
        for c, colour in (COLOURS | {"update": "#7e22ce"}).items():
            times = [s[c]["p99_ms"] if s.get(c, {}).get("completed") else None for s in series]
            ax.plot(times, color=colour, label=LABELS.get(c, c))
        for second in events:
            ax.axvline(second, color="grey", linestyle="--")
    return draw


TIMELINE = ("second of sending", "p99 of what completed, ms")
figure("bell.png", (timeline("crowd-1.c7b1b8c.json", 10, 30, 50), "The crowd: quiet; the bell, with prepared claims; lone claims; races of three", *TIMELINE))
figure("blip-and-siege.png",
       (timeline("blip.0baf316.json", 5, 10), "5 operators paused", *TIMELINE),
       (timeline("siege-quarter.36389bf.json", 4, 24), "A siege by 4 operators and a mob", *TIMELINE))
