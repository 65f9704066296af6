package check

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/evidence"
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
func onSale(x *evidence.Index, key history.Key, call *history.Call) bool {
	signed := func(s *history.Signing) bool { return s.At <= call.Answered }
	if call.Sent > x.Run.SlotStart(key.Slot).Add(x.Run.AttestationsDue(key.Slot)) ||
		endedIn(call, auction.AuctionClosed) && slices.ContainsFunc(x.Release(key.Slot).Signings, signed) {
		return false
	}
	return x.Run.OutsideChain || x.Chain.OpenAtMost(key, call.Sent.Add(-evidence.Grace), call.Answered)
}

func (a *Audit) measureService(x *evidence.Index) {
	var bids, asks, blocks []*request
	for _, bid := range x.Bids {
		if bid.Honest() && onSale(x, bid.Key, &bid.Call) {
			bids = append(bids, &request{&bid.Call, bid.Slot, evidence.Decided(bid)})
		}
	}
	for _, ask := range x.Asks {
		if onSale(x, ask.Key, &ask.Call) {
			asks = append(asks, &request{&ask.Call, ask.Slot, evidence.Answered(ask)})
		}
	}
	for _, d := range evidence.Filter(x.Deliveries, x.Good) {
		blocks = append(blocks, &request{&d.Call, d.Slot, d.Outcome == history.OK})
	}
	a.Services = []Service{measure(x, "bids", bids), measure(x, "headers", asks), measure(x, "payloads", blocks)}

	for _, auctions := range evidence.GroupBy(x.Auctions(), func(a *evidence.Auction) uint64 { return a.Key.Slot }) {
		slot := auctions[0].Key.Slot
		a.Slots++
		asked := evidence.Filter(x.Asks, func(ask *history.Ask) bool { return ask.Slot == slot && ask.Kind == history.Proposer })
		if len(asked) > 0 && !slices.ContainsFunc(asked, func(ask *history.Ask) bool { return ask.Outcome == history.OK }) {
			a.Headless = append(a.Headless, slot)
		}
		sent := evidence.Filter(blocks, func(r *request) bool { return r.slot == slot })
		if len(sent) > 0 && !slices.ContainsFunc(sent, func(r *request) bool { return r.served }) {
			a.Blockless = append(a.Blockless, slot)
		}
	}
}

func measure(x *evidence.Index, name string, requests []*request) Service {
	requests = evidence.InOrder(requests, func(r *request) history.Time { return r.Sent })
	s := Service{Name: name, Sent: len(requests), Denied: map[history.Outcome]int{}}
	var owed []*request
	for _, r := range requests {
		if !r.served {
			s.Failed++
		}
		if onMajoritySide(x, r.Call) {
			owed = append(owed, r)
			if !r.served {
				s.Denied[r.Outcome]++
			}
		}
	}
	s.Owed = len(owed)
	s.Relays = outages(x, owed, func(r *request) string { return r.Relay })
	s.Network = slices.DeleteFunc(outages(x, requests, func(*request) string { return "the network" }),
		func(o Outage) bool { return !x.Network.InMostRegions(o.relays) })
	return s
}

// outages finds the runs of failures at each place. The requests are in the order sent.
func outages(x *evidence.Index, requests []*request, place func(*request) string) (found []Outage) {
	type stream struct {
		place string
		slot  uint64
	}
	for _, rest := range evidence.GroupBy(requests, func(r *request) stream { return stream{place(r), r.slot} }) {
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
					Where: place(from), When: when(x, from.Sent), Length: to.Sent.Sub(from.Sent), relays: relays,
					Outcome: from.Outcome, Detail: from.Detail, Faults: faultsNear(x, from.Sent, to.Sent),
				})
			}
			rest = rest[max(failed, 1):]
		}
	}
	slices.SortStableFunc(found, func(a, b Outage) int { return cmp.Compare(b.Length, a.Length) })
	return found
}

func writeOutages(out *strings.Builder, title string, outages []Outage, examples int) {
	var total time.Duration
	for _, o := range outages {
		total += o.Length
	}
	fmt.Fprintf(out, "  without service %s: %.2f s in %d outages\n", title, total.Seconds(), len(outages))
	for _, o := range outages[:min(examples, len(outages))] {
		fmt.Fprintf(out, "    %s from %s for %d ms, %d requests, %s: %s\n", o.Where, o.When, o.Length.Milliseconds(), len(o.relays), o.Outcome, o.Detail)
		writeFaults(out, o.Faults)
	}
}
