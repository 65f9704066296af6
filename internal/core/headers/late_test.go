package headers

import (
	"errors"
	"testing"

	"github.com/tollgate-relay/tollgate/internal/base/knownbug"
)

func TestARequestThatComesLateGetsNoOtherWinner(t *testing.T) {
	r := newRelay().at(start)
	r.store(1, 0)
	later := r.store(2, start+10*ms)
	r.at(start+500*ms).hear(start+500*ms).Ask(1, dated(start))

	var breach error
	if got := r.answers()[0].Bid; got != nil && got.ID == later.ID {
		breach = errors.New("the relay served a bid that came after the request's date")
	}
	knownbug.Expect(t, "X2", breach)
}
