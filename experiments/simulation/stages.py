#!/usr/bin/env python3
"""Plays a scenario, and times each best bid until it or a better one is valid at its entry relay.

usage: stages.py BINARY DEVNET_FLAGS...
"""
import collections
import datetime
import glob
import json
import math
import os
import subprocess
import sys
import tempfile
from collections.abc import Iterable
from typing import Any

STEPS = ["granted", "received", "simulating", "valid"]


def play(binary: str, flags: list[str]) -> list[dict[str, Any]]:
    """Returns the honest bids, and when each block reached each step at each relay, in ms."""
    steps = collections.defaultdict(dict)
    with tempfile.TemporaryDirectory() as run:
        out = subprocess.run([binary, "devnet", "--keep", "--history", run + "/history", *flags], text=True,
                             env={**os.environ, "TMPDIR": run, "TOLLGATE_LOG_LEVEL": "debug"}, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        for line in out.stdout.splitlines():
            if "VIOLATED" in line or line.startswith(("A new best", "PASS", "FAIL", "VOID", "tollgate:")):
                print(line[:120])
        for log in glob.glob(run + "/*/*/relay.log"):
            for entry in (json.loads(line) for line in open(log) if line.startswith("{")):
                if entry["msg"] in STEPS:
                    steps[log.split("/")[-2], entry["block"]][entry["msg"]] = datetime.datetime.fromisoformat(entry["time"]).timestamp() * 1e3
        bids = [json.loads(line)["bid"] for line in open(run + "/history") if line.startswith('{"bid"')]
    return [{**bid, "due": bid["due"] / 1e6, "sent": bid["sent"] / 1e6, "value": int(bid["value"]), **steps[bid["relay"], bid["block_hash"]]}
            for bid in bids if "invalid" not in bid and bid["outcome"] != "auction_closed"]


def show(name: str, times: Iterable[float]) -> None:
    if times := sorted(times):
        p50, p99 = (times[math.ceil(share * len(times)) - 1] for share in (0.5, 0.99))
        print(f"{name}: n {len(times)} p50 {p50:.0f} p99 {p99:.0f} max {times[-1]:.0f}")


bids = sorted(play(sys.argv[1], sys.argv[2:]), key=lambda bid: bid["due"])
runs = [bid for bid in bids if "simulating" in bid and "valid" in bid]
for start, end in zip(["due", "sent"] + STEPS, ["sent"] + STEPS):
    show(f"{start} to {end}", [bid[end] - bid[start] for bid in bids if "valid" in bid and start in bid and end in bid])
show("a run alone", [run["valid"] - run["simulating"] for run in runs
                     if sum(other["simulating"] < run["valid"] and run["simulating"] < other["valid"] for other in runs) == 1])

best, winners = [], {}
valid = [bid for bid in bids if "valid" in bid]
for bid in bids:
    auction = bid["slot"], bid["parent"]
    if auction not in winners or bid["value"] > winners[auction]["value"]:
        bid["took"] = min((v["valid"] for v in valid if (v["slot"], v["parent"]) == auction and v["value"] >= bid["value"]), default=math.inf) - bid["due"]
        best.append(bid)
        winners[auction] = bid
show("a best bid, or a better, is valid", [bid["took"] for bid in best])
show("a slot's winner is valid", [bid["took"] for bid in winners.values()])
print("best bids' answers:", dict(collections.Counter(bid["outcome"] for bid in best)), "winners':", dict(collections.Counter(bid["outcome"] for bid in winners.values())))
