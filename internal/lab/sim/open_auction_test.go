package sim

import (
	"errors"
	"fmt"
	"reflect"
	"testing"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/knownbug"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
)

func TestABuilderKeepsAReplaceableBidOnEachRootOfAHash(t *testing.T) {
	var breach error
	tellOfALateBlock(t, func(l lateBlock) {
		first, second := l.sequence(l.newBid(l.before, 5, 1)), l.sequence(l.newBid(l.empty, 5, 1))
		for _, b := range []*bid{first, second} {
			b.namesRoot = true
			l.offer(b, l.follower(usEast))
			l.runFor(time.Second)
		}
		if l.ledger.find(l.askOn(l.follower(euWest), first.Key).Bid) != first {
			breach = errors.New("a bid on one root has ended its builder's on the other")
		}
	})
	knownbug.Expect(t, "U18", breach)
}

func TestNoTopBidIsShownEarlyThoughNewsIsVeryLate(t *testing.T) {
	t.Parallel()
	late := []reflect.Type{reflect.TypeFor[*message.Valid](), reflect.TypeFor[*message.Copy](), reflect.TypeFor[*message.Receipt]()}
	var breach error
	for seed := uint64(0); seed < 40 && breach == nil; seed++ {
		s, key := nearSlot(t, seed, 100)
		s.storm(weather{delay: 0.7, longestDelay: 250 * ms, kinds: late}, time.Hour)
		s.ledger.onLeading = func(p *process, b *bid) {
			s.after(0, func() {
				s.askHeader(p.relay, key, new(s.now), func(a host.Answer) {
					if a.Bid != nil && b.Rank.Beats(&a.Bid.Rank) {
						breach = fmt.Errorf("%v was shown before a proposer would get it", b)
					}
				})
			})
		}
		s.bidInTurn(key, 10_000, 25*ms, 700*ms)
		s.runFor(1900 * ms)
	}
	if breach != nil {
		t.Errorf("VIOLATION of %s: %v", Agreed, breach)
	}
}
