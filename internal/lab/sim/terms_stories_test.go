//go:build mutation

package sim

func init() {
	for _, rule := range []string{"a token gives way to a signature that overtakes it", "a signature looks for a token's change that is under way"} {
		stories[rule] = "TestASignatureAndATokenAreEachHeldUpAtEveryStep"
	}
	stories["one timestamp confirms one set of terms"] = "TestTwoSignaturesWithOneTimestampAreEachHeldUpAtEveryStep"
	stories["a repeat outdates a rival of the same date"] = "TestASidecarRepeatsOneOfTwoChangesWithOneDate"
}
