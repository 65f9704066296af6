package relay

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/ops/onchain"
)

// keyFolder is the state of the folder builder_keys.
type keyFolder struct {
	reloading sync.Mutex
	// problem says why a file in it was not loaded.
	problem atomic.Pointer[string]
}

// holdBuilderKeys gives each post-quantum key one signer for the whole run.
func (r *Relay) holdBuilderKeys(keys config.BuilderKeys) {
	before := r.onChain.Held()
	for builder, key := range keys.PQ {
		if old, held := before.PQ[builder]; held && old.Public == key.Public {
			continue
		}
		scope := fmt.Append(nil, key.Public, r.network.GenesisTime.UnixMilli())
		r.beacon.KnowAs(auction.PublicKey(builder), key.Public)
		r.onChain.SignWith(builder, onchain.NewPQSigner(key.Grown, r.leases, r.dataDir.KeptLeaves(scope)))
		r.log.Info("holding a builder's post-quantum key", "builder", auction.PublicKey(builder).String(), "key", key.Public.String())
	}
	for builder := range keys.BLS {
		if before.BLS[builder] == nil {
			r.log.Info("holding a builder's key", "builder", auction.PublicKey(builder).String())
		}
	}
	r.onChain.Hold(keys)
}

func (r *Relay) reloadBuilderKeys() {
	r.keyFolder.reloading.Lock()
	defer r.keyFolder.reloading.Unlock()
	keys, err := config.LoadBuilderKeys(r.setup.Relay.BuilderKeys)
	r.holdBuilderKeys(keys)
	if r.keyFolder.problem.Store(nil); err != nil {
		r.keyFolder.problem.Store(new(err.Error()))
		r.log.Error("a builder's key was not loaded", "error", err)
	}
}

func (r *Relay) watchBuilderKeys(ctx context.Context) {
	r.reloadBuilderKeys() // in case the folder changed during the start
	watchFiles(ctx, r.reloadBuilderKeys, r.setup.Relay.BuilderKeys)
}

// checkMove serves `tollgate roster approve`. Only the running relay knows which files it can read.
func (r *Relay) checkMove(ctx context.Context, policy string) (struct{}, error) {
	next, err := config.ParsePolicy(policy)
	if err != nil {
		return struct{}{}, err
	}
	r.reloadBuilderKeys()
	if err = r.onChain.CheckMove(ctx, r.beacon, next); err != nil {
		if problem := r.keyFolder.problem.Load(); problem != nil {
			err = fmt.Errorf("%w\n%s", err, *problem)
		}
		err = r.signRefused(ctx, "roster approve", "a move to another builder", err)
	}
	return struct{}{}, err
}

// hasBuilderKey covers the slot whose envelope is next and the one on sale, which have different builders at a move.
// A relay that joins or leaves with the move needs only its own roster's key.
func (r *Relay) hasBuilderKey() bool {
	held := false
	for _, slot := range [...]auction.Slot{r.leases.NearestSlot(), r.slotOnSale()} {
		if r.onChain.Keys(slot).Key != nil {
			held = true
		} else if rosters := r.rosters.Load(); rosters == nil || !rosters.Excludes(slot) {
			return false
		}
	}
	return held
}
