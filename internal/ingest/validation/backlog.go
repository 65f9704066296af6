package validation

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/cores"
	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

const (
	// behindAfter is more than a relay with CPU to spare takes over a full block's blobs.
	behindAfter = 400 * time.Millisecond
	// One whose checks have run for swampedAfter with no pause takes no blobs ahead for swampedFor, which outlasts the quiet between slots.
	swampedAfter, swampedFor = behindAfter, 30 * time.Second
	// lineLimit is as long as admission lets a bid wait for a grant.
	lineLimit, linePoll = 3 * time.Second, 5 * time.Millisecond
)

// backlog keeps a relay from taking on new blobs faster than it can check them. While it is
// behind, bids that bring more wait in line, and go on one at a time, the best first.
type backlog struct {
	mu sync.Mutex
	// inHand has the blobs that are being checked.
	inHand map[auction.Hash]*blobInHand
	// bids counts those that each of listed builders' bids has brought. More such bids than cores would bury the next best one.
	bids  map[*ticket]int
	cores int
	line  []*ticket
	// busySince is when it last had no blob in hand.
	busySince, swampedUntil time.Time
}

type blobInHand struct {
	since time.Time
	users int
}

// ticket is a bid's place in line.
type ticket struct {
	listed bool
	slot   auction.Slot
	rank   auction.Rank
}

func newBacklog() *backlog {
	return &backlog{inHand: map[auction.Hash]*blobInHand{}, bids: map[*ticket]int{}, cores: cores.Count()}
}

// behind reports whether new blobs would have to wait.
func (b *backlog) behind() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return len(b.line) > 0 || b.late()
}

func (b *backlog) late() bool {
	for _, blob := range b.inHand {
		if time.Since(blob.since) > behindAfter {
			return true
		}
	}
	return len(b.bids) > b.cores
}

// take notes checks that start whatever the backlog.
func (b *backlog) take(blobs ...auction.Hash) (done func()) { return b.takeFor(&ticket{}, blobs...) }

// takeFor is take for a bid that entered at this relay.
func (b *backlog) takeFor(t *ticket, blobs ...auction.Hash) (done func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.hold(t, blobs)
}

func (b *backlog) hold(t *ticket, blobs []auction.Hash) (done func()) {
	// A bid that only shares others' blobs adds no work.
	counts := t.listed && slices.ContainsFunc(blobs, func(name auction.Hash) bool { return b.inHand[name] == nil })
	if counts {
		b.bids[t]++
	}
	if len(b.inHand) == 0 {
		b.busySince = time.Now()
	}
	for _, name := range blobs {
		if b.inHand[name] == nil {
			b.inHand[name] = &blobInHand{since: time.Now()}
		}
		b.inHand[name].users++
	}
	return func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		if counts {
			if b.bids[t]--; b.bids[t] == 0 {
				delete(b.bids, t)
			}
		}
		for _, name := range blobs {
			blob := b.inHand[name]
			if blob.users--; blob.users > 0 {
				continue
			}
			delete(b.inHand, name)
			if time.Since(b.busySince) > swampedAfter {
				b.swampedUntil = time.Now().Add(swampedFor)
			}
		}
	}
}

// swamped reports whether blobs that no bid has yet are to be left alone.
func (b *backlog) swamped() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return time.Now().Before(b.swampedUntil)
}

// await takes a bid's blobs in hand once it is their turn. isNew says which still need a check.
func (b *backlog) await(ctx context.Context, t *ticket, blobs []auction.Hash, isNew func(auction.Hash) bool) (done func(), err error) {
	defer b.leave(t)
	for start := time.Now(); ; {
		if done = b.enter(t, blobs, isNew); done != nil {
			return done, nil
		}
		if time.Since(start) >= lineLimit || !wait.For(ctx, linePoll) {
			return nil, eth.BlobsUnchecked
		}
	}
}

// enter puts a bid in line, and returns nil, unless it may go on.
func (b *backlog) enter(t *ticket, blobs []auction.Hash, isNew func(auction.Hash) bool) (done func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	adds := slices.ContainsFunc(blobs, func(name auction.Hash) bool { return b.inHand[name] == nil && isNew(name) })
	if !adds || !b.late() && (len(b.line) == 0 || len(b.inHand) == 0 && !slices.ContainsFunc(b.line, t.yieldsTo)) {
		return b.hold(t, blobs)
	}
	if !slices.Contains(b.line, t) {
		b.line = append(b.line, t)
	}
	return nil
}

func (b *backlog) leave(t *ticket) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.line = slices.DeleteFunc(b.line, func(other *ticket) bool { return other == t })
}

// yieldsTo puts listed builders first, since a stranger's value costs nothing to claim.
func (t *ticket) yieldsTo(other *ticket) bool {
	switch {
	case t.listed != other.listed:
		return other.listed
	case t.slot != other.slot:
		return other.slot > t.slot
	}
	return other.rank.Beats(&t.rank)
}
