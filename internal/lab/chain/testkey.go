package chain

import (
	"context"
	"math/bits"
	"sync"

	"github.com/tollgate-relay/tollgate/internal/chain/xmss"
	"github.com/tollgate-relay/tollgate/internal/core/leases"
)

// spareSlots allow for a network that is slow to start, or is left running.
const spareSlots = 32

var testKeys sync.Map

// TestKey returns the builder's post-quantum key for a run of so many slots, or nil if it is to have none. Its seed is no secret.
func (s Script) TestKey(slots int) *xmss.Tree { return s.testKey(slots, 1) }

// SpareTestKey is TestKey for a second builder.
func (s Script) SpareTestKey(slots int) *xmss.Tree { return s.testKey(slots, 2) }

func (s Script) testKey(slots int, seed byte) *xmss.Tree {
	if !s.HasIzar() || s.NoPQKey {
		return nil
	}
	height := min(bits.Len(uint(slots+spareSlots)*leases.PerSlot), xmss.MaxHeight) //nolint:gosec // a scenario has some slots
	grow, _ := testKeys.LoadOrStore([2]int{height, int(seed)}, sync.OnceValue(func() *xmss.Tree {
		tree, err := xmss.NewTree(xmss.Seed{seed}, height, nil)
		if err != nil {
			panic(err) // spareSlots are more than the smallest key has
		}
		for done, all := tree.Progress(); done < all; done, _ = tree.Progress() {
			tree.Grow(context.Background())
		}
		return tree
	}))
	return grow.(func() *xmss.Tree)() //nolint:forcetypeassert // only this function stores
}

// RegisterTestKey gives the builder the script's TestKey, if it has one.
func (p *Plan) RegisterTestKey(slots int) {
	if tree := p.script.TestKey(slots); tree != nil {
		key, _ := tree.PublicKey()
		p.RegisterPQKey(key)
	}
}
