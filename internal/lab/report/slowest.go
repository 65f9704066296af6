package report

import (
	"cmp"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/lab/history"
	"github.com/tollgate-relay/tollgate/internal/lab/load/traffic"
)

// SlowBid is what is known of one of the slowest bids. Times are in ms.
type SlowBid struct {
	Slot uint64 `json:"slot"`
	// InSlot is when the bid was due, from the start of its slot.
	InSlot   float64           `json:"in_slot_ms"`
	Relay    string            `json:"relay"`
	Builder  history.PublicKey `json:"builder"`
	Client   string            `json:"client"`
	Bytes    int               `json:"bytes"`
	NewBytes int               `json:"new_bytes"`
	NewBlobs int               `json:"new_blobs"`
	Outcome  history.Outcome   `json:"outcome"`
	// Sent, Answered, First and Took count from when it was due. First and Took
	// are when the first and the last relay showed it, and nil if that never happened.
	Sent     float64  `json:"sent_ms"`
	Answered float64  `json:"answered_ms"`
	First    *float64 `json:"first_ms"`
	Took     *float64 `json:"ms"`
	Roofline *float64 `json:"roofline_ms,omitempty"`
	// LastRelay was the last to show the bid, or one that never did.
	LastRelay string `json:"last_relay"`
}

func slowest(run *history.Run, all []spread, count int) (list []SlowBid) {
	sorted := slices.SortedStableFunc(slices.Values(all), func(a, b spread) int {
		return cmp.Compare(b.reached-b.bid.Began(), a.reached-a.bid.Began())
	})
	for _, s := range sorted[:min(len(sorted), count)] {
		bid := s.bid
		after := func(t history.Time) *float64 {
			if t == never {
				return nil
			}
			return new(milliseconds(t.Sub(bid.Began())))
		}
		slow := SlowBid{
			Slot: bid.Slot, InSlot: milliseconds(bid.Began().Sub(run.SlotStart(bid.Slot))), Relay: bid.Relay, Builder: bid.Builder,
			Client: clientOf(bid), Bytes: bid.Bytes, NewBytes: bid.NewBytes, NewBlobs: bid.NewBlobs, Outcome: bid.Outcome,
			Sent: milliseconds(bid.Sent.Sub(bid.Began())), Answered: milliseconds(took(&bid.Call)),
			First: after(s.first), Took: after(s.reached), LastRelay: s.lastRelay,
		}
		if s.path != nil {
			slow.Roofline = after(s.earliest)
		}
		list = append(list, slow)
	}
	return list
}

func clientOf(bid *history.Bid) string {
	if bid.WholeBody {
		return cmp.Or(bid.Client, "whole-body")
	}
	return cmp.Or(bid.Client, traffic.HeaderFirst)
}
