package beacon

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

const (
	fitnessEvery = 500 * time.Millisecond
	// envelopePace is how long a request may take from Gloas on. Four in turn, and a claim, must fit between the votes and the envelope.
	envelopePace = 600 * time.Millisecond
)

var (
	errFrozen  = errors.New("it has stopped answering requests")
	errSlow    = errors.New("it answers too slowly for a late block's envelope to follow in time")
	errNoPeers = errors.New("it has no peers")
)

// countPeers leaves a node that does not say, as behind some proxies, to be taken as connected. So is a test chain's only node.
func (n *node) countPeers(ctx context.Context) {
	var peers struct{ Connected string }
	if err := n.get(ctx, "/eth/v1/node/peer_count", &peers); ctx.Err() == nil {
		n.peerless.Store(err == nil && peers.Connected == "0" && !n.unsafe)
	}
}

// checkAble says why a node could not publish just now.
func (f *follower) checkAble(ctx context.Context) error {
	n, asked := f.feed.node, time.Now()
	if err := n.checkSynced(ctx); err != nil {
		return err
	} else if time.Since(asked) > envelopePace && f.network.InGloas(f.network.SlotAt(asked)+1) {
		return errSlow
	}
	if n.countPeers(ctx); n.peerless.Load() {
		return errNoPeers
	}
	return nil
}

// keepCheckingFitness finds a node that could publish no block, though its stream is open. It
// takes two requests that fail, since the pause that cost one may have been this relay's.
func (f *follower) keepCheckingFitness(ctx context.Context) {
	// A node that has called itself unfit shows otherwise only by a block of slot provenFrom or later.
	var provenFrom auction.Slot
	for failures := 0; wait.For(ctx, fitnessEvery); {
		asking, cancel := context.WithTimeout(ctx, lookTimeout)
		err := f.checkAble(asking)
		if hasStatus(err, http.StatusTooManyRequests) && (failures > 0 || provenFrom > 0) && f.hasExecutedHead(asking, provenFrom) {
			err = nil
		}
		cancel()
		switch {
		case ctx.Err() != nil:
		case hasStatus(err, http.StatusTooManyRequests): // a proxy's limit on this request says nothing of the node
		case err == nil:
			failures, provenFrom = 0, 0
			f.noteAilment(nil)
		case errors.Is(err, errSyncing) || errors.Is(err, errELOffline):
			failures, provenFrom = 0, f.network.SlotAt(time.Now())+1
			f.noteAilment(err)
		case errors.Is(err, errNoPeers):
			f.noteAilment(err)
		default:
			if failures++; failures >= 2 && errors.Is(err, errSlow) {
				f.noteAilment(err)
			} else if failures >= 2 {
				f.noteAilment(errFrozen)
			}
		}
	}
}

// hasExecutedHead is another way for a node to show that it has recovered.
func (f *follower) hasExecutedHead(ctx context.Context, from auction.Slot) bool {
	head, err := f.feed.node.header(ctx, "head")
	return err == nil && head.root != auction.Hash{} && !head.optimistic && head.slot >= from
}

func (f *follower) noteAilment(ailment error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if ailment != nil && !f.feed.Ailing && f.feed.Connected {
		f.logger.Error("a beacon node cannot publish", "node", f.feed.node.name, "error", ailment)
	}
	if f.feed.ailment = ailment; f.feed.Ailing != (ailment != nil) {
		f.feed.Ailing = ailment != nil
		f.changed.Raise()
	}
}
