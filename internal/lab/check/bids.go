package check

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/lab/evidence"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

// fewestForProgress is how many bids must fail before the majority side counts as
// stuck. Fewer may all have been beaten by one whose relay died.
const fewestForProgress = 5

func durable(x *evidence.Index, c *Check) {
	for _, bid := range evidence.Filter(x.Bids, evidence.Stored) {
		// An earlier copy may have been saved before the fault began.
		copies := x.Auction(bid.Key).Copies(bid.Rank)
		conditions := x.Network.Throughout(copies[0].Sent, bid.Answered)
		took := time.Duration(math.MaxInt64)
		if x.NoExcuses {
			took = bid.Answered.Sub(copies[0].Sent)
		}
		// Another relay's copy needs no round trip from here. Shaped links may fall a little short of their setting.
		near := func(region string) bool {
			return len(copies) > 1 && copies[1].Sent <= bid.Answered || x.Run.Hardware == nil || x.Run.Hardware.RoundTrips[x.Network.Region(bid.Relay)][region]*4/5 <= took
		}
		switch {
		case !offered(x, bid.Key, bid.Rank, bid.Answered):
			c.fail(bid.Slot, bid.Relay+" acknowledged a bid whose payload no relay had been sent", bid)
		case conditions.CutOff(bid.Relay) || !conditions.CanStore(bid.Relay, took, near):
			c.fail(bid.Slot, bid.Relay+" acknowledged a bid before it can have reached a quorum, and disks in most regions",
				append(conditions.Faults(), bid)...)
		default:
			c.pass()
		}
	}
}

func invalidRefused(x *evidence.Index, c *Check) {
	for _, bid := range x.Bids {
		switch {
		case bid.Outcome == history.BadAnswer:
			c.fail(bid.Slot, bid.Relay+" gave a malformed answer to a bid", bid)
		case bid.Invalid == "":
		case bid.Outcome != history.OK && bid.Outcome != history.Stored:
			c.pass()
		case offered(x, bid.Key, bid.Rank, bid.Answered):
			// A valid twin was saved, so the relay had no need to read this one.
		default:
			c.fail(bid.Slot, fmt.Sprintf("%s acknowledged an invalid bid (%s)", bid.Relay, bid.Invalid), bid)
		}
	}
}

// offered reports whether a valid bid with this rank may have been stored by then.
func offered(x *evidence.Index, key history.Key, rank history.Rank, by history.Time) bool {
	return slices.ContainsFunc(x.Auction(key).Copies(rank), func(bid *history.Bid) bool {
		return evidence.MayBeStored(bid) && bid.Sent <= by.Add(x.Skew)
	})
}

func outbidTrue(x *evidence.Index, c *Check) {
	for _, a := range x.Auctions() {
		for _, bid := range a.Bids {
			if bid.Outcome != history.Outbid {
				continue
			}
			if best := a.Storable.At(bid.Answered.Add(x.Skew)); best != nil && best.Compare(&bid.Rank) > 0 {
				c.pass()
			} else {
				c.fail(bid.Slot, bid.Relay+" answered outbid, but no better bid for that parent can have been stored by then", bid)
			}
		}
	}
}

// progress catches relays that answer outbid for a bid which they never acknowledge.
func progress(x *evidence.Index, c *Check) {
	for _, a := range x.Auctions() {
		var owed []history.Record
		for _, bid := range a.Bids {
			if len(owed) < fewestForProgress && x.BidExcuse(bid) == evidence.NoExcuse {
				owed = append(owed, bid)
			}
		}
		switch {
		case len(owed) < fewestForProgress:
		case slices.ContainsFunc(a.Bids, evidence.Stored):
			c.pass()
		default:
			c.miss(a.Key.Slot, "the majority side acknowledged none of an auction's bids", owed...)
		}
	}
}

func closesOnTime(x *evidence.Index, c *Check) {
	for _, bid := range x.Bids {
		closing := x.ClosingTime(bid.Slot)
		switch {
		case bid.Sent.Add(-x.Skew) <= closing || clockExcuses(x, bid.Slot, closing, bid.Answered):
		case (bid.Outcome == history.OK || bid.Outcome == history.Stored) && !offered(x, bid.Key, bid.Rank, closing):
			c.fail(bid.Slot, bid.Relay+" acknowledged a bid that was sent after the closing time", bid)
		default:
			c.pass()
		}
	}
}
