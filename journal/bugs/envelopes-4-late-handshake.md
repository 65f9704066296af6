# A payload first left 2.5 s after attestations were due

**Found by** a tester (a model), on running relays.

**How it showed.** Before Gloas, a node's TLS handshake waited until 6.5 s. The relay then wrote the payload, for a block that could get no vote.

**Cause.** The deadline was checked before the request, which could then wait 12 s for a connection. An envelope had the same gap, and the kernel could go on sending either.

**Fix.** Every request with a payload has the job's deadline, whether it is for this relay or a peer (`chain/beacon/deadline.go`). Its body gives no bytes after it. A request with no connection by then ends, and a connection with unacknowledged bytes is reset.
A timeout on the whole request would not do, since a node that has the payload may be slow to answer.

**Cost.** A payload that is still on its way at the deadline is cut off.

**Tests.** `TestNoPayloadLeavesAfterItsDeadline` and `TestAPayloadThatLeftInTimeWaitsForItsAnswer`.
