# T7: a confirmed registration was replaced by a rival with the same timestamp

Partly fixed. Open for two rivals that both get the mark.

**Found by** two testers of the clients (models), on running relays: the first case in 5c96102, and the second in the fix for it.

**How it showed.**

1. A relay that was refilling gave 200 to ten registrations whose timestamps were taken. They replaced the confirmed ones everywhere.
2. A relay was cut off between its look-up and its write, and answered 503. A second later another relay gave 200 to a rival. When the cut ended, the failed one replaced it, for 5 or 6 of 12 validators in each run.

**Cause.** Copies merged by bytes on a tie. In the first case the tie was checked only against the local copy. In the second it was checked against a quorum, which cannot see a write that reached a minority.

**Fix.** A registration that differs from the local one is checked against a quorum's before it is written anywhere. Once a quorum has taken it, it is written again with a mark, and only then confirmed. The mark wins a tie.
A marked record has been on a quorum, so every later look-up meets it or something that beats it. A relay refuses on its own copy only if that has the mark.

**Tests.** `TestARelayThatMissedARegistrationRefusesItsRival`, `TestARivalThatFailedNeverReplacesAConfirmedRegistration` and `TestARegistrationOfFormatOneKeepsItsTimestamp`.
On running relays the second case lost 5 of 7 confirmed registrations before the mark, and none of 7 with it.

**Still open.** Two rivals can both pass the look-up and the first write, if the one that sorts last comes second. Both are then marked, and the first is replaced though it got 200.
`TestOfTwoRivalsOnTheirWayAtOnceTheConfirmedOneStays` shows it. A tester of the fix (a model) also reached two marks with one request at a time, through three cuts that each fell within a round trip. A registration that was confirmed in format 1 has no mark until it is sent again, so a rival that had failed before the upgrade can still replace it.

**Failed attempts.** The look-up alone left the second case, and the mark leaves the open one. These were thought through and not built:

- Writing at the entry relay last. A write can still reach a minority elsewhere.
- Breaking ties by when each write began. That rests on clocks, and a replay would get a new time.
- Letting the lower bytes win among marked records. The higher one can be confirmed before the lower one's mark arrives, so the loss only changes sides.
- Refusing a write that displaces an unmarked rival. Its retry no longer sees that rival, whose mark may still come. Closing this takes ballots for each validator and timestamp, as in Paxos.

**Cost.** A request with new or changed registrations takes three round trips to most regions, where 5c96102 took one. With relays 160 ms apart, the mark took it from 335 to 500 ms.
Each is written twice, which did not show beside the checks of signatures: 10,000 new ones took 5.0 s with the mark and 5.2 s without, on four busy cores. A repeat costs no more, except that the first after the upgrade writes the mark.
The table moves to format 2, which earlier releases refuse.
