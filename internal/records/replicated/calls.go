package replicated

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/hedge"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/peer/rpc"
	"github.com/tollgate-relay/tollgate/internal/records/quorum"
)

const (
	// callTimeout is when a peer, or a whole region, is given up on.
	callTimeout = 4 * time.Second
	// patience is how long a voter has before the next in its region is asked too.
	patience = 400 * time.Millisecond
)

var errNoVoter = errors.New("this relay has no seat yet")

// handler answers a call. Every request and every reply is a list of byte strings.
type handler func(ctx context.Context, request [][]byte) (reply [][]byte, err error)

type message struct{ Items [][]byte }

func (handle handler) serve(ctx context.Context, _ roster.RelayID, request message) (message, error) {
	reply, err := handle(ctx, request.Items)
	return message{reply}, err
}

func (t *Table) procedure(method string) rpc.Procedure[message, message] {
	return rpc.Procedure[message, message](t.config.Name + "." + method)
}

// call asks a relay, which may be this one.
func (t *Table) call(ctx context.Context, to roster.RelayID, method string, request [][]byte) ([][]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if to == t.config.Self {
		return t.handlers[method](ctx, request)
	}
	reply, err := t.procedure(method).Call(ctx, t.config.Peers, to, message{request})
	return reply.Items, err
}

// callRegion returns the first answer from any of a region's voters. It starts
// with this relay, or else the one that answered last.
func (t *Table) callRegion(ctx context.Context, region roster.Region, method string, request [][]byte) ([][]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	members := t.Roster()
	if region >= members.Regions() {
		return nil, errors.New("the region has just left the roster")
	}
	voters := members.Voters(region)
	first := slices.Index(voters, t.config.Self)
	if first < 0 {
		first = int(t.answering[region].Load()) % len(voters)
	}
	return hedge.First(ctx, slices.Concat(voters[first:], voters[:first]), patience, func(ctx context.Context, voter roster.RelayID) ([][]byte, error) {
		reply, err := t.call(ctx, voter, method, request)
		if err == nil {
			t.answering[region].Store(uint32(slices.Index(voters, voter)))
		}
		return reply, err
	})
}

// callMostRegions calls every region, and joins the replies of the first majority.
// The other calls carry on until ctx ends, so that slower regions get their copy too.
func (t *Table) callMostRegions(ctx context.Context, method string, request [][]byte) ([][]byte, error) {
	members, err := t.InForce()
	if err != nil {
		return nil, err
	}
	var regions []roster.Region
	for region := range members.Regions() {
		regions = append(regions, region)
	}
	replies, err := quorum.Call(ctx, regions, members.MostRegions, 0, func(region roster.Region) ([][]byte, error) {
		return t.callRegion(ctx, region, method, request)
	})
	return slices.Concat(replies...), err
}

// callMostVoters does the same with the voters of this relay's region.
func (t *Table) callMostVoters(ctx context.Context, method string, request [][]byte) ([][]byte, error) {
	members, err := t.InForce()
	if err != nil {
		return nil, err
	}
	self, listed := members.Member(t.config.Self)
	if !listed {
		return nil, errNoVoter
	}
	mostVoters := func(in func(roster.RelayID) bool) bool { return members.MostVoters(self.Region, in) }
	replies, err := quorum.Call(ctx, members.Voters(self.Region), mostVoters, 0, func(voter roster.RelayID) ([][]byte, error) {
		return t.call(ctx, voter, method, request)
	})
	return slices.Concat(replies...), err
}
