package load

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/internal/lab/load/traffic"
)

// maxTried bounds the relays that one request is put to.
const maxTried = 10

// mixedOrder lists the relays at random, but a region at a time in round, so
// that a few tries get past regions that are down.
func mixedOrder(rng *rand.Rand, relays []Relay) []int {
	regions := traffic.ByRegion(relays)
	traffic.Shuffle(rng, regions)
	for _, members := range regions {
		traffic.Shuffle(rng, members)
	}
	order := make([]int, 0, len(relays))
	for round := 0; len(order) < len(relays); round++ {
		for _, members := range regions {
			if round < len(members) {
				order = append(order, members[round])
			}
		}
	}
	return order
}

// firstSuccess tries the first few relays together. It brings in one more for
// each failure, and two whenever its patience, which doubles, runs out. It
// returns the first success and its relay, or -1. Other tries carry on in calls.
func firstSuccess[T any](calls *sync.WaitGroup, relays []int, few int, patience time.Duration, try func(relay int) (T, bool)) (value T, relay int) {
	type result struct {
		value T
		relay int
		ok    bool
	}
	relays = relays[:min(len(relays), maxTried)]
	results, running := make(chan result, len(relays)), 0
	start := func(count int) {
		for ; count > 0 && len(relays) > 0; count, relays = count-1, relays[1:] {
			running++
			relay := relays[0]
			calls.Go(func() {
				value, ok := try(relay)
				results <- result{value, relay, ok}
			})
		}
	}
	impatience := time.NewTicker(patience)
	defer impatience.Stop()
	for start(few); running > 0; {
		select {
		case <-impatience.C:
			start(2)
			patience *= 2
			impatience.Reset(patience)
		case r := <-results:
			if r.ok {
				return r.value, r.relay
			}
			running--
			start(1)
		}
	}
	return value, -1
}
