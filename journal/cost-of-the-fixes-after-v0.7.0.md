# What the fixes after v0.7.0 cost

`osprey` ran for two slots on three new seeds at each build, alternately, with 40 relays on one 32-core machine. The builds were 1dbe5a1b and 12d38784. No run broke a promise, refused a header or left a slot unsold.

    experiments/workloads/run.sh BINARY 2 'osprey --set traffic.probes.read_back=100'

| In ms | v0.7.0 | After the fixes |
|---|---|---|
| Bid to everywhere, p99 | 254, 215, 237 | 293, 233, 206 |
| The same, p50 | 188, 166, 176 | 174, 163, 165 |
| getHeader, p99 | 53, 22, 37 | 74, 21, 20 |
| A bid's answer, p99 | 224, 195, 211 | **353, 328, 344** |
| A voter's CPU a slot | 2,626, 2,322, 2,322 | 2,288, 2,272, 2,334 |

The cores of the first run after the fixes waited 33 s for their host, and the others' under 10 s.

The headline has not moved. The slowest answers to builders take about 130 ms longer. The likely cause is that `outbid` now waits for proof that a quorum knows the better bid. That was not profiled, and staked bids were not timed.

## The tests

The simulator's tests take several times the CPU that they did. Three new ones have most of that, and are left out of the run under the race detector.
