// Package abridge keeps the protocol's messages small when bids' headers are large.
//
// A header has its block's execution requests, and anybody can swell those with validator deposits.
// The bids of a slot mostly have the same ones, and gossip repeats each header. So the requests are
// left out of messages. A relay sends them when it is the first to speak of them, and otherwise only
// when asked. A message waits for its parts or is lost, either of which the protocol allows.
package abridge

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

const (
	// leastPart is about twenty deposits.
	leastPart = 4 << 10
	// A part that has not come is asked for again after firstPatience, and then less and less often.
	firstPatience, lastPatience = 200 * time.Millisecond, 1600 * time.Millisecond
	// At most maxWaiting messages wait for parts, each for maxWait.
	maxWaiting, maxWait = 1024, 2 * time.Second
	// maxRestored bounds the memory that one message may grow by.
	maxRestored = 64 << 20
)

// Link is one relay's end. It is safe for concurrent use, and none of its functions is called under its lock.
type Link struct {
	// Transmit sends a peer an encoded message.
	Transmit func(to roster.RelayID, data []byte, redundant bool)
	// Deliver takes a peer's message, whole.
	Deliver func(from roster.RelayID, m message.Message)
	// Shared returns the end of a bid's header that other bids are likely to have too.
	Shared func(*auction.Bid) []byte

	mu      sync.Mutex
	parts   parts
	awaited map[auction.Hash]awaited
	waiting []*waiting
}

// awaited is a part that has been asked for, or is said to be coming.
type awaited struct {
	askAt    time.Time
	patience time.Duration
}

// waiting is a message, and those of its parts that are here.
type waiting struct {
	*message.Abridged
	from  roster.RelayID
	since time.Time
	parts []*part
}

// Send sends a message to some peers.
func (l *Link) Send(to []roster.RelayID, m message.Message, redundant bool) {
	m, ahead := l.abridge(m)
	encoded := message.Encode(m)
	for _, peer := range to {
		for _, data := range ahead {
			l.Transmit(peer, data, true)
		}
		l.Transmit(peer, encoded, redundant)
	}
}

// abridge returns what to send in place of a message, and the parts to send ahead of that.
func (l *Link) abridge(m message.Message) (abridged message.Message, ahead [][]byte) {
	var gaps []message.Gap
	bids := 0
	inner := message.MapBids(m, func(bid *auction.Bid) {
		bids++
		shared := l.Shared(bid)
		if len(shared) < leastPart {
			return
		}
		l.mu.Lock()
		p, isNew := l.parts.add(shared)
		l.mu.Unlock()
		if isNew {
			ahead = append(ahead, message.Encode(&message.Part{Data: shared}))
		}
		bid.Header = bid.Header[:len(bid.Header)-len(shared)]
		gaps = append(append(gaps, make([]message.Gap, bids-1-len(gaps))...), message.Gap{Name: p.name, Coming: isNew})
	})
	if gaps == nil {
		return m, nil
	}
	return &message.Abridged{Inner: inner, Gaps: gaps}, ahead
}

// Receive takes what a peer has transmitted.
func (l *Link) Receive(from roster.RelayID, m message.Message) {
	var whole []*waiting
	var wanted []auction.Hash
	switch m := m.(type) {
	case *message.WantPart:
		l.answer(from, m.Name)
	case *message.Part:
		whole = l.onPart(m.Data)
	case *message.Abridged:
		whole, wanted = l.onAbridged(from, m)
	default:
		l.Deliver(from, m)
	}
	for _, name := range wanted {
		l.Transmit(from, message.Encode(&message.WantPart{Name: name}), true)
	}
	for _, w := range whole {
		if w.partBytes() <= maxRestored {
			l.Deliver(w.from, w.restore())
		}
	}
}

func (l *Link) answer(to roster.RelayID, name auction.Hash) {
	l.mu.Lock()
	p := l.parts.named(name)
	l.mu.Unlock()
	if p != nil {
		l.Transmit(to, message.Encode(&message.Part{Data: []byte(p.data)}), true)
	}
}

func (l *Link) onPart(data []byte) (whole []*waiting) {
	l.mu.Lock()
	defer l.mu.Unlock()
	p, _ := l.parts.add(data)
	delete(l.awaited, p.name)
	l.expire(time.Now())
	l.waiting = slices.DeleteFunc(l.waiting, func(w *waiting) bool {
		if !l.fill(w) {
			return false
		}
		whole = append(whole, w)
		return true
	})
	return whole
}

// onAbridged needs no timer to ask again, since gossip repeats whatever matters.
func (l *Link) onAbridged(from roster.RelayID, m *message.Abridged) (whole []*waiting, wanted []auction.Hash) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	w := &waiting{Abridged: m, from: from, since: now, parts: make([]*part, len(m.Gaps))}
	if l.fill(w) {
		return []*waiting{w}, nil
	}
	l.expire(now)
	l.waiting = append(l.waiting[max(len(l.waiting)+1-maxWaiting, 0):], w)
	if l.awaited == nil {
		l.awaited = map[auction.Hash]awaited{}
	}
	for i, gap := range m.Gaps {
		if a := l.awaited[gap.Name]; w.parts[i] == nil && !now.Before(a.askAt) {
			patience := min(max(2*a.patience, firstPatience), lastPatience)
			if l.awaited[gap.Name] = (awaited{now.Add(patience), patience}); !gap.Coming {
				wanted = append(wanted, gap.Name)
			}
		}
	}
	return nil, wanted
}

func (l *Link) expire(now time.Time) {
	l.waiting = slices.DeleteFunc(l.waiting, func(w *waiting) bool { return now.Sub(w.since) > maxWait })
	maps.DeleteFunc(l.awaited, func(_ auction.Hash, a awaited) bool { return now.Sub(a.askAt) > maxWait })
}

// fill reports whether all of a message's parts are here.
func (l *Link) fill(w *waiting) (whole bool) {
	for i, gap := range w.Gaps {
		switch {
		case gap.Name == auction.Hash{}:
			w.parts[i] = nothing
		case w.parts[i] == nil:
			w.parts[i] = l.parts.named(gap.Name)
		}
	}
	return !slices.Contains(w.parts, nil)
}

var nothing = &part{}

func (w *waiting) partBytes() (bytes int) {
	for _, p := range w.parts {
		bytes += len(p.data)
	}
	return bytes
}

func (w *waiting) restore() message.Message {
	parts := w.parts
	return message.MapBids(w.Inner, func(bid *auction.Bid) {
		if len(parts) > 0 {
			bid.Header, parts = append(slices.Clip(bid.Header), parts[0].data...), parts[1:]
		}
	})
}
