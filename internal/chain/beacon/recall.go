package beacon

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/attestantio/go-eth2-client/spec/phase0"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/feeds"
)

const (
	// maxBuiltSize has room for a block's blobs in JSON.
	maxBuiltSize = 64 << 20
	// ownPayload is a Gloas request that no builder's bid can win.
	ownPayload = `{"min_bid":"18446744073709551615","builder_boost_factor":"0","builders":[]}`
)

// noReveal is the point at infinity, which skip_randao_verification demands.
var noReveal = "0xc0" + strings.Repeat("00", 95)

var errNoOwnPayload = errors.New("the block that it built has no payload of its own for that slot")

// recallAuction has the node build a block for an auction that no relay has heard announced.
func (f *follower) recallAuction(ctx context.Context) (retryIn time.Duration) {
	length := f.network.LengthOf(f.SlotNow())
	unheard := func() (q feeds.Recall, due time.Time, is bool) {
		slot := f.network.SlotAt(time.Now()) + 1 // a block that followed its proposer's could displace that one's envelope
		f.mu.Lock()
		defer f.mu.Unlock()
		if q, is = f.set.Unheard(f.feed.Feed, slot); f.feed.HeadSlot()+1 < slot {
			due = f.network.SlotStart(slot).Add(-length / 4) // the block before it may yet come
		}
		return q, due, is
	}
	if _, _, is := unheard(); !is || !wait.For(ctx, feeds.PeersFirst) {
		return 0
	}
	q, due, is := unheard()
	if !is || time.Now().Before(due) {
		return time.Millisecond
	}
	if f.feed.node.mayBe("teku") { // it gives the first block that it builds for a slot to all who ask, the proposer too
		return length / 6
	}
	asking, cancel := context.WithTimeout(ctx, max(requestTimeout, length/3))
	defer cancel()
	a, err := f.feed.node.build(asking, f.network, q.Slot)
	if err != nil {
		f.logger.Debug("a beacon node built no block for an auction that nobody heard", "node", f.feed.node.name, "error", err)
		return length / 6
	}
	f.update(func() {
		if f.feed.Answers(q, a.ParentRoot) {
			err = f.feed.announce(f.network, a)
		}
	})
	if err != nil {
		f.logger.Warn("ignoring a block that a beacon node built", "node", f.feed.node.name, "error", err)
	}
	return length / 12
}

// build returns the attributes of an unsigned block, which the node makes on its head.
func (n *node) build(ctx context.Context, network *eth.Network, slot auction.Slot) (eth.Attributes, error) {
	fork, err := network.ForkAt(slot)
	if err != nil {
		return eth.Attributes{}, err
	}
	method, version, option, body := http.MethodGet, 3, "builder_boost_factor=0", ""
	if network.InGloas(slot) {
		method, version, option, body = http.MethodPost, 4, "include_payload=true", ownPayload
	}
	path := fmt.Sprintf("/eth/v%d/validator/blocks/%d?randao_reveal=%s&skip_randao_verification&%s", version, slot, noReveal, option)
	header := http.Header{"Accept": {"application/json"}, "Content-Type": {"application/json"}, "Eth-Consensus-Version": {fork.String()}}
	response, err := n.open(ctx, method, path, header, strings.NewReader(body))
	if err != nil {
		return eth.Attributes{}, err
	}
	defer response.Close()
	return readBuilt(io.LimitReader(response, maxBuiltSize), slot)
}

type builtPayload struct {
	payloadAttributes
	ParentHash phase0.Root `json:"parent_hash"`
	Number     uint64      `json:"block_number,string"`
}

func readBuilt(reply io.Reader, slot auction.Slot) (eth.Attributes, error) {
	var built struct {
		Data struct {
			Block struct {
				Slot          auction.Slot `json:"slot,string"`
				ProposerIndex uint64       `json:"proposer_index,string"`
				ParentRoot    phase0.Root  `json:"parent_root"`
				Body          struct {
					Payload *builtPayload `json:"execution_payload"`
				}
			}
			Envelope struct{ Payload *builtPayload } `json:"execution_payload_envelope"`
		}
	}
	if err := json.NewDecoder(reply).Decode(&built); err != nil {
		return eth.Attributes{}, err
	}
	block := &built.Data.Block
	payload := cmp.Or(block.Body.Payload, built.Data.Envelope.Payload)
	if payload == nil || payload.Withdrawals == nil || payload.Number == 0 || block.Slot != slot {
		return eth.Attributes{}, errNoOwnPayload
	}
	var e attributesEvent
	d := &e.Data
	d.Slot, d.ProposerIndex, d.ParentRoot = slot, block.ProposerIndex, block.ParentRoot
	d.ParentNumber, d.ParentHash, d.Payload = payload.Number-1, payload.ParentHash, payload.payloadAttributes
	return e.attributes(), nil
}
