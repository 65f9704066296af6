// Package traffic decides who bids what, where and when. A schedule is a pure
// function of the settings and a seed, so every load process computes the same
// one and sends its own part.
package traffic

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Millis is a duration that a scenario file gives in milliseconds.
type Millis int64

// Duration converts to the standard type.
func (m Millis) Duration() time.Duration { return time.Duration(m) * time.Millisecond }

// Values is the way in which bids follow the rising price.
type Values string

// The kinds of values.
const (
	Noisy  Values = "noisy"  // about 5% short of the price
	Tight  Values = "tight"  // about 0.5% short
	Rising Values = "rising" // every bid beats all before it
	// These are tight until the burst.
	Jumping Values = "jumping" // the price holds, but for a few jumps
	Falling Values = "falling" // the price drifts down
	Topping Values = "topping" // each bid tops, by a hair, the best that its builder has seen
)

var allValues = []Values{Noisy, Tight, Rising, Jumping, Falling, Topping}

// Payloads says how much two bids have in common.
type Payloads string

// The kinds of payloads.
const (
	Shared Payloads = "shared"
	Unique Payloads = "unique"
)

// Encoding is the wire form of a whole-body bid.
type Encoding string

// The encodings of the standard endpoint.
const (
	SSZ      Encoding = "ssz"
	JSON     Encoding = "json"
	SSZGzip  Encoding = "ssz+gzip"
	JSONGzip Encoding = "json+gzip"
)

var allEncodings = []Encoding{SSZ, JSON, SSZGzip, JSONGzip}

// WireBytes returns the least that a payload takes in this form. Payloads do not compress, but hex does.
func (e Encoding) WireBytes(payloadBytes int) int {
	if e == JSON {
		return 2 * payloadBytes
	}
	return payloadBytes
}

// IsSSZ reports whether the body, once inflated, is SSZ.
func (e Encoding) IsSSZ() bool { return e == SSZ || e == SSZGzip }

// IsGzip reports whether the body is compressed.
func (e Encoding) IsGzip() bool { return e == SSZGzip || e == JSONGzip }

// Settings is the [traffic] table of a scenario. Decode a file over Kestrel,
// so that it need only name what differs.
type Settings struct {
	// Builders counts the honest builders. The first BigBuilders send BigShare
	// of the bids, each from BigRegions regions; the rest follow a Zipf tail.
	Builders    int     `toml:"builders"`
	BigBuilders int     `toml:"big_builders"`
	BigShare    float64 `toml:"big_share"`
	BigRegions  int     `toml:"big_regions"`
	// SameBidShare of a big builder's bids go to all its regions at once.
	SameBidShare float64 `toml:"same_bid_share"`
	// Standby has builders ask all but one of those relays to stand by, as the Go client can.
	Standby bool `toml:"standby"`
	// FarTwins has such a bid start in one of those regions, and reach the others over the links.
	FarTwins bool `toml:"far_twins"`
	// StrongBuilderIn, if set, is the one region of the first builder, which then outbids the rest.
	StrongBuilderIn string `toml:"strong_builder_in"`
	// Replacing makes every bid of a big builder replaceable. Without a gateway they all use the streaming API.
	Replacing bool `toml:"replacing"`
	// OneRelay puts all of a region's builders at one relay: the one with
	// OneRelayNumber, counted from 1 and round again, or with 0 a random one.
	OneRelay       bool `toml:"one_relay"`
	OneRelayNumber int  `toml:"one_relay_number"`

	// Rates are in bids per second. The steady phase runs up to the burst, and
	// the burst ends BurstEnd after the start of the slot that is bid for.
	SteadyRate float64 `toml:"steady_rate"`
	Steady     Millis  `toml:"steady_ms"`
	BurstRate  float64 `toml:"burst_rate"`
	Burst      Millis  `toml:"burst_ms"`
	BurstEnd   Millis  `toml:"burst_end_ms"`
	// EarlySlots end their bidding before they start, so that even a slot of 4 s has time for a settled round.
	EarlySlots []uint64 `toml:"early_slots"`
	// CalmSlots have a few small bids, whatever the other slots have.
	CalmSlots []uint64 `toml:"calm_slots"`

	Values Values `toml:"values"`
	// Drift is the rise in price over the burst.
	Drift float64 `toml:"drift"`
	// TieShare of the bids equal the best so far. Rising values never tie.
	TieShare float64 `toml:"tie_share"`
	// LateWinner has the last builder end each burst with a winning bid of all-new bytes.
	// It has LateWinnerBlobs, or with 0 as many as the other bids.
	LateWinner      bool `toml:"late_winner"`
	LateWinnerBlobs int  `toml:"late_winner_blobs"`

	Payloads Payloads `toml:"payloads"`
	// A shared payload has Blobs of the slot's BlobPool and SharedBytes of
	// transactions, of which ChurnMin to ChurnMax change from bid to bid.
	Blobs       int     `toml:"blobs"`
	BlobPool    int     `toml:"blob_pool"`
	SharedBytes int     `toml:"shared_bytes"`
	ChurnMin    float64 `toml:"churn_min"`
	ChurnMax    float64 `toml:"churn_max"`
	// PrivateBlobs gives each builder a pool of its own.
	PrivateBlobs bool `toml:"private_blobs"`
	// BlobsAhead has streaming builders offer each blob before they bid with it.
	BlobsAhead bool `toml:"blobs_ahead"`
	// A unique payload has UniqueBytes of transactions and no blobs.
	UniqueBytes int `toml:"unique_bytes"`
	// AccessListBytes are added to every payload from Gloas on, and change with its transactions.
	AccessListBytes int `toml:"access_list_bytes"`
	// Transactions vary around these mean sizes.
	SharedTxBytes int `toml:"shared_tx_bytes"`
	UniqueTxBytes int `toml:"unique_tx_bytes"`

	// WholeBodyShare of the bids use the standard endpoint, each in one of the
	// Encodings. The rest use the streaming API.
	WholeBodyShare float64    `toml:"whole_body_share"`
	Encodings      []Encoding `toml:"encodings"`
	// Gateway has honest builders post their whole bodies to gateways of their own.
	Gateway bool `toml:"gateway"`
	// Forms, if any, are taken in turn by the honest builders. See Form.
	Forms []string `toml:"forms"`
	// WholeBodyMbit, if set, is the bandwidth that a region's builders have for
	// whole bodies. Generated bids that do not fit use the streaming API.
	WholeBodyMbit int `toml:"whole_body_mbit"`

	// Trace names a file of bids to replay in place of the generated ones.
	// Without it, TraceText may hold what such a file would.
	Trace     string `toml:"trace"`
	TraceText string `toml:"trace_text"`

	Pool  Pool `toml:"pool"`
	Mixed Mix  `toml:"mixed"`
	// CollateralEth is what each builder has lodged.
	CollateralEth float64 `toml:"collateral_eth"`

	Hostile  Hostile  `toml:"hostile"`
	Proposer Proposer `toml:"proposer"`
	Probes   Probes   `toml:"probes"`
}

// Collateral is CollateralEth in wei.
func (s *Settings) Collateral() auction.Value { return auction.Wei(uint64(s.CollateralEth * 1e18)) }

// Hostile counts extra builders that offer a huge value and then misbehave.
type Hostile struct {
	Stall   int `toml:"stall"`
	Drip    int `toml:"drip"`
	Corrupt int `toml:"corrupt"`
	Invalid int `toml:"invalid"`
	// Bids is how many each of them sends in a burst.
	Bids int `toml:"bids"`
}

// Proposer scripts the slot's proposer.
type Proposer struct {
	// It asks for a header at a random moment from AskFrom to AskTo, counted
	// from the end of the burst, but never before the slot starts.
	AskFrom Millis `toml:"ask_from_ms"`
	AskTo   Millis `toml:"ask_to_ms"`
	// Sign is the pause between getting the header and sending the signed block.
	Sign Millis `toml:"sign_ms"`
	// HoldBlock keeps the signed block back until the burst's bids have had time
	// to land. A signed block closes the auction, which spares relays the rest.
	HoldBlock bool `toml:"hold_block"`
	// The shares of slots in which it sends the signed block to several relays
	// at once, uses the v2 endpoint, and speaks JSON.
	SeveralShare float64 `toml:"several_share"`
	V2Share      float64 `toml:"v2_share"`
	JSONShare    float64 `toml:"json_share"`
	// From Gloas on it broadcasts its block, and in ChainOnlyShare of slots tells no relay.
	ChainOnlyShare float64 `toml:"chain_only_share"`
	// Where the network bids stake, proposers count nothing else, except in TrustingSlots.
	TrustingSlots []uint64 `toml:"trusting_slots"`
	// Forms take turns, a slot each. Probes then ask one more round in each slot, in all of them at once.
	Forms []Asking `toml:"forms"`
	// The shares of slots in which it misbehaves.
	SignTwiceShare float64 `toml:"sign_twice_share"`
	InvalidShare   float64 `toml:"invalid_share"`
	LateShare      float64 `toml:"late_share"`
}

// Probes sets how closely the relays are observed.
type Probes struct {
	// BurstRounds is the number of rounds of getHeader in each burst.
	BurstRounds int `toml:"burst_rounds"`
	// QuietRounds is the number in the steady phase.
	QuietRounds int `toml:"quiet_rounds"`
	// RelaysPerRegion caps how many relays of a region are asked and watched.
	RelaysPerRegion int `toml:"relays_per_region"`
	// ReadBack caps how many acknowledged bids a process reads back at the end.
	ReadBack int `toml:"read_back"`
	// FirmBids adds so many cheap firm bids to each slot. They give the auction a floor, and so hide any moment at which it has no bid.
	FirmBids int `toml:"firm_bids"`
}

// Kestrel returns the headline workload.
func Kestrel() Settings {
	return Settings{
		Builders: 300, BigBuilders: 3, BigShare: 0.7, BigRegions: 3, SameBidShare: 0.02, Standby: true,
		SteadyRate: 50, Steady: 8000, BurstRate: 10_000, Burst: 500, BurstEnd: 500,
		Values: Tight, Drift: 0.04, TieShare: 0.002,
		Payloads: Shared, Blobs: 9, BlobPool: 24, BlobsAhead: true, SharedBytes: 250_000, ChurnMin: 0.02, ChurnMax: 0.10,
		UniqueBytes: 1_500_000, AccessListBytes: 30_000, SharedTxBytes: 1000, UniqueTxBytes: 6000,
		WholeBodyShare: 0.02, Encodings: []Encoding{SSZ},
		Pool:     Pool{Rate: 300, PublicShare: 0.7, MovedShare: 0.02, Ahead: true},
		Mixed:    kestrelMix(),
		Hostile:  Hostile{Bids: 5},
		Proposer: Proposer{AskFrom: -250, AskTo: 100, HoldBlock: true, SeveralShare: 0.25, V2Share: 0.5, JSONShare: 0.25, ChainOnlyShare: 0.25},
		Probes:   Probes{BurstRounds: 8, QuietRounds: 2, RelaysPerRegion: 16, ReadBack: 5000},
	}
}

// AllBuilders counts the builders, hostile ones included. Builder i signs with
// the test key of that number.
func (s *Settings) AllBuilders() int {
	return s.Builders + s.Hostile.Stall + s.Hostile.Drip + s.Hostile.Corrupt + s.Hostile.Invalid
}

// Replays reports whether the bids come from a trace.
func (s *Settings) Replays() bool { return s.Trace != "" || s.TraceText != "" }

// BurstSpan returns when the burst starts and ends, from the start of the slot.
// Mixed traffic has a burst of its own in each slot, which InSlot gives.
func (s *Settings) BurstSpan() (start, end time.Duration) {
	return (s.BurstEnd - s.Burst).Duration(), s.BurstEnd.Duration()
}

func (s *Settings) steadyBids() int { return int(s.SteadyRate * s.Steady.Duration().Seconds()) }
func (s *Settings) burstBids() int  { return int(s.BurstRate * s.Burst.Duration().Seconds()) }
