package replicated

import (
	"bytes"
	"context"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/codec"
	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/records/quorum"
	"github.com/tollgate-relay/tollgate/internal/records/standing"
)

const (
	// methodDigests takes the digest of the asker's whole table, and its question. The reply has the peer's
	// condition and then, unless its table is the same, its buckets' digests, end to end.
	methodDigests = "compare"
	// methodBuckets takes the life in that condition and a list of buckets, each with the digests of the asker's records in it. The
	// reply has the records that the asker lacks, and last the digests that the peer lacks. While many validators
	// register, most buckets differ by a write that is under way, and whole buckets would cost a hundred times as much.
	methodBuckets = "buckets"

	// bucketsPerCall makes replies of 1.4 MB from a million registrations.
	bucketsPerCall = 32
	// maxHandedOn bounds what a follower sends a voter after one pull, as all followers may have the same to send.
	maxHandedOn = 256
	digestSize  = 8

	nearbyPeriod, distantPeriod = time.Second, 3 * time.Second
)

// condition is what a peer says of its own copy.
type condition struct {
	standing.Condition
	// KeepsUp is set if the copy is settled, takes writes and has lately been compared with another region's.
	KeepsUp bool
}

// Run fetches the records that this relay has missed, until ctx ends.
func (t *Table) Run(ctx context.Context) {
	var loops sync.WaitGroup
	loops.Go(func() { t.keepSettled(ctx) })
	loops.Go(func() { t.keepPulling(ctx, nearbyPeriod, t.nearbyVoters) })
	loops.Go(func() { t.keepPulling(ctx, distantPeriod, t.distantVoters) })
	loops.Wait()
}

// keepPulling pulls from one peer in each period, however many there are.
// A relay's tables pick the same peer at the same moment, so that they share a packet and a wake-up.
func (t *Table) keepPulling(ctx context.Context, period time.Duration, candidates func() []roster.RelayID) {
	for ctx.Err() == nil {
		if peers := candidates(); len(peers) > 0 && (!t.keepsNone(t.View()) || !t.isAtRest()) {
			peer := peers[t.config.Group.draw(period, len(peers))]
			if err := t.Pull(ctx, peer); err != nil {
				t.config.Logger.Debug("cannot compare copies", "table", t.config.Name, "peer", peer, "error", err)
			}
		}
		for i := 1; wait.For(ctx, period-t.config.Group.now()%period) && t.config.Bulky && t.isAtRest() && i < bulkyPeriods; i++ {
			continue
		}
	}
}

// nearbyVoters returns the other voters of this relay's region.
func (t *Table) nearbyVoters() []roster.RelayID {
	return slices.DeleteFunc(slices.Clone(t.Roster().AllVoters()), func(id roster.RelayID) bool { return id == t.config.Self || !t.isNearby(id) })
}

// distantVoters returns the voters of other regions. A follower does without them while its own keep it up to date.
func (t *Table) distantVoters() []roster.RelayID {
	members := t.Roster()
	if !members.Votes(t.config.Self) && t.isKeptUp() {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(members.AllVoters()), t.isNearby)
}

// isKeptUp reports whether a follower has lately heard from a voter of its own that keeps up.
func (t *Table) isKeptUp() bool { return time.Since(*t.reachedAt.Load()) < distantPeriod }

func (t *Table) isNearby(voter roster.RelayID) bool {
	members := t.Roster()
	self, listed := members.Member(t.config.Self)
	return listed && members.RegionOf(voter) == self.Region
}

// Pull fetches the buckets in which a peer's records differ from this relay's.
func (t *Table) Pull(ctx context.Context, peer roster.RelayID) error {
	_, err := t.pull(ctx, peer, false)
	return err
}

// CatchUp gives this copy every write that was confirmed before the call.
func (t *Table) CatchUp(ctx context.Context) error {
	view, err := t.InForce()
	if err != nil {
		return err
	} else if !t.IsSettled() {
		return errPartial
	}
	_, err = quorum.Call(ctx, view.Roster.AllVoters(), view.Roster.IsQuorum, 0, func(voter roster.RelayID) (theirs condition, err error) {
		if voter == t.config.Self {
			return theirs, t.Under(view.Serial, t.Counts)
		}
		if theirs, err = t.pull(ctx, voter, false); err == nil && (!theirs.Whole || theirs.Newest != view.Serial) {
			err = errPartial
		}
		return theirs, err
	})
	return err
}

func (t *Table) pull(ctx context.Context, peer roster.RelayID, lastResort bool) (condition, error) {
	round, view, question := t.Round(), t.View(), ask(t, (*standing.Copy).Ask)
	reply, err := t.call(ctx, view, peer, methodDigests, [][]byte{t.summaries.total().digest(), codec.Marshal(&question)})
	if err != nil {
		return condition{}, err
	}
	var theirs condition
	if len(reply) != 2 || len(reply[1]) != 0 && len(reply[1]) != buckets*digestSize || codec.Unmarshal(reply[0], &theirs) != nil {
		return condition{}, errMalformed
	}
	votes := view.Roster.Votes(t.config.Self)
	if digests := reply[1]; len(digests) > 0 && !t.keepsNone(view) {
		if err := t.takesFrom(ctx, peer, lastResort); err != nil {
			return theirs, err
		}
		// Nobody pulls from a follower, so it hands on what a voter lacks.
		lacked, err := t.fetch(ctx, peer, theirs.Life, digests, !votes && theirs.Whole && !view.Proposed && !t.config.Bulky)
		if err != nil {
			return theirs, err
		}
		if len(lacked) > 0 {
			_, err := t.call(ctx, view, peer, methodHold, lacked)
			theirs.KeepsUp = theirs.KeepsUp && err == nil
		}
	}
	var counted bool
	if t.tell(func(c *standing.Copy) { counted = c.TookIn(round, peer, theirs.Condition) }); !counted {
		return theirs, errOutdated
	}
	if nearby := t.isNearby(peer); votes && !nearby || !votes && nearby && theirs.KeepsUp {
		t.reachedAt.Store(new(time.Now()))
	}
	return theirs, nil
}

// fetch takes in the buckets that differ from a peer's digests. If asked, it returns some records that the peer lacks.
func (t *Table) fetch(ctx context.Context, peer roster.RelayID, life uint64, digests []byte, findLacked bool) (lacked [][]byte, err error) {
	// Writing in key order spares the database most of its compactions, and the
	// random start keeps two refills at once from fetching the same buckets.
	start := rand.N[bucket](buckets)
	// A copy only gains, so a bucket that was once like the peer's needs nothing.
	atFirst := t.summaries.copy()
	var wanted []bucket
	for i := range bucket(buckets) {
		b := (start + i) % buckets
		wantsMore := findLacked && len(lacked) < maxHandedOn
		switch theirs := binary.BigEndian.Uint64(digests[int(b)*digestSize:]); {
		case theirs == atFirst[b].Digest, theirs == t.summaries.get(b).Digest:
		case theirs != summary{}.Digest:
			wanted = append(wanted, b)
		case wantsMore:
			err = t.eachIn(b, b+1, func(record []byte) { lacked = append(lacked, record) })
		}
		if err == nil && (len(wanted) == bucketsPerCall || i == buckets-1 && len(wanted) > 0) {
			var unknown []byte
			if unknown, err = t.fetchBuckets(ctx, peer, life, wanted); len(unknown) > 0 && wantsMore {
				lacked = append(lacked, t.recordsOf(unknown, wanted)...)
			}
			wanted = nil
		}
		if err != nil {
			return nil, err
		}
	}
	return lacked[:min(len(lacked), maxHandedOn)], nil
}

func (s summary) digest() []byte { return binary.BigEndian.AppendUint64(nil, s.Digest) }

func (t *Table) compareDigests(_ context.Context, request [][]byte) (reply [][]byte, err error) {
	var question standing.Question
	if len(request) != 2 || codec.Unmarshal(request[1], &question) != nil {
		return nil, errMalformed
	}
	inTouch := time.Since(*t.reachedAt.Load()) < 4*distantPeriod
	writable := (t.config.Writable == nil || t.config.Writable()) && t.db.Failure() == nil
	var own condition
	t.tell(func(c *standing.Copy) {
		own = condition{c.Answer(question, inTouch), c.IsSettled() && writable && inTouch}
	})
	var digests []byte
	if !bytes.Equal(request[0], t.summaries.total().digest()) {
		digests = make([]byte, 0, buckets*digestSize)
		for _, one := range t.summaries.copy() {
			digests = binary.BigEndian.AppendUint64(digests, one.Digest)
		}
	}
	return [][]byte{codec.Marshal(&own), digests}, t.stillIn(own.Life)
}

// stillIn fails if the copy may have lost something since it gave a condition.
func (t *Table) stillIn(life uint64) error {
	if !ask(t, func(c *standing.Copy) bool { return c.Lives(life) }) {
		return errPartial
	}
	return nil
}
