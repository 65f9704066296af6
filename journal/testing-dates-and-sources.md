# Testing dates, sources and overload together

A tester (a model) that wrote none of it ran the bid's path under faults, from afb83a00 on. It had four to eight cores of a busy machine.
A checker of its own read each devnet's history for two winners of a date, a header below a bid that was acknowledged 400 ms earlier, and a payload that left unsigned or early. **It found none,** and the devnet read back every acknowledged bid that it asked for.

| Run | Result |
|---|---|
| Earlier testers' `chaos`, on jittery and on lopsided links, that of pledges, and `turmoil-7` | Passed. The first and third passed again after the last fix |
| `faults` for 45 slots and `disks` for 14, now that clock and disk faults outlast a restart | Passed |
| `selling` for 30 slots, with only kills, restarts, clocks and disks | Sold all. Broke P5's 200 ms, mostly in a slot in which status requests took 169 ms |
| Four runs of 17 slots with overlapping faults: firm, replaceable, staked and pledged bids | All broke P5's 200 ms. On full cores two also refused timely bids, one delivered a block in 1.2 s, and one left two slots unsold |
| The nine tests in `e2e` that inject such faults or play `faults-short` | One relied on a restart to mend its disks, and now mends them |
| `overload-100mbit`, `slow-majority`, `slow-region` | Passed |
| `overload-disks` | Broke no promise, but was void |
| `overload-200mbit` | Refused one relay's best bid, as a region died (S10) |

## Against earlier builds

Three builds ran side by side, on ten relays with lopsided links, 8 ms of jitter and 1% loss. Each of 16 bursts had up to three faults. Cells count the headers that were refused or took over 200 ms, of about 2,700.

| Bids | v0.6.1 | 2e1bacef | 2e3207dc |
|---|---|---|---|
| Firm | 35 | 97 | 78 |
| Replaceable | 13 | 46 | 67 |
| Pledged | 24 | 36 | 70 |

So dates that come beside the copy cost answers under faults. Most were lost when [a region died while two had slow disks](bugs/r13-tied-words.md#a-loss-while-two-regions-have-slow-disks), which is now partly mended.
Others were single dates that every relay refused, about 90 ms after one region was lost. That is R13's tie among four regions.

## Top bids that are shown early

With news delayed by up to 150 ms, on 48 simulated seeds, 4 of 12,284 top bids were shown before a dated request would get them. With every date as in [a heavy overload](right-of-way.md), 25 of 8,797 were.
All 25 were shown within 60 ms of their dates. For that long a relay trusts that voters either echo a bid or wait for it. Nobody echoes these until they are stored, so a voter whose receipts are later speaks past them.
No dated request was answered wrongly. Waiting for a quorum's echo of such a bid left 18 of 6,323, and showed bids 36 ms later, so it was not kept. Followers hear of no date, and that try did not reach them.

## A slow builder with large bids

A listed builder in Tokyo bid 5% higher, with 3 MB of new bytes over a line of 100 Mbit/s. The other regions' bids had 20 KB.
Those were acknowledged in 180 ms at the median in the first slot, and in 135 to 143 in the next five. Before the right of way they took 122 to 125, and with a fast line 122 to 126. So it costs the others about 18 ms.
A builder whose bids are nearly always beaten costs more. With nine a slot of 2 MB at 60 Mbit/s, the others' medians were 163 to 190 ms in four slots, against 123 to 137 before, and their slowest took 696 against 256.
That pair's other two slots were slow under both builds. A second pair had 148 to 193 against 126 to 132, and a fast line had 128 to 140.
The cause is `needsWay`'s rule that a slow upload is heavy while the network is untimed: a build without it had 127 to 129. That rule is what catches the onset of S10, so it was left. It could count only for a bid that would still win.
Tokyo's links capped at 15 Mbit/s slowed the others no more than before, in a noisy pair of runs.

## Not tried

- Why the 18 ms outlast the first slot.
- Hubs, which need more followers than these cores could run, and `overload-cores`, `-blobs` and `-simulator`.
