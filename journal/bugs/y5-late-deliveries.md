# Y5: deliveries took over a second

**Partly fixed.** They are still late when relays must wait for their cores.

**Found by** the project's own fault runs, and by testers (models): just after a start, with 60,000 transactions, and in four of nine runs of random faults on three crowded cores.

## Traced

**Crowded cores.** Six relays, three gateways and their mocks played random faults, with a build that logged each step of a delivery.
With two such networks on four cores, none of the 85 envelopes that were owed was late. On one core shared with two busy loops, five were, in two runs, at 1,052 to 1,417 ms.
Four were read. No step was stuck, and each was slow: relays saw the block up to 880 ms late, the claim then took 270 ms or more, and the call to the node 280 ms or more.

**Many transactions.** Five relays and their mock nodes shared four cores, on Kestrel's links with 3% loss.

| Transactions | First node has the envelope | Proposer is answered |
|---|---|---|
| 10,000 | 196 ms | 488 ms |
| 60,000 | 245 and 319 ms | 1,714 and 1,701 ms |

The proposer's answer waits for the node's, so most of the rest is the mock checking the block. Hashing and signing that envelope took a relay 82 ms on busy cores.

## Fixed

- A relay that had just started refused a block after 400 ms if it had yet to hear of the auction. That is [Y7](y7-block-after-a-pause.md).
- Repair, which is heaviest after a start, made way only within a second of a slot's start, and a block may come two seconds later. Checks of registrations could take three quarters of the cores.
  Both now make way for a second once a relay has a signed block's payload. `TestRepairWaitsWhileABlockIsDelivered` fails without that. Its gain on running relays was not measured.

**Cost.** Repair and uploads to an archive lose up to one more second in a slot.

## Still open

`TestAPayloadArrivesInASecondThoughEveryRelayWaitsForItsCores` is expected to fail. Holding back grants during a delivery [gained nothing](s10-collapse.md#later-attempts).

In that test a relay runs for 10 ms in each 310. The request, the claim, its votes and the node's answer each wait for such a turn, so no order of a relay's own work can keep the second.
Only the kernel can. Five relays shared two cores with 200 busy loops, once each:

| The loops' priority | Slots sold | Slowest delivery | Headers refused |
|---|---|---|---|
| The same as the relays' | 1 of 4 | 1,118 ms | 40 of 71 |
| Nice 19 | 4 of 4 | 595 ms | 0 of 129 |

So the systemd unit now has `CPUWeight=1000`, which is ten times another service's. The unit itself was not run. It does nothing against other virtual machines.

**Cost.** A relay that is flooded can take nine tenths of the cores from a beacon node on its machine.

A block that was never delivered, as relays lost touch for seconds, had the signs of [overload 1](overload-1-lost-envelope.md), which is fixed. Its seed was not run again.
