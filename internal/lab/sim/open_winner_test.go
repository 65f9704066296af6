package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/knownbug"
	"github.com/tollgate-relay/tollgate/internal/core/headers"
	"github.com/tollgate-relay/tollgate/internal/core/host"
)

// splitByACut cuts off a bid's entry relay just before it vouches for the bid, and counts the dates that then have two winners.
func (s story) splitByACut(span time.Duration) (splits int) {
	key, entry := s.open(1), s.voters(usEast)[0]
	s.save(key, 1, usEast)
	s.runFor(staleLimit)
	s.simulation = 600 * ms
	s.offer(s.newBid(key, 2, 1), entry)
	s.runFor(250 * ms)
	for i := range 120 {
		s.after(time.Duration(i)*10*ms, func() {
			date, winners := s.now, map[*bid]bool{}
			for _, r := range s.relays {
				s.askHeader(r, key, &date, func(a host.Answer) {
					if winner := s.ledger.find(a.Bid); a.Refusal == nil && !winners[winner] {
						winners[winner] = true
						splits += len(winners) - 1
					}
				})
			}
		})
	}
	s.cut(only(entry), only(entry).others, span)
	s.cut(only(entry).others, only(entry), span)
	s.runFor(1500 * ms)
	return splits
}

func TestOneWinnerThoughAnIssuerIsCutOffAsItStamps(t *testing.T) {
	var breach error
	tell(t, func(s story) {
		if splits := s.splitByACut(600 * ms); splits > 0 {
			breach = fmt.Errorf("%d dates had two winners", splits)
		}
	})
	knownbug.Expect(t, "C11", breach)
}

// Two requests with no date reach their relays at different moments, and a bid may become visible in between.
func TestOneWinnerForARoundWithNoDate(t *testing.T) {
	var breach error
	tell(t, func(s story) {
		key := s.open(1)
		s.save(key, 1, usEast)
		s.runFor(staleLimit)
		s.offer(s.newBid(key, 2, 1), s.follower(usEast))
		winners := make([]*bid, 400)
		for i := range winners {
			s.query(s.voters(usEast)[i%2], headers.Query{Key: key, ToSign: true}, func(a host.Answer) { winners[i] = s.ledger.find(a.Bid) })
			s.runFor(ms)
		}
		s.runFor(staleLimit)
		for i, b := range winners[1:] {
			if b != nil && winners[i] != nil && b != winners[i] {
				breach = errors.New("two relays that were asked a millisecond apart named two winners")
			}
		}
	})
	knownbug.Expect(t, "C12", breach)
}
