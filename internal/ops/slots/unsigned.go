package slots

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
)

const everyBidRefused = "every bid was refused: "

// unsigned judges a slot for which no signed block came.
func (s *Story) unsigned() (Outcome, string) {
	headers := s.headers()
	served, isServed := first(headers, func(q Request) bool { return q.Block != common.Hash{} })
	_, isAnswered := first(headers, func(q Request) bool { return q.Refusal.Code == "" })
	outage := s.whyBidsFailed()
	switch {
	case outage != "" && !isServed && (isAnswered || len(headers) == 0):
		return Refused, everyBidRefused + outage + s.slowDisk()
	case len(headers) == 0:
		return Unsold, "nobody asked for a header"
	case isServed && s.builtOn(served.item.Block):
		return Delivered, "the served block is on the chain, though no relay that answered published it"
	case isServed && s.skipped():
		return Empty, fmt.Sprintf("%s served a header at %s, but no signed block came and the chain has no block for this slot", served.relay, moment(served.item.At))
	case isServed:
		return Unsold, fmt.Sprintf("%s served a header at %s, but no signed block came", served.relay, moment(served.item.At))
	}
	asked := timeliest(headers)
	cause := fmt.Sprintf("the request for a header reached %s at %s, and got %s", asked.relay, moment(asked.item.At), asked.item.Refusal)
	switch code := asked.item.Refusal.Code; {
	case code == auction.Unavailable:
		return Refused, cause + s.slowDisk()
	case isAnswered:
		return Unsold, "there was no bid to serve" + s.whyNoBid() + s.slowDisk()
	case code == auction.TooLate:
		cause = "the proposer was late: " + cause
	}
	if outage != "" {
		cause = everyBidRefused + outage + ", and " + cause
	}
	return Refused, cause
}

// timeliest returns the request nearest the slot's start, which is the likeliest to be the proposer's.
func timeliest(requests []seen[Request]) seen[Request] {
	return slices.MinFunc(requests, func(a, b seen[Request]) int { return cmp.Compare(a.item.offCenter(), b.item.offCenter()) })
}

// slowDisk names one, since it holds up bids and headers at every relay, and no refusal says so.
func (s *Story) slowDisk() string {
	problems := gather(s, func(r *Record) []status.Problem { return r.Problems })
	if p, found := first(problems, status.Problem.IsSlowDisk); found {
		return fmt.Sprintf(", while %s (%s at %s)", p.item.Detail, p.item.Check, p.relay)
	}
	return ""
}

// whyBidsFailed returns the problem that stopped a relay from taking bids, if the slot had bids and none was saved.
func (s *Story) whyBidsFailed() string {
	for _, w := range s.Witnesses {
		if p := w.Problems.Stopping(status.TakeBids); p != nil && w.Offered > 0 && len(s.leaders()) == 0 {
			return fmt.Sprintf("%s (%s at %s)", p.Detail, p.Check, w.Relay)
		}
	}
	failed, found := first(s.bidRefusals(), func(t Tally) bool { return t.Code == auction.Unavailable })
	if found && len(s.leaders()) == 0 {
		return fmt.Sprintf("%s answered %s", failed.relay, failed.item.Refusal)
	}
	return ""
}

// bidRefusals leaves out outbid, which only says that a better bid was on its way.
func (s *Story) bidRefusals() []seen[Tally] {
	return slices.DeleteFunc(gather(s, func(r *Record) []Tally { return r.Refusals }), func(t seen[Tally]) bool {
		return t.item.Request != "bid" || t.item.Code.Replaces()
	})
}

func (s *Story) whyNoBid() string {
	refusals := s.bidRefusals()
	if len(refusals) == 0 {
		return ""
	}
	most := slices.MaxFunc(refusals, func(a, b seen[Tally]) int { return a.item.Count - b.item.Count })
	return fmt.Sprintf(", and %s refused bids with %s", most.relay, most.item.Refusal)
}
