package beacon

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/bits"
	"net/http"
	"sync"
	"time"

	"github.com/OffchainLabs/go-bitfield"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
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
	// weighted is set from Izar on.
	weighted bool
}

// ballot is a block, and how its votes count.
type ballot struct {
	voteData
	weighted bool
}

func ballotOn(network *eth.Network, slot auction.Slot, root auction.Hash) ballot {
	return ballot{voteData{slot, common.Hash(root)}, network.InIzar(slot)}
}

func (b ballot) committee(index uint64) committeeID { return committeeID{b.Slot, index, b.weighted} }

// tally has the votes that a node has announced in the latest two slots, and the committees that it has given.
type tally struct {
	mu         sync.Mutex
	slot       auction.Slot
	votes      map[vote]bool
	committees map[committeeID]*committee
	// unsized is the committee of the present slot's first vote, until it is asked for.
	unsized *committeeID
	begun   auction.Slot
}

func (t *tally) add(v vote, present auction.Slot, weighted bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.votes == nil {
		t.votes = map[vote]bool{}
	}
	if t.slot != present {
		t.slot = present
		clear(t.committees)
		maps.DeleteFunc(t.votes, func(old vote, _ bool) bool { return old.Data.Slot+1 < present || old.Data.Slot > present })
	}
	if len(t.votes) < maxVotes {
		t.votes[v] = true
	}
	if v.Data.Slot == present && t.begun != present {
		t.begun, t.unsized = present, &committeeID{present, v.Committee, weighted}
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

// exceeds reports whether a block has over a share of a committee that is known.
func (t *tally) exceeds(block ballot, over share) bool {
	for index, voters := range t.byCommittee(block.voteData) {
		if c := t.known(block.committee(index)); c != nil && c.gives(over, voters) {
			return true
		}
	}
	return false
}

func (t *tally) byCommittee(block voteData) map[uint64][]uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	voters := map[uint64][]uint64{}
	for v := range t.votes {
		if v.Data == block {
			voters[v.Committee] = append(voters[v.Committee], v.Attester)
		}
	}
	return voters
}

func (t *tally) known(id committeeID) *committee {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.committees[id]
}

func (t *tally) note(id committeeID, c *committee) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.committees == nil {
		t.committees = map[committeeID]*committee{}
	}
	maps.DeleteFunc(t.committees, func(old committeeID, _ *committee) bool { return old.slot+1 < id.slot })
	t.committees[id] = c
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
			n.heard.add(v, c.network.SlotAt(time.Now()), c.network.InIzar(v.Data.Slot))
		}
		return nil
	})
}

// hasVotes asks the pool once the events fall short, or the node is slow to size their committee.
func (n *node) hasVotes(ctx context.Context, block ballot, over share) (bool, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		most bool
		err  error
	}
	answers := make(chan answer, 2)
	ask := func(source func(context.Context, ballot, share) (bool, error)) bool {
		most, err := source(ctx, block, over)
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

func (n *node) heardMost(ctx context.Context, block ballot, over share) (bool, error) {
	var fullest uint64
	heard := n.heard.byCommittee(block.voteData)
	for index, voters := range heard {
		if len(voters) > len(heard[fullest]) {
			fullest = index
		}
	}
	if len(heard) == 0 {
		return false, nil
	}
	if id := block.committee(fullest); n.heard.known(id) == nil && !n.heard.exceeds(block, over) {
		if _, err := n.readCommittee(ctx, id); err != nil {
			return false, err
		}
	}
	return n.heard.exceeds(block, over), nil
}

// sizeEarly asks for a committee once its votes begin, and does not wait.
func (n *node) sizeEarly(slot auction.Slot) {
	if id := n.heard.takeUnsized(slot); id != nil {
		go n.readCommittee(context.Background(), *id) //nolint:errcheck // heardMost asks again
	}
}

func (n *node) pooledMost(ctx context.Context, block ballot, over share) (bool, error) {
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
		if aggregate.Data != block.voteData {
			continue
		}
		voters := bitfield.Bitlist(aggregate.Voters)
		if all, err := voters.Or(committees[aggregate.Committees]); err == nil {
			voters = all
		}
		committees[aggregate.Committees] = voters
	}
	for named, voters := range committees {
		if most, err := n.haveShare(ctx, block, named, voters, over); most || err != nil {
			return most, err
		}
	}
	return false, nil
}

// haveShare weighs the voters of an attestation. From Izar on it passes over one of several committees, which only a block has.
func (n *node) haveShare(ctx context.Context, block ballot, committeeBits string, voters bitfield.Bitlist, over share) (_ bool, err error) {
	if !block.weighted {
		return headCount(int(voters.Len())).gives(over, make([]uint64, voters.Count())), nil //nolint:gosec // the reply is bounded
	}
	named, _ := hexutil.Decode(committeeBits)
	if len(named) != 8 || bits.OnesCount64(binary.LittleEndian.Uint64(named)) != 1 {
		return false, nil
	}
	id := block.committee(uint64(bits.TrailingZeros64(binary.LittleEndian.Uint64(named)))) //nolint:gosec // below 64
	c := n.heard.known(id)
	if c == nil {
		if c, err = n.readCommittee(ctx, id); err != nil {
			return false, err
		}
	}
	var who []uint64
	for at, member := range c.members {
		if voters.BitAt(uint64(at)) { //nolint:gosec // an index
			who = append(who, member)
		}
	}
	return voters.Len() == uint64(len(c.members)) && c.gives(over, who), nil
}
