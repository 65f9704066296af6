# A listed builder was seated as a stranger, and could not lower its bids (fixed)

**Found by** a tester (a model), on running relays. A relay started on an empty disk, and heard its peers 3 s later. A builder that logged in meanwhile got a stranger's terms for its stream's whole life. Its lowering got a final `cancellations_disabled`, and the higher bid was served.

**Cause.** A relay that did not know the list let every login through, and then read the list as it stood.

**Fix.** Only a list that is up to date may call a builder a stranger. Until then the login gets `unavailable`.

**Test.** `TestARelayThatHasYetToLearnTheListTakesNoBuilderForAStranger`.
