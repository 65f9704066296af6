package agreement

import (
	"bytes"
	"cmp"
	"math"
	"math/bits"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// A word travels whole, so of two from one voter the one that reaches further replaces the other.

// usualBids is how many an auction's echoes name in a burst.
const usualBids = 12

const noWord = math.MinInt16

// Echo is the bid, or nil, that a voter names in an auction from a moment on.
type Echo struct {
	Bid  *auction.Bid
	From message.Milli
	// Key is needed only with no Bid.
	Key auction.Key
}

// Say adds the moments of a span to a voter's word. If it has one, they must follow on from that.
func (w *Words) Say(voter roster.RelayID, from, until message.Milli, oldest auction.Slot, said []Echo, doubted Voters) *Words {
	next, seat := w.clone(), slices.Index(w.roster.AllVoters(), voter)
	s := &next.spans[seat]
	if !s.given {
		*s = span{given: true, since: from, until: from}
	}
	host.Assert(s.until == from && from < until, "a voter speaks for each moment once, in order")
	s.doubt(doubted)
	s.until, s.oldest = until, oldest
	for _, e := range said {
		host.Assert(from <= e.From && e.From < until, "a voter echoes only for the moments that it is speaking for")
		bid := cmp.Or(e.Bid, nothing)
		next.add(cmp.Or(bid.Key, e.Key), []echo{{from: e.From, name: message.NameBid(bid.StepID()), bid: bid, voters: 1 << seat}})
	}
	return next
}

// Last returns the bid that a voter last echoed in an auction, if any.
func (w *Words) Last(voter roster.RelayID, key auction.Key) *auction.Bid {
	seat := slices.Index(w.roster.AllVoters(), voter)
	for _, e := range slices.Backward(w.of(key)) {
		if e.voters&(1<<seat) == 0 {
			continue
		} else if e.bid == nothing {
			break
		}
		return e.bid
	}
	return nil
}

// Describe returns some voters' words for a peer. Times are counted from a moment, which should be about now.
func (w *Words) Describe(voters Voters, at message.Milli) message.Words {
	m := message.Words{At: at}
	var doubts shifter
	for seat, s := range w.spans {
		if s.given && voters&(1<<seat) != 0 {
			if m.Voters == 0 {
				m.Oldest, m.Spans = s.oldest, make([]message.Span, 0, min(bits.OnesCount64(voters), len(w.spans)))
			}
			m.Voters |= 1 << seat
			m.Spans = append(m.Spans, message.Span{Since: s.since - at, Until: s.until - at, Oldest: s.oldest - m.Oldest, Doubts: doubts.shifted(s.doubts, -at)})
		}
	}
	for _, a := range w.auctions {
		told := message.Echoes{Key: a.key}
		for _, e := range a.list {
			if e.voters&voters == 0 {
				continue
			}
			if told.Bids == nil {
				told.Bids, told.Echoes = make([]message.BidName, 0, min(len(a.list), usualBids)), make([]message.Echo, 0, len(a.list))
			}
			bid := slices.Index(told.Bids, e.name)
			if bid < 0 {
				bid, told.Bids = len(told.Bids), append(told.Bids, e.name)
			}
			told.Echoes = append(told.Echoes, message.Echo{Bid: bid, From: e.from - at, Voters: e.voters & voters})
		}
		if told.Bids != nil {
			m.Auctions = append(slices.Grow(m.Auctions, len(w.auctions)-len(m.Auctions)), told)
		}
	}
	return m
}

// Spoken returns how far each word reaches, or less. Times are counted from a moment, which should be about now.
func (w *Words) Spoken(at message.Milli) message.Spoken {
	m := message.Spoken{At: at, Until: make([]int16, len(w.spans))}
	for seat, s := range w.spans {
		if m.Until[seat] = noWord; s.given {
			m.Until[seat] = int16(min(max(s.until-at, noWord), math.MaxInt16))
		}
	}
	return m
}

// Beyond returns the voters whose words may be news to a peer.
func (w *Words) Beyond(has message.Spoken) Voters {
	news := Everyone
	for seat, until := range has.Until[:min(len(has.Until), len(w.spans))] {
		if until != noWord && w.spans[seat].until <= has.At+message.Milli(until) {
			news &^= 1 << seat
		}
	}
	return news
}

// Merge takes in a peer's words, but for this relay's own and those that reach past a limit. It looks their bids up by name.
func (w *Words) Merge(m *message.Words, self roster.RelayID, limit message.Milli, find func(message.BidName) *auction.Bid) *Words {
	if !m.IsSound() {
		return w
	}
	next, newer, spans, doubts := w, Voters(0), m.Spans, shifter{}
	for seat, held := range w.spans {
		if m.Voters&(1<<seat) == 0 {
			continue
		}
		told := spans[0]
		news := span{given: true, since: m.At + told.Since, until: m.At + told.Until, oldest: m.Oldest + told.Oldest}
		if spans = spans[1:]; news.until <= limit && (!held.given || news.until > held.until) && w.roster.AllVoters()[seat] != self {
			if newer == 0 {
				next = w.clone()
			}
			news.doubts = doubts.shifted(told.Doubts, m.At)
			next.spans[seat], newer = news, newer|1<<seat
		}
	}
	if newer == 0 {
		return w
	}
	next.silence(newer)
	var room [32]echo
	for _, a := range m.Auctions {
		list := room[:0]
		for _, e := range a.Echoes {
			if name := a.Bids[e.Bid]; e.Voters&newer != 0 {
				bid := nothing
				if name != (message.BidName{}) {
					bid = find(name)
				}
				list = append(list, echo{from: m.At + e.From, name: name, bid: bid, voters: e.Voters & newer})
			}
		}
		next.add(a.Key, list)
	}
	return next
}

// Unknown returns the names of up to so many bids that have been echoed, and that this relay lacks.
func (w *Words) Unknown(most int) (names []message.BidName) {
	for _, a := range w.auctions {
		for _, e := range slices.Backward(a.list) {
			if e.bid == nil && len(names) < most && !slices.Contains(names, e.name) {
				names = append(names, e.name)
			}
		}
	}
	return names
}

// Echoed reports whether any voter has echoed a bid for a moment that is remembered.
func (w *Words) Echoed(bid *auction.Bid) bool {
	name := message.NameBid(bid.StepID())
	return slices.ContainsFunc(w.of(bid.Key), func(e echo) bool { return e.name == name })
}

// Identify gives a bid to the echoes that came before it.
func (w *Words) Identify(bid *auction.Bid) *Words {
	next, name := w, message.NameBid(bid.StepID())
	for _, e := range w.of(bid.Key) {
		if e.bid == nil && e.name == name {
			e.bid, next = bid, next.clone()
			next.add(bid.Key, []echo{e})
		}
	}
	return next
}

// Forget drops the slots before the oldest, the echoes that had ended by a horizon, and the words that end by then or past a limit.
func (w *Words) Forget(oldest auction.Slot, horizon, limit message.Milli) *Words {
	next := w.clone()
	for seat, s := range w.spans {
		next.spans[seat] = span{given: s.given && horizon < s.until && s.until <= limit, since: max(s.since, horizon), until: s.until, oldest: max(s.oldest, oldest)}
		if next.spans[seat].given {
			next.spans[seat].doubts = s.doubts[max(s.doubtAt(horizon), 0):]
		}
	}
	next.auctions = slices.DeleteFunc(next.auctions, func(a echoes) bool { return a.key.Slot < oldest })
	next.silence(^next.whose(func(span) bool { return true }))
	for i := range next.auctions {
		next.auctions[i].list = standingFrom(horizon, next.auctions[i].list)
	}
	next.dropIdleDoubts()
	return next
}

// standingFrom keeps each voter's last echo up to a horizon, and all later ones. Those that it keeps
// of one bid become the latest of them, which is true of all their voters, since their words reach the horizon.
func standingFrom(horizon message.Milli, list []echo) []echo {
	past, _ := slices.BinarySearchFunc(list, horizon+1, func(e echo, at message.Milli) int { return cmp.Compare(e.from, at) })
	if past <= 1 {
		return list
	}
	kept, echoed := make([]echo, 0, len(list)), Voters(0)
	for _, e := range slices.Backward(list[:past]) {
		e.voters &^= echoed
		echoed |= e.voters
		if at := slices.IndexFunc(kept, func(k echo) bool { return k.name == e.name }); at >= 0 {
			kept[at].voters |= e.voters
		} else if e.voters != 0 {
			kept = append(kept, e)
		}
	}
	slices.Reverse(kept)
	return append(kept, list[past:]...)
}

// clone returns a copy whose spans and auctions may be replaced. It shares their lists.
func (w *Words) clone() *Words {
	return &Words{seating: w.seating, spans: slices.Clone(w.spans), auctions: slices.Clone(w.auctions)}
}

func (w *Words) silence(voters Voters) {
	for i, a := range w.auctions {
		if !slices.ContainsFunc(a.list, func(e echo) bool { return e.voters&voters != 0 }) {
			continue
		}
		kept := make([]echo, 0, len(a.list))
		for _, e := range a.list {
			if e.voters &^= voters; e.voters != 0 {
				kept = append(kept, e)
			}
		}
		w.auctions[i].list = kept
	}
}

func (w *Words) add(key auction.Key, added []echo) {
	if len(added) == 0 {
		return
	}
	at := slices.IndexFunc(w.auctions, func(a echoes) bool { return a.key == key })
	if at < 0 {
		at, w.auctions = len(w.auctions), append(w.auctions, echoes{key: key})
	}
	list := append(make([]echo, 0, len(w.auctions[at].list)+len(added)), w.auctions[at].list...)
	for _, e := range added {
		if i, found := slices.BinarySearchFunc(list, e, inOrder); found {
			list[i].voters, list[i].bid = list[i].voters|e.voters, cmp.Or(list[i].bid, e.bid)
		} else {
			list = slices.Insert(list, i, e)
		}
	}
	w.auctions[at].list = list
}

func inOrder(a, b echo) int {
	if a.from != b.from {
		return cmp.Compare(a.from, b.from)
	}
	return bytes.Compare(a.name[:], b.name[:])
}
