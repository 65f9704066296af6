#!/usr/bin/env python3
"""Reads perf script's stacks, and prints a voter's ms for each build and kind of work."""
import collections
import re
import sys

START_UP_SECONDS, MS_A_SAMPLE = 10, 2
KINDS = {
    "control": r"receiveControlRuns$", "timer": r"driver\)\.run$", "bulk in": r"receiveBulkRuns$", "reading": r"ReadBatch$",
    "bulk out": r"bulkSender\)\.run$", "store": r"Store\)\.Put$", "scheduler": r" runtime\.(mcall|sysmon)(\.abi0)?$",
    "collector": r"(gcBgMarkWorker|bgsweep|bgscavenge)$", "stacks": r"runtime\.morestack(\.abi0)?$", "other": r"\Z",
}
ANY = re.compile("|".join("(?P<k%d>%s)" % (i, pattern) for i, pattern in enumerate(KINDS.values())), re.MULTILINE)

relays = collections.defaultdict(collections.Counter)
began = None
for sample in sys.stdin.read().strip().split("\n\n"):
    build, pid, at = sample.split(None, 3)[:3]
    began = began or float(at[:-1])
    if build in ("old", "new") and float(at[:-1]) > began + START_UP_SECONDS:
        relays[build, pid][list(KINDS)[int(ANY.search(sample).lastgroup[1:])]] += MS_A_SAMPLE

middle = sorted(r["control"] for r in relays.values())[len(relays) // 2]
print("build voters", *("%10s" % kind for kind in ["all", *KINDS]))
for build in "old", "new":
    voters = [r for (of, _), r in relays.items() if of == build and r["control"] > 0.55 * middle]
    means = [sum(r[kind] for r in voters) / len(voters) for kind in KINDS]
    print("%-5s %6d" % (build, len(voters)), *("%10d" % ms for ms in [sum(means), *means]))
