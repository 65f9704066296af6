package visibility

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
)

// mostOfOneRegion is a quorum together with voters 0 and 1.
const mostOfOneRegion = 1<<3 | 1<<4

func (r relay) hears(mark message.Milli, echoes ...message.Echo) relay {
	p := message.Progress{Echoes: echoes}
	for range 9 {
		p.Marks = append(p.Marks, mark)
	}
	r.Absorb(&p, host.Forever)
	return r
}

func (r relay) ownEcho(t *testing.T) message.Echo {
	t.Helper()
	echoes := r.Describe(true, false).Echoes
	require.Len(t, echoes, 1)
	return echoes[0]
}

func TestAStepsMomentsAreProvedOnlyOnAQuorumsEchoes(t *testing.T) {
	r := newRelay()
	r.merge(bidOf(1), start-20)
	name := r.ownEcho(t).Name
	assert.True(t, r.hears(start).proves(start-21))
	assert.False(t, r.proves(start-20))
	assert.False(t, r.hears(start, message.Echo{Name: name, Prompt: mostOfOneRegion}).proves(start-20))
	assert.True(t, r.hears(start, message.Echo{Name: name, Prompt: 1 << 1}).proves(start-20))
}

func TestALateEchoCountsOnlyAfterTheMarksThatWereGivenWithoutItsStep(t *testing.T) {
	r := newRelay()
	r.merge(bidOf(1), start-20)
	name := r.ownEcho(t).Name
	r.hears(start, message.Echo{Name: name, Prompt: mostOfOneRegion, Late: 1 << 1, LateUntil: start - 10})
	assert.False(t, r.proves(start-11))
	assert.True(t, r.proves(start-10))
	assert.True(t, r.hears(start, message.Echo{Name: name, Prompt: 1 << 2}).proves(start-20), "another voter was in time")
}

func TestAVoterEchoesLateIfItsMarkCouldHaveHadTheIssuerTakenForDead(t *testing.T) {
	for _, c := range []struct {
		name    string
		markAt  message.Milli
		unheard bool
		late    bool
	}{
		{"within the grace", start + grace - 10, false, false},
		{"after the grace", start + grace + 10, false, true},
		{"with no news of the attempt", start + 10, true, true},
	} {
		t.Run(c.name, func(t *testing.T) {
			r, bid := newRelay(), bidOf(1)
			if !c.unheard {
				r.Hear(owing(bid, start))
			}
			mark := r.at(c.markAt).Describe(true, false).Marks[0]
			r.merge(bid, start+5)
			want := message.Echo{Name: r.ownEcho(t).Name, Prompt: 1}
			if c.late {
				want.Prompt, want.Late, want.LateUntil = 0, 1, mark
			}
			assert.Equal(t, want, r.ownEcho(t))
		})
	}
}

func TestAVoterHoldsItsMarkBackWhileAnIssuersWordMayBeOnItsWay(t *testing.T) {
	r, bid := newRelayAfar(180*time.Millisecond), bidOf(1)
	r.Hear(owing(bid, start))
	assert.Equal(t, start+grace, r.at(start+holdBack).Describe(true, false).Marks[0])
	r.merge(bid, start+20)
	assert.EqualValues(t, 1, r.ownEcho(t).Prompt)
}
