package check

import (
	"fmt"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/evidence"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

// savedName is how a builder asks for a bid.
type savedName struct {
	slot    uint64
	block   history.Hash
	builder history.PublicKey
}

func nameOf(bid *history.Bid) savedName { return savedName{bid.Slot, bid.BlockHash, bid.Builder} }

func readBack(x *evidence.Index, c *Check) {
	reads := make(map[savedName][]*history.ReadBack)
	for _, read := range evidence.InOrder(x.ReadBacks, func(r *history.ReadBack) history.Time { return r.Sent }) {
		if name := (savedName{read.Slot, read.BlockHash, read.Builder}); read.Outcome == history.BadAnswer {
			c.fail(read.Slot, read.Relay+" gave a malformed answer to a request for a saved bid", read)
		} else if !read.Stranger {
			reads[name] = append(reads[name], read)
		}
	}
	acknowledged := evidence.InOrder(evidence.Filter(x.Bids, x.Acknowledged),
		func(b *history.Bid) history.Time { return b.Answered })
	saved := evidence.GroupBy(acknowledged, nameOf)
	for _, copies := range saved {
		if !x.NoExcuses && !slices.ContainsFunc(copies, func(b *history.Bid) bool { return b.Digest != history.Hash{} }) {
			continue // There is nothing to compare a read with.
		}
		bid := copies[0]
		judgeReads(x, c, bid, evidence.Filter(reads[nameOf(bid)], func(r *history.ReadBack) bool {
			return r.Sent >= bid.Answered.Add(-x.Skew)
		}))
	}
	if c.Judged < len(saved) {
		c.Note = fmt.Sprintf("%d more were acknowledged and not read back", len(saved)-c.Judged)
	}
}

// judgeReads judges one saved bid by the attempts to read it, which are in time order.
func judgeReads(x *evidence.Index, c *Check, bid *history.Bid, reads []*history.ReadBack) {
	var unanswered *history.ReadBack
	intact := false
	for _, read := range reads {
		switch {
		case read.Outcome == history.OK && !sameBytes(x, bid, read):
			c.fail(bid.Slot, read.Relay+" returned other bytes than were acknowledged", bid, read)
			return
		case read.Outcome == history.OK:
			intact, unanswered = true, nil
		case read.Sent < bid.Answered.Add(x.Margin()):
		case read.Outcome == history.Outcome(auction.UnknownBid) || read.Outcome == history.Outcome(auction.Expired):
			// A relay that cannot be sure must say so, whatever the faults.
			c.fail(bid.Slot, read.Relay+" denied an acknowledged bid", bid, read)
			return
		case x.ReadBackExcuse(read) == evidence.NoExcuse:
			unanswered = read
		}
	}
	if unanswered != nil {
		c.miss(bid.Slot, fmt.Sprintf("reading an acknowledged bid ended %q at %s, and no later read succeeded",
			unanswered.Outcome, unanswered.Relay), bid, unanswered)
	} else if intact {
		c.pass()
	}
}

// sameBytes accepts any valid submission under the same name, since a builder
// may offer one block at several values.
func sameBytes(x *evidence.Index, bid *history.Bid, read *history.ReadBack) bool {
	return slices.ContainsFunc(x.Auction(bid.Key).WithBlock(bid.BlockHash), func(other *history.Bid) bool {
		return other.Builder == bid.Builder && (evidence.Acknowledged(other) || evidence.MayBeStored(other)) &&
			other.Digest == read.Digest && (read.Digest != history.Hash{} || x.NoExcuses)
	})
}
