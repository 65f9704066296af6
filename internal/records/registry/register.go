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
)

const (
	// maxAdmitted bounds the changed entries that all requests have in hand. It is
	// above what the API lets one address have, so that a flood leaves room.
	maxAdmitted = 150_000
	// maxClockLead is how far in the future a timestamp may lie.
	maxClockLead = 10 * time.Second
	// stageSize entries are saved together, so a huge batch whose sender gives
	// up gets further with each try.
	stageSize = 2048
	// verifySize signatures share a pairing check and a turn on a core.
	verifySize = 64
	// maxNamed bad entries are named in a refusal.
	maxNamed = 8
)

// entry is a registration on its way in.
type entry struct {
	*eth.Registration
	index  int // in the request
	record record
	// held means that this very record is on the disk, so it has been checked.
	held bool
	// known means that its key is a validator's.
	known   bool
	refusal *auction.Refusal
}

// Register returns nil once every registration, or a newer one, is synced in a
// majority of regions. If some are bad, it saves the rest and names the bad.
func (r *Registry) Register(ctx context.Context, registrations []eth.Registration) error {
	var entries []*entry
	for i := range registrations {
		if record := recordOf(&registrations[i]); !r.durable.has(&record) {
			entries = append(entries, &entry{Registration: &registrations[i], index: i, record: record})
		}
	}
	weight := int64(min(len(entries), maxAdmitted))
	if !r.admitted.TryAcquire(weight) {
		return auction.Refuse(auction.Overloaded, "too many registrations are waiting to be checked: try again shortly")
	}
	defer r.admitted.Release(weight)

	if err := r.checkAndSave(ctx, entries); err != nil {
		return auction.Refuse(auction.Unavailable, "not all registrations are saved yet: %v", err)
	}
	return nameRefused(entries, len(registrations))
}

// checkAndSave saves each stage while it checks the next.
func (r *Registry) checkAndSave(ctx context.Context, entries []*entry) error {
	saving, ctx := errgroup.WithContext(ctx)
	saving.SetLimit(4)
	for stage := range slices.Chunk(entries, stageSize) {
		if err := r.check(ctx, stage); err != nil {
			return cmp.Or(saving.Wait(), err)
		}
		saving.Go(func() error { return r.save(ctx, stage) })
	}
	return saving.Wait()
}

// check sets the refusal of each bad entry, making the cheapest checks first.
func (r *Registry) check(ctx context.Context, entries []*entry) error {
	for _, e := range entries {
		held, found, err := r.table.get(e.Validator)
		if err != nil {
			return err
		}
		e.known, e.held = found, held == e.record
		e.refusal = r.checkTimestamp(e.record.timestamp())
	}
	r.checkValidators(ctx, pick(entries, func(e *entry) bool { return !e.known }))
	return r.checkSignatures(ctx, pick(entries, func(e *entry) bool { return !e.held }))
}

// pick returns the entries that are not yet refused and meet a condition.
func pick(entries []*entry, wanted func(*entry) bool) []*entry {
	return slices.DeleteFunc(slices.Clone(entries), func(e *entry) bool { return e.refusal != nil || !wanted(e) })
}

func (r *Registry) checkTimestamp(timestamp uint64) *auction.Refusal {
	genesis, latest := r.config.Network.GenesisTime, time.Now().Add(maxClockLead)
	switch {
	case timestamp > uint64(latest.Unix()):
		return auction.Refuse(auction.Malformed, "timestamp too far in the future")
	case timestamp < uint64(genesis.Unix()) && time.Since(genesis) > youngChain:
		return auction.Refuse(auction.Malformed, "timestamp too early")
	}
	return nil
}

// youngChain is the age up to which a chain's validators may still be sending
// the registrations that they signed while waiting for genesis.
const youngChain = 24 * time.Hour

func (r *Registry) checkValidators(ctx context.Context, entries []*entry) {
	if len(entries) == 0 {
		return
	}
	keys := make([]auction.PublicKey, len(entries))
	for i, e := range entries {
		keys[i] = e.Validator
	}
	active, err := r.config.Validators(ctx, keys)
	for i, e := range entries {
		if err != nil {
			e.refusal = auction.Refuse(auction.Unavailable, "no beacon node could say whether it is a validator")
		} else if !active[i] {
			e.refusal = auction.Refuse(auction.WrongProposer, "not a known validator")
		}
	}
	if err != nil {
		r.config.Logger.Warn("cannot look up new validators", "error", err)
	}
}

func (r *Registry) checkSignatures(ctx context.Context, entries []*entry) error {
	var verifying sync.WaitGroup
	defer verifying.Wait()
	for batch := range slices.Chunk(entries, verifySize) {
		release, err := r.verifiers.acquire(ctx)
		if err != nil {
			return err
		}
		verifying.Go(func() {
			defer release()
			r.verify(batch)
		})
	}
	return nil
}

func (r *Registry) verify(entries []*entry) {
	registrations := make([]eth.Registration, len(entries))
	for i, e := range entries {
		registrations[i] = *e.Registration
	}
	for i, err := range eth.VerifyRegistrations(r.config.Network, registrations) {
		if err != nil {
			entries[i].refusal = auction.Refuse(auction.BadSignature, "invalid signature")
		}
	}
}

func (r *Registry) save(ctx context.Context, entries []*entry) error {
	var good []record
	for _, e := range entries {
		if e.refusal == nil {
			good = append(good, e.record)
		}
	}
	if len(good) == 0 {
		return nil
	}
	return r.replicating.do(ctx, good)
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
