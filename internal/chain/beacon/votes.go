package beacon

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"sync"
	"time"

	"github.com/OffchainLabs/go-bitfield"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// A node hears only the committees of its own subnets, and each is a random sample of the slot's attesters.
// So a block has the votes if most of any one committee has voted for it. They are counted from two sources:
// events are lost while a relay is down, and some clients pool no votes until the payload is already due.

const (
	// maxPoolSize has room for every vote of a mainnet slot, unaggregated.
	maxPoolSize = 64 << 20
	// maxVotes is several times as many as two mainnet slots have.
	maxVotes = 1 << 18
)

// share is a percentage of a committee.
type share int

const (
	majority share = 50
	// A rival block has the other votes, and the next proposer can add 40% to them. So a block needs over 70%, and the rest allows for the sample.
	unbeatable share = 80
)

func (s share) isExceeded(votes, members int) bool { return 100*votes > int(s)*members }

type voteData struct {
	Slot auction.Slot `json:"slot,string"`
	Root common.Hash  `json:"beacon_block_root"`
}

// vote is a single_attestation event.
type vote struct {
	Committee uint64 `json:"committee_index,string"`
	Attester  uint64 `json:"attester_index,string"`
	Data      voteData
}

type committeeID struct {
	slot  auction.Slot
	index uint64
}

// tally has the votes that a node has announced in the latest two slots, and the sizes that it has given for their committees.
type tally struct {
	mu    sync.Mutex
	slot  auction.Slot
	votes map[vote]bool
	sizes map[committeeID]int
	// unsized is the committee of the present slot's first vote, until its size is asked for.
	unsized *committeeID
	begun   auction.Slot
}

func (t *tally) add(v vote, present auction.Slot) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.votes == nil {
		t.votes, t.sizes = map[vote]bool{}, map[committeeID]int{}
	}
	if t.slot != present {
		t.slot = present
		clear(t.sizes)
		maps.DeleteFunc(t.votes, func(old vote, _ bool) bool { return old.Data.Slot+1 < present || old.Data.Slot > present })
	}
	if len(t.votes) < maxVotes {
		t.votes[v] = true
	}
	if v.Data.Slot == present && t.begun != present {
		t.begun, t.unsized = present, &committeeID{present, v.Committee}
	}
}

func (t *tally) takeUnsized(slot auction.Slot) (id *committeeID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.begun == slot {
		id, t.unsized = t.unsized, nil
	}
	return id
}

// exceeds reports whether a block has over a share of the votes of a committee whose size is known.
func (t *tally) exceeds(block voteData, over share) bool {
	for committee, votes := range t.byCommittee(block) {
		if members := t.size(committeeID{block.Slot, committee}); members > 0 && over.isExceeded(votes, members) {
			return true
		}
	}
	return false
}

func (t *tally) byCommittee(block voteData) map[uint64]int {
	t.mu.Lock()
	defer t.mu.Unlock()
	counts := map[uint64]int{}
	for v := range t.votes {
		if v.Data == block {
			counts[v.Committee]++
		}
	}
	return counts
}

func (t *tally) size(id committeeID) int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.sizes[id]
}

// noteSize takes a committee from which a vote has been added.
func (t *tally) noteSize(id committeeID, members int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.sizes[id] = members
}

// FollowVotes listens to each node's votes from Gloas on, until ctx ends.
func (c *Client) FollowVotes(ctx context.Context) {
	c.keepListening(ctx, func(f *feed) {
		if c.network.InGloas(c.network.SlotAt(time.Now()) + 1) {
			_ = c.listenToVotes(ctx, f.node) // the pool remains, and a look reports that failing
		}
	})
}

func (c *Client) listenToVotes(ctx context.Context, n *node) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// Every slot has votes, so a stream that is silent for two has died.
	silence := time.AfterFunc(2*c.network.SlotDuration, cancel)
	defer silence.Stop()
	stream, _, err := n.openEvents(ctx, "/eth/v1/events?topics=single_attestation")
	if err != nil {
		return err
	}
	defer stream.Close()
	return readEvents(stream, func(_ string, data []byte) error {
		silence.Reset(2 * c.network.SlotDuration)
		if v := (vote{}); json.Unmarshal(data, &v) == nil {
			n.heard.add(v, c.network.SlotAt(time.Now()))
		}
		return nil
	})
}

// hasVotes asks the pool once the events fall short, or the node is slow to size their committee.
func (n *node) hasVotes(ctx context.Context, slot auction.Slot, root auction.Hash, over share) (bool, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		most bool
		err  error
	}
	answers := make(chan answer, 2)
	ask := func(source func(context.Context, voteData, share) (bool, error)) bool {
		most, err := source(ctx, voteData{slot, common.Hash(root)}, over)
		answers <- answer{most, err}
		return most
	}
	pool := time.AfterFunc(retryDelay, func() { ask(n.pooledMost) })
	defer pool.Stop()
	go func() {
		if !ask(n.heardMost) && pool.Stop() {
			ask(n.pooledMost)
		}
	}()
	var failures error
	for range cap(answers) {
		a := <-answers
		if a.most {
			return true, nil
		}
		failures = errors.Join(failures, a.err)
	}
	return false, failures
}

func (n *node) heardMost(ctx context.Context, block voteData, over share) (bool, error) {
	var fullest uint64
	counts := n.heard.byCommittee(block)
	for committee, count := range counts {
		if count > counts[fullest] {
			fullest = committee
		}
	}
	if len(counts) == 0 {
		return false, nil
	}
	if id := (committeeID{block.Slot, fullest}); n.heard.size(id) == 0 && !n.heard.exceeds(block, over) {
		if err := n.sizeCommittee(ctx, id); err != nil {
			return false, err
		}
	}
	return n.heard.exceeds(block, over), nil
}

// sizeEarly asks for a committee's size once its votes begin, and does not wait.
func (n *node) sizeEarly(slot auction.Slot) {
	if id := n.heard.takeUnsized(slot); id != nil {
		go n.sizeCommittee(context.Background(), *id) //nolint:errcheck // heardMost asks again
	}
}

func (n *node) sizeCommittee(ctx context.Context, id committeeID) error {
	var committees []struct{ Validators []string }
	err := n.get(ctx, fmt.Sprintf("/eth/v1/beacon/states/head/committees?slot=%d&index=%d", id.slot, id.index), &committees)
	if err == nil && len(committees) == 1 {
		n.heard.noteSize(id, len(committees[0].Validators))
	}
	return err
}

func (n *node) pooledMost(ctx context.Context, block voteData, over share) (bool, error) {
	var pool struct {
		Data []struct {
			Committees string        `json:"committee_bits"`
			Voters     hexutil.Bytes `json:"aggregation_bits"`
			Data       voteData
		}
	}
	response, err := n.open(ctx, http.MethodGet, fmt.Sprint("/eth/v2/beacon/pool/attestations?slot=", block.Slot), http.Header{"Accept": {"application/json"}}, nil)
	if err != nil {
		return false, err
	}
	defer response.Close()
	if err := json.NewDecoder(io.LimitReader(response, maxPoolSize)).Decode(&pool); err != nil {
		return false, err
	}
	committees := map[string]bitfield.Bitlist{}
	for _, aggregate := range pool.Data {
		if aggregate.Data != block {
			continue
		}
		voters := bitfield.Bitlist(aggregate.Voters)
		if all, err := voters.Or(committees[aggregate.Committees]); err == nil {
			voters = all
		}
		if committees[aggregate.Committees] = voters; over.isExceeded(int(voters.Count()), int(voters.Len())) {
			return true, nil
		}
	}
	return false, nil
}
