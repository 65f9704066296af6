# C15: a proposer's preferences were lost, and so is what is announced in an outage

**Found by** a tester of the chain's leads (a model), and the project's audit.

**How it showed.** One validator look-up failed as Gloas preferences came, and that slot took no bids. An outage of every relay loses the preferences and auctions that
are announced meanwhile.

**Cause.** The event was dropped after one try at one node. Nodes repeat no event.

**Fix.** The look-up goes to any node, and both it and the store are tried again until the slot begins. The outage is a limit: the Beacon API has no request for a
parent's attributes, so no relay can learn what none heard. The result is a refusal.

**Tests.** `TestPreferencesOutlastALookupAndAStoreThatFail`. The outage was later fixed, as told at the end.

**Failed attempts.** None for the first. For the second see [deriving attributes](../paused-relays.md).

**Cost.** None from this fix. [C5's](c5-reorg-in-a-gap.md) made one case worse than in 5c96102, which served in it: in Gloas an open auction on the head's payload is refused once every relay has had a gap, even in turn.
Passing the word from relays that were listening to those that were not would serve an abandoned parent. Each node may have left the payload out in its own gap, and every relay then hears just what it would if none had.
`TestNothingIsServedOnAPayloadThatEachNodeLeftOutInAGapOfItsOwn` is that run. So the refusal stayed until nodes could be [asked which payload they build on](r3-restart-loses-gloas-auction.md).

**A wrong root after an outage.** At 9dddde7, seed 1000000009640 failed `available`, the only one of 15,000 dense seeds. After the outage one node announced the payload under a wrong root, and that vouched only for the wrong auction.
A node's last announcement for a slot now shows that it builds on that payload whatever the root, if no gap or reorg has followed. The seed passes at 9dddde7 with this change.
`TestAPayloadIsServedAfterAnOutageOnceANodeAnnouncesItUnderAWrongRoot` and `TestAPayloadThatIsAnnouncedUnderAnyRootIsNotWithheld` failed without it.

**Six more seeds** failed `available` at 8308162.

| Seed | Cause | Outcome |
|---|---|---|
| 1000003003164 | The wrong root above | Passes with that fix |
| 1000003001248, 1000003008336 | A quorum's last word was a root that no block has. The check asked for the right auction, which P3 forbids | The check now asks only for what no quorum overrules |
| 1000003010362 | The one relay that had heard the attributes crashed 400 ms later, before the auction opened | Fixed for a voter, as told below. It was excused for a while, and a second reader had that undone. Later changes have moved the seed. Seed 1000007011511 at 687763b looks the same |
| 300003531 | Checkpoints that began on slow disks were still being written a second after the fault, so no block could have claimed its slot | The check now counts such a voter as stuck until its write is done |
| 1000003000575 | After a gap, a relay's node left a Gloas parent in a deep reorg and came back without announcing it. Its block is on the chain, but a tip does not say whether its doubt was of the block or of the payload, so it stands | Fixed, as [N25](n-fleeting-reorg.md) |

**Asking and keeping.** At first no node could be asked for what a relay missed. The request for a node's pool of preferences was dropped from the Beacon API (pull request 608, and Lodestar's 9570).
The one request that would show a payload's status, version 2 of `debug/fork_choice`, was still an open proposal (pull request 615).
Open auctions are already in the checkpoint, and preferences on disk.

**What a lone voter heard.** An announcement waits until a quorum allows its slot, and a restart used to lose it. It now goes into a new field of the checkpoint, and waits again in the next run.
Only slots near the present are kept, since the next run has no pace, and one node's far slot could [end every auction](n-far-slot.md).
`TestAnAuctionThatOnlyALoneRelayHeardOutlastsItsRestart` failed before the fix, and `TestNoCheckpointCarriesAFarSlotPastThePace` fails without that limit. A follower, or a machine that reboots, has no checkpoint, and still loses what it alone has heard.

**Preferences can now be asked for.** A tester of the clients (a model) found that the Beacon API has since gained `GET /eth/v1/beacon/proposer_preferences`. A relay now asks for that list whenever its stream opens, and checks each signature as it does an event's.
`TestPreferencesThatCameWhileNobodyListenedAreAskedFor` failed before the fix. No real node has been tried. The cost is one request, and up to two epochs of signature checks, each time that the stream opens.

**What was left.** No request gave a parent's withdrawals, so an auction that nobody heard stayed lost.

**Three more seeds** failed `available` at d4389a9.

| Seed | Cause | Outcome |
|---|---|---|
| 1000010055757, 1000010076284 | The voters that had heard an announcement crashed before a quorum let them open its auction | They pass at d4389a9 with only ec632a8 added, and meet the same faults |
| 1000010016999 | Every relay had had a gap, so the Gloas parent was refused, as above. One voter's node then announced it again, and the check demanded it of another region less than 30 ms later, which is less than the link takes | The refusal is the open one. That it was reported is a fault of `canVouch`, which dates the new announcement by one from before the restart. The check was left as it is, and later changes have moved the seed |

**On running relays.** `experiments/scenarios/gloas-blackouts.toml` with seed 4401 restarts all five relays in four of nine slots, under 826 bids. Three of those four were sold. In slot 4 the nodes turned to another parent during the outage.
Its 76 bids got `unknown_parent` and the slot went unsold, so the run fails the rule that a quorum takes bids. The old parent was not served, and no saved bid was lost.

**A node can be asked to build the block.** No request gives the attributes, but a block has them all, and the Beacon API lets anyone have one built with `skip_randao_verification`. That is the node's own word, as an event is.
It costs the node a block, so a relay asks only after a gap, and only if 300 ms of gossip bring no auction on the node's head. The answer is dropped if the node has spoken since, or built on another root.

`gloas-blackouts` then sold 9 slots of 9 and broke no rule, on seeds 6741 to 6743. The build before left slot 4 unsold on seed 6741, and failed P1.
The stories are in `recall_test.go`. **No real node has been asked.** Lodestar's own decoders take both requests, and its types have the fields that are read.

**The request has side effects on a node that also serves the slot's proposer.** A tester (a model) found these in the clients' source, and ran none of them.

| Client | What it keeps | Harm | Remedy |
|---|---|---|---|
| Teku | The first block built for a slot, which `createUnsignedBlock` gives to every later caller | The proposer signs a block with no RANDAO reveal, and misses its slot | Never ask it, or a node that has not named its client |
| Prysm, and Lighthouse in the version read | The last envelope built | A request after the proposer's replaces the envelope that it has yet to fetch | Ask only before the slot starts. It was a twelfth of a slot later |

`TestNoBlockIsBuiltThatCouldTakeThePlaceOfTheProposers` failed on each. An outage that ends in a slot's last 300 ms now loses its auction. The Engine API also lets an engine stop building once its payload is fetched, which has no remedy here. Lodestar and Grandine were not read for this.

**Before genesis** one event ended the watchdog's allowance, so all relays dropped their streams together and missed the first preferences. `TestTheWaitForGenesisIsNoSilenceThoughAnEventCameInIt` covers it.

**What stays open** is a network none of whose nodes builds a block on request, or lists preferences. The relay cannot know, and refuses. `TestAnAuctionThatNobodyHeardTakesBidsThoughNoNodeBuildsABlock` is expected to fail.
