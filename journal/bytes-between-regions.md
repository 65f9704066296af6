# Where the bytes between regions go

The targets were 300 MB a slot for `osprey`, and 150 with a pool. Running relays send about 600 and 450. **Nothing was found that gets near them without costing time,** so this is only the count.

These are MB a slot of pieces and manifests, from the simulator with fast machines, over two slots of one seed. A launch **led** if any relay ever served its bid. Its first two far copies are **needed** for a majority.

| | `osprey`: before the burst | In it | `osprey-pool`: before the burst | In it |
|---|---|---|---|---|
| Needed copies of launches that led | 91 | 73 | 65 | 42 |
| Their spare and further regions | 59 | 67 | 41 | 37 |
| Launches that were overtaken | 82 | 25 | 50 | 10 |

| | `osprey` | `osprey-pool` |
|---|---|---|
| The rows above | 397 | 245 |
| Manifests | 13 | 18 |
| Retries, spreading, finishing and refetches | 2 | 0 |
| The rest, mostly blobs and transactions sent ahead | 37 | 50 |
| **All** | **449** | **313** |
| Of those, pieces that had crossed to that region before | 56 | 67 |

The rows by launch are counted at the entry relay, so they include pieces that a forwarder then left out, and "the rest" is a remainder. Running relays add [about 65 of parity and headers, and 110 of control](slow-voters.md#bytes-between-regions).

So the needed copies alone, with their manifests, parity and control, come to about 310 MB, and to 250 with a pool. Each other row buys something.

| Row | What cutting it costs |
|---|---|
| Spare and further regions | They take 15 to 25 ms off the floor, and are what hides [a stalled holder](stalled-holders.md) or [a region's death](spare-region.md) |
| Overtaken launches | Three quarters are from before the burst, where every new best bid leaves at once. Its bytes have left within about 20 ms, and news of a better bid takes 33 to 90 to come, so stopping a beaten bid's copies would save few. I did not build it |
| Repeats | They go to other holders of the same region. One set of holders for all entry regions saved 21 MB, or 12 with a pool, and slowed small machines |
