package relay

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/beacon"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/delivery"
	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/records/dataapi"
)

// URLs implements serve.Backend.
func (r *Relay) URLs(slot auction.Slot) []string {
	policy, _ := r.policies.In(slot)
	return policy.URLs()
}

func (r *Relay) closeAt(slot auction.Slot) *time.Duration {
	policy, _ := r.policies.In(slot)
	return policy.Closing()
}

func (r *Relay) slotOnSale() auction.Slot { return r.network.SlotAt(r.wallClock()) + 1 }

// gloasWelcome is what the home page tells a proposer that has come to a host.
func (r *Relay) gloasWelcome(host string) dataapi.Gloas {
	policy, _ := r.policies.In(r.slotOnSale())
	return dataapi.Gloas{HasKey: r.hasBuilderKey(), Listed: policy.Lists(host), URLs: policy.URLs()}
}

func (r *Relay) look(question delivery.Look) {
	r.beacon.Look(question.Slot, question.Known, question.Support, func(held beacon.Held) {
		sighting := delivery.Sighting{Slot: question.Slot, Root: held.Root, Supported: held.Supported, Enveloped: held.Enveloped, Everywhere: held.Everywhere}
		if proposer, known := r.ProposerOf(question.Slot, held.Proposer); known {
			sighting.Proposer = &proposer
		}
		if held.Block != nil && r.noteSeller(held.Block) {
			unthrottled := func(_ context.Context, check func() error) error { return check() }
			signed, err := r.authenticate(context.Background(), held.Block, unthrottled)
			if err = cmp.Or(err, held.Block.CheckRules(r.network, r.network.Rules())); err != nil {
				if r.followed(held.Block.Slot, held.Block.BlockHash, err); sighting.Proposer != nil {
					r.Signed(held.Block, *sighting.Proposer)
				}
				return
			}
			sighting.Block, sighting.Doubted = &signed, r.rules.Check(context.Background(), held.Block) != nil
		}
		r.driver.step(node.Sighted{Sighting: sighting})
	})
}

// noteSeller reports whether a block on the chain has this network's bid, and otherwise notes that the slot went elsewhere.
func (r *Relay) noteSeller(block *eth.SignedBlock) bool {
	err := r.onChain.CheckOwnBid(block)
	if errors.Is(err, eth.ErrForeignBid) {
		r.slots.SoldElsewhere(block.Slot, err)
	}
	return err == nil
}

func (r *Relay) followed(slot auction.Slot, blockHash auction.Hash, err error) {
	r.slots.BlockAnswered(context.Background(), slot, blockHash, true, err)
	if err != nil {
		r.log.Warn("no envelope for a block seen on the chain", "slot", slot, "block", blockHash.String(), "reason", err)
	}
}

func (r *Relay) publishAlone(job delivery.Publish) {
	ctx, cancel := context.WithTimeout(context.Background(), publishLimit)
	defer cancel()
	verdict, detail := r.beacon.PublishBlock(ctx, job.Slot, job.Root, job.Block)
	job.Accused = r.beacon.Accuses(job.Root)
	r.driver.step(node.Published{Publish: job, Verdict: verdict, Detail: detail})
	if verdict != auction.Held {
		r.log.Warn("no beacon node took a block", "slot", job.Slot, "root", job.Root.String(), "reason", detail)
	} else if block, err := eth.ParseBeaconBlock(r.network, job.Block, true); err == nil {
		r.beacon.NotePublic(block)
	}
}
