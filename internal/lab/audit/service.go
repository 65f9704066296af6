package audit

import (
	"cmp"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

// Service is how one kind of request fared while its auction was on sale.
type Service struct {
	Name string
	// Sent counts the requests, and Failed those that got no service, from any relay.
	Sent, Failed int
	// Owed counts those sent to a relay on the majority side, and Denied their failures by outcome.
	Owed   int
	Denied map[history.Outcome]int
	// Relays are the outages of single majority-side relays, and Network those in which
	// relays of most regions were asked and none served. The longest come first.
	Relays, Network []Outage
}

// Outage is an unbroken run of failed requests within one slot's auction.
type Outage struct {
	Where, When string
	// Length runs from the first failed request to the last, so the true outage was at least as long.
	Length time.Duration
	// relays has the relay of each request.
	relays  []string
	Outcome history.Outcome
	Detail  string
	Faults  []string
}

type request struct {
	*history.Call
	slot   uint64
	served bool
}

// onSale reports whether most regions' feeds had the auction open, and a signed block had not closed it.
func (a *auditor) onSale(key history.Key, call *history.Call) bool {
	signed := func(s *history.Signing) bool { return s.Slot == key.Slot && s.At <= call.Answered }
	if call.Sent > a.Run.SlotStart(key.Slot).Add(a.Run.AttestationsDue(key.Slot)) ||
		call.Outcome == "auction_closed" && slices.ContainsFunc(a.Signings, signed) {
		return false
	}
	return a.Run.OutsideChain || 2*a.feedsWithOpen(key, span{call.Sent.Add(-staleness), call.Answered}) > len(a.net.regions)
}

func (a *auditor) service() {
	var bids, asks, blocks []*request
	for _, bid := range a.Bids {
		if bid.Honest() && a.onSale(bid.Key, &bid.Call) {
			bids = append(bids, &request{&bid.Call, bid.Slot, taken(bid)})
		}
	}
	for _, ask := range a.Asks {
		if a.onSale(ask.Key, &ask.Call) {
			asks = append(asks, &request{&ask.Call, ask.Slot, answered(ask)})
		}
	}
	for _, d := range a.Deliveries {
		if a.owedBlock(d.Block) {
			blocks = append(blocks, &request{&d.Call, d.Slot, d.Outcome == history.OK})
		}
	}
	a.Services = []Service{a.measure("bids", bids), a.measure("headers", asks), a.measure("payloads", blocks)}

	for _, bids := range inOrder(a.Bids, func(b *history.Bid) uint64 { return b.Slot }) {
		slot := bids[0].Slot
		a.Slots++
		asked := func(ask *history.Ask) bool { return ask.Slot == slot && ask.Kind == history.Proposer }
		if slices.ContainsFunc(a.Asks, asked) && !slices.ContainsFunc(a.Asks, func(ask *history.Ask) bool { return asked(ask) && ask.Outcome == history.OK }) {
			a.Headless = append(a.Headless, slot)
		}
		sent := func(r *request) bool { return r.slot == slot }
		if slices.ContainsFunc(blocks, sent) && !slices.ContainsFunc(blocks, func(r *request) bool { return sent(r) && r.served }) {
			a.Blockless = append(a.Blockless, slot)
		}
	}
}

func (a *auditor) measure(name string, requests []*request) Service {
	s := Service{Name: name, Sent: len(requests), Denied: map[history.Outcome]int{}}
	var owed []*request
	for _, r := range requests {
		if !r.served {
			s.Failed++
		}
		if a.net.majoritySide(r.Relay, span{r.Sent, r.Answered}) {
			owed = append(owed, r)
			if !r.served {
				s.Denied[r.Outcome]++
			}
		}
	}
	s.Owed = len(owed)
	s.Relays = a.outages(owed, func(r *request) string { return r.Relay })
	s.Network = slices.DeleteFunc(a.outages(requests, func(*request) string { return "the network" }),
		func(o Outage) bool { return !a.net.majority(o.relays, nil) })
	return s
}

// outages finds the runs of failures at each place. The requests are in the order sent.
func (a *auditor) outages(requests []*request, place func(*request) string) (found []Outage) {
	type stream struct {
		place string
		slot  uint64
	}
	for _, rest := range inOrder(requests, func(r *request) stream { return stream{place(r), r.slot} }) {
		for len(rest) > 0 {
			failed := slices.IndexFunc(rest, func(r *request) bool { return r.served })
			if failed < 0 {
				failed = len(rest)
			}
			if failed > 0 {
				from, to := rest[0], rest[failed-1]
				var relays []string
				for _, r := range rest[:failed] {
					relays = append(relays, r.Relay)
				}
				found = append(found, Outage{
					Where: place(from), When: a.when(from.Sent), Length: to.Sent.Sub(from.Sent), relays: relays,
					Outcome: from.Outcome, Detail: from.Detail, Faults: a.faultsNear(from.Sent, to.Sent),
				})
			}
			rest = rest[max(failed, 1):]
		}
	}
	slices.SortStableFunc(found, func(x, y Outage) int { return cmp.Compare(y.Length, x.Length) })
	return found
}
