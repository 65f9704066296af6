// Package window holds the auctions of the latest slots, and the bids heard of in each.
// It is the state that a node's other parts share.
package window

import (
	"maps"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/register"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// pastSlots is how many slots before the newest stay in memory. A slot's block
// is still being delivered when the next auction opens.
const pastSlots = 2

var (
	clocksAhead = auction.Refuse(auction.Unavailable, "the relays' clocks are ahead of every beacon node")
	nodesAhead  = auction.Refuse(auction.Unavailable, "a beacon node has announced a slot that is far ahead of the relays' clocks")
)

// Opened is an effect: news of an auction.
type Opened struct{ Opening auction.Opening }

// Learned is an effect: news of a bid that some relay has validated.
type Learned struct{ Bid *auction.Bid }

// Forget is an effect: news that no more will be done for the slots before Oldest.
type Forget struct{ Oldest auction.Slot }

// Auction is the bidding for one slot, parent and set of payload attributes.
type Auction struct {
	Key auction.Key
	// Opening is nil while only a bid has told of the auction.
	Opening  *auction.Opening
	OpenedAt time.Duration
	// ParentRoot is the beacon block that the opening names.
	ParentRoot auction.Hash
	// Register has its firm bids.
	Register register.Register
	Records  []*Record
	parent   *Parent
}

// IsOpen reports whether a beacon node has announced the auction, which may be nil.
func (a *Auction) IsOpen() bool { return a != nil && a.Opening != nil }

// Suits reports whether a bid that names a parent root, or with zero none, may be for the auction, which may be nil.
func (a *Auction) Suits(parentRoot auction.Hash) bool {
	return parentRoot == auction.Hash{} || a.IsOpen() && a.ParentRoot == parentRoot
}

// Outbids reports whether a bid that beats a rank is stored.
func (a *Auction) Outbids(rank *auction.Rank) bool {
	top := a.Register.Top()
	return top != nil && top.Rank.Beats(rank)
}

// Record is a validated bid, and the relays that are known to hold its payload.
type Record struct {
	Bid     *auction.Bid
	Holders []roster.RelayID
	// Stored is set once most regions are known to hold it.
	Stored bool
}

// AddHolders merges relays into the set of holders.
func (r *Record) AddHolders(holders []roster.RelayID) {
	for _, holder := range holders {
		if !slices.Contains(r.Holders, holder) {
			r.Holders = append(r.Holders, holder)
		}
	}
}

// Window only moves forward, and is moved by the first news of a later slot.
type Window struct {
	host           *host.Host
	moved          func()
	oldest, newest auction.Slot
	auctions       []*Auction
	parents        []*Parent
	records        map[auction.Hash]*Record
	// lastFound is only a guess at the next auction to be asked for.
	lastFound int
}

// New returns an empty window, which calls moved whenever it has moved.
func New(h *host.Host, moved func()) *Window {
	return &Window{host: h, moved: moved, records: map[auction.Hash]*Record{}}
}

// Oldest returns the first slot that is still remembered.
func (w *Window) Oldest() auction.Slot { return w.oldest }

// Newest returns the slot of the newest auction heard of.
func (w *Window) Newest() auction.Slot { return w.newest }

// Doubt returns a refusal for being late in a slot, unless network time is in a later one that no beacon
// node has announced. Most clocks may then be wrong, and a client must not take their word as final.
func (w *Window) Doubt(slot auction.Slot, late *auction.Refusal) *auction.Refusal {
	if w.host.NetworkTime >= w.host.SlotStart(max(slot, w.newest)+1) {
		return clocksAhead
	}
	return late
}

// WhyOver returns the refusal for a slot that has left the window. That is not final if network time has yet to pass the slot.
func (w *Window) WhyOver(slot auction.Slot) *auction.Refusal {
	if !w.host.TooLate(slot) {
		return nodesAhead
	}
	return auction.SlotOver
}

// Auctions returns them all, in order of key. Like those below, the list is valid until the window changes.
func (w *Window) Auctions() []*Auction { return w.auctions }

// InSlot returns a slot's auctions.
func (w *Window) InSlot(slot auction.Slot) []*Auction {
	return w.span(auction.Key{Slot: slot}, func(key auction.Key) bool { return key.Slot == slot })
}

// Rivals returns the auctions for a key's slot and parent, which differ in their attributes.
func (w *Window) Rivals(key auction.Key) []*Auction {
	return w.span(key.Bare(), func(other auction.Key) bool { return other.Bare() == key.Bare() })
}

func (w *Window) span(first auction.Key, belongs func(auction.Key) bool) []*Auction {
	from, _ := w.search(first)
	to := from
	for to < len(w.auctions) && belongs(w.auctions[to].Key) {
		to++
	}
	return w.auctions[from:to]
}

func (w *Window) search(key auction.Key) (at int, found bool) {
	return slices.BinarySearchFunc(w.auctions, key, func(a *Auction, key auction.Key) int { return a.Key.Compare(key) })
}

// Find returns an auction, or nil.
func (w *Window) Find(key auction.Key) *Auction {
	if at := w.lastFound; at < len(w.auctions) && w.auctions[at].Key == key {
		return w.auctions[at]
	}
	if at, found := w.search(key); found {
		w.lastFound = at
		return w.auctions[at]
	}
	return nil
}

// Ensure finds or makes the auction for a key that a feed or a peer has named. It
// returns nil for a slot that has left the window.
func (w *Window) Ensure(key auction.Key) *Auction {
	if a := w.Find(key); a != nil || key.Slot < w.oldest {
		return a
	}
	if key.Slot > w.newest {
		w.moveTo(key.Slot)
	}
	a := &Auction{Key: key, parent: w.Parent(key)}
	at, _ := w.search(key)
	w.auctions = slices.Insert(w.auctions, at, a)
	return a
}

func (w *Window) moveTo(newest auction.Slot) {
	w.newest, w.oldest = newest, newest-min(newest, pastSlots)
	w.auctions = slices.DeleteFunc(w.auctions, func(a *Auction) bool { return a.Key.Slot < w.oldest })
	w.parents = slices.DeleteFunc(w.parents, func(p *Parent) bool { return p.Key.Slot < w.oldest })
	maps.DeleteFunc(w.records, func(_ auction.Hash, r *Record) bool { return r.Bid.Key.Slot < w.oldest })
	w.host.Emit(Forget{Oldest: w.oldest})
	w.moved()
}

// Open starts an auction that some relay's feed has announced.
func (w *Window) Open(opening auction.Opening) {
	if a := w.Ensure(opening.Key); a != nil && a.Opening == nil {
		a.Opening, a.OpenedAt, a.ParentRoot = &opening, w.host.Now, w.host.ParentRootOf(opening)
		w.host.Emit(Opened{Opening: opening})
		w.host.WakeAt(w.host.Now) // bids may be waiting for it
	}
}

// Learn files a validated bid. It returns nils for a slot that has left the window.
func (w *Window) Learn(bid *auction.Bid) (*Auction, *Record) {
	a := w.Ensure(bid.Key)
	if a == nil {
		return nil, nil
	}
	r := w.records[bid.StepID()]
	if r == nil {
		r = &Record{Bid: new(*bid)} // a copy, so as not to keep the rest of a message alive
		w.records[bid.StepID()], a.Records = r, append(a.Records, r)
		w.host.Emit(Learned{Bid: r.Bid})
	}
	r.Bid = r.Bid.Marked(r.Bid.Raises || bid.Raises) // it may have entered twice
	return a, r
}

// Record returns what is known of the bid with a step ID, or nil.
func (w *Window) Record(id auction.Hash) *Record { return w.records[id] }

// RecordsOf returns the bids heard of for one block.
func (w *Window) RecordsOf(slot auction.Slot, blockHash auction.Hash) (found []*Record) {
	for _, a := range w.InSlot(slot) {
		for _, r := range a.Records {
			if r.Bid.Rank.BlockHash == blockHash {
				found = append(found, r)
			}
		}
	}
	return found
}
