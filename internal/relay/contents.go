package relay

import (
	"bytes"
	"slices"
	"sync"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// maxPrepared has room for a block and its rival.
const maxPrepared = 2

// contents is what beacon nodes are given to publish a block with its payload, or else the verdict on the attempt.
type contents struct {
	block   *eth.SignedBlock
	ssz     []byte
	verdict auction.Verdict
	err     error
}

// contentsOf is first called while the slot is being claimed, as a large envelope takes long to hash. It sends nothing.
func (r *Relay) contentsOf(block []byte, bid *auction.Bid) contents {
	return r.prepared.once(block, bid.Ref(), func() contents {
		r.makeWayForBlock()
		_, p, err := r.payloads.Payload(bid.Ref())
		if err != nil {
			return contents{verdict: auction.NoPayload, err: err}
		}
		c := contents{verdict: auction.Unreachable}
		if !r.network.InGloas(bid.Key.Slot) {
			if c.block, c.err = eth.ParseBlindedBlock(r.network, block, true); c.err == nil {
				c.ssz, c.err = eth.BlockContents(c.block.Fork, c.block, p)
			}
			return c
		}
		if c.block, c.err = eth.ParseBeaconBlock(r.network, block, true); c.err == nil {
			c.err = r.onChain.CheckOwnBid(c.block) // a peer may have asked
		}
		if c.err == nil {
			c.ssz, c.err = r.onChain.Keys(c.block.Slot).SignEnvelope(r.network, c.block, p)
		}
		return c
	})
}

// makeWayForBlock puts off background work. It follows a block's payload, and not its requests, which anyone can repeat.
func (r *Relay) makeWayForBlock() {
	pause := min(auction.DeliveryTime, r.network.SlotDuration/12)
	r.registry.Yield(pause)
	r.repairer.MakeWay(pause)
}

// prepared has the contents of the latest blocks, newest first. The zero value is empty.
type prepared struct {
	mu     sync.Mutex
	latest []*preparation
}

type preparation struct {
	block []byte
	bid   auction.Ref
	await func() contents
}

// once shares one call of prepare, unless that fails.
func (p *prepared) once(block []byte, bid auction.Ref, prepare func() contents) contents {
	p.mu.Lock()
	at := slices.IndexFunc(p.latest, func(known *preparation) bool { return known.bid == bid && bytes.Equal(known.block, block) })
	if at < 0 {
		p.latest, at = append([]*preparation{{block, bid, sync.OnceValue(prepare)}}, p.latest[:min(len(p.latest), maxPrepared-1)]...), 0
	}
	found := p.latest[at]
	p.mu.Unlock()
	c := found.await()
	if c.err != nil {
		p.clear()
	}
	return c
}

func (p *prepared) clear() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.latest = nil
}
