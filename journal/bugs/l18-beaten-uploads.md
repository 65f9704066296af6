# L18: beaten bids were uploaded ahead of the best

**Found by** a tester (a model), on running relays and a gateway. It came with the fifth fix of [C7](c7-false-outbid.md), and was never released.

**How it showed.** A builder sent four beaten bids with no root and then the best, each with 1 MB of new bytes, at 10 Mbit/s. The best was saved after 2.4 s, and its proposer got a lower one in 4 of 4 slots.

**Cause.** The relay asked for beaten payloads to find their roots. Its budget knew nothing of the builder's link.

**Fix.** No stream is asked for a beaten payload. A gateway has the body, so the relay asks it which of some roots fits. The relay still gives the answer, so the verdict agrees with it.
The case now uploads 1 MB, and the best is saved in 0.91 to 0.93 s. The standard endpoint still reads 4 MiB of such bodies a second, as it would take that much off the wire anyway.

Gateways of v0.6.0 cannot be asked, and [take the answer badly](l19-old-gateway-sees-stalls.md).

**Cost.** Any other stream client gets `not_needed` for every beaten bid that names no root. A gateway spends up to a tenth of a core for each relay that asks.

**Tests.** `TestABeatenBidIsNeverUploaded` fails without the fix. `TestAGatewayFindsABeatenBidsRootAndUploadsNothing` covers the question.
A tester (a model) then saw the Go client produce a payload for each question (`TestAClientThatFindsRootsProducesEachPayloadOnce`).
