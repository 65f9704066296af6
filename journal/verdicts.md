# Why did my bid lose?

**Problem.** Over 95% of a burst's bids are refused, and a relay kept only a count of them. A builder had its own answer and nothing else: no times by the relays' clocks, and no word of what beat it.
Most are refused before any signature is checked, so their traces prove nothing about who sent them.

## Where verdicts live

| Option | Cost | Outcome |
|---|---|---|
| Replicate each verdict | 10,000 messages a second, which is the traffic that suppression exists to avoid | Not built |
| Write them to the entry relay's disk | About 450 bytes a bid, so 16 GB a day for the network at 5,000 bids a slot, beside the synced writes that bids wait for | Not built. So a restart loses them, and a look-up says so |
| Keep them in the entry relay's memory, and ask every relay | 526 ns a bid with a full book and 300 builders (`BenchmarkABid`, on a busy EPYC). That is 0.5% of one core for a whole network's burst | Chosen |

## Unproven bids

A signature check takes about a millisecond, so checking each refused bid would take ten cores in a burst. A bid on a stream needs none, since the login proves its sender.
For the standard endpoint:

- One ring for each builder would let a stranger flush it with forged traces.
- A ring for each builder and address, with eviction from the largest, still loses to a stranger with many addresses.
- So claims are never evicted before their time. Each slot has a quota, a builder's own addresses have a separate one, and signatures are checked at the look-up.

A good signature does not prove the sender, since a trace can be sent again with a bad payload. So such answers are listed apart, as `unattributed`, unless they came from one of the builder's addresses.
A builder that always loses has no saved bid to prove its address. Its look-up proves one instead.

What is left: a JSON bid that is refused before its signature is read cannot be attributed at all. In the run below that was about half of the refused whole-body bids, since half were JSON. They get the gap `unsigned`.
Reading on to the signature would cost the upload that the early refusal saves.

## The bid that beat it

The refusal `outbid` is one shared value, so that it allocates nothing, and the stored bid behind it may not be public yet. So the rival is found at the look-up, among the bids that were served.
Those are what the top-bid feed publishes.

## Under load

Five relays, 300 builders and bursts of 10,000 bids a second ran on three shared cores, and one relay was killed for 10 s. 1,461 look-ups of random bids at random relays were compared with the load's own history.
None was denied or had a wrong verdict. Every streamed bid at a relay that stayed up was found, and each `outbid` that was found named a better bid.
The killed relay's bids got `no_answer` and then `restarted`. A look-up took 184 ms at the median, which is the farthest round trip, and 2 s while the relay was down.

The run's latencies are void, as the load fell behind on so few cores. It did so with the earlier relay too.

## What it costs a burst

Three runs each, in turn, on a quiet 32-core EPYC. The change includes the stories' files. Three slots do not fill a book, so only `BenchmarkABid` times eviction.

```sh
tollgate devnet --scenario tiny-payloads --seed 1 --slots 3 --details --set chain.slot_length=4s \
  --set traffic.steady_ms=2000 --set network.relays_per_region=1 --set traffic.unique_bytes=20000
```

| | Before (c70670b9) | After (9c26a5e6) |
|---|---|---|
| Bid to everywhere, p99, ms | 161.4, 160.5, 161.1 | 162.2, 160.7, 160.2 |
| A voter's CPU a slot, ms | 963, 985, 917 | 1,015, 951, 883 |
| A voter's peak memory, MB | 129, 131, 133 | 137, 137, 137 |

## Slots' stories on disk

A story already allows for a relay with a partial record or none. So the files need no sync, and a Pebble database would have added a log and compactions for 1,024 small values.
They are written in place with a checksum, so that a copy of a running relay's folder meets no file that vanishes. A record that is saved before its slot ends is marked partial, so a crash cannot turn a lost request into "nobody asked".
