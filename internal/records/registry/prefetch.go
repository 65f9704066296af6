package registry

import (
	"context"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

const (
	// methodLookup takes validators, each with the digest of the asker's record,
	// and replies with the records that differ.
	methodLookup = "registry.lookup"
	// methodPrefetch is methodLookup, after the peer has itself asked most regions.
	methodPrefetch = "registry.prefetch"

	lookupSize = validatorSize + digestSize
	// regionPatience is how long a follower relies on its own region's voters: time to try two.
	regionPatience = 2*patience - 50*time.Millisecond
)

// Prefetch brings a few validators' registrations up to date from a majority of
// regions. It lets a restarted or wiped relay serve the next proposers long
// before Run has caught up on everyone.
//
// Every relay does this as an auction opens, so a follower has a voter do it if it can.
func (r *Registry) Prefetch(ctx context.Context, validators []auction.PublicKey) error {
	request, err := r.lookupRequest(validators)
	if err != nil {
		return err
	}
	if self, _ := r.members.Load().Member(r.config.Self); !self.Voter {
		nearby, cancel := context.WithTimeout(ctx, regionPatience)
		defer cancel()
		if r.fetchFrom(nearby, self.Region, methodPrefetch, request) == nil {
			return nil
		}
	}
	return r.fetchFromMostRegions(ctx, request)
}

func (r *Registry) lookupRequest(validators []auction.PublicKey) (request []byte, err error) {
	for _, validator := range validators {
		held, _, err := r.table.get(validator)
		if err != nil {
			return nil, err
		}
		request = held.digest().appendTo(append(request, validator[:]...))
	}
	return request, nil
}

// fetchFromMostRegions joins the same lookup if one is under way.
func (r *Registry) fetchFromMostRegions(ctx context.Context, request []byte) error {
	outcome := r.lookups.DoChan(string(request), func() (any, error) {
		return nil, r.inMostRegions(r.life, func(ctx context.Context, region roster.Region) error {
			return r.fetchFrom(ctx, region, methodLookup, request)
		})
	})
	select {
	case result := <-outcome:
		return result.Err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (r *Registry) fetchFrom(ctx context.Context, region roster.Region, method string, request []byte) error {
	reply, err := r.callRegion(ctx, region, method, request)
	if err != nil {
		return err
	}
	return r.absorb(reply)
}

func (r *Registry) handlePrefetch(ctx context.Context, from roster.RelayID, request []byte) ([]byte, error) {
	if err := r.fetchFromMostRegions(ctx, request); err != nil {
		return nil, err
	}
	return r.handleLookup(ctx, from, request)
}

func (r *Registry) handleLookup(_ context.Context, _ roster.RelayID, request []byte) (reply []byte, err error) {
	if len(request)%lookupSize != 0 {
		return nil, errMalformed
	}
	for one := range slices.Chunk(request, lookupSize) {
		held, found, err := r.table.get(auction.PublicKey(one))
		if err != nil {
			return nil, err
		}
		if found && held.digest() != readDigest(one[validatorSize:]) {
			reply = append(reply, held[:]...)
		}
	}
	return reply, nil
}
