//go:build mutation

package sim

import "maps"

func init() { maps.Copy(stories, echoStories) }

var echoStories = map[string]string{
	"a central region asks for a spare opinion":           "TestNoDateWaitsForAPromptSecondOpinion",
	"simulators that lag give no spare opinion":           "TestSimulatorsThatLagAreAskedForNoSpareOpinion",
	"a late opinion is asked of one holder in a region":   "TestALateSecondOpinionCostsEachRegionOneRun",
	"the entry's region echoes stake on its own opinion":  "TestNoDateWaitsForAPromptSecondOpinion",
	"it does so only if the rest outvote it after a loss": "TestNoDateIsRefusedWhenOneOfThreeRegionsDiesBeforeItsSecondOpinion",
	"a builder whose block was refused is rationed":       "TestBlocksThatOneSimulatorPassesFillNoOther",
	"a builder with fewer refusals does not wait":         "TestOneBuildersRefusedBlocksDelayNoOthersSoundOne",
	"old words show no stale top bid":                     "TestNoStaleTopBidIsShownAsACutHeals",
	"a word waits less long for an opinion":               "TestNoDateWaitsForALateSecondOpinion",
	"a pledge is echoed while it is stored":               "TestNoDateWaitsForAPledge",
	"a region echoes only a pledge that it holds":         "TestNoDateIsRefusedForAPledgeThatMostRegionsWillNotHold",
}
