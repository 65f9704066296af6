package agreement_test

import (
	"fmt"

	"github.com/tollgate-relay/tollgate/internal/core/agreement"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// This is the example in docs/dev/architecture.md.
func Example() {
	const a, b, c = 0, 1, 2
	voters, err := roster.New([]roster.Member{{ID: a, Region: a, Voter: true}, {ID: b, Region: b, Voter: true}, {ID: c, Region: c, Voter: true}})
	if err != nil {
		panic(err)
	}
	key := auction.Key{Slot: 1}
	bid := func(value byte) *auction.Bid {
		return &auction.Bid{ID: auction.Hash{value}, Key: key, Rank: auction.Rank{Value: auction.Wei(uint64(value))}}
	}
	// Each voter echoes 5 until time 100, and then some value.
	hear := func(words *agreement.Words, voter roster.RelayID, value byte, doubted agreement.Voters) *agreement.Words {
		return words.Say(voter, 0, 101, 0, []agreement.Echo{{Bid: bid(5)}, {Bid: bid(value), From: 100}}, doubted)
	}
	ask := func(who string, words *agreement.Words, date message.Milli) {
		if winner, proved := words.Winner(key, date); proved {
			fmt.Println(who, "serves", winner.Rank.Value, "for", date)
		} else {
			fmt.Println(who, "waits for", date)
		}
	}

	fromA := hear(agreement.New(voters), a, 6, 0)
	ask("A, with B's word,", hear(fromA, b, 6, 0), 100)
	atC := hear(fromA, c, 5, 0)
	ask("C, without it,", atC, 100)
	ask("C, without it,", atC, 99)
	ask("C, with it,", hear(atC, b, 6, 0), 100)
	ask("C, had it doubted B,", hear(fromA, c, 5, 1<<b), 100)

	// Output:
	// A, with B's word, serves 6 for 100
	// C, without it, waits for 100
	// C, without it, serves 5 for 99
	// C, with it, serves 6 for 100
	// C, had it doubted B, serves 6 for 100
}
