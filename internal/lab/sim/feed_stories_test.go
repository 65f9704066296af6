//go:build mutation

package sim

func init() {
	stories["a payload that the next block leaves out is abandoned"] = "TestNoBidIsServedOnAPayloadThatTheNextBlockLeftOut"
}
