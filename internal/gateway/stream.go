package gateway

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/builder"
	"github.com/tollgate-relay/tollgate/internal/base/guard"
	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	wire "github.com/tollgate-relay/tollgate/internal/ingest/stream"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

const (
	// checkEvery is how often a relay is pinged and judged while a bid waits on it.
	checkEvery = 10 * time.Millisecond
	// silenceLimit, on top of the round trip, is how late a ping may be. A ping waits behind an upload, so receipts count as answers.
	silenceLimit = 100 * time.Millisecond
	// During a large upload a relay has the time of a few chunks more. Until that is known, it is the time at 5 Mbit/s.
	lateChunks, slowestChunk = 4, 100 * time.Millisecond
	// restTime is how long a relay that could not save a bid comes after the others.
	restTime = 3 * time.Second
	// maxBlobsAhead is what a relay takes from a builder for one slot.
	maxBlobsAhead = 64
)

var (
	errSilent   = errors.New("it does not answer pings")
	errStalled  = errors.New("it is late with its answers to bids")
	errOldRelay = errors.New("this relay is too old for a gateway: it does not name its forks")
)

// stream is an open connection to a relay, and what is known of the relay's health.
type stream struct {
	*builder.Client
	link *link
	// network knows only the forks.
	network *eth.Network
	opened  time.Time

	mu        sync.Mutex
	pinged    time.Time
	ponged    time.Time
	pinging   bool
	asking    bool // for its status
	silence   silence
	tempo     tempo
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
	return &stream{Client: client, link: l, network: network, opened: pinged, blobs: map[auction.Slot]map[auction.Hash]bool{}}, err
}

// check pings the relay, unless that was just done, and reports whether it has fallen silent.
// A machine that dies or is cut off sends no reset, and a stream takes 20 s to notice.
func (s *stream) check() (silent bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.pinging && time.Since(s.pinged) >= checkEvery {
		s.pinging, s.pinged = true, time.Now()
		s.silence = silence{lookedAt: s.pinged}
		go s.ping()
	}
	if !s.asking && s.tempo.needsStatus(s.clock()) {
		s.asking = true
		go s.askStatus()
	}
	return s.isSilent()
}

// awaitPing returns once a new ping is answered, or overdue.
func (s *stream) awaitPing() {
	for start := time.Now(); !s.check() && s.Err() == nil && time.Since(start) < inServiceFor; time.Sleep(checkEvery) {
		s.mu.Lock()
		answered := !s.ponged.Before(start)
		s.mu.Unlock()
		if answered {
			return
		}
	}
}

func (s *stream) askStatus() {
	err := s.link.status()
	if err != nil {
		select {
		case <-time.After(leastPatience):
		case <-s.Done():
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.asking = false; err == nil {
		s.tempo.servedAt = s.clock()
	}
}

func (s *stream) ping() {
	unanswered, answered := context.WithCancel(context.Background())
	defer answered()
	defer time.AfterFunc(checkEvery, func() {
		for ok := true; ok; ok = wait.For(unanswered, checkEvery) {
			_ = s.trouble() // which measures the silence, even if no bid waits
		}
	}).Stop()
	err := s.Ping(unanswered) // ends with the stream
	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil {
		s.pinging, s.ponged = false, time.Now()
	}
}

func (s *stream) isSilent() bool {
	progress, limit := s.Progress(), s.RoundTrip()+silenceLimit
	if progress.Unread > 1 {
		limit += lateChunks * min(cmp.Or(progress.ChunkTime, slowestChunk), slowestChunk)
	}
	return s.pinging && s.silence.look(time.Now(), min(time.Since(s.pinged), time.Since(progress.LastReceipt))) > limit
}

// clock stands still during uploads, so that the relay is not blamed for a slow link.
func (s *stream) clock() time.Duration { return time.Since(s.opened) - s.Progress().Uploading }

// offer sends a bid. Its answer counts toward the relay's health even if another relay has answered first.
func (s *stream) offer(bid builder.Bid, answered func(builder.Answer, error)) {
	s.mu.Lock()
	sent := s.clock()
	if s.tempo.offered(sent); bid.Sequence != 0 {
		s.tempo.replaceable++
	}
	s.mu.Unlock()
	hear := func(answer builder.Answer, err error) {
		_, unreadable := errors.AsType[*auction.Refusal](err)
		s.learn(refusalOf(answer, err), sent, bid.Sequence != 0, unreadable || errors.Is(err, guard.ErrPanicked))
		answered(answer, err)
	}
	if err := s.Send(bid, hear); err != nil {
		hear(builder.Answer{}, err)
	}
}

// learn does not blame the relay for a bid whose body the gateway could not read.
func (s *stream) learn(answer *auction.Refusal, sent time.Duration, replaceable, unread bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if replaceable {
		s.tempo.replaceable--
	}
	now := s.clock()
	s.tempo.answered(now, answer.Code == builder.Saved || answer.Code.Replaces())
	if answer.Code == builder.Saved || answer.Code == builder.Stored {
		s.tempo.saved(now - sent)
	} else if isPassing(answer) && !unread {
		s.refusal, s.refusedAt = answer, time.Now()
	}
}

// trouble says why other relays should come first, or returns nil.
func (s *stream) trouble() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.isSilent():
		return errSilent
	case s.tempo.hasStalled(s.clock()):
		return errStalled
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
