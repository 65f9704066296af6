# The baseline: commit b7f3b4f

Later versions are timed against `b7f3b4f`, the first commit that builds from a clean checkout and runs `kestrel` end to end.

It is not the plain version that was first planned, with QUIC, whole payloads and a plain max-register. The parts were
written side by side against agreed interfaces, so pieces, parity and reveal times were there from the first run. Gains
over this baseline are therefore smaller than gains over a naive relay would be. Those designs are measured on their own:
[transports](transport.md), [naive gossip](naive-gossip.md) and [serving the freshest bid](same-winner.md).

## Figures

`kestrel`, five slots, on 40 separate 2-core machines with 0.5% loss and `bulk_mbit = 450`. One run.

| Figure | Measured | Target |
|---|---|---|
| Bid to everywhere, p50 / p99 / max | 215 / 389 / 582 ms | p99 225 ms |
| Final winners, p50 / max | 297 / 582 ms | |
| Bid answered, p99 | 285 ms | 250 ms |
| getHeader in the burst, p99 | 57 ms | 5 ms |
| Signed block to published, p99 | 213 ms | 250 ms |
| Signed block to payload, slowest | 2,680 ms | 1,000 ms |
| One winner with one date | 20 of 20 | 99% |
| Gossip packets per relay | 1,499/s | 3,000/s |
| Peak memory | 272 MB | 512 MB |

On `kestrel-worst` the same admission code [collapsed](pacing.md): p50 1.8 s, and 199 best bids never got everywhere.

On one shared 32-core machine, at a load average of 40 to 90, `kestrel` gave a p99 of 1,004 ms in a run that was void
because the generator fell behind.

## The 2,680 ms payload

The checker found 12 violations of P4 in that run. Each block had been published within 213 ms. The time went on the v1
reply: the one proposer sat in us-east and asked relays all over the world, and 1.5 MB (3 MB as JSON) over a new TCP
connection takes seven round trips before any loss. At 150 ms that alone is over a second. Two things that the relay controls were left unmeasured:

- Shortening the head start for distant clients would save 400 ms of 1,200 to 2,700, and weaken the defence against unbundling.
- BBR would help with the loss, and not with the round trips.

So P4's second holds for v2, and for v1 from a relay near the proposer, and the docs say so. Runs on separate machines now
have a proposer in each region, using that region's relays. Without `--region` the proposer still reproduces the miss.

## Measuring on separate machines: what went wrong

- Clocks first followed NTP over the loaded links, and wandered by up to 8 ms in a burst. Some bids appeared to get a turn
  11 ms before they were sent. Filtering NTP samples by delay fixed it.
- Probes shared a machine with a third of the builders, so header requests queued behind 1.5 MB uploads. They now run alone.
- Back-to-back runs overlapped by a few seconds, and the checker reported winners "that match no bid". It was right:
  they were the previous run's.
