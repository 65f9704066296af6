# X8: a network that is founded again may deny a demoted voter's bids

**Found** by a model, in the code. The ledger's rig showed the empty list.

**Cause.** A founding roster has no past, so nobody asks its followers. One that holds bids passes them on in its own audit, and until then the voters deny them.
`roster refound` made such a roster if a survivor was demoted to keep its region's voters odd, or if seats had moved and `--voting` was left out.

**Fix.** It demotes nobody who voted last, and goes by the seats in the relay's own folder unless it is given `--voting`. That also covers the tables.

A roster that is edited by hand passed that by. On running relays, 6 acknowledged bids then got `200 []` and `unknown_bid`. So each folder now keeps the last voters in `voter.json`, which outlasts `rosters.json`.
A voter makes the same check as it starts on another network's first roster, and exits. A founding needs every voter, so the rest answer 503.

Both checks first allowed a demotion if enough others kept their seats. A tester wiped one of those, and 12 bids were denied.

Waiting for every follower was not chosen, since one that never starts would stop a new network's data API. Naming the demoted in the file would guard no more rosters than this does.

**Tests.** The end of `TestEmptyDisksOnAnOldFileFoundNothingWithoutTheCommand`, `TestANewFoundingDemotesNoVoterWithTheLastCopiesToKeepARegionOdd` and `TestANewFoundingGoesByTheSeatsThatTheRelayLastSaw`.

**Cost and what is left.** A region with two survivors of three needs a third relay before the founding. The check needs a voter whose folder ran this release, and saw the follower vote last. A tester showed it missed at a voter that was down as its own seat moved.
That is `TestADemotedVotersBidsAreNotDenied`, which is expected to fail.

**Fixed.** [Slots' records](../slot-records.md) did not end it, since the stale voter has none of the later slots. So a voter whose folder comes from another network now takes no part until each follower has said whether it voted last, and exits if one did.
A new network has no such folder, and waits for no follower. `TestNoNetworkIsFoundedAgainOverAFollowerThatVotedLast` plays the tester's case on running relays, and replaces the test above, which had no founding in it.

The cost is that a follower which never starts must be left out of the new roster. A network of one voter has no peer to hold back.

**Voters with empty disks** could not tell that founding from a new network's, and answered 200 for an old slot while the follower was down. Now `roster refound` writes `founded_again = true`, which an edit by hand keeps, and such a voter waits too.
Waiting in every founding would have each voter call every follower, and one that never starts would stop a new network. `TestEmptyVotersFoundNothingOverAFollowerThatVotedLast` was the expected failure, and now has the other test's assertions.
