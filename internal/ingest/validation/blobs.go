package validation

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/codec"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/kzg"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/placement"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/payload/transfer"
	"github.com/tollgate-relay/tollgate/internal/peer/rpc"
)

const (
	checkBlob rpc.Method = "blob/check"
	// neighbourPatience is about the time in which this relay could check a bid's blobs itself.
	neighbourPatience = 150 * time.Millisecond
	farPatience       = 400 * time.Millisecond
)

var (
	errLoading   = errors.New("still loading the library that checks blobs")
	errOtherBlob = errors.New("the blob is not the one that the request names")
)

// Region returns where the pieces of a slot's bids go from this region, and its voters that seem to be up.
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
	// loaded reports whether this relay's own check would start at once.
	loaded func() bool
	inbox  inbox

	mu sync.Mutex
	// checking counts the blobs that each voter is checking for this relay.
	checking map[roster.RelayID]int
}

// blobRequest is followed by the blob's piece, once the neighbour has answered sendIt.
type blobRequest struct {
	Slot    auction.Slot
	Holders placement.Placement
	Name    auction.Hash
}

var sendIt = []byte{1}

// NewBlobs has a validator's new blobs checked by neighbours, and checks theirs.
func NewBlobs(self roster.RelayID, validator *eth.Validator, payloads *transfer.Endpoint, peers rpc.Peers, region Region) *Blobs {
	b := &Blobs{
		self: self, validator: validator, payloads: payloads, peers: peers, region: region, loaded: kzg.Ready,
		inbox: inbox{blobs: map[auction.Hash]*expected{}}, checking: map[roster.RelayID]int{},
	}
	validator.AskElsewhere = b.neighbourSendingTo(nil)
	peers.Handle(checkBlob, b.checkForNeighbour)
	return b
}

// Ahead does for a blob, before any bid has it, all that such a bid would wait for.
func (b *Blobs) Ahead(slot auction.Slot, blob payload.Piece) error {
	holders, _ := b.region(slot)
	if err := b.Check(slot, blob, holders); err != nil || holders == nil {
		return err
	}
	// If it needed no check then no neighbour has sent it.
	stream := b.payloads.Ahead(slot, holders)
	stream.Write(blob)
	stream.Flush()
	b.payloads.Placed(slot, holders.Relays(), blob.Name)
	return nil
}

// Check has a blob's proofs checked, unless that has been done, and the blob sent to its holders meanwhile.
func (b *Blobs) Check(slot auction.Slot, blob payload.Piece, holders placement.Placement) error {
	if holders != nil {
		b.payloads.Keep(slot, blob)
	}
	return b.validator.CheckAhead(slot, blob, b.neighbourSendingTo(holders))
}

func (b *Blobs) neighbourSendingTo(holders placement.Placement) eth.BlobHelper {
	return func(slot auction.Slot, blob payload.Piece) (valid bool) {
		usual, voters := b.region(slot)
		if holders != nil {
			// The region's other voters will want it too: for other regions' bids, or as spare holders.
			holders = slices.Concat(placement.Placement{union(holders[0], voters)}, holders[1:])
		}
		if b.loaded() {
			return len(voters) > 0 && b.ask(b.leastBusy(voters, blob), blobRequest{slot, holders, blob.Name}, blob, neighbourPatience) == nil
		}
		// A relay that has just started would wait a second or more for its own check, so it tries even other regions.
		for _, voter := range union(voters, usual.Relays()) {
			request := blobRequest{Slot: slot, Name: blob.Name}
			if voter != b.self && !b.loaded() && b.ask(b.leastBusy([]roster.RelayID{voter}, blob), request, blob, farPatience) == nil {
				return true
			}
		}
		return false
	}
}

func union(first, rest []roster.RelayID) []roster.RelayID {
	return append(slices.Clip(first), slices.DeleteFunc(slices.Clone(rest), func(id roster.RelayID) bool { return slices.Contains(first, id) })...)
}

// leastBusy starts from a voter that the blob's name picks, so that relays which get
// the same blob ask the same voter, and it is checked once.
func (b *Blobs) leastBusy(voters []roster.RelayID, blob payload.Piece) roster.RelayID {
	b.mu.Lock()
	defer b.mu.Unlock()
	first := int(blob.Name[0]) % len(voters)
	voter := slices.MinFunc(slices.Concat(voters[first:], voters[:first]), func(x, y roster.RelayID) int { return b.checking[x] - b.checking[y] })
	b.checking[voter]++
	return voter
}

// ask has a blob checked by the voter that leastBusy picked.
func (b *Blobs) ask(voter roster.RelayID, request blobRequest, blob payload.Piece, patience time.Duration) error {
	defer func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.checking[voter]--
	}()
	if voter == b.self {
		b.inbox.put(payload.Piece{Name: blob.Name, Data: slices.Clone(blob.Data)})
		return b.sendAndCheck(b.self, request, blob)
	}
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	reply, err := b.peers.Call(ctx, voter, checkBlob, codec.Marshal(&request))
	if err == nil && bytes.Equal(reply, sendIt) {
		_, err = b.peers.Call(ctx, voter, checkBlob, append(codec.Marshal(&request), blob.Data...))
	}
	if err == nil && request.Holders != nil {
		b.payloads.Fanned(request.Slot, request.Holders, blob.Name)
	}
	return err
}

func (b *Blobs) checkForNeighbour(_ context.Context, from roster.RelayID, encoded []byte) ([]byte, error) {
	if !b.loaded() {
		return nil, errLoading
	}
	var request blobRequest
	data, err := codec.UnmarshalFirst(encoded, &request)
	if err != nil {
		return nil, err
	}
	if request.Holders != nil {
		b.payloads.Fanned(request.Slot, placement.At(from), request.Name) // it keeps the blob, so needs no copy
	}
	if len(data) > 0 {
		b.inbox.put(payload.NewPiece(data))
	}
	blob, found := b.inbox.await(request.Name)
	switch {
	case found:
		return nil, b.sendAndCheck(from, request, blob)
	case len(data) > 0:
		return nil, errOtherBlob
	}
	return sendIt, nil
}

func (b *Blobs) sendAndCheck(from roster.RelayID, request blobRequest, blob payload.Piece) error {
	if request.Holders.WellFormed() {
		b.payloads.Fan(request.Slot, blob, from, request.Holders)
	}
	return b.validator.CheckBlob(request.Slot, blob)
}
