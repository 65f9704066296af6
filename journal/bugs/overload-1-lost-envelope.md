# Refused replacements flooded the voters, and a sold block got no envelope (fixed)

**Found by** a tester of limits (a model), on running relays at v0.7.0. It broke P4, and is the likely cause of [two unexplained runs](../last-check.md#the-missing-envelopes).

**How it showed.** Ten relays shared a core, 150 builders replaced 1,200 bids a second, and the network was split for 1.7 s. In nine runs, seven had no envelope and two had it after 3.3 s.

**Cause.** A stale relay checked each replacement's signature, refused it, and sought a ceiling for it. Those rounds were retried with no back-off, and each copy cost every voter a checkpoint.
Claims waited behind them in the socket, until their votes were too old to count.

**Fix.** A stale relay refuses unchecked and starts no ceilings. Rounds gather and back off. Peers' messages wait in an inbox, where sales go first and repeats are dropped.
[Never collapse](../never-collapse.md) has the options, the failed tries and each rule's gain.

**Cost.** A replacement that a relay refuses while over 1 s stale no longer lowers the earlier bid once that relay is back. Its builder was already told to send it again. While votes are late, a cut waits up to 200 ms for its round.

**Tests.** `TestABlockIsDeliveredAheadOfABacklogThatEndsWithTheLoad` breaks `P4-delivered` without the rules. The other stories in `lab/sim/collapse_test.go` each catch some rules' mutants.
