package inbox

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/core/register"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

type rank int

// Pulls go last in a round, so that a relay which is behind shows its news first, and its replies have that too.
const (
	sale rank = iota
	news
	pull
	ranks
)

// traits are what the inbox needs to know of a message.
type traits struct {
	rank rank
	// question is set if only the latest of its kind is worth handling, and asked says which that is.
	question question
	asked    time.Duration
	// expires is set if a vote for it would soon not count, or if gossip brings its news anyway.
	expires bool
}

// question is the same for a message and its repeats. Each way counts apart, since an answer shows that its way works.
type question struct {
	roster        roster.Fingerprint
	from, hop, to roster.RelayID
	boot          uint64
	about         any
}

// These are what questions are about.
type (
	pulled struct {
		depth                             register.Depth
		patient, wants, recovering, pages bool
	}
	replied struct {
		forwarded bool
		by        roster.RelayID
	}
	round   uint64
	claimed struct {
		root  auction.Hash
		probe bool
	}
)

func traitsOf(received node.Received) traits {
	m, q := received.Message, question{from: received.From, hop: received.From}
	if under, is := m.(*message.Under); is {
		m, q.roster = under.Inner, under.Roster
	}
	if via, is := m.(*message.Via); is {
		m, q.from, q.to = via.Inner, via.From, via.To
	}
	asks := func(r rank, stamp message.Stamp, about any, expires bool) traits {
		q.boot, q.about = stamp.Boot, about
		return traits{r, q, stamp.At, expires}
	}
	switch m := m.(type) {
	case *message.Pull:
		return asks(pull, m.Asked, pulled{m.Depth, m.Patient, m.Wants != nil, m.Recovering, m.Notices.Rest}, true)
	case *message.State:
		way := replied{forwarded: m.PulledBy != nil}
		if way.forwarded {
			way.by = *m.PulledBy
		}
		return asks(news, message.Stamp{Boot: m.Asked.Boot, At: m.WrittenAfter()}, way, false)
	case *message.Cuts:
		return asks(news, m.Asked, round(m.Round), true)
	case *message.CutVote, *message.Batches, *message.Said:
		return traits{rank: news, expires: true}
	case *message.Claim:
		return asks(sale, m.Asked, claimed{m.Root, m.Probe}, false)
	case *message.ClaimVote, *message.Claimed, *message.SignedBlock, *message.Locate, *message.Located, *message.Published, *message.Sending:
		return traits{rank: sale}
	case *message.Fetch:
		if !m.ReadBack {
			return traits{rank: sale}
		}
	}
	return traits{rank: news}
}
