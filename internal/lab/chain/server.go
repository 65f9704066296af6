package chain

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

// keptSlots is how far back a server remembers blocks and auctions.
const keptSlots = 64

// ServerOptions says whose beacon node a Server is.
type ServerOptions struct {
	Region string
	// Recorder, if set, gets the events emitted and the blocks published.
	Recorder *history.Recorder
	// OnPublish, if set, also gets each block that is published.
	OnPublish func(history.Publication)
	// Place is the region's among all, which decides its client.
	Place int
	// Caplin imitates Erigon's beacon node. It reads only the first topics parameter, sends
	// payload attributes only with a new head and in the Engine API's form, and answers 200
	// to an invalid block.
	Caplin bool
}

// Server is one region's beacon node.
type Server struct {
	plan    *Plan
	options ServerOptions
	// deniesDuties is set by DenyDuties, deniesBlocks by DenyBlocks, and peerless by LosePeers.
	deniesDuties, deniesBlocks, peerless atomic.Bool
	rules                                atomic.Pointer[eth.Rules]
	keptForks                            atomic.Pointer[eth.Schedule]

	mu sync.Mutex
	// current is the latest step emitted.
	current step
	// blocks has every recent block that the node knows, by root.
	blocks map[auction.Hash]*block
	// proposed has the root of the block published by each proposer.
	proposed map[proposal]auction.Hash
	// imported has the published Gloas blocks, and told the preferences that have been sent.
	imported          map[auction.Hash]*importedBlock
	told, equivocated map[proposal]bool
	auctions          []*openAuction
	subscribers       map[*subscriber]struct{}
	stalls            int
	resumed           chan struct{} // closed when stalls returns to zero
}

type openAuction struct {
	*Parent
	abandoned bool
	// excluded is set while the slot is built on the same block, with its payload for without or the reverse.
	excluded bool
}

// NewServer returns a node at genesis. It moves on while Serve runs.
func NewServer(plan *Plan, options ServerOptions) *Server {
	genesis := plan.Slot(0).lastStep()
	s := &Server{
		imported:    map[auction.Hash]*importedBlock{},
		told:        map[proposal]bool{},
		equivocated: map[proposal]bool{},
		plan:        plan,
		options:     options,
		current:     genesis,
		blocks:      map[auction.Hash]*block{genesis.head.root: genesis.head},
		proposed:    map[proposal]auction.Hash{},
		subscribers: map[*subscriber]struct{}{},
	}
	plan.mu.Lock()
	defer plan.mu.Unlock()
	plan.servers = append(plan.servers, s)
	return s
}

// Serve plays the plan and answers the Beacon API on a listener, until ctx ends.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	// Both take seconds, which the first request that needs them cannot spare.
	go s.plan.validators()
	go LoadProofLibrary()

	ctx, cancel := context.WithCancel(ctx)
	var playing sync.WaitGroup
	defer playing.Wait()
	defer cancel()
	playing.Go(func() { s.Play(ctx) })
	return Serve(ctx, listener, s.Handler())
}

// Serve answers on a listener until ctx ends.
func Serve(ctx context.Context, listener net.Listener, handler http.Handler) error {
	server := &http.Server{Handler: handler, ReadHeaderTimeout: 5 * time.Second}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// Stall holds the feed's events back until every stall has been resumed.
func (s *Server) Stall() (resume func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.stalls++; s.stalls == 1 {
		s.resumed = make(chan struct{})
	}
	return sync.OnceFunc(func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.stalls--; s.stalls == 0 {
			close(s.resumed)
		}
	})
}

// Play is the half of Serve that moves the chain on.
func (s *Server) Play(ctx context.Context) {
	for feed := newFeed(s.plan, s.options.Region); ; {
		st := feed.next()
		if !wait.Until(ctx, st.at) {
			return
		}
		s.execute(st.head)
		for stalled := s.advance(st); stalled != nil; stalled = s.advance(st) {
			select {
			case <-ctx.Done():
				return
			case <-stalled:
			}
		}
	}
}

// advance emits a step, or returns what to wait for if the feed is stalled.
func (s *Server) advance(st step) (stalled <-chan struct{}) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.stalls > 0 {
		return s.resumed
	}
	for b := st.head; b != nil && s.blocks[b.root] == nil; b = b.parent {
		s.blocks[b.root] = b
	}
	s.recordStep(st)
	s.broadcast(append(s.preferencesAt(st), s.eventsBetween(s.current, st)...))
	s.current = st

	isOld := func(slot auction.Slot) bool { return slot+keptSlots < st.slot() }
	maps.DeleteFunc(s.blocks, func(_ auction.Hash, b *block) bool { return isOld(b.slot) })
	maps.DeleteFunc(s.proposed, func(p proposal, _ auction.Hash) bool { return isOld(p.slot) })
	maps.DeleteFunc(s.equivocated, func(p proposal, _ bool) bool { return isOld(p.slot) })
	maps.DeleteFunc(s.told, func(p proposal, _ bool) bool { return isOld(p.slot) })
	maps.DeleteFunc(s.imported, func(root auction.Hash, _ *importedBlock) bool { return s.blocks[root] == nil })
	s.auctions = slices.DeleteFunc(s.auctions, func(a *openAuction) bool { return isOld(a.Attributes.Slot) })
	return nil
}

// recordStep notes the auction that a step opens, and those it abandons or revives.
func (s *Server) recordStep(st step) {
	now := history.Now()
	record := func(kind history.ChainEventKind, key auction.Key) {
		s.options.Recorder.Record(history.ChainEvent{
			At: now, Region: s.options.Region, Kind: kind,
			Key: history.Key{Slot: uint64(key.Slot), Parent: history.Hash(key.Parent)},
		})
	}
	for _, a := range s.auctions {
		a.excluded = st.opens.excludes(a.Parent) || a.excluded && st.opens.Key() != a.Key()
		switch onChain := st.head.descendsFrom(a.block) && !a.excluded; {
		case a.abandoned && onChain:
			a.abandoned = false
			record(history.Revived, a.Key())
		case !a.abandoned && !onChain:
			a.abandoned = true
			record(history.Abandoned, a.Key())
		}
	}
	if !slices.ContainsFunc(s.auctions, func(a *openAuction) bool { return a.Key() == st.opens.Key() }) {
		s.auctions = append(s.auctions, &openAuction{Parent: st.opens})
	}
	record(history.Opened, st.opens.Key())
}

// MissUpgrades has the node go on giving the fork dates that it gives now.
func (s *Server) MissUpgrades() { s.keptForks.Store(s.forks()) }

// SetRules changes what the node's spec says of rules outside the fork schedule. It enforces none of them.
func (s *Server) SetRules(rules eth.Rules) { s.rules.Store(&rules) }

func (s *Server) forks() *eth.Schedule { return cmp.Or(s.keptForks.Load(), s.plan.foretoldForks()) }
