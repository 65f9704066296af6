package traffic

import (
	"errors"
	"fmt"
	"slices"
)

// Limits that keep a payload valid and a slot's schedule in memory.
const (
	maxBuilders        = 100_000
	maxBidsPerSlot     = 1_000_000
	maxBlobs           = 96
	maxAccessListBytes = 4 << 20
	maxBigRegions      = 100
	maxRelayNumber     = 10_000
	maxPhase           = 60_000 // ms
	maxTxBytes         = 12 << 20
	// MinTxBytes is the size of the smallest transaction.
	MinTxBytes = 128
)

// Validate names every setting that is out of range.
func (s *Settings) Validate() error {
	problems := []error{
		within("builders", s.Builders, 1, maxBuilders),
		within("big_builders", s.BigBuilders, 0, maxBuilders),
		within("big_regions", s.BigRegions, 1, maxBigRegions),
		within("one_relay_number", s.OneRelayNumber, 0, maxRelayNumber),
		within("steady_rate", s.SteadyRate, 0, maxBidsPerSlot),
		within("burst_rate", s.BurstRate, 0, maxBidsPerSlot),
		within("steady_ms", s.Steady, 0, maxPhase),
		within("burst_ms", s.Burst, 1, maxPhase),
		within("burst_end_ms", s.BurstEnd, -maxPhase, 4000),
		within("the number of bids in a slot", s.steadyBids()+s.burstBids(), 0, maxBidsPerSlot),
		oneOf("values", s.Values, allValues...),
		oneOf("payloads", s.Payloads, Shared, Unique),
		within("blobs", s.Blobs, 0, maxBlobs),
		within("blob_pool", s.BlobPool, s.Blobs, 256),
		within("late_winner_blobs", s.LateWinnerBlobs, 0, min(maxBlobs, s.BlobPool)),
		within("shared_bytes", s.SharedBytes, MinTxBytes, maxTxBytes),
		within("unique_bytes", s.UniqueBytes, MinTxBytes, maxTxBytes),
		within("shared_tx_bytes", s.SharedTxBytes, 2*MinTxBytes, maxTxBytes),
		within("unique_tx_bytes", s.UniqueTxBytes, 2*MinTxBytes, maxTxBytes),
		within("churn_max", s.ChurnMax, s.ChurnMin, 1),
		within("the number of encodings", len(s.Encodings), 1, 100),
		within("whole_body_mbit", s.WholeBodyMbit, 0, 1_000_000),
		s.Mixed.validate(s),
		s.Pool.validate(),
		s.Proposer.validateForms(),
		s.validateForms(),
		s.validateReplacing(),
		within("collateral_eth", s.CollateralEth, 0, 5),
		within("hostile.stall", s.Hostile.Stall, 0, 1000),
		within("hostile.drip", s.Hostile.Drip, 0, 1000),
		within("hostile.corrupt", s.Hostile.Corrupt, 0, 1000),
		within("hostile.invalid", s.Hostile.Invalid, 0, 1000),
		within("hostile.bids", s.Hostile.Bids, 0, 1000),
		within("proposer.ask_to_ms", s.Proposer.AskTo, s.Proposer.AskFrom, 4000),
		within("proposer.sign_ms", s.Proposer.Sign, 0, 4000),
		within("probes.burst_rounds", s.Probes.BurstRounds, 0, 1000),
		within("probes.quiet_rounds", s.Probes.QuietRounds, 0, 1000),
		within("probes.relays_per_region", s.Probes.RelaysPerRegion, 0, 10_000),
		within("probes.firm_bids", s.Probes.FirmBids, 0, 1000),
		within("probes.read_back", s.Probes.ReadBack, 0, 10_000_000),
		share("big_share", s.BigShare),
		share("same_bid_share", s.SameBidShare),
		share("drift", s.Drift),
		share("tie_share", s.TieShare),
		share("churn_min", s.ChurnMin),
		share("whole_body_share", s.WholeBodyShare),
		share("proposer.several_share", s.Proposer.SeveralShare),
		share("proposer.v2_share", s.Proposer.V2Share),
		share("proposer.json_share", s.Proposer.JSONShare),
		share("proposer.chain_only_share", s.Proposer.ChainOnlyShare),
		within("access_list_bytes", s.AccessListBytes, 0, maxAccessListBytes),
		share("proposer.sign_twice_share", s.Proposer.SignTwiceShare),
		share("proposer.invalid_share", s.Proposer.InvalidShare),
		share("proposer.late_share", s.Proposer.LateShare),
	}
	for _, encoding := range s.Encodings {
		problems = append(problems, oneOf("encodings", encoding, allEncodings...))
	}
	return errors.Join(problems...)
}

func (s *Settings) validateReplacing() error {
	if s.Replacing && (len(s.Forms) > 0 || s.Replays()) {
		return errors.New("traffic: replacing goes with neither forms nor a trace")
	}
	return nil
}

func within[N ~int | ~int64 | ~float64](name string, value, low, high N) error {
	if value >= low && value <= high {
		return nil
	}
	return fmt.Errorf("traffic: %s is %v, but must be from %v to %v", name, value, low, high)
}

func share(name string, value float64) error { return within(name, value, 0, 1) }

func oneOf[S ~string](name string, value S, allowed ...S) error {
	if slices.Contains(allowed, value) {
		return nil
	}
	return fmt.Errorf("traffic: %s is %q, but must be one of %q", name, value, allowed)
}
