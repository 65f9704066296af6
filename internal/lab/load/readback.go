package load

import (
	"context"
	"crypto/sha256"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tollgate-relay/tollgate/builder"
	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
	"github.com/tollgate-relay/tollgate/internal/lab/load/traffic"
)

const (
	parallelReads = 32
	readTimeout   = 4 * time.Second
	readAttempts  = 6
	// strangerEvery is how often a bid is also asked for with another builder's key.
	strangerEvery = 20
)

// digestOf identifies a submission by the hash of its SSZ bytes.
func digestOf(parts ...[]byte) (digest history.Hash) {
	hash := sha256.New()
	for _, part := range parts {
		hash.Write(part)
	}
	hash.Sum(digest[:0])
	return digest
}

// savedBids is a uniform sample, of bounded size, of the acknowledged bids.
type savedBids struct {
	config *Config

	mu     sync.Mutex
	rng    *rand.Rand
	seen   int
	sample []savedBid
}

type savedBid struct {
	slot           auction.Slot
	blockHash      auction.Hash
	key            auction.PublicKey
	builder, entry int
}

func newSavedBids(config *Config) *savedBids {
	return &savedBids{config: config, rng: traffic.Rand(config.Seed, "read back", 0)}
}

func (s *savedBids) add(a *attempt) {
	trace := &a.offer.signed.Trace
	bid := savedBid{slot: trace.Slot, blockHash: trace.BlockHash, key: trace.Builder, builder: a.offer.Builder, entry: a.relay}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.seen++
	if len(s.sample) < s.config.Traffic.Probes.ReadBack {
		s.sample = append(s.sample, bid)
	} else if i := s.rng.IntN(s.seen); i < len(s.sample) {
		s.sample[i] = bid
	}
}

// readBack fetches each sampled bid that the relays must still have. The checker compares the digests.
func (s *savedBids) readBack(ctx context.Context, network *eth.Network) {
	var readers errgroup.Group
	readers.SetLimit(parallelReads)
	for i, bid := range s.sample {
		relays := movedLast(mixedOrder(s.rng, s.config.Relays), bid.entry)
		readers.Go(func() error {
			if s.config.expired(network.SlotStart(bid.slot)) {
				return nil
			}
			if i%strangerEvery == 0 {
				s.read(ctx, bid, bid.builder+1, s.config.Relays[bid.entry])
			}
			s.insist(ctx, bid, relays)
			return nil
		})
	}
	_ = readers.Wait() // failures are in the history
}

// insist asks relays in attempt. On the first pass, one that gives no answer costs no attempt.
func (s *savedBids) insist(ctx context.Context, bid savedBid, relays []int) {
	for attempt, failures := 0, 0; failures < readAttempts; attempt++ {
		outcome := s.read(ctx, bid, bid.builder, s.config.Relays[relays[attempt%len(relays)]])
		if outcome == history.OK || !wait.For(ctx, retryPause) {
			return
		}
		if outcome != history.NoAnswer || attempt >= len(relays) {
			failures++
		}
	}
}

func (s *savedBids) read(ctx context.Context, bid savedBid, reader int, relay Relay) history.Outcome {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	key := ethtest.Builder(reader)
	record := history.ReadBack{
		Call: history.Call{Relay: relay.Name, Sent: history.Now()},
		Slot: uint64(bid.slot), BlockHash: history.Hash(bid.blockHash), Builder: history.PublicKey(bid.key),
		Stranger: reader != bid.builder,
	}
	body, err := builder.Dialer{DialContext: dial}.SavedBid(ctx, relay.URL, key, bid.slot, bid.blockHash)
	if finish(&record.Call, err); err == nil {
		record.Digest = digestOf(body)
	}
	s.config.Recorder.Record(&record)
	return record.Outcome
}
