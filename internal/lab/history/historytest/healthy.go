// Package historytest builds a small, correct history for tests to doctor.
package historytest

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

// Slot is the one slot that the history covers.
const Slot = 10

// Key is its auction.
var Key = history.Key{Slot: Slot, Parent: history.Hash{0xaa}}

// Relays names its relays. Each is the voter of a region of the same name.
var Relays = []string{"a", "b", "c"}

const (
	genesis      = history.Time(1_700_000_000 * time.Second)
	slotDuration = 12 * time.Second
)

// At returns a moment in milliseconds from the start of Slot.
func At(ms int) history.Time {
	return genesis.Add(Slot*slotDuration + time.Duration(ms)*time.Millisecond)
}

// Call is a request sent and answered at moments given as for At.
func Call(relay string, sent, answered int, outcome history.Outcome) history.Call {
	return history.Call{Relay: relay, Due: At(sent), Sent: At(sent), Answered: At(answered), Outcome: outcome}
}

// Rank is the bid of a value. Each value has a block of its own.
func Rank(value uint8) history.Rank {
	return history.Rank{
		Value: history.Value(auction.Wei(uint64(value))), BlockHash: history.Hash{0xb0, value}, Builder: history.PublicKey{1},
	}
}

// Block is the block that goes with Rank(value).
func Block(value uint8) history.Block {
	return history.Block{Slot: Slot, BlockHash: Rank(value).BlockHash, Root: history.Hash{0xee, value}}
}

// Bid submits Rank(value).
func Bid(call history.Call, value uint8) history.Bid {
	return history.Bid{Call: call, Key: Key, Rank: Rank(value), Digest: history.Hash{0xd0, value}, Content: history.Hash{0xc0, value}}
}

// Ask is a header request that was served Rank(value) if its outcome is OK.
func Ask(call history.Call, kind history.AskKind, value uint8) history.Ask {
	ask := history.Ask{Call: call, Key: Key, Kind: kind}
	if call.Outcome == history.OK {
		ask.Served, ask.ServedParent = history.Rank{Value: Rank(value).Value, BlockHash: Rank(value).BlockHash}, Key.Parent
	}
	return ask
}

// Fault afflicts relays between two moments given as for At.
func Fault(kind history.FaultKind, start, end int, relays ...string) history.Fault {
	return history.Fault{Kind: kind, Relays: relays, Start: At(start), End: At(end)}
}

// Event is a feed's announcement about Key.
func Event(kind history.ChainEventKind, region string, at int) history.ChainEvent {
	return history.ChainEvent{At: At(at), Region: region, Kind: kind, Key: Key}
}

// Healthy is a slot that keeps every promise. Bids of 10, 5, 20 and 30 wei arrive,
// of which 5 is outbid. The saved ones are everywhere after 120 ms. Relay a serves
// 30 to the proposer, and relay b delivers it.
func Healthy() *history.History {
	h := new(history.History)
	run := history.Run{Genesis: genesis, SlotDuration: slotDuration, BurstStart: -500 * time.Millisecond}
	for i, relay := range Relays {
		run.Relays = append(run.Relays, history.Relay{Name: relay, Region: relay, Voter: true})
		shownAfter := 100 + 10*i
		h.Add(
			Event(history.Opened, relay, -9000),
			history.Top{Relay: relay, At: At(-2000 + shownAfter), Key: Key, Rank: Rank(10)},
			history.Top{Relay: relay, At: At(-1000 + shownAfter), Key: Key, Rank: Rank(20)},
			history.Top{Relay: relay, At: At(-300 + shownAfter), Key: Key, Rank: Rank(30)},
			Ask(Call(relay, -250, -248, history.OK), history.SameDate, 20),
			Ask(Call(relay, 600, 602, history.OK), history.Settled, 30),
		)
	}
	won := Bid(Call("c", -300, -150, history.OK), 30)
	h.Add(
		run,
		Bid(Call("a", -2000, -1850, history.OK), 10),
		Bid(Call("b", -1500, -1499, history.Outbid), 5),
		Bid(Call("b", -1000, -850, history.OK), 20),
		won,
		Ask(Call("a", 0, 2, history.OK), history.Proposer, 30),
		history.Signing{At: At(10), Block: Block(30), Parent: Key.Parent, Relay: "a"},
		history.Publication{At: At(170), Region: "b", Block: Block(30), Content: won.Content},
		history.Delivery{Call: Call("b", 20, 570, history.OK), Block: Block(30), Reveal: true, Returned: won.BlockHash, Content: won.Content},
		history.ReadBack{Call: Call("a", 3000, 3100, history.OK), Slot: Slot, BlockHash: won.BlockHash, Builder: won.Builder, Digest: won.Digest},
	)
	return h
}
