package gateway

import (
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/builder"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	wire "github.com/tollgate-relay/tollgate/internal/ingest/stream"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

const (
	// checkEvery is how often a relay is pinged while a bid waits on it.
	checkEvery = 50 * time.Millisecond
	// silenceLimit, on top of the round trip, leaves time for a ping to follow 5 MB over a 500 Mbit/s link.
	silenceLimit = 100 * time.Millisecond
	// restTime is how long a relay that could not save a bid comes after the others.
	restTime = 3 * time.Second
	// maxBlobsAhead is what a relay takes from a builder for one slot.
	maxBlobsAhead = 64
)

var (
	errSilent   = errors.New("it does not answer pings")
	errOldRelay = errors.New("this relay is too old for a gateway: it does not name its forks")
)

// stream is an open connection to a relay, and what is known of the relay's health.
type stream struct {
	*builder.Client
	link *link
	// network knows only the forks.
	network *eth.Network

	mu        sync.Mutex
	roundTrip time.Duration // the shortest
	pinged    time.Time
	pinging   bool
	refusal   error // the last time that it was unavailable
	refusedAt time.Time
	blobs     map[auction.Slot]map[auction.Hash]bool // that were offered
}

func newStream(ctx context.Context, client *builder.Client, l *link) (*stream, error) {
	forks := client.Terms().Forks
	if len(forks) == 0 {
		return nil, errOldRelay
	}
	network := &eth.Network{SlotsPerEpoch: 1, Schedule: eth.Schedule{Forks: map[eth.Fork]eth.Activation{}, UnsupportedEpoch: uint64(forks[wire.UnsupportedFork])}}
	for fork := range eth.Forks() {
		if slot, scheduled := forks[fork.String()]; scheduled {
			network.Forks[fork] = eth.Activation{Epoch: uint64(slot)}
		}
	}
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	pinged := time.Now()
	err := client.Ping(ctx)
	return &stream{Client: client, link: l, network: network, roundTrip: time.Since(pinged), blobs: map[auction.Slot]map[auction.Hash]bool{}}, err
}

// check pings the relay, unless that was just done, and reports whether it has fallen silent.
// A machine that dies or is cut off sends no reset, and a stream takes 20 s to notice.
func (s *stream) check() (silent bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.pinging && time.Since(s.pinged) >= checkEvery {
		s.pinging, s.pinged = true, time.Now()
		go s.ping()
	}
	return s.isSilent()
}

func (s *stream) ping() {
	err := s.Ping(context.Background()) // ends with the stream
	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil {
		s.pinging, s.roundTrip = false, min(s.roundTrip, time.Since(s.pinged))
	}
}

func (s *stream) isSilent() bool { return s.pinging && time.Since(s.pinged) > s.roundTrip+silenceLimit }

func (s *stream) shortestRoundTrip() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.roundTrip
}

// rest puts the relay after the others for a while.
func (s *stream) rest(refusal error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.refusal, s.refusedAt = refusal, time.Now()
}

// trouble says why other relays should come first, or returns nil.
func (s *stream) trouble() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.isSilent():
		return errSilent
	case time.Since(s.refusedAt) < restTime:
		return s.refusal
	}
	return nil
}

// sendAhead offers the blobs that are new to the relay. One that is not taken goes with its bid.
func (s *stream) sendAhead(slot auction.Slot, blobs []payload.Piece) {
	for _, blob := range blobs {
		if s.isNew(slot, blob.Name) && s.SendBlob(slot, blob, func(builder.Answer, error) {}) == nil {
			s.link.counters.blobs.Inc()
		}
	}
}

func (s *stream) isNew(slot auction.Slot, blob auction.Hash) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	offered := s.blobs[slot]
	if offered == nil {
		// Two slots' auctions can overlap.
		maps.DeleteFunc(s.blobs, func(other auction.Slot, _ map[auction.Hash]bool) bool { return max(slot, other)-min(slot, other) > 1 })
		offered = map[auction.Hash]bool{}
		s.blobs[slot] = offered
	}
	if offered[blob] || len(offered) == maxBlobsAhead {
		return false
	}
	offered[blob] = true
	return true
}
