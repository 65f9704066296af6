# X8: a network that is founded again may deny a demoted voter's bids

**Open.** A model read it in the code. The ledger's rig shows the empty list. It has not been run on real relays.

**Cause.** A founding roster has no past, so nobody asks its followers. One that holds bids passes them on in its own audit, and until then the voters deny them.

**Judged on paper, and not built.** Waiting for every follower after a founding would let one that never starts stop a new network's data API, since no relay can tell a first founding from a later one.
`roster refound` could name the voters that it demotes, as a former roster. That changes the roster file.

**Narrowed.** `roster refound` [now refuses](n-promoted-at-a-founding.md) to give such a voter's seat to another relay.

**Test.** `TestADemotedVotersBidsAreNotDenied` is expected to fail.
