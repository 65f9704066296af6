package load

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/chain"
	"github.com/tollgate-relay/tollgate/internal/lab/engine"
	"github.com/tollgate-relay/tollgate/internal/lab/load/traffic"
)

// Executed returns a chain that goes on from each winner, on which builders bid real blocks.
func Executed(plan *chain.Plan, e *engine.Engine) Chain { return executed{scripted{plan}, e} }

type executed struct {
	scripted
	engine *engine.Engine
}

func (executed) foreseen() bool { return false }

func (x executed) proposerOn(slot auction.Slot, at time.Time) *eth.Attributes {
	if x.scripted.proposerOn(slot, at) == nil {
		return nil
	}
	return x.Await(x.Slot(slot).Final())
}

// build makes all of a slot's blocks as soon as their parent is executed, so that the bidding has the cores to itself.
func (x executed) build(ctx context.Context, r *run, b *batch) error {
	parent := x.Slot(b.slot).Final()
	if !wait.Until(ctx, parent.Announced) {
		return ctx.Err()
	}
	pool, err := x.engine.NewPool(x.Await(parent))
	if err != nil {
		return err
	}
	byBuilder := map[int][]*offer{}
	for _, o := range b.offers {
		byBuilder[o.Builder] = append(byBuilder[o.Builder], o)
	}
	builders, ctx := errgroup.WithContext(ctx)
	for number, offers := range byBuilder {
		builders.Go(func() error {
			builder, err := pool.NewBuilder(number)
			for i := 0; err == nil && i < len(offers); i++ {
				flaw := engine.Sound
				if offers[i].Conduct == traffic.Invalid {
					flaw += 1 + engine.Flaw(int(b.slot)+i)%engine.Flaws
				}
				err = r.buildOne(ctx, builder, b.slot, offers[i], flaw)
			}
			return err
		})
	}
	return builders.Wait()
}

func (r *run) buildOne(ctx context.Context, builder *engine.Builder, slot auction.Slot, o *offer, flaw engine.Flaw) error {
	intent := r.intent(slot, o, nil)
	if intent == nil || ctx.Err() != nil {
		return ctx.Err()
	}
	built, err := builder.Bid(ctx, *intent, o.draft.Blobs(), flaw)
	o.signed = o.draft.Replace(built, intent.Attributes.ParentRoot)
	return err
}
