package beacon

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"

	"github.com/tollgate-relay/tollgate/internal/chain/izar"
)

// share is a percentage of a committee's weight.
type share uint64

const (
	majority share = 50
	// A rival block has the other votes, and the next proposer can add 40% to them. So a block needs over 70%, and the rest allows for the sample.
	unbeatable share = 80
)

// committee weighs votes. Before Izar it has hundreds of members of much the same stake, so each counts as one.
// From then on they have up to 8,192 ETH, and fork choice counts only those of the core.
type committee struct {
	// members are in the order of an attestation's bits, and stakes are theirs in ETH. Both are nil before Izar.
	members []uint64
	stakes  map[uint64]uint64
	// orbit is the stake of as many of the lightest as are likely to be outside the core. No node says who is.
	total, orbit uint64
}

func headCount(size int) *committee { return &committee{total: uint64(size)} } //nolint:gosec // a length

func byStake(members []uint64, stakes map[uint64]uint64) *committee {
	c, sorted := &committee{members: members, stakes: stakes}, make([]uint64, len(members))
	for i, member := range members {
		sorted[i] = stakes[member]
		c.total += sorted[i]
	}
	slices.Sort(sorted)
	const attesters = izar.Core + izar.Orbit
	for _, stake := range sorted[:(len(sorted)*izar.Orbit+attesters-1)/attesters] {
		c.orbit += stake
	}
	return c
}

// gives reports whether some members have over a share, even if the whole orbit is among them.
func (c *committee) gives(over share, voters []uint64) bool {
	weight := uint64(len(voters))
	if c.stakes != nil {
		weight = 0
		for _, voter := range voters {
			weight += c.stakes[voter]
		}
	}
	return c.total > c.orbit && weight > c.orbit && 100*(weight-c.orbit) > uint64(over)*(c.total-c.orbit)
}

// readCommittee asks the node for one, and keeps it.
func (n *node) readCommittee(ctx context.Context, id committeeID) (*committee, error) {
	var listed []struct{ Validators []number }
	err := n.get(ctx, fmt.Sprintf("/eth/v1/beacon/states/head/committees?slot=%d&index=%d", id.slot, id.index), &listed)
	if err != nil || len(listed) != 1 || len(listed[0].Validators) == 0 {
		return headCount(0), err
	}
	c := headCount(len(listed[0].Validators))
	if id.weighted {
		if c, err = n.weigh(ctx, listed[0].Validators); err != nil {
			return nil, err
		}
	}
	n.heard.note(id, c)
	return c, nil
}

func (n *node) weigh(ctx context.Context, listed []number) (*committee, error) {
	var members []uint64
	var ids []string
	for _, member := range listed {
		members, ids = append(members, uint64(member)), append(ids, strconv.FormatUint(uint64(member), 10))
	}
	request, _ := json.Marshal(map[string][]string{"ids": ids})
	var reply struct{ Data []validator }
	if err := n.call(ctx, http.MethodPost, validatorsPath, bytes.NewReader(request), &reply); err != nil {
		return nil, err
	}
	stakes := make(map[uint64]uint64, len(members))
	for _, v := range reply.Data {
		if stakes[uint64(v.Index)] = uint64(v.Validator.Stake) / 1e9; v.Validator.Slashed {
			stakes[uint64(v.Index)] = 0
		}
	}
	if slices.ContainsFunc(members, func(member uint64) bool { _, given := stakes[member]; return !given }) {
		return nil, errors.New("the node did not give the stake of every member of a committee")
	}
	return byStake(members, stakes), nil
}
