# One window

## The problem

Nothing bounded the work in flight: every hold on a grant ended by a timer, whether or not anything had been stored. Nine conditions held a grant, and the gap had 14 terms.
An overdue launch widened the next gap, so one stalled holder braked the one region that launched. The other four then all launched, each as if alone.

Forty machines of two cores showed the result. `osprey` took 248 ms at p50 and 516 at p99, and the slowest 1% waited 232 ms for a launch. Of 35 launches a second only 22 led.
A fixed gap of 15 ms gave 40 launches and the same 22, and took p99 to 991. So there is no room for a rate that probes for more, and none was built.

## The design

[The manual](../docs/dev/pacing.md) has the rules. A launch costs a time, the unstored cost of all regions has a limit, and schedulers tell each other of launches at their grants.
The gauge, the right of way, the scales and the bets on a rival are gone, but the code is only 44 lines shorter. What remains of the right of way is that a launch which costs more than the slack needs an empty window.

[An earlier window for the network](true-window.md) lost because every region launched as it opened. Here the best-placed region launches first, and the rest wait to hear of it.

## What it gains

These are means of `simulate kestrel --slots 2` for 19f9a3ea and 370ca5ce, on seeds 6 to 8, which were not used for tuning. Times are p50 / p90 / p99 in ms. All but the second row have `--fast`.

| Workload | Before | After | Header's wait at p99, before and after |
|---|---|---|---|
| `osprey-staked` | 266 / 332 / 412, with 402 uploads and 664 MB a slot | **239 / 262 / 282**, with 276 and 529 MB | 136, 28 |
| `osprey`, small machines | 255 / 357 / 451 | **237 / 334 / 434** | 102, 26 |
| `osprey`, `--tenants` | 205 / 274 / 354 | 205 / 269 / 348 | 73, 76 |
| `osprey`, `--outages` | 162 / 188 / 211 | 160 / 189 / 208 | 62, 56 |
| `osprey-full`, 1,000 bids a second | 175 / 220 / 256 | 177 / 226 / 261 | 19, 22 |
| Collateral, with `--simulation 90ms` | 161 / 188 / 217 | 160 / 185 / 225 | 18, 14 |
| `osprey-strong-tokyo` | 193 / 211 / 223 | 193 / 209 / 221 | 22, 9 |
| `osprey-jumping` | 138 / 173 / 197 | 138 / 173 / 199 | 14, 10 |
| `mixed`, `--mbit 500`, four slots; p99 of each seed | 206, 153, 2,332 | 210, 153, 1,459 | 57, 43 |
| `replacing-osprey`; p99 of each seed | 258, 241, 228 | 244, 249, 245 | 14, 23 |

On the seeds that were used for tuning, a nearly final build took `osprey` on small machines from 295 / 488 / 629 to 262 / 431 / 542. Calm fast machines were level: 153 / 175 / 193 and 152 / 175 / 195.

**On one machine of 32 cores it gains nothing.** In three alternating runs on new seeds `osprey` took 170 / 237, 161 / 196 and 162 / 211 before, at p50 / p99, and 165 / 213, 164 / 214 and 161 / 214 after. It has not been run on separate machines.

These are single runs of nearly final builds on five running relays, at p50 / p99.

| `overload-` | Before | After |
|---|---|---|
| `100mbit` | 783 / 1,597 | 575 / 1,050 |
| `200mbit` | 1,644 / 2,627, and a best bid was refused | 1,895 / 2,907, with no violation |
| `disks` | Not run | 500 / 1,054, with no violation |
| `cores` | Not run | 315 / 1,211. 4% of headers were refused or late, which breaks P5, as [earlier builds](right-of-way.md#figures) did |

## What was tried

Each row is a build along the way, so rows differ by more than the change that they name. p99 on small machines differs by 300 ms between seeds, so only large differences count.

| Option | Result |
|---|---|
| The cost goes by the least delay of the last 200 to 500 ms, as in CoDel | It ignores any stall, but a real queue then grew for 400 ms while the cost stayed at 15 ms. `kestrel` on 20 small machines took 304 and 449 on two seeds, against 268 and 276 before |
| **The least of the last three delays** | 252 and 288 on those seeds |
| The least of the last two | 281 over five seeds, against 260 for three |
| A launch costs 75% or **90%** of its delay | `osprey` on small machines: 265 / 526 and 262 / 542. With 90% a calm machine loses nothing, since a builder's uploads set the gap there |
| A region counts only what another has beyond a round trip | Five regions each kept a full pipe, and `osprey-full` took 343, with 572 on one seed |
| **It counts better-placed regions in full** | 283, and 274 once spares stopped by the old rule |
| Worse-placed regions may take 75 ms of the leader's window, or **50** | With 75 the leader stopped for 90 ms while a region was dead |
| A launch's room follows the latest delay, or **stays as at its grant** | A queue then braked twice, and left holes of 90 ms. `kestrel` on 20 small machines took 291, and now 263 |
| No gap is under 22 ms | 263 with and without |
| A slack of 100 ms, and not **150** | `osprey-full` 292 against 283, and small machines 569 against 548 |
| Others allow the leader's bids to trail by 25 ms, and not **50** | No difference with stalls or outages |
| Others also yield while the leader has a queue, and wait two gaps for each place | No difference on small machines |
| Spares stop as soon as the cost is high | Small machines sent 23% fewer bytes, but one stall cost a fast machine its spare for 15 s, and 9 ms at the median. The old average stays |

## Wrong guesses

- **That waiting for one's place would do by itself.** By arithmetic a last bid in Tokyo would wait over 200 ms for a launch that never comes. So a bid that stands, jumps or ends a stream still goes at once, and the stream of offers is still watched.
- **That an upload may count for no more than its copies.** With an eighth of the cores the copies end during the checks, so launches seemed to cost 13 ms and flooded in.
- **That a region's last word on its place is good enough.** When a region died, those that spoke raised their floors, and so yielded to the silent ones. `osprey` with outages took 233. A word now only breaks near ties, and it takes 211.
- **That any late launch shows a queue.** Where two regions decline a bid, every launch needs a retry. The delay now counts for at most twice that of the quickest far region, and 50 ms for a megabyte. While that allowance did not shrink with size, bids of 31 KB still cost 55 ms, and filled the window that their own retries needed.
- **That one measure serves the gap and heaviness.** Two late small launches made a full block heavy. That goes by the least delay of 12 s, as before.

## What stands in the way

**On a calm machine pacing is 17 ms of a typical bid's 177,** so no rule here can reach a median of 140. The p99 is the bids that enter in Tokyo, whose floor is 150, and a launch takes 35 more.

**Most launches are not in the burst.** About 50 of a slot's 250 simulated uploads are. The rest come in the quiet eight seconds, when a bid is seldom topped before news could cross an ocean.
To hold those back would delay the ones that lead. So bytes between regions do not fall by pacing.

**A burst still opens with one or two launches in every region,** since nothing shows a stream until a few offers have come. On small machines that is often the slot's longest queue.
