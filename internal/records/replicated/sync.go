package replicated

import (
	"bytes"
	"context"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

const (
	// methodDigests takes the digest of the asker's whole table. The reply is
	// empty if the peer's is the same, and otherwise has each bucket's digest.
	methodDigests = "digests"
	// methodBuckets takes a list of buckets and replies with their records.
	methodBuckets = "buckets"

	// bucketsPerCall makes replies of 1.4 MB from a million registrations.
	bucketsPerCall = 32
)

// Run fetches the records that this relay has missed, until ctx ends.
func (t *Table) Run(ctx context.Context) {
	var loops sync.WaitGroup
	loops.Go(func() { t.keepPulling(ctx, time.Second, t.nearbyVoters) })
	loops.Go(func() { t.keepPulling(ctx, 3*time.Second, t.distantVoters) })
	loops.Wait()
}

// keepPulling pulls from one peer in each period, however many there are.
func (t *Table) keepPulling(ctx context.Context, period time.Duration, candidates func() []roster.RelayID) {
	for ctx.Err() == nil {
		if peers := candidates(); len(peers) > 0 {
			peer := peers[rand.IntN(len(peers))]
			if err := t.Pull(ctx, peer); err != nil {
				t.config.Logger.Debug("cannot compare copies", "table", t.config.Name, "peer", peer, "error", err)
			}
		}
		wait.For(ctx, period)
	}
}

// nearbyVoters returns the other voters of this relay's region.
func (t *Table) nearbyVoters() []roster.RelayID {
	members := t.Roster()
	voters := slices.Clone(members.Voters(members.RegionOf(t.config.Self)))
	return slices.DeleteFunc(voters, func(id roster.RelayID) bool { return id == t.config.Self })
}

// distantVoters returns the voters of other regions, if this relay votes.
func (t *Table) distantVoters() []roster.RelayID {
	members := t.Roster()
	self, _ := members.Member(t.config.Self)
	if !self.Voter {
		return nil
	}
	voters := slices.Clone(members.AllVoters())
	return slices.DeleteFunc(voters, func(id roster.RelayID) bool { return members.RegionOf(id) == self.Region })
}

// Pull fetches the buckets in which a peer's records differ from this relay's.
func (t *Table) Pull(ctx context.Context, peer roster.RelayID) error {
	theirs, err := t.call(ctx, peer, methodDigests, [][]byte{t.summaries.total().digest()})
	if err != nil || len(theirs) == 0 {
		return err
	}
	if len(theirs) != buckets {
		return errMalformed
	}
	var wanted [][]byte
	// Writing in key order spares the database most of its compactions, and the
	// random start keeps two refills at once from fetching the same buckets.
	start, empty := rand.N[bucket](buckets), summary{}.digest()
	for i := range bucket(buckets) {
		b := (start + i) % buckets
		if !bytes.Equal(theirs[b], empty) && !bytes.Equal(theirs[b], t.summaries.get(b).digest()) {
			wanted = append(wanted, binary.BigEndian.AppendUint16(nil, uint16(b)))
		}
		if len(wanted) == bucketsPerCall || i == buckets-1 && len(wanted) > 0 {
			records, err := t.call(ctx, peer, methodBuckets, wanted)
			if err == nil {
				err = t.Absorb(records)
			}
			if wanted = nil; err != nil {
				return err
			}
		}
	}
	return nil
}

func (s summary) digest() []byte { return binary.BigEndian.AppendUint64(nil, s.Digest) }

func (t *Table) compareDigests(_ context.Context, request [][]byte) (digests [][]byte, err error) {
	if len(request) != 1 {
		return nil, errMalformed
	}
	if !bytes.Equal(request[0], t.summaries.total().digest()) {
		for b := range bucket(buckets) {
			digests = append(digests, t.summaries.get(b).digest())
		}
	}
	return digests, nil
}

func (t *Table) readBuckets(_ context.Context, request [][]byte) (records [][]byte, err error) {
	for _, number := range request {
		if len(number) != bucketSize || len(request) > bucketsPerCall {
			return nil, errMalformed
		}
		b := bucketOf(number)
		if err := t.eachIn(b, b+1, func(record []byte) { records = append(records, record) }); err != nil {
			return nil, err
		}
	}
	return records, nil
}
