package registry

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/peer/rpc"
)

const (
	// callTimeout is when a peer is given up on.
	callTimeout = 4 * time.Second
	// patience is how long a voter has before the next in its region is asked too.
	patience = 400 * time.Millisecond
	// maxCalls bounds the calls under way, most of which wait on dead peers.
	maxCalls = 2048
)

var errTooManyCalls = errors.New("too many calls to peers are under way")

// handlers lists what this relay answers, for peers and for itself.
func (r *Registry) handlers() map[rpc.Method]rpc.Handler {
	return map[rpc.Method]rpc.Handler{
		methodLead:     r.handleLead,
		methodHold:     r.handleHold,
		methodDigests:  r.handleDigests,
		methodBuckets:  r.handleBuckets,
		methodPrefetch: r.handlePrefetch,
		methodLookup:   r.handleLookup,
	}
}

// call asks a relay, which may be this one.
func (r *Registry) call(ctx context.Context, to roster.RelayID, method rpc.Method, request []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if to == r.config.Self {
		return r.handlers()[method](ctx, to, request)
	}
	return r.config.Peers.Call(ctx, to, method, request)
}

// callRegion returns the first answer from any of a region's voters. It starts
// with the one that answered last, and adds another whenever they fail or dawdle.
func (r *Registry) callRegion(ctx context.Context, region roster.Region, method rpc.Method, request []byte) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	members := r.members.Load()
	if region >= members.Regions() {
		return nil, errors.New("the region has just left the roster")
	}
	voters := members.Voters(region)
	first := slices.Index(voters, r.config.Self)
	if first < 0 {
		first = int(r.answering[region].Load())
	}
	type answer struct {
		place int
		reply []byte
		err   error
	}
	answers := make(chan answer, len(voters))
	for asked, failed := 0, 0; ; {
		if asked < len(voters) {
			place := (first + asked) % len(voters)
			asked++
			go func() {
				reply, err := r.call(ctx, voters[place], method, request)
				answers <- answer{place, reply, err}
			}()
		}
		select {
		case a := <-answers:
			if a.err == nil {
				r.answering[region].Store(uint32(a.place))
				return a.reply, nil
			}
			if failed++; failed == len(voters) {
				return nil, a.err
			}
		case <-time.After(patience):
		}
	}
}

// inMostRegions runs a task for every region, and returns once a majority succeed.
func (r *Registry) inMostRegions(ctx context.Context, task func(context.Context, roster.Region) error) error {
	members := r.members.Load()
	return r.gather(ctx, members.Majority(), int(members.Regions()), func(ctx context.Context, i int) error {
		return task(ctx, roster.Region(i))
	})
}

// gather runs tasks at once, and returns when enough have succeeded or no longer
// can. The rest carry on, so that slower peers get their copy too.
func (r *Registry) gather(ctx context.Context, enough, tasks int, task func(ctx context.Context, i int) error) error {
	results := make(chan error, tasks)
	for i := range tasks {
		if !r.calls.TryAcquire(1) {
			results <- errTooManyCalls
			continue
		}
		go func() {
			defer r.calls.Release(1)
			ctx, cancel := context.WithTimeout(r.life, callTimeout)
			defer cancel()
			results <- task(ctx, i)
		}()
	}
	for succeeded, failed := 0, 0; succeeded < enough; {
		select {
		case err := <-results:
			if err == nil {
				succeeded++
			} else if failed++; tasks-failed < enough {
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
