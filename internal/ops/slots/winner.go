package slots

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"
)

// Winner is the bid that the proposer signed, or else the best one on a parent that was on the chain to the end of the auction.
type Winner struct {
	Bid
	Signed bool `json:"signed"`
	// Inferred is set if the block may have been signed at another of its values.
	Inferred bool `json:"value_inferred,omitempty"`
}

func (s *Story) winner() *Winner {
	standing := slices.Collect(s.standing(func(r *Record) []Parent {
		parents := slices.Clone(r.Parents)
		for i, p := range parents {
			if p.Abandoned != nil && *p.Abandoned > s.due { // the auction was over by then
				parents[i].Abandoned = nil
			}
		}
		return parents
	}))
	var signed, best []Bid
	for _, group := range groups(s.leaders(), func(l Leader) Bid { return l.Bid }) {
		if bid := group[0].item.Bid; s.signed(bid.Block) {
			signed = append(signed, bid)
		} else if slices.Contains(standing, bid.Parent) && slices.ContainsFunc(s.Witnesses, func(w Witness) bool { return w.stillLeads(bid) }) {
			best = append(best, bid)
		}
	}
	// One block may be bid at several values, and the proposer signed for one that was served.
	if slices.ContainsFunc(signed, s.served) {
		signed = slices.DeleteFunc(signed, func(bid Bid) bool { return !s.served(bid) })
	}
	switch {
	case len(signed) > 0:
		bid := slices.MaxFunc(signed, Bid.compare)
		return &Winner{Bid: bid, Signed: true, Inferred: slices.ContainsFunc(signed, func(other Bid) bool { return other.Value != bid.Value })}
	case len(best) > 0 && s.Outcome != Delivered && s.Outcome != Missed:
		return &Winner{Bid: slices.MaxFunc(best, Bid.compare)}
	}
	return nil
}

func (s *Story) signed(block common.Hash) bool {
	return s.builtOn(block) && !s.soldElsewhere() || slices.ContainsFunc(s.Witnesses, func(w Witness) bool {
		return slices.ContainsFunc(w.Blocks, func(q Request) bool { return q.Block == block && !q.Foreign }) ||
			slices.ContainsFunc(w.Publications, func(p Publication) bool { return p.Block == block })
	})
}

func (s *Story) served(bid Bid) bool {
	return slices.ContainsFunc(s.Witnesses, func(w Witness) bool {
		return slices.ContainsFunc(w.Headers, func(q Request) bool { return q.Block == bid.Block && q.Value == bid.Value })
	})
}
