package sim

import (
	"fmt"
	"reflect"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
)

// The stream of top bids is how a bid's speed is measured. Late news has voters echo a bid only after its date.
func TestNoTopBidIsShownBeforeADatedRequestWouldGetIt(t *testing.T) {
	t.Parallel()
	late := []reflect.Type{reflect.TypeFor[*message.Valid](), reflect.TypeFor[*message.Copy](), reflect.TypeFor[*message.Receipt]()}
	type run struct {
		sky  weather
		seed uint64
		// over is how many top bids must be shown, for the run to have tested anything.
		over int
	}
	runs := map[string]run{"on time": {over: 200}}
	for seed := range uint64(8) { // in some, no news is late enough
		runs[fmt.Sprint("late ", seed)] = run{weather{delay: 0.7, longestDelay: 150 * ms, kinds: late}, seed, 40}
		runs[fmt.Sprint("later ", seed)] = run{weather{delay: 1, longestDelay: 170 * ms, kinds: late}, seed, 40}
	}
	for name, r := range runs {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, key := nearSlot(t, r.seed, 100)
			s.storm(r.sky, time.Hour)
			shown, early, last := 0, 0, map[*relay]*bid{}
			s.ledger.onLeading = func(p *process, b *bid) {
				shown++
				last[p.relay] = b
				s.after(0, func() {
					s.askHeader(p.relay, key, new(s.now), func(a host.Answer) {
						if a.Bid != nil && b.Rank.Beats(&a.Bid.Rank) {
							early++
						}
					})
				})
			}
			s.bidInTurn(key, 10_000, 25*ms, 700*ms)
			s.runFor(1900 * ms)
			require.Greater(t, shown, r.over)
			for _, r := range s.relays {
				s.askHeader(r, key, new(s.now), func(a host.Answer) { require.Same(t, s.ledger.find(a.Bid), last[r], "%v ends on the winner", r) })
			}
			if s.runFor(400 * ms); early > 0 {
				s.violate(Agreed, "%d of %d top bids were shown before a proposer would get them", early, shown)
			}
			s.demandNoViolation()
		})
	}
}
