# A relay with the wrong schedule of forks gave final refusals (fixed)

**Found by** two testers (models), on running relays.

| Its node | What clients got |
|---|---|
| Had missed Heze | `malformed` for a valid signed block, while the relay's status was 200 |
| Kept a fork that was called off | `unknown_fork` or `proposer_unregistered` for valid bids, and an empty list of duties. A gateway that listed this relay first refused every bid by its schedule, and never tried another |

**Cause.** Each relay read requests by its own nodes' schedule, and never compared that with anyone's.

**Fix.** Four times a slot a relay asks one voter for the fork and the blob limit of the next four slots. If they differ it asks all. While a quorum has other rules for the slot in progress or on sale, the relay is unready, takes no login, ends gateways' streams, and says `unavailable` in place of any 400.

One voter's word is not enough, or a minority of outdated nodes could stop the network. Relays of v0.7.0 do not answer, and so outvote nobody.

A third tester showed that a cut wiped the verdict. Only voters that agree now end it, and a relay that has just started asks after 50 ms. Until it has an answer, it still goes by its own nodes.

**Test.** `TestARelayThatMissedAForkSendsItsClientsElsewhere`.

**A changed test.** `TestARunningRelayFollowsARaisedBlobLimit` demanded a final `bad_payload` from a relay whose node alone had the lower limit. It now demands `unavailable` with that same reason, and as before 200 once the node has the limit.
