package validation

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tollgate-relay/tollgate/internal/base/cores"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/kzg"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/placement"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/payload/courier"
	"github.com/tollgate-relay/tollgate/internal/payload/transfer"
	"github.com/tollgate-relay/tollgate/internal/peer/rpc"
)

const (
	checkBlob rpc.Procedure[blobRequest, struct{}] = "blob/check"
	// neighbourPatience is about the time in which this relay could check a bid's blobs itself.
	neighbourPatience = 150 * time.Millisecond
	// ownPatience is a slot. Until then a bid that waits for a core may still win.
	ownPatience = 12 * time.Second
)

var errNotNow = errors.New("no time for that now")

// Region returns where the pieces of a slot's bids go from this region, and its voters that have time to spare.
type Region func(auction.Slot) (holders placement.Placement, voters []roster.RelayID)

// Blobs spreads the work on new blobs over a region's voters. Each blob goes to one,
// which checks its proofs and meanwhile sends it to the holders. A bid with new blobs
// would otherwise spend longer on them than on crossing an ocean.
type Blobs struct {
	self      roster.RelayID
	validator *eth.Validator
	payloads  *transfer.Endpoint
	peers     rpc.Peers
	region    Region
	backlog   *backlog
	// places are few, so that a blob whose asker has given up can leave the queue.
	places *semaphore.Weighted

	mu sync.Mutex
	// checking counts the blobs that each voter is checking for this relay.
	checking map[roster.RelayID]int
}

// blobRequest asks for the verdict on a blob.
type blobRequest struct {
	Slot    auction.Slot
	Builder auction.PublicKey
	Name    auction.Hash
	// Route is set if the blob has not been sent. The voter fetches it unless it has it, and sends it there.
	Route placement.Placement
}

// NewBlobs has a validator's new blobs checked by neighbours, and checks theirs. It bounds the validator's own waits.
func NewBlobs(self roster.RelayID, validator *eth.Validator, payloads *transfer.Endpoint, peers rpc.Peers, region Region) *Blobs {
	b := &Blobs{self: self, validator: validator, payloads: payloads, peers: peers, region: region, checking: map[roster.RelayID]int{}}
	b.backlog, b.places = newBacklog(), semaphore.NewWeighted(int64(places()))
	validator.BlobPatience = ownPatience
	checkBlob.Handle(peers, b.check)
	shareBlob.Handle(peers, b.hearShared)
	return b
}

// places is how many blobs a voter checks at once for its neighbours: a batch on each core.
func places() int { return cores.Count() * kzg.BatchSize }

// start sends a bid's blob to a voter, and through it to any holders. check gets that voter's verdict, and done frees it.
func (b *Blobs) start(slot auction.Slot, builder auction.PublicKey, blob payload.Piece, holders placement.Placement) (bytes int, check eth.BlobHelper, done func()) {
	_, voters := b.region(slot)
	// This relay has the rest of the bid to take in.
	voter, done := b.leastBusy(slices.DeleteFunc(voters, func(id roster.RelayID) bool { return id == b.self }), blob)
	if holders == nil {
		holders = placement.At(voter)
	}
	return b.send(slot, voter, holders, blob), func(auction.Slot, payload.Piece) bool {
		return voter != b.self && b.ask(voter, blobRequest{Slot: slot, Builder: builder, Name: blob.Alias()})
	}, done
}

// elsewhere helps with those of a builder's blobs that have no holders yet.
func (b *Blobs) elsewhere(builder auction.PublicKey) eth.BlobHelper {
	return func(slot auction.Slot, blob payload.Piece) (valid bool) {
		_, check, done := b.start(slot, builder, blob, nil)
		defer done()
		return check(slot, blob)
	}
}

func union(first, rest []roster.RelayID) []roster.RelayID {
	return append(slices.Clip(first), slices.DeleteFunc(slices.Clone(rest), func(id roster.RelayID) bool { return slices.Contains(first, id) })...)
}

// leastBusy starts from a voter that the blob's name picks, which may have checked it already. With no voters it picks this relay.
func (b *Blobs) leastBusy(voters []roster.RelayID, blob payload.Piece) (voter roster.RelayID, done func()) {
	if len(voters) == 0 {
		return b.self, func() {}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	first := int(blob.Alias()[0]) % len(voters)
	voter = slices.MinFunc(slices.Concat(voters[first:], voters[:first]), func(x, y roster.RelayID) int { return b.checking[x] - b.checking[y] })
	b.checking[voter]++
	return voter, func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.checking[voter]--
	}
}

func (b *Blobs) send(slot auction.Slot, first roster.RelayID, to placement.Placement, blob payload.Piece) (bytes int) {
	b.payloads.Use(func(c *courier.Courier) { bytes = c.ForwardThrough(slot, first, to, blob) })
	return bytes
}

func (b *Blobs) ask(voter roster.RelayID, request blobRequest) (valid bool) {
	ctx, cancel := context.WithTimeout(context.Background(), neighbourPatience)
	defer cancel()
	var err error
	if voter == b.self {
		_, err = b.check(ctx, b.self, request)
	} else {
		_, err = checkBlob.Call(ctx, b.peers, voter, request)
	}
	return err == nil
}

// check gives this voter's verdict. A blob that has a route is being sent ahead.
func (b *Blobs) check(ctx context.Context, from roster.RelayID, request blobRequest) (struct{}, error) {
	if request.Route.WellFormed() {
		return struct{}{}, b.takeAhead(ctx, from, request)
	}
	blob, err := b.payloads.Await(ctx, request.Slot, request.Name, from, true)
	if err == nil {
		err = b.checkInTurn(ctx, request, blob, func() {})
	}
	return struct{}{}, err
}

// checkInTurn checks a blob for a neighbour, unless this relay is behind or has no core for it before ctx ends. It calls starting first.
func (b *Blobs) checkInTurn(ctx context.Context, request blobRequest, blob payload.Piece, starting func()) error {
	if b.validator.IsNewBlob(request.Slot, blob) {
		if b.backlog.behind() || b.places.Acquire(ctx, 1) != nil {
			return errNotNow
		}
		defer b.places.Release(1)
		defer b.backlog.take(blob.Alias())()
	}
	starting()
	return b.validator.CheckBlob(request.Slot, request.Builder, blob)
}

// await returns once a bid's new blobs may be checked. Call done when they have been.
func (b *Blobs) await(ctx context.Context, t *ticket, blobs eth.NewBlobs) (done func(), err error) {
	var names []auction.Hash
	for _, blob := range blobs {
		names = append(names, blob.Alias())
	}
	return b.backlog.await(ctx, t, names, func(name auction.Hash) bool { return b.isNew(t.slot, name) })
}

func (b *Blobs) isNew(slot auction.Slot, name auction.Hash) bool {
	return b.validator.IsNewBlob(slot, payload.Piece{Name: name})
}
