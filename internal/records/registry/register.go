package registry

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/records/choice"
	"github.com/tollgate-relay/tollgate/internal/records/replicated"
	"github.com/tollgate-relay/tollgate/internal/web"
)

const (
	// stageSize entries are saved together, while the next are checked.
	stageSize = 2048
	// maxNamed bad entries are named in a refusal.
	maxNamed = 8
)

// Batch is one request's registrations.
type Batch struct {
	// Client pays for the checks.
	Client  web.Client
	Entries []eth.Registration
	// Accepted, if set, is told of each valid entry, and whether it replaces what the relay held. Calls may overlap.
	Accepted func(validator auction.PublicKey, isNew bool)
}

// entry is a registration on its way in.
type entry struct {
	*eth.Registration
	index int // in the request
	// known is set if the relay held a registration of the validator, and isNew unless that was as late.
	known, isNew bool
	// differs is set unless the relay held this very registration.
	differs bool
	// hasMark is set if it held this very one, with the mark.
	hasMark bool
	// isSaved is set once a voter has saved it as part of a share.
	isSaved bool
	refusal *auction.Refusal
}

// Register returns nil once every registration, or one with a later timestamp, is
// synced on a quorum. If some are bad, it saves the rest and names the bad.
func (r *Registry) Register(ctx context.Context, batch Batch) error {
	if batch.Accepted == nil {
		batch.Accepted = ignore
	}
	entries := r.shareOut(ctx, batch, r.unsaved(batch))
	if err := r.checkAndSave(ctx, batch, entries); err != nil {
		return auction.Refuse(auction.Unavailable, "not all registrations are saved yet: %v", err)
	}
	return nameRefused(entries, len(batch.Entries))
}

func ignore(auction.PublicKey, bool) {}

// unsaved accepts the entries that a quorum is known to hold, and returns the rest.
func (r *Registry) unsaved(batch Batch) (entries []*entry) {
	record := make([]byte, 0, eth.RegistrationSize+1)
	for i := range batch.Entries {
		if e := &batch.Entries[i]; r.table.IsDurable(marked(*e, record)) {
			batch.Accepted(e.Validator, false)
		} else {
			entries = append(entries, &entry{Registration: e, index: i})
		}
	}
	return entries
}

func (r *Registry) checkAndSave(ctx context.Context, batch Batch, entries []*entry) error {
	saving, ctx := errgroup.WithContext(ctx)
	saving.SetLimit(4)
	signatures := tally{mayBeMostlyGood: sync.OnceValue(func() bool { return r.mayBeMostlyGood(batch.Entries) })}
	arrived := r.config.Now()
	for stage := range slices.Chunk(entries, stageSize) {
		if err := r.check(ctx, batch.Client, stage, &signatures); err != nil {
			return cmp.Or(saving.Wait(), err)
		}
		valid := unrefused(stage)
		for _, e := range valid {
			batch.Accepted(e.Validator, e.isNew)
		}
		saving.Go(func() error { return r.save(ctx, valid, arrived) })
	}
	return saving.Wait()
}

func unrefused(entries []*entry) []*entry {
	return slices.DeleteFunc(slices.Clone(entries), func(e *entry) bool { return e.refusal != nil })
}

// save refuses the entries whose timestamps a rival has.
func (r *Registry) save(ctx context.Context, entries []*entry, arrived time.Time) error {
	places := make([]*replicated.Place, len(entries))
	for i, e := range entries {
		state := choice.Offer(e.SSZ(), arrived.UnixNano()+int64(e.index))
		if e.hasMark {
			state = choice.Chosen(state.Value)
		}
		places[i] = placeOf(state)
	}
	if err := r.table.Choose(ctx, places); err != nil {
		return err
	}
	for i, place := range places {
		if place.State.IsChosen() {
			chosen, _ := parse(place.State.Value) // the table has checked its length
			entries[i].refusal = checkTie(*entries[i].Registration, chosen)
		}
	}
	return nil
}

// nameRefused sums up the bad entries. The code is Unavailable if a retry could
// save more, and otherwise that of the first.
func nameRefused(entries []*entry, total int) error {
	refused := slices.DeleteFunc(entries, func(e *entry) bool { return e.refusal == nil })
	if len(refused) == 0 {
		return nil
	}
	code := refused[0].refusal.Code
	if slices.ContainsFunc(refused, func(e *entry) bool { return e.refusal.Code == auction.Unavailable }) {
		code = auction.Unavailable
	}
	var names []string
	for _, e := range refused[:min(len(refused), maxNamed)] {
		names = append(names, fmt.Sprintf("entry %d (%s): %s", e.index, e.Validator, e.refusal))
	}
	if len(refused) > maxNamed {
		names = append(names, fmt.Sprintf("and %d more", len(refused)-maxNamed))
	}
	if unchecked := slices.DeleteFunc(slices.Clone(refused), func(e *entry) bool { return e.refusal != errUnchecked }); len(unchecked) > 0 {
		names = append(names, fmt.Sprintf("the last %d were not checked, as most signatures were invalid", len(unchecked)))
	}
	return auction.Refuse(code, "saved %d of %d registrations, and refused %s", total-len(refused), total, strings.Join(names, "; "))
}
