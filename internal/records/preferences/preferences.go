// Package preferences keeps, at every relay, what proposers ask for their slots.
//
// From Gloas on they have preferences and a payment cap. Event streams do not replay, and a cap is told to one relay only.
// Neither message has a timestamp, and a cap is not even signed. So the first of each stands, and only a chosen value is ever read.
//
// In any fork a validator may have standing terms, which it sets by signature or, unless it has signed some, with an operator's token. They
// bind a slot once they are fixed for it, which is such a choice too.
package preferences

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common/lru"
	"golang.org/x/sync/semaphore"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/notices"
	"github.com/tollgate-relay/tollgate/internal/records/choice"
	"github.com/tollgate-relay/tollgate/internal/records/replicated"
)

// remembered is how many validators can repeat their terms without a write.
const remembered = 1 << 18

// Table is one relay's copy. It is safe for concurrent use.
type Table struct {
	*replicated.Table
	now    func() auction.Slot
	logger *slog.Logger
	group  *replicated.Group
	heard  heard
	lists  *lru.Cache[listName, *eth.AddressList]
	// stages has a place for each stage of a large request that is under way.
	stages *semaphore.Weighted
}

// Open fills in the table's name and rules. Now gives the slot in progress.
func Open(now func() auction.Slot, config replicated.Config) (*Table, error) {
	config.Name, config.Format, config.Key, config.Merge, config.Remember = "preferences", format, keyOf, merge, remembered
	t := &Table{now: now, logger: cmp.Or(config.Logger, slog.New(slog.DiscardHandler)), group: cmp.Or(config.Group, new(replicated.Group)), heard: heard{byKey: map[string][]byte{}}}
	t.stages = semaphore.NewWeighted(stagesAtOnce)
	t.lists = lru.NewCache[listName, *eth.AddressList](recentLists)
	config.Group, config.Load, config.Offered = t.group, t.Heed, t.Heed
	config.Index = t.logTrace
	var err error
	t.Table, err = replicated.Open(config)
	return t, err
}

// SetWishes stores on a quorum a proposer's checked preferences for the branch that has a dependent root.
// As in the chain's gossip, the first stand: a node that has restarted may pass on others, which the rest ignore.
func (t *Table) SetWishes(ctx context.Context, slot auction.Slot, dependentRoot auction.Hash, r eth.Registration) error {
	if _, found := t.WishesOn(slot, dependentRoot, r.Validator); found {
		return nil
	}
	return t.offer(ctx, wishes, slot, newEntry(nameOf(r.Validator, dependentRoot), r.FeeRecipient, r.GasLimit))
}

// Wishes returns a proposer's preferences on a branch, as a registration with no timestamp or signature.
// If it has signed none there, those that it has signed elsewhere will do, as long as they agree.
func (t *Table) Wishes(slot auction.Slot, dependentRoot auction.Hash, proposer auction.PublicKey) (eth.Registration, bool) {
	if r, found := t.WishesOn(slot, dependentRoot, proposer); found {
		return r, true
	}
	recipient, gasLimit, found := t.get(wishes, slot, proposer[:keySize/2])
	return eth.Registration{Validator: proposer, FeeRecipient: recipient, GasLimit: gasLimit}, found
}

// WishesOn is Wishes for that branch alone.
func (t *Table) WishesOn(slot auction.Slot, dependentRoot auction.Hash, proposer auction.PublicKey) (eth.Registration, bool) {
	name := nameOf(proposer, dependentRoot)
	recipient, gasLimit, found := t.get(wishes, slot, name[:])
	return eth.Registration{Validator: proposer, FeeRecipient: recipient, GasLimit: gasLimit}, found
}

// ConfirmSlots makes what is read of some slots, and of some proposers' terms, no older than what a quorum had confirmed maxAge before the call.
func (t *Table) ConfirmSlots(ctx context.Context, slots []auction.Slot, maxAge time.Duration, proposers ...auction.PublicKey) error {
	keys := keysOf(standingTerms, proposers)
	for _, slot := range slots {
		keys = append(keys, keyFor(wishes, slot), keyFor(paymentCap, slot), keyFor(fixedTerms, slot))
	}
	if err := t.Confirm(ctx, keys, maxAge); err != nil {
		return err
	}
	if maxAge == 0 { // an auction is opening, and must not take its proposer to have no preferences
		t.finish(ctx, slots...)
	}
	return nil
}

// Run keeps the copy in step, and finishes the choices whose writers have gone, until ctx ends.
func (t *Table) Run(ctx context.Context) {
	var loops sync.WaitGroup
	defer loops.Wait()
	loops.Go(func() { t.Table.Run(ctx) })
	for range wait.Every(ctx, time.Second) {
		now := t.now()
		t.finish(ctx, now, now+1, now+2, now+3)
	}
}

func (t *Table) finish(ctx context.Context, slots ...auction.Slot) {
	var places []*replicated.Place
	for _, slot := range slots {
		for _, k := range []kind{wishes, paymentCap} {
			for _, entry := range slices.DeleteFunc(entriesOf(t.record(k, slot), slot), choice.State.IsChosen) {
				places = append(places, placeOf(k, slot, entry))
			}
		}
	}
	if err := t.Choose(ctx, places); err != nil {
		t.logger.Debug("cannot settle a proposer's preferences yet", "error", err)
	}
}

// offer returns once a quorum has the value that stands for an entry's name.
func (t *Table) offer(ctx context.Context, k kind, slot auction.Slot, entry []byte) error {
	// A far slot would hold its place in the ring against all those before it.
	if slot >= t.now()+ring/2 {
		return auction.Refuse(auction.WrongProposer, "slot %d is too far ahead to have a proposer", slot)
	}
	place := placeOf(k, slot, choice.Offer(entry, time.Now().UnixNano()))
	if held, found := place.Find(t.record(k, slot)); found {
		place.State = place.State.Merge(held)
	}
	err := t.Choose(ctx, []*replicated.Place{place})
	if err != nil {
		return err
	} else if !place.State.IsChosen() {
		return auction.Refuse(auction.Unavailable, "there is no room for more preferences for slot %d", slot)
	}
	chosen := place.Record(place.State)
	t.Heed(chosen)
	return t.group.Cover(ctx, []notices.Notice{{Slot: slot, Record: chosen}})
}

func (t *Table) record(k kind, slot auction.Slot) []byte {
	return join(t.held(keyFor(k, slot)), t.heard.get(keyFor(k, slot)))
}

// held returns this relay's record for a key, or nil.
func (t *Table) held(key []byte) []byte {
	record, err := t.Get(key)
	if err != nil {
		t.logger.Error("cannot read a proposer's preferences", "error", err)
	}
	return record
}

func (t *Table) get(k kind, slot auction.Slot, prefix []byte) (address [20]byte, number uint64, found bool) {
	return find(t.record(k, slot), slot, prefix)
}
