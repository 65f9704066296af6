package registry

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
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
	// later is a record with a later timestamp, if a write met one.
	later   []byte
	refusal *auction.Refusal
}

// Register returns nil once every registration, or one with a later timestamp, is
// synced on a quorum. If some are bad, it saves the rest and names the bad.
func (r *Registry) Register(ctx context.Context, batch Batch) error {
	if batch.Accepted == nil {
		batch.Accepted = func(auction.PublicKey, bool) {}
	}
	var entries []*entry
	record := make([]byte, 0, eth.RegistrationSize+1)
	for i := range batch.Entries {
		if e := &batch.Entries[i]; r.table.IsDurable(marked(*e, record)) {
			batch.Accepted(e.Validator, false)
		} else {
			entries = append(entries, &entry{Registration: e, index: i})
		}
	}
	if err := r.checkAndSave(ctx, batch, entries); err != nil {
		return auction.Refuse(auction.Unavailable, "not all registrations are saved yet: %v", err)
	}
	return nameRefused(entries, len(batch.Entries))
}

func (r *Registry) checkAndSave(ctx context.Context, batch Batch, entries []*entry) error {
	saving, ctx := errgroup.WithContext(ctx)
	saving.SetLimit(4)
	var signatures tally
	for stage := range slices.Chunk(entries, stageSize) {
		if err := r.check(ctx, batch.Client, stage, &signatures); err != nil {
			return cmp.Or(saving.Wait(), err)
		}
		valid := unrefused(stage)
		for _, e := range valid {
			batch.Accepted(e.Validator, e.isNew)
		}
		saving.Go(func() error { return r.save(ctx, valid) })
	}
	return saving.Wait()
}

func unrefused(entries []*entry) []*entry {
	return slices.DeleteFunc(slices.Clone(entries), func(e *entry) bool { return e.refusal != nil })
}

// checkTies asks a quorum before anything is written. A rival that is once stored anywhere may beat a record with no mark.
func (r *Registry) checkTies(ctx context.Context, entries []*entry) error {
	entries = slices.DeleteFunc(slices.Clone(entries), func(e *entry) bool { return !e.differs })
	keys := make([][]byte, len(entries))
	for i, e := range entries {
		keys[i] = e.Validator[:]
	}
	found, err := r.table.Lookup(ctx, keys)
	for _, e := range entries {
		if record := found[string(e.Validator[:])]; record != nil {
			held, _ := parse(record) // the table has checked its length
			e.refusal = checkTie(*e.Registration, held)
		}
	}
	return err
}

// save also refuses the entries that lose a tie with a registration that is on its way at the same time.
func (r *Registry) save(ctx context.Context, entries []*entry) error {
	if err := r.checkTies(ctx, entries); err != nil {
		return err
	}
	unmarked := slices.DeleteFunc(unrefused(entries), func(e *entry) bool { return e.hasMark })
	if err := r.put(ctx, unmarked, offered); err != nil {
		return err
	}
	return r.put(ctx, unrefused(entries), marked)
}

// put writes to a quorum, and refuses the entries that lose a tie there.
func (r *Registry) put(ctx context.Context, entries []*entry, encode func(eth.Registration, []byte) []byte) error {
	records := make([][]byte, len(entries))
	for i, e := range entries {
		// A later record may be on a minority, and have hidden a tie. So the quorum gets that, and this gets no mark.
		if records[i] = e.later; e.later == nil {
			records[i] = encode(*e.Registration, make([]byte, 0, eth.RegistrationSize+1))
		}
	}
	instead, err := r.table.Put(ctx, records)
	held := map[auction.PublicKey][]byte{}
	for _, record := range instead {
		winner, _ := parse(record) // the table has checked its length
		held[winner.Validator] = record
	}
	for _, e := range entries {
		if record := held[e.Validator]; record != nil {
			winner, _ := parse(record)
			if e.refusal = checkTie(*e.Registration, winner); winner.Timestamp > e.Timestamp {
				e.later = record
			}
		}
	}
	return err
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
	return auction.Refuse(code, "saved %d of %d registrations, and refused %s", total-len(refused), total, strings.Join(names, "; "))
}
