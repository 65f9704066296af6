package live

import (
	"math/big"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ops/slots"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
)

// climb is how the best bid rose on one parent. Times on the page are Unix milliseconds.
type climb struct {
	Slot      auction.Slot `json:"slot"`
	Parent    string       `json:"parent"`
	Abandoned int64        `json:"abandoned,omitempty"`
	// Steps are pairs of a time and a value in ether.
	Steps [][2]float64 `json:"steps"`
	// Builder made the last step.
	Builder string `json:"builder"`
}

func (p *Page) climbs(records []slots.Record) []climb {
	climbs := []climb{}
	for _, record := range records {
		start := p.config.Network.SlotStart(record.Slot)
		for _, parent := range record.Parents {
			c := climb{Slot: record.Slot, Parent: parent.Hash.String(), Steps: [][2]float64{}}
			if parent.Abandoned != nil {
				c.Abandoned = unixMillis(start, *parent.Abandoned)
			}
			var last *slots.Leader
			for i, leader := range record.Leaders {
				if leader.Parent == parent.Hash {
					c.Steps, last = append(c.Steps, [2]float64{float64(unixMillis(start, leader.Visible)), ether(auction.Value(leader.Value))}), &record.Leaders[i]
				}
			}
			if last != nil {
				c.Builder = p.builderName(auction.PublicKey(last.Builder))
			}
			climbs = append(climbs, c)
		}
	}
	return climbs
}

// contested picks, of the auctions with a bid on a parent still on the chain,
// the first that is not over, or else the one that has just closed.
func contested(records []slots.Record, closed auction.Slot) (key *auction.Key) {
	for _, record := range records {
		if best, found := record.Best(); found && record.Slot >= closed && (key == nil || key.Slot == closed) {
			key = &auction.Key{Slot: record.Slot, Parent: auction.Hash(best.Parent)}
		}
	}
	return key
}

func unixMillis(start time.Time, at status.Millis) int64 { return start.Add(at.Duration()).UnixMilli() }

func ether(wei auction.Value) float64 {
	value, _ := new(big.Float).SetInt(wei.Big()).Float64()
	return value / 1e18
}
