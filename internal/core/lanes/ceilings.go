package lanes

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/window"
)

// Each ceiling takes a round, and a builder that raises past a limit needs a stair for each offer. So one ceiling has many.
const (
	// ceilingBeat is the least time between a lane's ceilings.
	ceilingBeat = 100 * time.Millisecond
	// maxStairs is how many a builder's ceilings may have on one parent. A relay that starts gets them in one reply.
	maxStairs = 2048
	// maxUnannounced is how many parents that have no auction may have ceilings, since a builder can name any.
	maxUnannounced = 8
)

// takesCeilings reports whether a lane's parent has an auction, or may have one at another relay.
func (k *Keeper) takesCeilings(l *lane) bool {
	isUnannounced := func(p *window.Parent) bool { return len(k.window.Rivals(p.Key)) == 0 }
	room := maxUnannounced
	for _, p := range k.window.Parents() {
		if p.Key == l.key {
			return true
		} else if isUnannounced(p) {
			room--
		}
	}
	return room > 0 && k.isOnSale(l.key.Slot)
}

func (k *Keeper) isOnSale(slot auction.Slot) bool {
	return slot >= k.window.Oldest() && k.node.MayTakeBids(slot)
}

// hasRoomFor returns a test of whether a lane may have a stair. A full one takes only those that end a bid on sale.
func (k *Keeper) hasRoomFor(l *lane) func(auction.Stair) bool {
	held := 0
	for _, c := range k.window.Ceilings(l.key, l.latest.Rank.Builder) {
		held += len(c.Bid.Stairs)
	}
	if held < maxStairs {
		return func(auction.Stair) bool { return true }
	}
	onSale := k.onSale(l)
	return func(s auction.Stair) bool {
		return l.sought.Imply(s) || slices.ContainsFunc(onSale, auction.Stairs{s}.End)
	}
}

// seek starts a round for the stairs that a lane wants, unless one is under way for them.
func (k *Keeper) seek(l *lane, wanted auction.Stairs) {
	wanted = slices.DeleteFunc(wanted, l.sought.Imply)
	if len(wanted) == 0 || k.Now < l.nextCeiling {
		return
	}
	l.nextCeiling, l.sought = k.Now+ceilingBeat, l.sought.With(wanted...)
	r := k.cut(auction.Ceiling(l.key, l.latest.Rank.Builder, wanted))
	r.waiting = append(r.waiting, func(won bool) {
		if l.sought = slices.DeleteFunc(l.sought, wanted.Imply); won {
			l.ceilings = l.ceilings.With(wanted...)
		}
	})
}
