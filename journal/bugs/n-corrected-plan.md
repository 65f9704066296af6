# A corrected roster file stranded the relays that ran on the first one

**Found by** a tester of the operator's tools (a model), on running relays.

**How it showed.** A planned change added two relays, and both were started. The file was made again without the first, as the manual allows. The second then had another id, but went on under its old one,
so no peer would talk to it and the new roster took over without that voter. Founders likewise kept a first roster that was corrected before it had ever served. Status advised other things, and only a restart helped.

**Cause.** A relay's id and a network's first roster are fixed as it starts, and a reload that changed them was taken in silence.

**Fix.** Such a relay starts again by itself, in the same process. That is so only if it has no place in a roster in force, or its network has never run, so a wrong file cannot restart a relay that serves.

**Tests.** `TestANewcomerThatRunsFollowsACorrectedPlan` failed without the fix. `TestOnlyARelayThatHasYetToServeRestartsForACorrectedFile` has the cases. It was later seen to fail with the fix taken out, and with each of the fix's conditions, two of which needed new cases. The tester's case of the plan passes.
In its case of the founders the network now starts on the corrected file. That case still failed, since one founder had met another in the moment between their restarts, and said so for a minute in its status.

**A fault of the fix.** A tester of it (a model) added a leaver again while repair still needed it. It restarted under its new id, so repair and the change waited for each other.
A former voter now keeps its id until that change is agreed. `TestALeaverThatIsAddedAgainKeepsItsIDUntilThatIsAgreed` failed before that.

**Failed attempts.** None. Refusing the file with a note to restart was passed over, since the change would still go ahead without the voter.

**Cost.** None.
