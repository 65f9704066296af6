#!/usr/bin/env python3
"""A burst of osprey with no queues: which regions should launch, and when. Times are in ms."""

import bisect
import random
import sys
from typing import Any

RT = [[0, 65, 70, 110, 150], [65, 0, 125, 160, 100], [70, 125, 0, 40, 175], [110, 160, 40, 0, 180], [150, 100, 175, 180, 0]]
F = [98, 108, 110, 110, 150]
UP = 24
REST = 26


def bids(rng: random.Random, kind: str) -> list[Any]:
    regs = list(range(5))
    rng.shuffle(regs)
    out = []
    t = 0
    jump = rng.uniform(200, 900)
    while (t := t + rng.expovariate(4)) < 1000:
        v = t - rng.expovariate(1 / 125)
        if rng.random() < 0.8:
            b = rng.randrange(3)
            h = [regs[(b + i) % 5] for i in range(3)]
            if rng.random() > 0.5:
                h = [rng.choice(h)]
        else:
            b = 3 + rng.randrange(20)
            h = [regs[rng.choices(range(5), [1, 0.5, 0.33, 0.25, 0.2])[0]]]
        if kind != "even" and b == 0:
            h = [4]
            v += {"far40": 40, "far100": 100, "farjump": 3000 * (t > jump)}[kind]
        out.append((t, v, b, h))
    return out


def run(
    seed: int,
    kind: str,
    G: float = 25,
    tol: float = 25,
    hold: float = 2,
    stand: float = 35,
    lull: float = 12,
    jump: float = 2,
    yld: bool = True,
    cap: float = 1e9,
    turns: int = 0,
) -> tuple[Any, ...]:
    rng = random.Random(seed)
    bs = bids(rng, kind)
    i = 0
    wait = [{} for _ in F]
    busy = [{} for _ in F]
    top = [-1e9] * 5
    since = [0] * 5
    lad = [[] for _ in F]
    last = [-rng.random() * G for _ in F]
    bar = [-1e9] * 5
    mine = [-1e9] * 5
    until = [0] * 5
    news = {}
    vis = []
    lead = [0] * 5
    for now in range(1400):
        while i < len(bs) and bs[i][0] <= now:
            t, v, b, h = bs[i]
            i += 1
            for r in h:
                wait[r][b] = max(wait[r].get(b, -1e9), v)
                if v > top[r]:
                    top[r] = v
                    since[r] = now
                    lad[r].append((now, v))
        for r, q, v, at in news.pop(now, []):
            if q != r:
                then = at + F[q] - F[r] + (-tol if (F[q], q) < (F[r], r) else tol)
                k = bisect.bisect(lad[r], (then, 1e18))
                if k == 0 or lad[r][k - 1][1] <= v:
                    until[r] = now + hold * G
                    lead[r] = max(top[r] - v, 0) if not lead[r] else lead[r] + (min(top[r] - v, 2 * lead[r] + 20) - lead[r]) / 4
            bar[r] = max(bar[r], v)
        for r in range(5):
            c = [(v, b) for b, v in wait[r].items() if busy[r].get(b, 0) <= now]
            if not c:
                continue
            v, b = max(c)
            if v <= max(bar[r], mine[r]):
                continue
            end = lull and now > 1000 + lull
            if turns:
                if not end and (r == 4 or (now + F[r] - r * G) % (4 * G)):
                    continue
            elif not end:
                if now < last[r] + G:
                    continue
                if yld and now < until[r] and now < since[r] + stand and now < last[r] + cap and not (jump and v - bar[r] > jump * lead[r]):
                    continue
            last[r] = now
            mine[r] = v
            up = UP + int(rng.expovariate(1 / 4))
            busy[r][b] = now + up
            vis.append((now + up + F[r] + REST + rng.expovariate(1 / 4), v))
            for o in range(5):
                news.setdefault(now + up + RT[r][o] // 2 + 1, []).append((o, r, v, now))
    vis.sort()
    best = -1e9
    k = 0
    ts = []
    for t, v, b, h in bs:
        if v > best:
            best = v
            while vis[k][1] < v:
                k += 1
            ts.append(vis[k][0] - t)
    return ts, len(vis)


def show(kinds: tuple[str, ...] = ("even",), **kw: Any) -> None:
    s = ""
    for kind in kinds:
        rs = [run(x, kind, **kw) for x in range(24)]
        ts = sorted(t for r in rs for t in r[0])
        s += f"{kind} {ts[len(ts) // 2]:.0f}/{ts[len(ts) * 98 // 100]:.0f} fin {sum(r[0][-1] for r in rs) / 24:.0f} n {sum(r[1] for r in rs) / 24:.0f} | "
    print(s, kw, flush=True)


if __name__ == "__main__":
    K = ("even", "far40", "far100", "farjump")
    for a in sys.argv[1:]:
        show(K, **eval(f"dict({a})"))
