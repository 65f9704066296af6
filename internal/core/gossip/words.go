package gossip

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
)

// Every reply has the voters' words. In a calm they lead the clock, and that is soon enough. While bids are being stored
// they cannot, so they are pushed too. At each beat a region's voters hand theirs to one of them in turn, which tells every voter.

const (
	wordBeat = 20 * time.Millisecond
	// gathering is how long the one whose turn it is waits for the last of its neighbours' words.
	gathering = 5 * time.Millisecond
)

// speaking is a voter's part in that.
type speaking struct {
	nextBeat, tellAt, toldAt time.Duration
	// gathered counts the words that it has been handed since it last told.
	gathered int
	// heldBack is set if its word was at the last beat, so that it still has to say how that ended.
	heldBack bool
}

func (v *voter) pushWords() {
	h := v.host
	// Over short links a relay that waits can fetch the words itself. Pushes are half of a burst's messages, so on full cores they delay it.
	helps := h.Peers.Reach(h.Now) > shortestRound/2 && !h.Peers.ShortOfCPU(h.Now)
	if h.Now >= v.nextBeat {
		was := v.heldBack
		if v.heldBack = helps && v.Visibility.HeldBack(); was {
			v.handOver()
		}
		v.nextBeat = h.Now + wordBeat - (h.NetworkTime%wordBeat+wordBeat)%wordBeat
	}
	if v.heldBack || helps && v.Visibility.Busy() {
		h.WakeAt(v.nextBeat)
	}
	if h.Due(v.tellAt) {
		v.tellAt, v.toldAt, v.gathered = host.Forever, h.Now, 0
		h.Broadcast(v.others, v.said(false))
	}
}

func (v *voter) handOver() {
	h := v.host
	up, prompt := h.Peers.PromptFirst(h.Peers.VotersUp(h.Self.Region, h.Now), message.Prompt, h.Now)
	if len(up) <= 1 {
		v.tellAt = h.Now
		return
	}
	if prompt > 0 {
		up = up[:prompt]
	}
	turn := (h.NetworkTime + wordBeat/2).Abs() / wordBeat
	h.Send(host.Direct(up[int(turn)%len(up)]), v.said(true))
}

func (v *voter) said(passOn bool) *message.Said {
	return &message.Said{Words: v.Visibility.Tell(v.Visibility.Words().Region(v.host.Self.Region)), PassOn: passOn}
}

// OnSaid merges words that a voter has pushed.
func (g *Gossip) OnSaid(m *message.Said) {
	g.Visibility.Absorb(&m.Words)
	if m.PassOn && g.voter != nil {
		g.voter.gather()
	}
}

// gather counts a word that has been handed over. One that comes too late for this beat goes with the next.
func (v *voter) gather() {
	h := v.host
	if h.Now-v.toldAt < wordBeat-gathering {
		return
	}
	wait := gathering
	if v.gathered++; v.gathered >= len(h.Peers.VotersUp(h.Self.Region, h.Now)) {
		wait = 0
	}
	v.tellAt = min(v.tellAt, h.After(wait))
}
