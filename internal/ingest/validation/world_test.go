package validation

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/codec"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/placement"
	"github.com/tollgate-relay/tollgate/internal/core/replication"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/ingest"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/payload/transfer"
	"github.com/tollgate-relay/tollgate/internal/peer/rpc"
	"github.com/tollgate-relay/tollgate/internal/peer/transport"
)

const (
	entry roster.RelayID = 0
	far   roster.RelayID = 4
)

var (
	network      = ethtest.Network(eth.Fulu, time.Unix(1_700_000_000, 0), 12*time.Second)
	attributes   = ethtest.Attributes(network, 7, auction.Hash{1}, 0)
	registration = ethtest.Registration(network, 0, network.GenesisTime)
	holders      = placement.Placement{{entry, 1}, {far}}
)

// world is the entry relay's pipeline, and peers that note what it sends them.
type world struct {
	*Pipeline
	// launched says whether its bids have the region's grant.
	launched    bool
	pessimistic bool
	// sender is their address.
	sender string
	// queued is how long they have waited for their turn.
	queued time.Duration
	// hangsUpAfter, if set, is how long their builder waits.
	hangsUpAfter time.Duration
	voters       []roster.RelayID
	// check is how a peer answers when it is asked about a blob.
	check    func(roster.RelayID) error
	onStaged func()

	mu     sync.Mutex
	sent   int
	left   int
	asked  []roster.RelayID
	staged []replication.Upload
}

func newWorld(t *testing.T) *world { return newWorldOn(t, network, attributes) }

func newWorldOn(t *testing.T, network *eth.Network, attributes *eth.Attributes) *world {
	w := &world{launched: true, onStaged: func() {}, voters: []roster.RelayID{entry}, check: func(roster.RelayID) error { return nil }}
	validator, payloads := eth.NewValidator(network), transfer.New(links{w}, nil, entry, nil, transfer.TableBytes)
	t.Cleanup(payloads.Close)
	region := func(auction.Slot) (placement.Placement, []roster.RelayID) { return holders, slices.Clone(w.voters) }
	w.Pipeline = &Pipeline{
		Network: network, Validator: validator, Payloads: payloads, Blobs: NewBlobs(entry, validator, payloads, peers{w}, region),
		Admit: func(auction.PublicKey, auction.Value) (bool, *auction.Refusal) { return true, nil },
		SuitedTo: func(*eth.SignedTrace) ([]*eth.Attributes, []eth.Registration, error) {
			return []*eth.Attributes{attributes}, []eth.Registration{registration}, nil
		},
		Announced: func(auction.Key) []*eth.Attributes { return []*eth.Attributes{attributes} },
		Under:     func(*eth.SignedTrace, *eth.Attributes) (eth.Registration, error) { return registration, nil },
	}
	return w
}

func submit(body ethtest.Body) ethtest.Submission {
	return ethtest.NewBid(network, attributes, ethtest.Builder(0), auction.Wei(100)).Submit(body)
}

// run validates a submission. It calls beforeLastByte once all pieces but the last have arrived.
func (w *world) run(t *testing.T, s ethtest.Submission, beforeLastByte func()) (replication.Upload, error) {
	t.Helper()
	fetch := func(_ context.Context, arrived func(payload.Piece)) (payload.Payload, error) {
		for i, piece := range s.Payload {
			if i == len(s.Payload)-1 && beforeLastByte != nil {
				beforeLastByte()
			}
			arrived(piece)
		}
		return s.Payload, nil
	}
	job := Job{
		Offer: &ingest.Offer{Trace: s.Trace, Sender: w.sender, Authenticated: true, Pessimistic: w.pessimistic, Fetch: fetch}, Received: func() {}, Arrived: time.Now().Add(-w.queued),
		Left: func(bytes, _ int) { w.left += bytes }, Staged: func(upload replication.Upload) { w.staged = append(w.staged, upload); w.onStaged() },
	}
	if w.launched {
		job.Launched, job.Holders, job.Unchecked = true, holders, uncheckedBytes
	}
	ctx, cancel := context.WithTimeout(t.Context(), cmp.Or(w.hangsUpAfter, time.Hour))
	defer cancel()
	upload, _, err := w.Run(ctx, job)
	return upload, err
}

func (w *world) bytesSent() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.sent
}

func (w *world) requireHeld(t *testing.T, upload replication.Upload, s ethtest.Submission) {
	t.Helper()
	_, held, err := w.Payloads.Payload(upload.Bid.Ref())
	require.NoError(t, err)
	require.Equal(t, s.SSZ(), eth.JoinSSZ(s.Fork, held))
}

type links struct{ *world }

func (links) Handle(transport.Channel, func(roster.RelayID, []byte)) {}

func (l links) SendBulkThen(_ roster.RelayID, _ transport.Channel, parts [][]byte, _ transport.Urgency, _ func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, part := range parts {
		l.sent += len(part)
	}
}

type peers struct{ *world }

var errDown = errors.New("no answer")

func (peers) Handle(rpc.Method, rpc.Handler)           {}
func (peers) SetUrgency(rpc.Method, transport.Urgency) {}

func (p peers) Call(_ context.Context, to roster.RelayID, _ rpc.Method, _ []byte) ([]byte, error) {
	p.mu.Lock()
	p.asked = append(p.asked, to)
	p.mu.Unlock()
	return codec.Marshal(new(struct{})), p.check(to)
}

const uncheckedBytes = 4 << 20
