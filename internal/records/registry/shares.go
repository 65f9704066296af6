package registry

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tollgate-relay/tollgate/internal/base/hedge"
	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/peer/rpc"
	"github.com/tollgate-relay/tollgate/internal/web"
)

// A sidecar sends its batch to every relay that it lists. They all cut it into the same shares, and hand each
// share to the voter that its first key names. So the network checks and saves it once, on all its voters' cores.
//
// That is only a short cut. The voter says which entries a quorum holds as chosen, and
// nothing else. The relay that was asked judges all the others itself.
const (
	// A share is a third of a second's work for a core. Fewer than leastShare entries are not worth a call.
	shareSize, leastShare = 512, 16
	// Bounds on the shares under way: for a request, for a relay's clients, and at a voter for each core that checks.
	sharesPerRequest, sharesPerRelay, sharesPerCore = 8, 64, 32
	// maxSharers leaves a voter room for calls of other kinds.
	maxSharers = 256
	// After sharePatience a second voter is asked, and after as long again the relay itself. After shareLimit it does the work however busy it is.
	sharePatience, shareLimit = 2500 * time.Millisecond, 25 * time.Second
	sparePoll                 = 50 * time.Millisecond
)

const saveShare rpc.Procedure[share, saved] = "registrations.share"

// share has registrations in SSZ, back to back.
type share struct {
	Entries []byte
	// Spare says that another relay was asked first. If that is merely busy, doing its work twice would make every relay busier.
	Spare bool
}

// saved says of each whether a quorum holds it as chosen.
type saved struct{ Each []bool }

// shareOut has voters save what they can of a batch's entries, and returns the rest.
func (r *Registry) shareOut(ctx context.Context, batch Batch, entries []*entry) []*entry {
	if len(entries) < leastShare || !r.seemsHonest(ctx, batch.Client, entries) {
		return entries
	}
	var sharing errgroup.Group
	sharing.SetLimit(sharesPerRequest)
	var outcomes tally
	for rest := entries; len(rest) > 0 && ctx.Err() == nil && !outcomes.hopeless(); {
		first := rest[0].index / shareSize * shareSize
		size, _ := slices.BinarySearchFunc(rest, first+shareSize, func(e *entry, end int) int { return e.index - end })
		if some := rest[:size]; size >= leastShare {
			sharing.Go(func() error {
				return r.sharers.Run(ctx, batch.Client, func() error { return r.handOver(ctx, batch, r.votersFor(&batch.Entries[first]), some, &outcomes) })
			})
		}
		rest = rest[size:]
	}
	if err := sharing.Wait(); err != nil {
		r.config.Logger.Debug("no voter took a share of registrations", "error", err)
	}
	return slices.DeleteFunc(entries, func(e *entry) bool { return e.isSaved })
}

// seemsHonest checks one entry at random, so that forgeries cost only the relay that they are sent to.
func (r *Registry) seemsHonest(ctx context.Context, client web.Client, entries []*entry) bool {
	sample := *entries[rand.IntN(len(entries))]
	return r.check(ctx, client, []*entry{&sample}, new(tally)) == nil && sample.refusal == nil
}

func (r *Registry) votersFor(first *eth.Registration) []roster.RelayID {
	voters := r.table.Roster().AllVoters()
	at := int(binary.BigEndian.Uint16(first.Validator[len(first.Validator)-2:]))
	// A dead voter's shares are spread over the others, but for its neighbours, which may have died with it.
	near := max(len(voters)/5, 1)
	second := at + near + at/len(voters)%max(len(voters)-2*near+1, 1)
	return []roster.RelayID{voters[at%len(voters)], voters[second%len(voters)]}
}

func (r *Registry) handOver(ctx context.Context, batch Batch, voters []roster.RelayID, entries []*entry, outcomes *tally) error {
	request := share{Entries: make([]byte, 0, len(entries)*eth.RegistrationSize)}
	for _, e := range entries {
		held, known := r.Get(e.Validator)
		e.isNew, request.Entries = !known || e.Timestamp > held.Timestamp, e.Append(request.Entries)
	}
	ctx, cancel := context.WithTimeout(ctx, shareLimit)
	defer cancel()
	if !slices.Contains(voters, r.config.Self) {
		voters = append(voters, r.config.Self)
	}
	reply, err := hedge.First(ctx, voters, sharePatience, func(ctx context.Context, voter roster.RelayID) (saved, error) {
		request := share{request.Entries, voter != voters[0]}
		if voter == r.config.Self {
			return r.takeShare(ctx, voter, request)
		}
		return saveShare.Call(ctx, r.config.Peers, voter, request)
	})
	if err != nil {
		return err
	}
	var records [][]byte
	var taken []*entry
	for i, e := range entries {
		if i < len(reply.Each) && reply.Each[i] {
			records, taken = append(records, marked(*e.Registration, nil)), append(taken, e)
		}
	}
	outcomes.good.Add(int64(len(taken)))
	outcomes.bad.Add(int64(len(entries) - len(taken)))
	if err := r.table.Adopt(records); err != nil {
		return err
	}
	for _, e := range taken {
		e.isSaved = true
		batch.Accepted(e.Validator, e.isNew)
	}
	return nil
}

// takeShare does the work once for all who ask together.
func (r *Registry) takeShare(ctx context.Context, _ roster.RelayID, request share) (reply saved, err error) {
	place, err := r.askers.Take("", 1, nil)
	if err != nil {
		return reply, err
	}
	defer place.Release()
	for request.Spare && r.checking.Load() > int64(shareSize*r.verifiers.Width) {
		if !wait.For(ctx, sparePoll) {
			return reply, ctx.Err()
		}
	}
	list, err := eth.ParseRegistrations(request.Entries, true)
	if err != nil {
		return reply, err
	}
	name := sha256.Sum256(request.Entries)
	done := r.taking.DoChan(string(name[:]), func() (any, error) {
		room, err := r.taken.Take("", len(list), nil)
		if err != nil {
			return nil, err
		}
		defer room.Release()
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), shareLimit)
		defer cancel()
		// All peers are one client, whose turns alternate with strangers'.
		batch := Batch{Client: web.Client{Standing: web.Served}, Entries: list, Accepted: ignore}
		return nil, r.checkAndSave(ctx, batch, r.unsaved(batch))
	})
	select {
	case <-ctx.Done():
		return reply, ctx.Err()
	case outcome := <-done:
		for _, e := range list {
			reply.Each = append(reply.Each, r.table.IsDurable(marked(e, nil)))
		}
		return reply, outcome.Err
	}
}
