package abridge

import (
	"bytes"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

const ownBytes, sharedBytes = 1000, 250_000

type packet struct {
	from, to roster.RelayID
	data     []byte
}

// world is three relays, and what is on its way between them.
type world struct {
	t      *testing.T
	links  [3]*Link
	got    [3][]message.Message
	flying []packet
}

func newWorld(t *testing.T) *world {
	w := &world{t: t}
	for id := range roster.RelayID(len(w.links)) {
		w.links[id] = &Link{
			Transmit: func(to roster.RelayID, data []byte, _ bool) { w.flying = append(w.flying, packet{id, to, data}) },
			Deliver:  func(_ roster.RelayID, m message.Message) { w.got[id] = append(w.got[id], m) },
			Shared:   func(bid *auction.Bid) []byte { return bid.Header[ownBytes:] },
		}
	}
	return w
}

// send returns the bytes that it took. Small packets overtake large ones, and those are lost if lossy is set.
func (w *world) send(from, to roster.RelayID, m message.Message, lossy bool) (sent int) {
	w.links[from].Send([]roster.RelayID{to}, m, false)
	for len(w.flying) > 0 {
		p := w.flying[len(w.flying)-1]
		w.flying = w.flying[:len(w.flying)-1]
		if sent += len(p.data); !lossy || len(p.data) < sharedBytes {
			decoded, err := message.Decode(p.data)
			require.NoError(w.t, err)
			w.links[p.to].Receive(p.from, decoded)
		}
	}
	return sent
}

func bidWith(own, shared byte) auction.Bid {
	return auction.Bid{Header: append(bytes.Repeat([]byte{own}, ownBytes), bytes.Repeat([]byte{shared}, sharedBytes)...)}
}

func TestWhatHeadersShareReachesEachRelayOnce(t *testing.T) {
	w := newWorld(t)
	valid := &message.Valid{Bid: bidWith(1, 9)}
	assert.InDelta(t, sharedBytes, w.send(0, 1, valid, false), 2*ownBytes)
	plain := auction.Bid{Header: make([]byte, ownBytes+12)}
	all := []message.Message{
		&message.Under{Inner: &message.Stored{Bid: bidWith(2, 9)}},
		&message.Via{From: 1, To: 2, Inner: &message.State{Steps: []message.Stored{{Bid: plain}, {Bid: bidWith(3, 9)}, {Bid: plain}, {Bid: bidWith(4, 9)}, {Bid: plain}}}},
		&message.Located{OnDisk: []auction.Bid{bidWith(5, 9)}, HeardOf: []auction.Bid{bidWith(6, 9)}, Staged: []auction.Bid{bidWith(7, 9)}},
		&message.Loan{Open: true},
	}
	back, onward := 0, 0
	for _, m := range all {
		back, onward = back+w.send(1, 0, m, false), onward+w.send(1, 2, m, false)
	}
	assert.Less(t, back, 15*ownBytes)
	assert.InDelta(t, sharedBytes, onward, 15*ownBytes)
	assert.Equal(t, [3][]message.Message{all, {valid}, all}, w.got)
}

func TestALostPartIsAskedForAgainButNotAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, m := newWorld(t), &message.Stored{Bid: bidWith(1, 9)}
		w.send(0, 1, m, true)
		assert.Less(t, w.send(0, 1, m, false), sharedBytes)
		assert.Empty(t, w.got[1])
		time.Sleep(firstPatience)
		w.send(0, 1, m, false)
		assert.Equal(t, []message.Message{m, m, m}, w.got[1])
	})
}

func TestMemoryIsBounded(t *testing.T) {
	w := newWorld(t)
	for shared := range byte(200) {
		w.send(0, 1, &message.Stored{Bid: bidWith(0, shared)}, true)
	}
	assert.LessOrEqual(t, w.links[0].parts.young.bytes+w.links[0].parts.old.bytes, 2*generationBytes)
	for range 2 * maxWaiting {
		w.links[2].Receive(0, &message.Abridged{Gaps: []message.Gap{{Name: auction.Hash{1}}}})
	}
	assert.LessOrEqual(t, len(w.links[2].waiting), maxWaiting)
}

func TestAMessageThatWouldGrowTooLargeIsDropped(t *testing.T) {
	w := newWorld(t)
	fits := &message.Located{OnDisk: slices.Repeat([]auction.Bid{bidWith(1, 9)}, 2)}
	w.send(0, 1, fits, false)
	w.send(0, 1, &message.Located{OnDisk: slices.Repeat(fits.OnDisk, maxRestored/sharedBytes)}, false)
	assert.Equal(t, 1, len(w.got[1])) //nolint:testifylint // Len would print the messages
}
