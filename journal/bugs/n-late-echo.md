# N20: a bare quorum on long links refused a header

**Found by** a sweep of the simulator: dense seed 1000008022836, the only failure of 45,000 at e414f1d.

**How it showed.** One region of three had crashed, and the other two were 176 ms apart. A second later, with no further fault, a voter refused a request because it was "behind the others".

**Cause.** It is not proved. A follower had stamped a bid 1 ms before that became visible, and 80 ms before the request. Since [C11's fix](c11-two-winners-for-a-date.md) such a bid needs the far voter's echo, and a request waits only 180 ms.

**Still open.** No fix has been tried. C11's fix stays, since it ends a wrong answer.

**Tests.** `TestABareQuorumOnLongLinksEchoesInTime` is expected to fail. It plays that seed, so a change to the protocol may move it.
