#!/usr/bin/env python3
"""account.py FOLDER [REGION...]: a launch's stages, to the last holder of each of its two nearest other regions, less the link."""
import collections
import glob
import json
import sys
from collections.abc import Iterator
from typing import Any

REGIONS = ["us-east", "us-west", "eu-west", "eu-north", "tokyo"]
WAY = [[0, 32.5, 35, 55, 75], [32.5, 0, 62.5, 80, 50], [35, 62.5, 0, 20, 87.5], [55, 80, 20, 0, 90], [75, 50, 87.5, 90, 0]]
AT_ENTRY = "first received finish expanded summarised paid valid send0 send1".split()
AT_HOLDER = "manifest whole persist checked gathered written synced persisted".split()
Mark = collections.namedtuple("Mark", "at relay number")

folder, played = sys.argv[1], sys.argv[2:] or REGIONS
report = json.load(open(folder + "/report.json"))
blocks = collections.defaultdict(lambda: collections.defaultdict(list))
for path in glob.glob(folder + "/*.trace"):
    for line in open(path):
        if line.endswith("\n"):
            step, at, block, relay, number = line.split()
            blocks[block][step].append(Mark(int(at) / 1e3, int(relay), int(number)))

def region(relay: int) -> int:
    return REGIONS.index(played[(relay - 1) // (report["relays"] // len(played))])

def paths(marks: dict[str, list[Any]]) -> Iterator[Any]:
    def first(step: str, relay: int) -> Any:
        return min((m for m in marks[step] if m.relay == relay), default=None)
    entry = min(marks["valid"]).relay
    if not first("send0", entry) or first("send0", entry).at < first("valid", entry).at:  # outbid, or staged
        return
    made = [(step, min((m for m in marks[step] if m.number == entry), default=None)) for step in ("make0", "make1")]
    holders = [m.relay for m in marks["whole"] if m.number == entry and first("persisted", m.relay)]
    for there in sorted({region(h) for h in holders} - {region(entry)}, key=WAY[region(entry)].__getitem__)[:2]:
        last = max((h for h in holders if region(h) == there), key=lambda h: first("persisted", h))
        row, at = {}, first("granted", entry).at
        for step, mark in made + [(s, first(s, entry)) for s in AT_ENTRY] + [(s, first(s, last)) for s in AT_HOLDER]:
            at += WAY[region(entry)][there] if step == "manifest" else 0
            if mark:
                row[step], at = mark.at - at, mark.at
        yield row | {"TOTAL": sum(row.values()), "KB": first("sized", entry).number / 1e3, "pieces": first("finish", entry).number}

rows = [row for marks in blocks.values() if marks["valid"] for row in paths(marks)]
for name, some in ("big", [r for r in rows if r["KB"] >= 600]), ("rest", [r for r in rows if r["KB"] < 600]):
    for share in (50, 90) if some else ():
        columns = {step: sorted(r[step] for r in some if step in r) for step in max(some, key=len)}
        print(name, "p%d n%d" % (share, len(some)), *("%s %.1f" % (step, v[len(v) * share // 100]) for step, v in columns.items()))
times = report["bid_to_everywhere_ms"]
print("everywhere", times["p50"], times["p90"], times["p99"], "cpu", report["voters"]["cpu_ms_per_slot"], "violations", report["violations"])
