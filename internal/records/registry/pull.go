package registry

import (
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

const (
	// methodDigests takes the digest of the asker's whole table. The reply is
	// empty if the peer's is the same, and otherwise has each bucket's digest.
	methodDigests = "registry.digests"
	// methodBuckets takes a list of buckets and replies with their records.
	methodBuckets = "registry.buckets"

	// bucketsPerCall makes replies of 1.4 MB when a million are registered.
	bucketsPerCall = 32
	bucketSize     = 2
)

var errMalformed = errors.New("malformed registry message")

// keepReconciling pulls from one peer in each period, however many there are.
func (r *Registry) keepReconciling(ctx context.Context, period time.Duration, candidates func() []roster.RelayID) {
	for ctx.Err() == nil {
		if peers := candidates(); len(peers) > 0 {
			peer := peers[rand.IntN(len(peers))]
			if err := r.reconcile(ctx, peer); err != nil {
				r.config.Logger.Debug("cannot compare registrations", "peer", peer, "error", err)
			}
		}
		wait.For(ctx, period)
	}
}

// nearbyVoters returns the other voters of this relay's region.
func (r *Registry) nearbyVoters() []roster.RelayID {
	members := r.members.Load()
	voters := slices.Clone(members.Voters(members.RegionOf(r.config.Self)))
	return slices.DeleteFunc(voters, func(id roster.RelayID) bool { return id == r.config.Self })
}

// distantVoters returns the voters of other regions, if this relay votes.
func (r *Registry) distantVoters() []roster.RelayID {
	members := r.members.Load()
	self, _ := members.Member(r.config.Self)
	if !self.Voter {
		return nil
	}
	voters := slices.Clone(members.AllVoters())
	return slices.DeleteFunc(voters, func(id roster.RelayID) bool { return members.RegionOf(id) == self.Region })
}

// reconcile fetches the buckets in which a peer's records differ from ours.
func (r *Registry) reconcile(ctx context.Context, peer roster.RelayID) error {
	theirs, err := r.call(ctx, peer, methodDigests, digestOf(r.table.snapshot()).appendTo(nil))
	if err != nil || len(theirs) == 0 {
		return err
	}
	if len(theirs) != buckets*digestSize {
		return errMalformed
	}
	var request []byte
	ours := r.table.snapshot()
	// Writing in key order spares the database most of its compactions, and the
	// random start keeps two refills at once from fetching the same buckets.
	start := rand.IntN(buckets)
	for i := range buckets {
		b := (start + i) % buckets
		if d := readDigest(theirs[b*digestSize:]); d != 0 && d != ours[b].Digest {
			request = binary.BigEndian.AppendUint16(request, uint16(b))
		}
		if len(request) == bucketsPerCall*bucketSize {
			if err := r.fetchBuckets(ctx, peer, request); err != nil {
				return err
			}
			request, ours = nil, r.table.snapshot()
		}
	}
	return r.fetchBuckets(ctx, peer, request)
}

func (r *Registry) fetchBuckets(ctx context.Context, peer roster.RelayID, request []byte) error {
	if len(request) == 0 {
		return nil
	}
	reply, err := r.call(ctx, peer, methodBuckets, request)
	if err != nil {
		return err
	}
	return r.absorb(reply)
}

// absorb merges records from a peer, who has checked them.
func (r *Registry) absorb(encoded []byte) error {
	records, err := decodeRecords(encoded)
	if err != nil || len(records) == 0 {
		return err
	}
	_, err = r.table.merge(records)
	return err
}

func (r *Registry) handleDigests(_ context.Context, _ roster.RelayID, request []byte) (reply []byte, err error) {
	if len(request) != digestSize {
		return nil, errMalformed
	}
	if summaries := r.table.snapshot(); digestOf(summaries) != readDigest(request) {
		for _, s := range summaries {
			reply = s.Digest.appendTo(reply)
		}
	}
	return reply, nil
}

func (r *Registry) handleBuckets(_ context.Context, _ roster.RelayID, request []byte) (reply []byte, err error) {
	if len(request)%bucketSize != 0 || len(request) > bucketsPerCall*bucketSize {
		return nil, errMalformed
	}
	for one := range slices.Chunk(request, bucketSize) {
		if reply, err = r.table.appendBucket(reply, bucket(binary.BigEndian.Uint16(one)%buckets)); err != nil {
			return nil, err
		}
	}
	return reply, nil
}

func digestOf(summaries []summary) (all digest) {
	for _, s := range summaries {
		all ^= s.Digest
	}
	return all
}
