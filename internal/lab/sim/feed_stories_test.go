//go:build mutation

package sim

func init() {
	stories["a snapshot expires"] = "TestARelayThatWakesFromAPauseServesNothingFromItsOldSnapshot"
	stories["a minority's clocks set no time"] = "TestTwoWrongClocksDoNotBearEachOtherOut"
	stories["silence does not mend a clock"] = "TestARelayThatHearsNobodyDoesNotGoBackToItsWrongClock"
	stories["a detour shows a wrong clock"] = "TestARelayThatStartsWithOnlyDetoursLearnsThatItsClockIsWrong"
	stories["a payload that the next block leaves out is abandoned"] = "TestNoBidIsServedOnAPayloadThatTheNextBlockLeftOut"
}
