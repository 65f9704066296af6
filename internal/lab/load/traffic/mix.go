package traffic

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Mix stands for real traffic, which is never the same twice: each slot draws
// its own settings from these ranges.
type Mix struct {
	Enabled bool `toml:"enabled"`

	// Builders is how many builders share the slot's bids, and Regions how many regions each bids from.
	Builders Range    `toml:"builders"`
	Regions  Range    `toml:"regions"`
	Values   []Values `toml:"values"`

	Burst     Range `toml:"burst_ms"`
	BurstRate Range `toml:"burst_rate"`

	Transactions   Range `toml:"transactions"`
	TxBytes        Range `toml:"tx_bytes"`
	Blobs          Range `toml:"blobs"`
	WholeBodyShare Range `toml:"whole_body_share"`

	// The shares of slots in which all builders of a region use one relay, each bid
	// goes to all of its builder's regions, blobs are private, and a quiet builder wins.
	OneRelayShare    float64 `toml:"one_relay_share"`
	SameBidShare     float64 `toml:"same_bid_share"`
	PrivateBlobShare float64 `toml:"private_blob_share"`
	LateWinnerShare  float64 `toml:"late_winner_share"`
	// In BusyRelayShare of slots, whatever else was drawn, builders use each region's first relay,
	// send each bid to all their regions, and top each other for at least half of the longest burst.
	BusyRelayShare float64 `toml:"busy_relay_share"`
}

func kestrelMix() Mix {
	return Mix{
		Builders: Range{2, 20}, Regions: Range{2, 4}, Values: []Values{Tight, Jumping, Falling, Topping},
		Burst: Range{300, 4000}, BurstRate: Range{500, 10_000},
		Transactions: Range{30, 2000}, TxBytes: Range{2 * MinTxBytes, 1000}, Blobs: Range{0, 21}, WholeBodyShare: Range{0, 0.1},
		OneRelayShare: 0.5, SameBidShare: 0.5, PrivateBlobShare: 0.3, LateWinnerShare: 0.25, BusyRelayShare: 0.15,
	}
}

// Varies reports whether each slot draws settings of its own.
func (s *Settings) Varies() bool { return s.Mixed.Enabled && !s.Replays() }

const earlyEnd Millis = -300

// CalmListBytes is the size of an access list in a calm slot.
const CalmListBytes = 5_000

// InSlot returns the settings that hold in one slot of a run.
func (s *Settings) InSlot(seed uint64, slot auction.Slot) *Settings {
	if slices.Contains(s.EarlySlots, uint64(slot)) {
		s = new(*s)
		s.BurstEnd = earlyEnd
	}
	if slices.Contains(s.CalmSlots, uint64(slot)) {
		return s.calm()
	}
	if !s.Varies() {
		return s
	}
	m, rng, drawn := &s.Mixed, Rand(seed, "shape", uint64(slot)), *s
	chance := func(share float64) bool { return rng.Float64() < share }

	drawn.BigBuilders, drawn.BigShare, drawn.BigRegions = m.Builders.scale(rng), 1, m.Regions.count(rng)
	drawn.OneRelay, drawn.SameBidShare = chance(m.OneRelayShare), 0
	if chance(m.SameBidShare) {
		drawn.SameBidShare = 1
	}
	drawn.Values, drawn.LateWinner = m.Values[rng.IntN(len(m.Values))], chance(m.LateWinnerShare)
	drawn.Burst, drawn.BurstRate = Millis(m.Burst.scale(rng)), float64(m.BurstRate.scale(rng))

	drawn.Payloads, drawn.SharedTxBytes = Shared, m.TxBytes.scale(rng)
	drawn.SharedBytes = drawn.SharedTxBytes * m.Transactions.scale(rng)
	drawn.Blobs, drawn.PrivateBlobs = m.Blobs.count(rng), chance(m.PrivateBlobShare)
	drawn.BlobPool += drawn.Blobs - s.Blobs // as many appear over the slot as in a fixed shape
	drawn.WholeBodyShare = m.WholeBodyShare.share(rng)

	if chance(m.BusyRelayShare) {
		drawn.OneRelay, drawn.OneRelayNumber, drawn.SameBidShare = true, 1, 1
		drawn.Values, drawn.Burst = Topping, max(drawn.Burst, Millis(m.Burst[1]/2))
	}
	return &drawn
}

// calm has so little in it that even the relays of an overload scenario are nearly idle.
func (s Settings) calm() *Settings {
	s.SteadyRate, s.BurstRate, s.Values, s.LateWinner = 5, 10, Rising, false
	s.Payloads, s.SharedBytes, s.AccessListBytes, s.Blobs, s.BlobPool = Shared, 20_000, CalmListBytes, 0, 0
	return &s
}

// Shape describes a slot's settings in a few words.
func (s *Settings) Shape() string {
	note := func(applies bool, text string) string {
		if applies {
			return text
		}
		return ""
	}
	oneRelay := " at one relay each"
	if s.OneRelayNumber > 0 {
		oneRelay = fmt.Sprintf(" at relay %d of each", s.OneRelayNumber)
	}
	return fmt.Sprintf("%d builders in %d regions%s%s, %s values%s, %d ms at %.0f bids/s, %d transactions in %d KB, %d%s blobs, up to %.0f%% whole-body",
		s.BigBuilders, s.BigRegions, note(s.SameBidShare == 1, " at once"), note(s.OneRelay, oneRelay),
		s.Values, note(s.LateWinner, " and a late winner"), s.Burst, s.BurstRate,
		s.SharedBytes/s.SharedTxBytes, s.SharedBytes/1000, s.Blobs, note(s.PrivateBlobs, " private"), 100*s.WholeBodyShare)
}

func (m *Mix) validate(s *Settings) error {
	if !m.Enabled {
		return nil
	}
	problems := []error{
		m.Builders.within("mixed.builders", 1, float64(s.Builders-1)), // the last builder is the quiet one
		m.Regions.within("mixed.regions", 1, maxBigRegions),
		m.Burst.within("mixed.burst_ms", 1, maxPhase),
		m.BurstRate.within("mixed.burst_rate", 1, maxBidsPerSlot/max(m.Burst[1]/1000, 1)),
		m.TxBytes.within("mixed.tx_bytes", 2*MinTxBytes, maxTxBytes),
		m.Transactions.within("mixed.transactions", 1, math.Floor(maxTxBytes/max(m.TxBytes[1], 1))),
		m.Blobs.within("mixed.blobs", 0, maxBlobs),
		m.WholeBodyShare.within("mixed.whole_body_share", 0, 1),
		within("the number of mixed.values", len(m.Values), 1, 100),
		share("mixed.one_relay_share", m.OneRelayShare),
		share("mixed.same_bid_share", m.SameBidShare),
		share("mixed.private_blob_share", m.PrivateBlobShare),
		share("mixed.late_winner_share", m.LateWinnerShare),
		share("mixed.busy_relay_share", m.BusyRelayShare),
	}
	for _, values := range m.Values {
		problems = append(problems, oneOf("mixed.values", values, allValues...))
	}
	return errors.Join(problems...)
}

// Range is the lowest and the highest value of a setting.
type Range [2]float64

func (r Range) share(rng *rand.Rand) float64 { return r[0] + rng.Float64()*(r[1]-r[0]) }

func (r Range) count(rng *rand.Rand) int { return int(r[0]) + rng.IntN(int(r[1])-int(r[0])+1) }

// scale makes each doubling equally likely, so that small shapes are as common as large ones.
func (r Range) scale(rng *rand.Rand) int {
	return int(math.Round(r[0] * math.Pow(r[1]/r[0], rng.Float64())))
}

func (r Range) within(name string, low, high float64) error {
	if low <= r[0] && r[0] <= r[1] && r[1] <= high {
		return nil
	}
	return fmt.Errorf("traffic: %s is [%v, %v], but must be a low and a high value from %v to %v", name, r[0], r[1], low, high)
}
