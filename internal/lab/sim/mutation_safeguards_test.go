//go:build mutation

package sim

import "maps"

func init() { maps.Copy(stories, safeguardStories) }

var safeguardStories = map[string]string{
	"a row needs an import":                                    "TestABadPayloadThatANodeRelaysUncheckedGetsNoRow",
	"blame needs a quorum":                                     "TestNoBuilderIsBlamedOnTheWordOfTwoRegionsNodes",
	"a Gloas block claims nothing until a node holds it":       "TestAGloasBlockThatNoNodeTakesGetsNoEnvelope",
	"a late block with votes is revealed":                      "TestAGloasBlockWithVotesGetsItsEnvelopeThoughRelaysSeeItLate",
	"relays keep looking":                                      "TestAGloasBlockWithVotesGetsItsEnvelopeThoughRelaysSeeItLate",
	"a denial needs word from every voter":                     "TestABidWhoseLastHolderIsCutOffIsNotCalledUnknown",
	"a place on an earlier run's board means nothing":          "TestABanReachesAFollowerThoughItsVotersHaveRestarted",
	"a seat goes only to a relay that has been steady":         "TestAFollowerThatKeepsCrashingGetsNoSeat",
	"a vote for a replaceable bid is for its lane":             "TestAReplacementThatOnlyAMinorityKnowsToBeStoredIsNotAcknowledged",
	"a voter keeps its seat for replace_after":                 "TestAVoterThatIsAwayForLessThanReplaceAfterKeepsItsSeat",
	"a staged copy is no bid":                                  "TestARaiseThatFailedIsNotRecordedForWantOfAnotherCopy",
	"every start is a recovery":                                "TestABareQuorumWithIntactDisksRestartsByItself",
	"a replacement's answer waits for a quorum":                "TestAReplacementThatNoQuorumHearsIsRefused",
	"an unread bid is not outbid by one on other attributes":   "TestABidOnTheRootThatItsRelayHasJustSeenIsNotOutbid",
	"a late payload abandons nothing":                          "TestALatePayloadIsToldFromAWithheldOneWithoutTheBlock",
	"a voter that was down may have missed a withheld payload": "TestRelaysThatWereDownLearnThatAPayloadWasWithheld",
	"a poll counts from when it left":                          "TestAHeldReplyVouchesForNothingThatWasSavedAfterIt",
	"an acknowledgement needs a quorum of votes":               "TestABidThatOnlyAMinorityKnowsToBeStoredIsNotAcknowledged",
	"a region has more than one holder":                        "TestABidIsDeliveredThoughAHolderDiesInEachRegion",
	"a parent is served only while some node vouches for it":   "TestADeadVotersWordKeepsNoParentOnSale",
}
