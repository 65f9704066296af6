package courier

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/placement"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/peer/transport"
)

// A holder cannot tell a lost piece from one in a queue. So when the network is slow, all the holders of
// a bid ask its origin for it, again and again. Answers therefore leave only as fast as earlier
// ones arrive. See journal/bugs/s10-collapse.md.

const (
	// answerWindow is how many bytes of answers may be on their way before the next must wait.
	answerWindow = 4 << 20
	maxRequests  = 256
)

// request is a peer's Refetch. Once it is answered, it has only the keys of the pieces that were sent.
type request struct {
	from    roster.RelayID
	slot    auction.Slot
	urgency transport.Urgency
	keys    []Key
	// at is when it came, and then when it was answered.
	at time.Duration
	// bytes and chunks are what the transport still has of the answer.
	bytes, chunks int
}

func (c *Courier) onRefetch(now time.Duration, from roster.RelayID, m *Message) {
	q := &request{from: from, slot: m.Slot, urgency: m.Urgency, keys: m.Refetch.Pieces, at: now}
	absent := func(key Key) bool { return !c.find(q.slot, key).here() }
	if ref := m.Refetch.Ref; ref != nil && slices.ContainsFunc(q.keys, absent) {
		c.outside.Load(*ref, q.urgency, func(c *Courier) { c.take(q) })
	} else {
		c.take(q)
	}
}

func (c *Courier) take(q *request) {
	if q.urgency == transport.Urgent { // a slot has one signed block, and it cannot wait
		c.answer(q.at, q)
		return
	}
	c.leaveOutAnswered(q) // they may have arrived by its turn
	if len(c.waiting) == maxRequests {
		c.waiting = slices.Delete(c.waiting, 0, 1)
	}
	c.waiting = append(c.waiting, q)
	c.answerWaiting(q.at)
}

// answerWaiting begins with the newest request, whose bid is the likeliest to win. An old one has been made again, if it still matters.
func (c *Courier) answerWaiting(now time.Duration) {
	c.waiting = slices.DeleteFunc(c.waiting, func(q *request) bool { return now-q.at >= patience })
	for at, q := range slices.Backward(c.waiting) {
		if c.hasRoomFor(now, q) {
			c.waiting = slices.Delete(c.waiting, at, at+1)
			c.leaveOutAnswered(q)
			c.answer(now, q)
		}
	}
}

// hasRoomFor lets an overdue answer hold up only its own peer, which may be dead.
func (c *Courier) hasRoomFor(now time.Duration, q *request) bool {
	bytes := 0
	for _, earlier := range c.answered {
		switch {
		case earlier.urgency != q.urgency:
		case now-earlier.at < patience:
			bytes += earlier.bytes
		case earlier.from == q.from:
			return false
		}
	}
	return bytes < answerWindow
}

// leaveOutAnswered drops the pieces that the transport is still taking to the same peer.
func (c *Courier) leaveOutAnswered(q *request) {
	coming := map[Key]bool{}
	for _, earlier := range c.answered {
		if earlier.from == q.from && earlier.slot == q.slot && earlier.urgency <= q.urgency {
			for _, key := range earlier.keys {
				coming[key] = true
			}
		}
	}
	q.keys = slices.DeleteFunc(slices.Clone(q.keys), func(key Key) bool { return coming[key] })
}

// answer sends a peer the pieces that it has asked for, whatever it was believed to have.
func (c *Courier) answer(now time.Duration, q *request) {
	var pieces payload.Payload
	var keys []Key
	for _, key := range q.keys {
		if r := c.find(q.slot, key); r.here() {
			pieces, keys = append(pieces, r.Piece), append(keys, key)
		}
	}
	if q.at, q.keys, q.bytes = now, keys, pieces.Size(); len(pieces) > 0 {
		c.answered = append(c.answered, q)
	}
	c.Counts.ResentBytes += uint64(q.bytes)
	for ; len(pieces) > 0; q.chunks++ {
		chunk := &Chunk{Route: placement.At(q.from), Reaches: []roster.RelayID{c.self}, Pieces: firstChunk(pieces)}
		bytes := chunk.Pieces.Size()
		c.outside.Transmit(q.from, &Message{Slot: q.slot, Urgency: q.urgency, Chunk: chunk}, func(now time.Duration) { c.chunkOver(now, q, bytes) })
		pieces = pieces[len(chunk.Pieces):]
	}
}

func (c *Courier) chunkOver(now time.Duration, q *request, bytes int) {
	defer c.trim()
	if q.bytes, q.chunks = q.bytes-bytes, q.chunks-1; q.chunks == 0 {
		c.answered = slices.DeleteFunc(c.answered, func(other *request) bool { return other == q })
	}
	c.answerWaiting(now)
}
