# Getting getHeader under 5 ms

## The problem

getHeader's p99 in the burst was 11 to 15 ms on one machine, against a target of 5. A new winner's header costs a check of the
builder's signature and a signature of the relay's own, about 2 ms in all. The rest was waiting for a thread.

Two remedies had been tried, and neither was settled. [Spare threads](bid-flood.md#spare-threads) seemed to cost bids 15 ms, in runs too noisy
to say. [Signing ahead](cpu.md#what-did-not-help) had been dropped because it took four more cores. But 40 relays on 32 shared cores
are the wrong test of either. Both spend a relay's idle time, and there it is another relay's.

## A rig with real cores

`kestrel` with 11 relays (3, 3, 3, 1 and 1 a region), each pinned to two cores of a quiet 32-core VM, and the load on the other ten.
Each relay then takes over three times its usual share of the bids. Four slots a run, three seeds, the variants in random order, at e5e264e.

| Variant | getHeader p50, ms | p99, ms | Everywhere p99, ms | CPU a slot, ms |
|---|---|---|---|---|
| Neither | 2.8 to 3.2 | 12.6, 11.1, 8.3 | 218, 213, 214 | 1,389 to 1,565 |
| Spare threads | 2.8 to 2.9 | 6.1, 6.8, 5.5 | 205, 206, 211 | 1,457 to 1,560 |
| And every leader signed ahead (`sign-ahead.patch`) | 0.8 to 0.9 | **4.4, 4.3, 4.6** | 208, 208, 213 | 1,820 to 2,002 |

Spare threads cost bids nothing: I had the sign wrong. Signing ahead meets the target, for 30% more CPU.

## Signing less

Most leaders come and go in the 8 s before the slot, when no proposer asks. So a relay signs ahead only from 250 ms before the slot,
on one goroutine, and skips a leader that is overtaken meanwhile. It is a hint: any other header is signed on request.
This form was not run on the rig above.

| Set-up, alternating runs | Signed | getHeader p50, ms | p99, ms | Everywhere p99, ms |
|---|---|---|---|---|
| 40 separate machines | On request | 5.9, 5.9, 6.3 | 27, 33, 33 | 288, 323, 303 |
| | Ahead | 4.0, 4.1, 4.0 | 22, 18, 18 | 291, 288, 281 |
| One machine, four seeds | On request | 3.8 to 4.2 | 8.4, 8.6, 9.6, 8.0 | 199, 204, 200, 201 |
| | Ahead | 1.0 to 1.1 | 9.1, 7.5, 5.0, 6.6 | 201, 205, 202, 204 |
| Another with a busy host, six pairs | On request | 5.3 to 13.9 | 14, 18, 89, 18, 11, 43 | 216, 219, 503, 228, 209, 310 |
| | Ahead | 1.6 to 6.9 | 10, 60, 31, 14, 27, 16 | 221, 475, 276, 233, 309, 224 |

On the separate machines the request also crosses a tunnel that shares the relay's two cores.

Signing ahead costs a relay up to 200 ms of CPU a slot. With cores of its own, bids do not notice. On one machine it cost the headline 1 to 5 ms in
the pairs with a quiet host, and that figure matters more. So it follows the spare threads: on by default, and off where `GOMAXPROCS`
says that cores are shared, as in the devnet.

I nearly shipped it without that switch. At five relays to a 2-core machine it [doubled the p99 of 1,000 relays](scaling.md#1000-relays-on-200-machines).
