# A correction during the vote took the newcomers off the ids that were agreed

**Found by** a tester of [the fix for withdrawn rosters](n-withdrawn-roster.md) (a model), on running relays.

**How it showed.** A change needed its newcomers for a quorum. During the ballot every relay got a correction that moved their ids, and they were cut off for 3 s.
The first file was chosen, and from its first slot every relay refused until that file was put back. With no cut the refusals lasted four slots of 2 s. Nothing was lost.

**Cause.** The newcomers restarted at once on the corrected ids. No peer knew those, so they could not fetch the roster that was agreed.

**Fix.** A newcomer that ran the dropped file until its vote could begin keeps its id. It restarts once relays of the roster in force have called another for 10 s. Under its first id it hears of an agreement as any relay does.

**Tests.** `TestANewcomerKeepsItsIDWhileTheFileThatWasCorrectedMayBeAgreed` fails without the fix. The tester's case passes with no restart: with no cut, and with cuts of 3 s and 18 s.
Where the correction was the one to be agreed, a newcomer that held back restarted after 11 s, and the change went through.

**Failed attempts.** None.

**Cost.** Those 10 s, for a correction in the last slots before a change.

**What that left (N32).** A newcomer that got a second correction, or that its operator restarted on the correction, still took the corrected id.
[The chain of rosters](../chain-of-rosters.md) removed the cause, and this fix with it: no correction changes an id, and a relay keeps every proposal that it has run.
`TestAPeerKeyHasOneIDForLife`, `TestANewcomerTakesUpTheFirstOfSeveralProposals` and `TestAChangeThatIsCorrectedTwiceDuringItsVoteNeedsNoOperator` guard it.
On seven running relays, with two corrections during the vote and the four newcomers rebooted, the earlier release refused everything for the ten slots watched. This one served with no operator.
