package report

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tollgate-relay/tollgate/internal/lab/evidence"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

// Sales counts what proposers got. No fault excuses a relay here, except the lack of any quorum.
type Sales struct {
	// Offered counts the slots in which a proposer asked, a bid had been sent for its parent, and it did its part.
	Offered int `json:"offered"`
	// Sold counts those whose payload a beacon node accepted.
	Sold   int      `json:"sold"`
	Unsold []uint64 `json:"unsold"`
	// NoQuorum counts the other slots that went unsold, because no relay had a quorum as the proposer asked.
	NoQuorum int `json:"no_quorum"`
	// NoBid has the other slots that went unsold, because no bid on the proposer's parent was sent in time to be saved.
	NoBid []uint64 `json:"no_bid"`
	Share *float64 `json:"share"`
	// WholeShare is Share with the slots of NoBid and NoQuorum counted as unsold.
	WholeShare *float64 `json:"whole_share"`
	// Value is the mean share of the best bid that a slot fetched. An unsold one counts as 0.
	Value *float64 `json:"value_share"`
}

func sales(x *evidence.Index) Sales {
	var s Sales
	answered := func(d *history.Delivery) bool { return d.Outcome == history.OK }
	if len(x.ChainEvents)+len(x.Publications) == 0 && slices.ContainsFunc(x.Deliveries, answered) {
		return s // only the chain's own history shows which of those were published
	}
	var fetched float64
	asks := evidence.Filter(x.Asks, func(ask *history.Ask) bool { return ask.Kind == history.Proposer })
	for _, asks := range evidence.GroupBy(evidence.InOrder(asks, (*history.Ask).Began), func(ask *history.Ask) uint64 { return ask.Slot }) {
		first := asks[0]
		due := evidence.NewLadder(evidence.Filter(x.Auction(first.Key).Bids, (*history.Bid).Honest), (*history.Bid).Began)
		best := due.At(first.Began().Add(-valueDelay))
		sold := slices.IndexFunc(asks, func(ask *history.Ask) bool {
			return ask.Outcome == history.OK && x.Release(ask.Slot).Published(history.Block{Slot: ask.Slot, BlockHash: ask.Served.BlockHash}) != nil
		})
		switch {
		case best == nil || best.Value == (history.Value{}):
			if sold < 0 && !spoiltByProposer(x, asks) {
				s.NoBid = append(s.NoBid, first.Slot)
			}
		case sold >= 0:
			s.Sold++
			fetched += min(asks[sold].Served.Value.Float()/best.Value.Float(), 1)
		case spoiltByProposer(x, asks):
		case !slices.ContainsFunc(x.Run.Relays, func(r history.Relay) bool { return x.Network.Throughout(first.Sent, first.Sent).MajoritySide(r.Name) }):
			s.NoQuorum++
		default:
			s.Unsold = append(s.Unsold, first.Slot)
		}
	}
	s.Offered = s.Sold + len(s.Unsold)
	s.Share, s.Value = ratio(s.Sold, s.Offered), ratio(fetched, float64(s.Offered))
	s.WholeShare = ratio(s.Sold, s.Offered+len(s.NoBid)+s.NoQuorum)
	return s
}

// spoiltByProposer reports whether it signed an invalid block or two blocks, or sat on a timely header until it was too late.
func spoiltByProposer(x *evidence.Index, asks []*history.Ask) bool {
	release, cutoff := x.Release(asks[0].Slot), x.Cutoff(asks[0].Slot)
	own := evidence.Filter(release.Signings, func(s *history.Signing) bool { return !s.Forged })
	if len(own) != 1 {
		return len(own) > 1
	}
	timely := slices.ContainsFunc(asks, func(ask *history.Ask) bool { return ask.Outcome == history.OK && ask.Answered < cutoff })
	sent := own[0].OnChain != 0 && own[0].OnChain <= cutoff || len(release.Deliveries) > 0 && release.Deliveries[0].Sent <= cutoff
	return own[0].Invalid != "" || timely && !sent
}

// Summary is a sentence, or empty if no slot was on sale.
func (s Sales) Summary() string {
	text := ""
	if s.Offered > 0 {
		text = fmt.Sprintf("Proposers bought %d of %d slots, for %.2f%% of the best bids. ", s.Sold, s.Offered, *s.Value*100)
	}
	if len(s.Unsold) > 0 {
		text += fmt.Sprintf("UNSOLD: %v. ", s.Unsold)
	}
	if len(s.NoBid) > 0 {
		text += fmt.Sprintf("Slots lost with no bid sent in time: %v. ", s.NoBid)
	}
	if s.NoQuorum > 0 {
		text += fmt.Sprintf("Slots lost with no quorum: %d. ", s.NoQuorum)
	}
	if len(s.NoBid)+s.NoQuorum > 0 {
		text += fmt.Sprintf("With those, %.2f%% were sold.", *s.WholeShare*100)
	}
	return strings.TrimSpace(text)
}
