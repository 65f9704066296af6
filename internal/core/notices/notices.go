// Package notices carries what a header depends on besides bids and the chain: the
// decisions about builders, the suspects of the slot before, and what proposers have asked for their slots.
//
// A notice is a record of one of those, and is opaque here. Notices merge by union, and a reply to
// a pull has all that the asker lacks. So a relay that is fresh as of an instant has every record that a
// quorum had stored by then. One that reached only a minority spreads in the same way, and stops nothing.
package notices

import (
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/freshness"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// Every pull is answered with the same notices until one reply lands, so a first page has room for only about 250.
// The rest is asked for once, and has room for 8,000, since each further page makes the asker a round trip staler.
const (
	pageBytes = 32 << 10
	restBytes = 1 << 20
)

// CommandsPerSecond is how many decisions all relays together may make. Gossip carries that many and keeps everyone fresh.
const CommandsPerSecond = 4000

// Notice is never modified once it has been posted.
type Notice struct {
	// Slot is the one whose terms the record has. It is zero for a decision about a builder, which lasts.
	Slot   auction.Slot
	Record []byte
}

func (n Notice) hash() auction.Hash {
	var room [512]byte
	return sha256.Sum256(binary.BigEndian.AppendUint64(append(room[:0], n.Record...), uint64(n.Slot)))
}

// Heard is an effect: a notice must be obeyed before any later effect is carried out.
type Heard Notice

// Known is what the sender of a pull has.
type Known struct {
	Digest uint64
	// Read is how far it has read the board of the relay that it pulls from.
	Read Place
	// Rest is set if the pull follows a page that left some out.
	Rest bool
}

// Place is a position on one board. A relay has a new board in each run.
type Place struct {
	Board uint32
	Next  uint64
}

// Page has the notices before a place that a pull's sender may lack.
type Page struct {
	Notices []Notice
	Until   Place
	// More is set if some did not fit. The reply then makes nobody fresh.
	More bool
	// From is the first slot whose terms the sender keeps. The reply makes nobody fresh for an earlier one.
	From auction.Slot
}

// Board is one relay's notices.
type Board struct {
	// Obsolete, if set, reports whether another notice that this relay has posted stands for a lasting one.
	Obsolete func(record []byte) bool
	// Heeds, if set, reports whether lasting notices may be taken from a peer just now.
	Heeds func(roster.RelayID) bool

	// posted is in order of arrival, and digest is the sum of its hashes.
	posted []posting
	has    map[auction.Hash]bool
	bySlot map[auction.Slot][]Notice
	digest uint64
	end    Place
	oldest auction.Slot
	read   map[roster.RelayID]Place

	completeAt time.Duration
}

type posting struct {
	Notice
	hash   auction.Hash
	number uint64
}

func (p *posting) term() uint64 { return binary.BigEndian.Uint64(p.hash[:]) }

// NewBoard returns an empty board. The id must differ from one start to the next.
func NewBoard(id uint32) *Board {
	return &Board{has: map[auction.Hash]bool{}, bySlot: map[auction.Slot][]Notice{}, end: Place{Board: id}, read: map[roster.RelayID]Place{}, completeAt: freshness.Never}
}

// Post adds a notice that this relay already obeys. A voter must do that before it confirms the record's write.
func (b *Board) Post(n Notice) (news bool) {
	p := posting{Notice: n, hash: n.hash(), number: b.end.Next}
	if b.has[p.hash] || b.isOver(n) || b.isObsolete(n) {
		return false
	}
	b.posted, b.has[p.hash] = append(b.posted, p), true
	b.digest += p.term()
	b.end.Next++
	if n.Slot != 0 {
		b.bySlot[n.Slot] = append(b.bySlot[n.Slot], n)
	}
	return true
}

// End moves with each new notice.
func (b *Board) End() Place { return b.end }

// For returns a slot's notices, which must not be changed.
func (b *Board) For(slot auction.Slot) []Notice { return b.bySlot[slot] }

func (b *Board) isOver(n Notice) bool { return n.Slot != 0 && n.Slot < b.oldest }

func (b *Board) isObsolete(n Notice) bool {
	return n.Slot == 0 && b.Obsolete != nil && b.Obsolete(n.Record)
}

// Known describes the board to a peer.
func (b *Board) Known(peer roster.RelayID) Known {
	return Known{Digest: b.digest, Read: b.read[peer]}
}

// PageFor returns what a peer may lack.
func (b *Board) PageFor(known Known) Page {
	var unread int
	if known.Read.Board == b.end.Board {
		unread = sort.Search(len(b.posted), func(i int) bool { return b.posted[i].number >= known.Read.Next })
	}
	// A peer that has just what this board once had lacks only what came since.
	from := len(b.posted)
	for digest := b.digest; from > unread && digest != known.Digest; digest -= b.posted[from].term() {
		from--
	}
	page, room := Page{Until: b.end, From: b.oldest}, pageBytes
	if known.Rest {
		room = restBytes
	}
	for _, p := range b.posted[from:] {
		if room <= 0 {
			page.Until.Next, page.More = p.number, true
			break
		}
		page.Notices, room = append(page.Notices, p.Notice), room-len(p.Record)
	}
	return page
}

// Refuses reports whether a page has a decision that is news, and that may not be taken from its sender.
func (b *Board) Refuses(peer roster.RelayID, page Page) bool {
	isNews := func(n Notice) bool { return n.Slot == 0 && !b.has[n.hash()] && !b.isObsolete(n) }
	return b.Heeds != nil && slices.ContainsFunc(page.Notices, isNews) && !b.Heeds(peer)
}

// Merge takes in the page that answers a pull. It returns the notices that were news, and whether it is further on in the peer's board.
func (b *Board) Merge(peer roster.RelayID, page Page) (news []Notice, advanced bool) {
	for _, n := range page.Notices {
		if b.Post(n) {
			news = append(news, n)
		}
	}
	read := b.read[peer]
	if advanced = read.Board != page.Until.Board || read.Next < page.Until.Next; advanced {
		b.read[peer] = page.Until
	}
	return news, advanced
}

// Oldest returns the first slot whose terms are kept. The node of any of the relay's rosters may move it.
func (b *Board) Oldest() auction.Slot { return b.oldest }

// Forget drops the terms of the slots before oldest.
func (b *Board) Forget(oldest auction.Slot) {
	b.oldest = max(b.oldest, oldest)
	b.drop(b.isOver)
	maps.DeleteFunc(b.bySlot, func(slot auction.Slot, _ []Notice) bool { return slot < b.oldest })
}

// Sweep drops the notices that have become obsolete.
func (b *Board) Sweep() { b.drop(b.isObsolete) }

func (b *Board) drop(isOver func(Notice) bool) {
	b.posted = slices.DeleteFunc(b.posted, func(p posting) bool {
		over := isOver(p.Notice)
		if over {
			b.digest -= p.term()
			delete(b.has, p.hash)
		}
		return over
	})
}

// Complete notes that the board has every notice that a quorum had stored by an instant.
func (b *Board) Complete(at time.Duration) {
	b.completeAt = max(b.completeAt, at)
}

// CompleteAt returns the latest such instant, by the monotonic clock.
func (b *Board) CompleteAt() time.Duration {
	return b.completeAt
}
