# One site, against the Flashbots relay

The aim was 2,500 whole-body bids a second on 8 cores, with answers in 250 ms and getHeader in 20 ms at p99, at 2 ms of CPU a bid.
[`peer-runs.csv`](peer-runs.csv) lists every run of bids up to 13:07. Those before 12:48 shared their cores with other jobs, at load
averages up to 109, and many are void: the load ran over 20 ms late.

## Method

Three Tollgate relays with no link delay, or Flashbots' `mev-boost-relay` (7781f99) with its housekeeper, Redis 7 and
PostgreSQL 15, were pinned to the same 8 cores of a shared 32-core AMD EPYC. `tollgate chain`, its mock simulator and
`tollgate load --standard-only --propose` had 16 others. The two took turns on one chain, a slot each. Slots were 4 s, with
1.5 s of quiet bids before the 500 ms burst, and the proposer waited 600 ms to sign.

The peer had optimistic builders (its database confirms it for every bid), an instant simulator, no payload archive,
persistence off, long timeouts and `GOGC=400`. Tollgate had listed builders and no simulator, and synced each stored bid in
a majority of regions.

Answers are those of the burst's bids, from when each was due. Acknowledgements include the quiet phase. CPU is that of all of
a relay's processes from the burst's start, for 1.5 s or until the peer fell idle, divided by the burst's bids.

Other paths use `one-site` with 6 s slots (12 s in its own rows). Registrations use `experiments/registration-load`.

## Against the peer

Commit 7eb9978, load average 4 to 11, no run void. Times are in ms: the median of three runs, and their range.

| Values, bids/s | Relay | Answer p99 | Acknowledged p50 | getHeader p99 | CPU per bid |
|---|---|---|---|---|---|
| noisy, 250 | Tollgate | 48 (35 to 49) | 27 (26 to 30) | 3.9 (3.3 to 11.4) | 7.8 (6.9 to 9.8) |
| noisy, 250 | Flashbots | 77 (74 to 78) | 68 (68 to 71) | 3.2 (2.8 to 6.1) | 12.4 (11.3 to 14.3) |
| rising, 250 | Tollgate | 72 (54 to 73) | 17 (16 to 28) | 4.2 (4.0 to 4.4) | 13.0 (11.2 to 13.7) |
| rising, 250 | Flashbots | 703 (589 to 795) | 267 (253 to 300) | 44.2 (30.2 to 57.1) | 66.0 (59.9 to 69.8) |
| noisy, 1000 | Tollgate | 43 (42 to 47) | 26 (25 to 27) | 4.7 (4.0 to 10.0) | 3.5 (3.3 to 4.0) |
| noisy, 1000 | Flashbots | 545 (472 to 678) | 366 (346 to 453) | 214.7 (80.7 to 220.4) | 14.8 (13.6 to 16.2) |
| rising, 1000 | Tollgate | 65 (37 to 69) | 16 (15 to 17) | 4.9 (4.5 to 5.1) | 3.9 (3.8 to 4.5) |
| rising, 1000 | Flashbots | 4,011 (3,105 to 5,414) | 2,242 (1,595 to 2,872) | 485.9 (199.0 to 590.0) | 61.1 (44.4 to 79.8) |
| noisy, 2500 | Tollgate | 47 (46 to 81) | 28 (23 to 33) | 6.0 (4.2 to 11.2) | 1.9 (1.9 to 2.0) |
| noisy, 2500 | Flashbots | 2,488 (2,015 to 4,304) | 1,601 (1,380 to 2,657) | timed out (814.1 to timed out) | 16.0 (14.1 to 26.5) |
| rising, 2500 | Tollgate | 59 (58 to 64) | 18 (14 to 20) | 7.3 (6.3 to 9.4) | 2.3 (2.0 to 2.5) |
| rising, 2500 | Flashbots | 10,372 (10,284 to 12,097) | 6,204 (5,894 to 6,765) | timed out (772.8 to timed out) | 58.8 (58.7 to 69.0) |

At 2,500 noisy bids/s the peer refused 5% of the bids, because the slot's payload had gone out before it reached them. Its
API process peaked at 13 GB over the series, and a Tollgate relay at 145 MB. In an earlier series (db4c3a7, a turn every 20 ms
and not 40) Tollgate's answer p99 at 2,500 bids/s was 23 ms noisy and 42 ms rising, at 1.5 and 2.0 ms of CPU.

Rising values missed the 2 ms of CPU then. They meet it [now](#dropping-beaten-bodies-in-the-kernel).

Where the peer is faster or does more:

- getHeader p99 at 250 noisy bids/s: 3.2 ms against 3.9. The ranges overlap.
- Its slowest acknowledgements at 250 noisy bids/s: 78 ms against 124 (p99, median of the runs). It leaves blob proofs to the
  simulator, and the mock checks none.
- CPU with the quiet phase counted is close at 250 noisy bids/s: 20 ms a bid against Tollgate's 18.
- It returned a v1 payload in 12 to 41 ms at 250 noisy bids/s, with its response delay set to 0. Tollgate holds one for 400 ms.
- It stores nearly every rising bid, where Tollgate stores about one in fifteen at 2,500 bids/s and answers the rest "outbid".
  But it stores nothing on disk or across regions.

## Dropping beaten bodies in the kernel

Large beaten bodies have since been [left unread](beaten-bodies.md), and this is gone.

Reading beaten bodies was the largest single cost in a profile: about 0.25 ms a bid. The rest is flat, with nothing over a tenth:
decoding transactions, blob proofs, hashing, signatures and scheduling. CPU ms per bid at 2,500 noisy bids/s, void runs included:

| A beaten body is | Runs | Median (range) | Peak MB |
|---|---|---|---|
| Read into a buffer | 3 | 1.79 (1.68 to 1.85) | 128 |
| Dropped with `MSG_TRUNC` | 15 | 1.73 (1.30 to 1.94) | 131 |
| **The same, waking once per 512 KiB (`SO_RCVLOWAT`)** | 8 | 1.44 (1.19 to 1.65) | 120 |
| The same, waking once per 2 MiB | 16 | 1.43 (1.08 to 1.70) | 241 |

I expected the copy to be the cost, but with noisy values the wake-ups mattered more. With rising values, where a body has
arrived before it is beaten, `MSG_TRUNC` alone took 2.25 ms to 1.61 (three runs each). Neither helps under TLS, where a beaten body
must still be decrypted. That was not measured.

The comparison was then repeated at b8b194b, which also has other changes. The load had 8 cores, not 16, and the machine was
shared throughout. Every run is listed, in order, and a star marks a void one.

| Load average | Values | Relay | CPU per bid | Answer p99 | getHeader p99 |
|---|---|---|---|---|---|
| 12 to 19 | noisy | Tollgate | 1.62, 1.45, 1.04 | 43, 40, 29 | 6.9, 4.7, 3.0 |
| | noisy | Flashbots | 25.7\*, 12.8, 18.5\* | 4,531\*, 1,763, 2,964\* | timed out\*, 641, 789\* |
| | rising | Tollgate | 1.81, 1.75, 1.69 | 53, 64, 46 | 6.8, 18.5, 10.5 |
| | rising | Flashbots | 52.6\*, 50.0, 53.2 | 9,497\*, 9,171, 9,354 | timed out\*, 793, timed out |
| 30 to 59 | noisy | Tollgate | 1.21\*, 1.53, 1.22 | 302\*, 48, 46 | 122\*, 5.2, 9.2 |
| | noisy | Flashbots | 26.1\*, 14.5, 25.5 | 8,018\*, 2,970, 7,318 | timed out\*, timed out, 877 |
| | rising | Tollgate | 1.75\*, 1.84, 1.68 | 403\*, 55, 122 | 112\*, 12.3, 24.9 |
| | rising | Flashbots | 27.4\*, 59.7, 46.0\* | 11,387\*, 12,801, 9,047\* | timed out in all |

Over the runs that were not void, the medians are 1.45 ms against 14.5 for noisy values, and 1.75 against 53.2 for rising.
**Both are under 2 ms. Noisy values cost a tenth of the peer's with no margin**: its best run was only 8.8 times that median.

`tollgate devnet --scenario one-site` counts the 8 s quiet phase too, and printed 2.61 ms noisy and 5.68 rising, in one run each at a
load average of 35. Its bursts alone cost 1.1 to 1.5 ms and 1.9 to 3.8, and getHeader p99 was 65 and 32 ms.

## Every path

Commit db4c3a7, load average 3 to 18, one run of two slots each unless a range is given. Values are strictly rising, bodies
are SSZ and 1.5 MB, and the rate is 2,500 bids/s, unless the row says otherwise. Times are in ms.

| Path | Answer p99 | getHeader p99 | CPU per bid | Peak MB |
|---|---|---|---|---|
| `one-site`, noisy, two runs | 17 to 23 | 3.1 to 7.5 | 1.3 to 1.5 | 195 |
| `one-site`, rising, two runs | 28 to 31 | 3.8 to 5.9 | 1.6 to 1.8 | 365 |
| One builder sends everything | 39 | 5.3 | 1.7 | 200 |
| Nine hostile builders: stall, drip, corrupt | 44 | 5.2 | 1.9 | 290 |
| Unique payloads | 43 | 15.5 | 2.5 | 393 |
| A 50 ms simulator | 117 | 20.1 | 2.2 | 302 |
| 10 KB, unique | 20 | 3.0 | 1.0 | 73 |
| 10 MB, unique, 250 bids/s, before uploads were spaced | 795 | 242 | 53 | 431 |
| The same today, with uploads spaced and a turn every 40 ms | **276** | **34** | 37 | 425 |
| JSON, 250 bids/s | 49 | 5.5 | 17.7 | 195 |
| SSZ and gzip, 250 bids/s | 47 | 5.3 | 12.8 | 187 |
| JSON and gzip, 250 bids/s | 47 | 4.5 | 16.3 | 212 |

JSON and gzip run at 250 bids/s because the load encodes at most 512 MB a slot ahead. At that rate over half the bids are stored,
and plain SSZ costs 10 to 13 ms a bid. With the 8 s quiet phase counted, in which nearly every rising bid is stored,
`one-site` costs 3.0 ms a bid noisy and 4.8 rising.

## Registrations

| 10,000 registrations | Tollgate | Flashbots |
|---|---|---|
| New | 1.3 to 1.6 s | 18 to 22 s |
| Unchanged, SSZ | 4 to 7 ms | 30 to 32 ms |
| Unchanged, JSON | 29 to 39 ms | 52 to 93 ms |
| Unchanged, first seen by this relay | **170 ms** | |
| New, with 1,000,000 held (load average 47) | 1.9 s | |
| Unchanged SSZ, with 1,000,000 held | 5 to 9 ms | |
| New, sent as a burst starts | **2.2 to 2.7 s** | |
| Unchanged JSON, sent as a burst starts | 42 to **52 ms** | |

The burst's answer p99 was 48 and 54 ms beside new registrations, and 42 and 55 without. getHeader p99 was 10.7 and 6.2
against 8.9 and 6.4. A relay that holds 1,000,000 peaked at 165 MB, and at 367 MB through bursts.

## What changed

- **JSON for the simulator** took 26% of the CPU in a burst. Payloads now become hex as they are sent (`eth/jsontext.go`).
  Writing 1.5 MB went from 5.5 to 1.2 ms, and from 9.3 to 3.3 MB allocated. With a 50 ms simulator, a bid went from 3.4 to 2.2 ms of
  CPU and answer p99 from 333 to 117 ms, though pacing changed between those runs and the first was on a busy machine.
- **Registrations check signatures on one core during a burst.** That is why new ones miss 2 s then. Both runs without it were
  void, so its gain is not measured.
- **The scripted chain** lists every fork, since the peer otherwise skips Capella's and Deneb's rules. Its mock simulator no
  longer decodes the hex, which would have counted against the peer.

## The worst gap: 10 MB of new bytes in every bid

The gate paces launches, but validation and side turns lie outside that, and at 130 ms of CPU each they swamp the cores. A relay now
spaces its turns by the last upload's new bytes at 100 MB/s, and its side turns by four times that. Answer p99 went from
795 to 216 ms and getHeader p99 from 242 to 43, and they are 276 and 34 with turns every 40 ms, which miss the targets.
It was not tried across five regions. Memory was 778 MB until the relay got a
soft limit.

## Wrong guesses

- I expected beaten bodies to be the cost. Discarding them was 15% of a noisy burst. Stored bids cost the most, and no one step
  of theirs reaches 15%.
- A lower `bulk_mbit` did not help 10 MB payloads (806 ms): the cores were full, not the links.
- Unlimited simulations did not speed the peer up (rising p99 of 858 and 1,204 ms, against 780 and 1,048 with its default of 4).
  `GOGC=400` did cut its CPU by about a fifth, and more than doubles its memory.
- The peer's first two runs were not optimistic, as my SQL had failed silently. They are not used.
- The violations in the `registering` rows come from the rig. A new load process was sent the top bids of the one before, which
  its history lacks; before 12:31 it was also shown that one's published blocks. The peer's rows count breaches of
  Tollgate's promises, which it does not make.
