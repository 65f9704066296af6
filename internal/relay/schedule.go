package relay

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/peer/rpc"
	"github.com/tollgate-relay/tollgate/internal/records/quorum"
)

// A relay reads each request by its own beacon nodes' schedule of forks. If those have missed an upgrade, it would call valid
// bids and blocks malformed. So it compares schedules with the voters, and gives no final refusal while a quorum has another.

const askRules rpc.Procedure[rulesQuestion, [ruledSlots]slotRules] = "beacon.rules"

// ruledSlots reach from the present one far enough ahead that the answer is in before a slot goes on sale.
const ruledSlots = 4

// firstComparison is soon, since a relay that has just started knows of no verdict.
const firstComparison = 50 * time.Millisecond

type rulesQuestion struct {
	_    struct{} `level:"9"`
	From auction.Slot
}

// slotRules has the zero fork for one that is not supported.
type slotRules struct {
	Fork     eth.Fork
	MaxBlobs int
}

var (
	errOutvoted  = auction.Refuse(auction.Unavailable, "most relays have another schedule of forks than this one's beacon nodes: upgrade those, or use another relay")
	errSameRules = errors.New("it has this relay's schedule")
)

// whyOutvoted covers the slot in progress and the one on sale.
func (r *Relay) whyOutvoted() error {
	if from := r.outvotedFrom.Load(); from != nil && r.network.SlotAt(r.networkTime())+1 >= *from {
		return errOutvoted
	}
	return nil
}

func (r *Relay) rulesFrom(first auction.Slot) (rules [ruledSlots]slotRules) {
	for i := range auction.Slot(ruledSlots) {
		rules[i].Fork, _ = r.network.ForkAt(first + i)
		rules[i].MaxBlobs = r.network.MaxBlobs(first + i)
	}
	return rules
}

func (r *Relay) compareSchedules(ctx context.Context) {
	askRules.Handle(r.calls, func(_ context.Context, _ roster.RelayID, q rulesQuestion) ([ruledSlots]slotRules, error) {
		return r.rulesFrom(q.From), nil
	})
	for pause := firstComparison; wait.For(ctx, pause); {
		if pause = min(2*pause, r.network.SlotDuration/4); r.compareSchedule(ctx) {
			pause = r.network.SlotDuration / 4
		}
	}
}

// compareSchedule asks all voters only if one differs. It reports whether it got a verdict: silence changes none.
func (r *Relay) compareSchedule(ctx context.Context) (decided bool) {
	ctx, cancel := context.WithTimeout(ctx, r.network.SlotDuration/4)
	defer cancel()
	now, others, members := r.network.SlotAt(r.networkTime()), r.otherVoters(), r.home().Members()
	own := r.rulesFrom(now)
	differsFrom := func(voter roster.RelayID) (auction.Slot, error) {
		theirs, err := askRules.Call(ctx, r.calls, voter, rulesQuestion{From: now})
		for i := range auction.Slot(ruledSlots) {
			if err != nil || theirs[i] != own[i] {
				return now + i, err
			}
		}
		return 0, errSameRules
	}
	if len(others) == 0 {
		return true
	}
	if r.outvotedFrom.Load() == nil {
		if _, err := differsFrom(others[rand.N(len(others))]); err != nil { //nolint:gosec // any voter will do
			return errors.Is(err, errSameRules)
		}
	}
	var agreeing sync.Map
	firsts, err := quorum.Call(ctx, others, members.IsQuorum, 0, func(voter roster.RelayID) (auction.Slot, error) {
		first, err := differsFrom(voter)
		if errors.Is(err, errSameRules) {
			agreeing.Store(voter, true)
		}
		return first, err
	})
	mayDiffer := func(voter roster.RelayID) bool {
		_, agrees := agreeing.Load(voter)
		return !agrees && voter != r.setup.Self.ID
	}
	if err == nil {
		r.outvotedFrom.Store(new(slices.Max(firsts)))
	} else if !members.IsQuorum(mayDiffer) {
		r.outvotedFrom.Store(nil)
	}
	return err == nil
}
