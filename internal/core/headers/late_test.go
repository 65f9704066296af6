package headers

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/host"
)

func TestARequestThatComesLateGetsNoOtherWinner(t *testing.T) {
	r := newRelay().at(start)
	r.store(1, 0)
	r.store(2, start+10*ms)
	r.at(start+500*ms).hear(start+500*ms).Ask(1, dated(start))
	require.Equal(t, []host.Answer{{Request: 1, Refusal: forgotten}}, r.answers())
}

// So is a stream's last look, if network time steps back while its timer runs.
func TestARequestThatComesEarlyGetsNoOtherWinner(t *testing.T) {
	r := newRelay().at(start)
	r.store(1, 0)
	r.hear(start+ms).Ask(1, dated(start+150*ms))
	require.Empty(t, r.answers())
	high := r.store(2, start+140*ms)
	require.Equal(t, []host.Answer{{Request: 1, Bid: high}}, r.at(start+160*ms).hear(start+160*ms).answers())
}
