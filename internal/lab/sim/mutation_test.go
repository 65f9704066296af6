//go:build mutation

package sim

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// stories names the test that catches a rule's mutant, where random seeds seldom do.
var stories = map[string]string{
	"deadlines follow the length of slots":             "TestThePromisesHoldWhileSlotsGetShorter",
	"a doubted block needs votes":                      "TestABlockThatMayBreakARuleGetsItsEnvelopeOnlyOnItsVotes",
	"a doubted block's votes are looked for":           "TestABlockThatMayBreakARuleGetsItsEnvelopeOnlyOnItsVotes",
	"stake needs two regions' opinions":                "TestNoBlockIsSignedForThoughItWasSavedOnOneSimulatorsWord",
	"a refusal is no second opinion":                   "TestNoBlockIsSignedForThoughItWasSavedOnOneSimulatorsWord",
	"a snapshot signs for no stake on one opinion":     "TestNoBlockIsSignedForThoughItWasSavedOnOneSimulatorsWord",
	"a proposer waits for the second opinion":          "TestNoBlockIsSignedForThoughItWasSavedOnOneSimulatorsWord",
	"the second opinion starts with the first":         "TestASecondOpinionTakesOneRunAndKeepsNoProposerWaiting",
	"stake with one opinion enters no register":        "TestStakeIsSoldThoughOnlyOneRegionsSimulatorIsQuick",
	"an entry relay seeks a late opinion":              "TestStakeIsSoldThoughTheSecondOpinionFails",
	"a node is asked for an auction that nobody heard": "TestAnAuctionThatIsAnnouncedWhileEveryRelayIsDownTakesBids",
	"a read-back waits for a holder that is sending":   "TestManyReadersOfLargeBidsAllSucceed",
	"a read-back allows for the others on its link":    "TestManyReadersOfLargeBidsAllSucceed",
	"voters seek their leader's opinions":              "TestStakeIsSoldThoughEveryRelayHasForgottenItsOpinions",

	"holders are the quickest voters":       "TestAVoterThatOftenStallsHoldsNoBid",
	"a region whose disks fail is replaced": "TestALargeBidGoesElsewhereAtOnceWhenTwoRegionsDisksFail",
	"quick syncs end a disk's strain":       "TestBidsGoToASpareAgainSoonAfterEveryDiskHasStalled",

	"a follower has two paths":             "TestNoOneRelaysStallDelaysAFollower",
	"a follower seeks proof by both paths": "TestNoOneRelaysStallDelaysAFollower",
	"followers hear of a claim at once":    "TestACrowdLeavesABlockOnTheChainToItsVoters",

	"an echoed winner is served only once it is stored":              "TestTheEchoOfABidThatCannotBeStoredFalls",
	"the runner-up never stands in for a winner that is not stored":  "TestARelayThatLacksTheWinnersReceiptsWaitsForThem",
	"a bid is echoed only once it has left its region":               "TestABidThatNeverLeavesItsRelayCostsNoDate",
	"a word waits for a region that has missed a beat":               "TestFewDatesAreRefusedWhenTwoRegionsOfFiveAreCutOff",
	"no bid is backed while slow disks leave no region to spare":     "TestARegionsLossCostsFewDatesThoughTwoOthersHaveSlowDisks",
	"a slow disk does not excuse finishing what a loss has stranded": "TestHoldersWhoseDisksHaveJustStalledFinishABidThatALossHasStranded",
	"a pledge is echoed only once it is stored":                      "TestABareQuorumRefusesNoDateForAPledgeThatOneRegionWillNotHold",
	"no top bid is shown before it wins":                             "TestNoTopBidIsShownBeforeADatedRequestWouldGetIt",
	"holders finish a bid that has been echoed":                      "TestHoldersFinishABidWhoseEntryRelayHasDied",
	"the echo of a bid that is never stored falls":                   "TestTheEchoOfABidThatCannotBeStoredFalls",
	"a voter that starts is silent for longer than any lead":         "TestOneWinnerWhereExchangesSayLittleOfTheTime",

	"words stop at a sale": "TestWordsAreNoLongerPushedOnceASlotIsSold",
	"a request before a sale keeps words coming only briefly": "TestWordsAreNoLongerPushedOnceASlotIsSold",

	"a relay stands by when it is asked to":         "TestOnlyTheBestPlacedRelayLaunchesABidAndAllAnswer",
	"a standby waits to be outbid":                  "TestOnlyTheBestPlacedRelayLaunchesABidAndAllAnswer",
	"a standby takes over if it hears of no launch": "TestAStandbyTakesOverFromARelayThatNeverLaunches",
	"a standby takes over once a date is missed":    "TestAStandbyTakesOverFromARelayWhoseCopiesAreLate",
	"a standby waits for no lost region":            "TestNobodyStandsByWhileARegionIsLost",
	"a bid that is underway is not launched again":  "TestAnUnmarkedBidThatIsUnderwayIsNotLaunchedAgain",

	"a root is a parent of its own only on a quorum's word":     "TestALateBlocksParentIsNotSoldOnOneNodesWrongAttributes",
	"a reply has the batches that its asker lacks":              "TestNoBidOfACrowdComesBack",
	"a run of batches has no gap":                               "TestNoBidOfACrowdComesBack",
	"a reply has each lane that has changed since the last":     "TestARelayLearnsOfARunnerUpThatWasReplacedWhileItWasCutOff",
	"a batch keeps the cuts that nothing has passed":            "TestNoBidOfACrowdComesBack",
	"a lane that rests is not forgotten":                        "TestNoBidOfACrowdComesBack",
	"a checkpoint keeps the cuts of the one that it continues":  "TestNoBidOfACrowdComesBackFromCheckpointsThatContinueOthers",
	"a checkpoint keeps the steps of the one that it continues": "TestNoBidOfACrowdComesBack",

	"a refusal with no room for a ceiling is not final":    "TestARefusedLoweringEndsABidOnAParentThatOnlyItsOwnRelayKnows",
	"a reply has the steps beneath a pledge":               "TestAStreamDropsAReplacedBidThoughAPledgeHidesItsReplacement",
	"a bid is cleared though it is too late to sell":       "TestABidThatIsClearedAfterAttestationsAreDueStandsAgain",
	"a bid is cleared without waiting for the beat":        "TestASuspectsBidWinsAgainAsSoonAsItsRelayHearsThatItIsCleared",
	"a bid in doubt gives way":                             "TestABidInDoubtIsPassedOverAndThenStandsAgain",
	"a suspect that is cleared stands again":               "TestOnlyASuspectIsPassedOverAndOnlyUntilItIsCleared",
	"a suspect's rivals are not passed over":               "TestOnlyASuspectIsPassedOverAndOnlyUntilItIsCleared",
	"a bid in doubt is not cut":                            "TestABidInDoubtIsPassedOverAndThenStandsAgain",
	"a stake that has stopped backs no bid":                "TestABidInDoubtIsPassedOverAndThenStandsAgain",
	"a bid must fit its branch's preferences":              "TestABidInDoubtIsPassedOverAndThenStandsAgain",
	"one relay's doubt passes nothing over":                "TestARelayOnABranchOfItsOwnPassesNothingOver",
	"a bid is judged again before it is stored":            "TestAFirmBidThatFallsInDoubtDuringItsSimulationIsRefused",
	"a roster keeps the slots that it has served":          "TestAFolderKeptThroughARollbackBringsNoHandoverBack",
	"a relay that starts hears its quorum first":           "TestAKeptFolderAndAWipedVoterBringNoHandoverBack",
	"only peers that can vote are followed":                "TestNobodyFollowsAWipedVoterThatHeardOnlyAKeptFolder",
	"a successor waits for a peer's chain":                 "TestAFolderKeptThroughARollbackBringsNoHandoverBack",
	"a parent that may be abandoned is not served":         "TestAWrongNodeThatIsFirstToSeeAReorgServesNothing",
	"a restart takes no announcement back":                 "TestRestartsLeaveAWrongNodeInTheMinority",
	"a staged copy acknowledges nothing":                   "TestAGloasBidIsServedOnStagedCopiesButNotAcknowledged",
	"a row in doubt is made again":                         "TestABlockBidOnceGetsItsValueOnceIntactVotersAreBack",
	"a row from staged copies names no payload":            "TestASpoiltTwinThatNobodyWithdrewIsNotRecorded",
	"a row from staged copies guesses no builder":          "TestASpoiltTwinThatNobodyWithdrewIsNotRecorded",
	"a Gloas block names its unmarked copy":                "TestAGloasBidThatOnlyADeadRelayKnewToBeValidIsDeliveredAndRecorded",
	"a pledged bid outbids nothing":                        "TestAPledgedBidThatFailsOutbidsNothingAndIsWithdrawn",
	"a claim waits for the list of builders":               "TestABlockKnownOnlyByItsStagedCopyTakesALienAfterEveryRelayRestarts",
	"only collateral lets a bid be served unproved":        "TestCollateralIsSpentOnceAcrossSlotsAndPartitions",
	"a claim names its block's pledges":                    "TestCollateralIsSpentOnceAcrossSlotsAndPartitions",
	"a lien reaches a roster's successor":                  "TestCollateralIsSpentOnceAcrossARosterChange",
	"a lien that a refill missed goes to a quorum":         "TestALienOutlastsAVoterThatIsRefilledDuringTheVote",
	"a roster that makes way takes no pledge":              "TestARosterThatIsMakingWayTakesNoPledge",
	"a change waits for the pledges that were taken":       "TestAPledgedBlockIsDeliveredWithoutTheNextRostersQuorum",
	"a change waits for an earlier run's pledges":          "TestAPledgedBlockIsDeliveredWithoutTheNextRostersQuorum",
	"a change waits for staged copies within collateral":   "TestABlockThatMayHaveBeenPledgedIsDeliveredWithoutTheNextRostersQuorum",
	"a ballot ends pledging":                               "TestNoPledgeIsTakenWhileALostLeaderMayHaveAcceptedASuccessor",
	"a change lapses only on every voter's word":           "TestNoPledgeIsTakenWhileALostLeaderMayHaveAcceptedASuccessor",
	"a partial list backs no pledge":                       "TestCollateralIsSpentOnceThoughTheVoterInCommonLosesItsDisk",
	"a restart ends a voter's pledges for the slot":        "TestAVoterThatRestartsBacksNoSecondProposer",
	"a pledged block waits for a quorum's replies":         "TestABlockThatTwoKeysPledgedHoldsTheCollateralOfBoth",
	"a new pledge needs new votes":                         "TestABlockThatTwoKeysPledgedHoldsTheCollateralOfBoth",
	"a vote names its liens":                               "TestAnAnswerToAnotherClaimIsNoVoteForAPledgedBlock",
	"lowered collateral answers for its pledges":           "TestCollateralThatIsLoweredStillAnswersForItsPledges",
	"a holder with a lien takes no pledge":                 "TestCollateralIsSpentOnceAcrossSlotsAndPartitions",
	"collateral backs one proposer":                        "TestCollateralBacksOnlyOneOfASlotsProposers",
	"no lien follows a later pledge":                       "TestALateBlockDoesNotSpendCollateralThatBacksTheNextSlot",
	"a lien ends when its block loses the slot":            "TestABlockThatLostItsSlotToARivalHoldsNoCollateral",
	"a voter asks what a rival block sold":                 "TestAVoterThatMissedTheWinnersClaimEndsTheLosersLien",
	"a rival with the same payload ends no lien":           "TestALienStandsIfTheRivalBlockHasTheSamePayload",
	"a sold block with no verdict is run again":            "TestASoldBlockIsRunAgainIfItsVerdictDiesWithItsRelay",
	"a failure is reported once a quorum has withdrawn it": "TestAFailureThatNoQuorumHearsOfIsNotReported",
	"a pledge with no verdict is withdrawn":                "TestAPledgeIsWithdrawnThoughItsEntryRelayDies",
	"a pledge's cut spares the bid that has passed":        "TestAReplaceableBidThatPassesAfterItsPledgeWasWithdrawnStands",

	"only a connected node calls a parent abandoned":         "TestAParentThatCameBackUnheardIsNotCalledAbandonedHoweverLongTheNodesAreAway",
	"a word from before a restart calls no parent abandoned": "TestAParentThatCameBackUnheardIsNotCalledAbandonedHoweverLongTheNodesAreAway",
	"an event from before a gap calls no payload abandoned":  "TestAPayloadThatCameBackInAGapIsNotCalledAbandoned",
	"a silent voter calls no parent abandoned":               "TestARelayThatHearsNobodyCallsNoParentAbandoned",

	"a late block's parent keeps its attributes":           "TestEachProposerAfterALateBlockGetsABidOnItsOwnRoot",
	"a proposer is served on the root that it names":       "TestEachProposerAfterALateBlockGetsABidOnItsOwnRoot",
	"a restart keeps both roots of a parent hash":          "TestALateBlocksParentIsServedThoughEveryRelayHasRestarted",
	"a root that shares its hash goes with a reorg":        "TestNeitherRootOfALateBlockIsServedOnceAReorgTakesIt",
	"a quorum's attributes are served on each root":        "TestOneNodesWrongAttributesWinNothingOnALateBlocksParent",
	"a quorum overrules a bid on each root":                "TestOneNodesWrongAttributesWinNothingOnALateBlocksParent",
	"a quorum that corrects itself has backed no minority": "TestASlotIsSoldAfterEveryNodeHasCorrectedItsAttributes",

	"a reorg takes a node's own wrong root":                    "TestAWrongNodeThatIsFirstToSeeAReorgServesNothing",
	"bids are repaired before the next move":                   "TestSeatsGoBackOnlyAsFastAsBidsAreRepaired",
	"a witness gives up the slot that clocks have on sale":     "TestClocksRemindAWholeNetworkOfSnapshotsOfASlot",
	"a request has a last look at the beacon nodes":            "TestABlockWhosePublisherDiesIsDeliveredOnceOtherNodesHaveImportedIt",
	"a relay that starts waits for its beacon node's word":     "TestARelayThatMissedAReorgServesNothingUntilItsNodeHasAnswered",
	"a doubt under one root covers a parent's other roots":     "TestAWrongRootHidesNoWithheldPayload",
	"a withheld payload takes a node's own wrong root":         "TestAWrongRootHidesNoWithheldPayload",
	"a reorg's depth is believed until the node gives headers": "TestANodeThatGivesNoHeadersIsBelievedOnHowDeepItsReorgWent",
	"a doubt of a block needs no announcement":                 "TestARelayThatMissedAnAnnouncementStillBelievesItsReorgsDepth",
	"an upload that does not end is passed over":               "TestAnUploadThatTricklesKeepsNoBetterBidOut",
	"a silent voter vouches for nothing":                       "TestADeadVotersWordKeepsNoParentOnSale",
	"a voter that was not listening vouches for no payload":    "TestNothingIsServedOnAPayloadThatWasWithheldWhileEveryRelayWasDown",
	"an answer about a payload ends with its node's next word": "TestNothingIsServedOnAConfirmedPayloadThatIsLeftOutInASecondGap",
	"no slot opens far ahead of the pace":                      "TestMostClocksAndMostNodesTogetherDoNotEndEveryAuction",
	"nodes alone take no new relay to a far slot":              "TestARelayThatStartsWhileAllNodesAreFarAheadDoesNotFollowThem",
	"an older root must be shown to hold its parent hash":      "TestAnAuctionThatOnlyEverNamedAnAncestorGoesWithItsParent",
	"wiped disks may have had another value":                   "TestNoValueIsStatedIfTheSignedBidsHoldersAreWiped",
	"a staged copy's value is no guess":                        "TestARaiseThatFailedIsNotRecordedForWantOfAnotherCopy",
	"a voter takes back its sales":                             "TestABlockIsRecordedThoughEveryMachineLosesPowerAsItIsPublished",
	"a value that was never offered is ruled out":              "TestTheRecordIsNotAValueBidAfterTheHeaderWasServed",
	"a vote waits for the voter's own node":                    "TestNoBidIsAcknowledgedOnAttributesThatSlowerNodesGoOnToContradict",
	"a bid is placed by the root that it names":                "TestABidOnARootThatOnlyItsBuilderHasSeenIsNotOutbid",
	"a bid on a minority's attributes is not undercut":         "TestNoLowerBidIsServedThanOneThatWasSavedWhileMostNodesWereSilent",
	"a copy says that its bid is a raise":                      "TestTheRecordIsTheRaiseThatADeadHolderLearnedFromItsCopy",
	"a quorum notes a raise before it is served":               "TestTheRecordIsTheRaiseThatADeadRelayServed",
	"a note says how long its bid has been beaten":             "TestALateNoteLetsNoBeatenBidBeServed",
	"a silent relay may have served its raise":                 "TestTheRecordIsTheRaiseThatADeadRelayServed",
	"a checkpoint has the notes":                               "TestTheRecordIsTheSignedValueThoughEveryRelayHasRestarted",
	"a voter that recovers learns the notes":                   "TestTheRecordIsTheSignedValueThoughEveryRelayHasRestarted",
	"a row says that its value is inferred":                    "TestNoRelayIsSureOfTheValueIfAStrangerWasServedAnother",
	"a silent relay may have served the best bid":              "TestTheRecordIsWhatARelayServedAfterItWasLastHeard",
	"a staged copy counts for nothing":                         "TestTheRecordIsTheSignedValueThoughOnlyADeadRelayKnewItToBeValid",
	"a payment may wait in the queue":                          "TestStakeThatWaitsBehindOtherPaymentsIsNotBidAgain",
	"a wiped folder has no heir":                               "TestAFolderThatIsYoungerThanAChangeMakesNoWitnessUnderIt",
	"one import acquits a builder":                             "TestOneNodesImportOutweighsAQuorumOfBrokenOnes",
	"a rejection waits for news of a publication":              "TestABlockThatIsOnItsWayIsNotCalledRejected",
	"a Gloas bid needs a quorum that can publish":              "TestNoGloasBidIsSignedWithoutAQuorumOfBeaconNodes",
	"a block is late when its own slot's attestations are due": "TestAGloasBlockThatCannotReachTheAttestersGetsNoEnvelopeBeforeTheyVote",
	"only a command approves a file":                           "TestOnlyApprovalsThatStandTogetherMakeAChange",
	"an approval lapses":                                       "TestOnlyApprovalsThatStandTogetherMakeAChange",
	"another file ends an approval":                            "TestOnlyApprovalsThatStandTogetherMakeAChange",
	"an approval outlasts a restart":                           "TestAnApprovalOfAPlannedChangeOutlastsARestart",
	"an approval counts from the file's first slot":            "TestAnApprovalOfAPlannedChangeOutlastsARestart",
	"a chain travels whole":                                    "TestARelayHearsOfARosterOnlyWithThoseBeforeIt",
	"a roster with other quorums stays a source":               "TestARelayHearsOfARosterOnlyWithThoseBeforeIt",
	"a proposal that is set aside stays on disk":               "TestAChangeThatIsCorrectedTwiceDuringItsVoteNeedsNoOperator",
	"a proposal goes on from what was done under it":           "TestAChangeThatIsCorrectedTwiceDuringItsVoteNeedsNoOperator",
	"a review from before a change counts for nothing":         "TestALateReviewForgetsNoLeaver",
	"repair starts again under another roster":                 "TestALateReviewForgetsNoLeaver",
	"a former roster is kept until repair is whole":            "TestALateReviewForgetsNoLeaver",
	"repair hears that a leaver is given up":                   "TestTheNextChangeGoesAheadOnceALeaverIsGivenUp",
	"a page waits for one that may be riskier":                 "TestTheLastCopyOfAnOldBidIsRepairedFirst",
	"a lost disk puts bids at risk":                            "TestTheLastCopyOfAnOldBidIsRepairedFirst",
	"a proof names each relay's digest":                        "TestNoProofHidesALoss",
	"a range that matches no proof is listed":                  "TestNoProofHidesALoss",
	"a proof names the voters":                                 "TestAProofOfOneRosterDoesNotServeTheNext",
	"a proof needs every bid of its range safe":                "TestABidThatArrivesDuringAnAuditIsNotProvedSafe",
	"a restart keeps a voter's say in moves":                   "TestASeatMovesThoughARestartedVoterHasMuchToRepair",
	"empty disks found a network only for a while":             "TestVotersThatAreAllWipedReviveNoRoster",
	"a rise waits for the followers":                           "TestAFollowerHoldsARiseBackUnlessItIsGone",
	"the level rises to the lowest offer":                      "TestAnUpgradeAndTheWayBackSellEverySlot",
	"a roster keeps the level of the one before":               "TestALevelOutlastsMovesNewFilesAndLostDisks",
	"word of a roster has its level":                           "TestALevelOutlastsMovesNewFilesAndLostDisks",
	"nodes talk only at one level":                             "TestAVoterThatDoesNotKnowTheLevelCastsNoVote",
	"a relay runs no roster above its levels":                  "TestAFollowerHoldsARiseBackUnlessItIsGone",
	"a level is on disk before its formats":                    "TestAFailingDiskGetsNoNewFormat",
	"a reply that leaves notices out makes nobody fresh":       "TestARelayThatMissedABanInACutServesNothingWithoutIt",
	"a reply that leaves notices out still counts for bids":    "TestAFloodOfNoticesCostsAFarVoterNoDateFromADistantProposer",
	"a voter with a partial table is no proof of notices":      "TestAVoterThatHasLostItsTableIsNoProofOfTheBans",
	"a table waits for the old voters' writes":                 "TestTablesWaitForTheOnlyOldVoterWithAWrite",
	"a table waits while the old roster is in hand":            "TestTablesWaitForTheOnlyOldVoterWithAWrite",
	"a table's condition holds for one life":                   "TestTablesAreNotRefilledByACopyThatHasSinceBeenDamaged",
	"a table waits for a roster that is retired":               "TestTablesWaitForAnOldVoterThoughItsRosterIsRetired",
	"a table that is damaged is handed over again":             "TestTablesWaitForTheOnlyOldVoterWithAWrite",
	"a bid that makes way leaves its replacement":              "TestABidThatMakesWayLeavesItsReplacement",
	"a cut needs a quorum's votes":                             "TestAReplacementThatNoQuorumHearsIsRefused",
	"a replacement that is given up is refused":                "TestAReplacementThatNoQuorumHearsIsRefused",
	"a region has more than two holders, if it has the voters": "TestABareQuorumDeliversThoughItHasLostEveryHolderThatItCan",
	"a stuck disk stops only the slots that it lacks":          "TestASlotIsSoldWhileEveryDiskIsStuckOnTheNext",
	"only a quorum moves the window":                           "TestTwoVotersThatRunAheadMoveNobodysWindow",
	"a voter that resumes merges its checkpoint":               "TestAClaimOutlastsACrashOfEveryRelay",
	"a quorum settles no tie for the higher bid":               "TestWordsThatAreMissingDoNotCountForTheHigherBid",

	"a refusal waits for a quorum's ceiling":           "TestARefusalWaitsForItsCeiling",
	"a ceiling spares a bid between two stairs":        "TestManyRefusedRaisesEndNoBidThatAnotherRelayIsSimulating",
	"a ceiling has every stair":                        "TestABidIsEndedByTheOneOfManyRefusedOffersThatLowersIt",
	"a ceiling that is given up ends nothing":          "TestARefusalWaitsForItsCeiling",
	"a refusal outwaits a bid that waits for its slot": "TestARefusedLoweringEndsABidThatWaitsForItsParent",
	"a slot that is on sale takes ceilings":            "TestARefusedLoweringEndsABidInASlotThatOnlyItsOwnRelayHasHeardOf",
	"a ceiling ends a bid that comes after it":         "TestARefusedLoweringEndsABidThatAnotherRelayIsSimulating",
	"a reply has the ceilings that its asker lacks":    "TestARefusedLoweringOutlastsItsRelayAndReachesOneThatMissedIt",
	"only a root that is seen gone frees lower bids":   "TestNoLowerBidIsServedThanOneOnARootThatIsOnlySupposedGone",

	"a former builder's miss stops the stake":                 "TestAMoveToAnotherBuilderLosesNoMissAndNoTakings",
	"no stake is bid without a former builder's last payload": "TestAMoveToAnotherBuilderLosesNoMissAndNoTakings",
	"a young builder's audit reads back to the book":          "TestAMoveToAnotherBuilderLosesNoMissAndNoTakings",

	"a payload waits for its sale to be on disk":            "TestABlockIsRecordedThoughSlowDisksLosePowerAsItIsPublished",
	"only a broadcast is proof":                             "TestNoPayloadIsGivenForABlockThatNodesOnlyTook",
	"a late block needs votes":                              "TestAGloasBlockThatCannotReachTheAttestersGetsNoEnvelopeBeforeTheyVote",
	"a voter goes on until its own node has the envelope":   "TestVotersRevealAnEnvelopeThatAPeerlessNodeSwallowed",
	"freshness moves only after the merge":                  "TestABidThatComesLateIsDueByTheFreshnessBeforeIt",
	"recovery restores claims":                              "TestAClaimOutlastsACrashOfEveryRelay",
	"a replaceable bid outbids nothing":                     "TestAPledgedBidThatFailsOutbidsNothingAndIsWithdrawn",
	"the attributes that a quorum announces are served":     "TestOneRegionsWrongBeaconRootWinsNothing",
	"a ceiling ends a bid that came before it":              "TestARefusedReplacementEndsOnlyABidThatItLowers",
	"forwarding ignores tips":                               "TestVotersOnAForkPassOnTheBidsOfTheParentThatTheyLeft",
	"a held reply counts from no later than it was written": "TestAHeldReplyVouchesForNothingThatWasSavedAfterIt",
	"a vote expires":                                        "TestForgottenVotesAcknowledgeNothing",
	"recovery waits out old votes":                          "TestVotersThatForgotTheirVotesWaitThoughAQuorumVouchesAtOnce",

	"a quorum's winner is served only while that keeps P2": "TestADatesWinnerIsNotServedOnceABetterBidIsDue",
	"a date outranks a deadline only if freshness allows":  "TestADatesWinnerIsNotServedOnceABetterBidIsDue",
	"a step inherits the deadlines of those it replaces":   "TestABidThatTakesAnothersStepIsDueWhenThatWas",
	"no change is agreed long before its first slot":       "TestAMistakenFirstSlotBindsNobody",
	"a voter that is no witness hears every voter":         "TestOneDistantVoterRemindsAQuorumOfASlot",
}

// needsTurmoil has the rules that matter only when several things go wrong with the feeds at once.
var needsTurmoil = map[string]bool{"a reorg takes the wrong attributes with the right": true}

// needsRace has the rules that matter only when dates are asked for while bids rise fast.
var needsRace = map[string]bool{"a date outranks a deadline only if freshness allows": true}

// TestMutantsAreCaught removes one rule at a time, and runs its story or seeds until the promise
// that rests on it breaks. Run it with: go test -tags mutation -run Mutants -v -timeout 1h
func TestMutantsAreCaught(t *testing.T) {
	ctx := untilTimeout(t)
	// A sweep uses every core, but a build does not.
	running := make(chan struct{}, max(runtime.GOMAXPROCS(0)/4, 1))
	for _, m := range mutants {
		t.Run(m.rule, func(t *testing.T) {
			t.Parallel()
			running <- struct{}{}
			defer func() { <-running }()
			if slices.Contains(recordMutants, m) {
				m.huntInTests(ctx, t, "../../records/ledger", "../aging")
				return
			}
			if slices.Contains(pacingMutants, m) {
				m.huntInTests(ctx, t, "../../core/admission")
				return
			}
			output, _ := m.hunt(ctx, t).Output()
			require.NoError(t, ctx.Err(), "give the test a longer -timeout")
			found := regexp.MustCompile(`(seed \d+:|VIOLATION of) ` + string(m.breaks) + `( at|:) .*`).Find(output)
			require.NotNil(t, found, "nothing broke %s", m.breaks)
			t.Logf("%s", found)
		})
	}
}

// build runs a go command that compiles, with the rule removed.
func (m mutant) build(ctx context.Context, t *testing.T, command string, args ...string) {
	t.Helper()
	dir := t.TempDir()
	mutated, overlay := filepath.Join(dir, "mutant.go"), filepath.Join(dir, "overlay.json")
	index, err := json.Marshal(map[string]any{"Replace": map[string]string{m.path(t): mutated}})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(mutated, []byte(m.source(t)), 0o600))
	require.NoError(t, os.WriteFile(overlay, index, 0o600))
	output, err := exec.CommandContext(ctx, "go", append([]string{command, "-overlay", overlay, "-ldflags=-s"}, args...)...).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

// huntInTests requires that a test of one of some packages fails.
func (m mutant) huntInTests(ctx context.Context, t *testing.T, packages ...string) {
	t.Helper()
	for _, tests := range packages {
		program := filepath.Join(t.TempDir(), "tests")
		m.build(ctx, t, "test", "-c", "-o", program, tests)
		output, _ := exec.CommandContext(ctx, program, "-test.failfast").Output()
		if found := regexp.MustCompile(`--- FAIL: \w+`).Find(output); found != nil {
			t.Logf("%s", found)
			return
		}
	}
	t.Fatal("no test failed")
}

// hunt returns the command that looks for the mutant's violation.
func (m mutant) hunt(ctx context.Context, t *testing.T) *exec.Cmd {
	t.Helper()
	program := filepath.Join(t.TempDir(), "simulate")
	if story, told := stories[m.rule]; told {
		m.build(ctx, t, "test", "-c", "-o", program, ".")
		return exec.CommandContext(ctx, program, "-test.run", "^"+story+"$")
	}
	if m.breaks == KeepsTerms {
		m.build(ctx, t, "test", "-c", "-o", program, ".")
		return exec.CommandContext(ctx, program, "-test.run", "^TestTermsAreKept", "-terms-seeds", "3000")
	}
	if slices.Contains(leasesMutants, m) {
		m.build(ctx, t, "test", "-c", "-o", program, ".")
		return exec.CommandContext(ctx, program, "-test.run", "^TestNoLeafSigns", "-test.failfast", "-lease-seeds", "1000")
	}
	if slices.Contains(tablesMutants, m) {
		m.build(ctx, t, "test", "-c", "-o", program, ".")
		return exec.CommandContext(ctx, program, "-test.run", "^TestTablesKeep", "-table-seeds", "3000")
	}
	m.build(ctx, t, "build", "-o", program, "./cmd/simulate")
	first, every := seedsFor(m.breaks)
	if needsRace[m.rule] {
		first, every = seedsFor(Agreed)
	}
	if slices.Contains(lanesMutants, m) {
		first = replacingFrom
	}
	if needsTurmoil[m.rule] {
		first = turmoilFrom
	}
	return exec.CommandContext(ctx, program, "--seeds", fmt.Sprint(first, ":", first+50000), "--every", fmt.Sprint(every), "--until", string(m.breaks))
}

// seedsFor leaves out the seeds that never check a property.
func seedsFor(property Property) (first, every int) {
	switch property {
	case NoChurn:
		return seatsEvery - 2, seatsEvery
	case OneRoster:
		return changeEvery - 1, changeEvery
	case Agreed:
		return 4, raceEvery
	case Fair:
		return 2, floodEvery
	case Covered, OneLoss, BidLimit, Gossiped:
		return 1, gloasEvery
	default:
		return 0, 1
	}
}

// untilTimeout ends just before the test's timeout does, which would leave a sweep running.
func untilTimeout(t *testing.T) context.Context {
	t.Helper()
	deadline, set := t.Deadline()
	if !set {
		return t.Context()
	}
	ctx, cancel := context.WithDeadline(t.Context(), deadline.Add(-2*time.Second))
	t.Cleanup(cancel)
	return ctx
}
