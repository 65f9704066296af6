//go:build mutation

package sim

import "maps"

func init() { maps.Copy(stories, overloadStories) }

var overloadStories = map[string]string{
	"a stale relay seeks no ceiling":       "TestARelayThatIsCutOffStopsAskingForVotes",
	"a stale relay checks no signature":    "TestRegionsThatCannotHearCostTheRestLittle",
	"unanswered pulls are bounded":         "TestRegionsThatCannotHearCostTheRestLittle",
	"a deaf peer gets few large replies":   "TestRegionsThatCannotHearCostTheRestLittle",
	"late rounds are fewer":                "TestLateVotesBringLittleMoreWork",
	"few rounds are retried":               "TestLateVotesBringLittleMoreWork",
	"retries back off":                     "TestACutThatGetsNoVotesIsSentLessAndLessOften",
	"a repeated round costs no checkpoint": "TestLateVotesBringLittleMoreWork",
	"a sale goes ahead of a backlog":       "TestABacklogOfRepeatsDelaysNoSale",
	"a backlog is shed":                    "TestABacklogOfRepeatsDelaysNoSale",
}
