package host

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/placement"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// Route is a way to a peer. Replies go back the way the question came, unless that works only one way.
type Route struct {
	Peer roster.RelayID
	// Hop is the peer itself, or a relay that forwards messages to it.
	Hop roster.RelayID
}

// Direct returns the route over a peer's own link. What is sent on it goes round if that is known to be cut.
func Direct(peer roster.RelayID) Route { return Route{Peer: peer, Hop: peer} }

// Detour returns a route through a random voter. Retries use it, since a silent
// peer may be alive behind a dead link.
func (h *Host) Detour(peer roster.RelayID) Route {
	voters := h.Roster.AllVoters()
	for range 4 {
		hop := voters[h.Random.IntN(len(voters))]
		if peer != h.Self.ID && hop != h.Self.ID && hop != peer && h.Peers.Able(hop, message.Answers, h.Now) {
			return Route{Peer: peer, Hop: hop}
		}
	}
	// A voter that hears no other may still have followers, whose links are their own.
	if followers := h.Roster.Followers(h.Self.Region); h.Self.Voter && peer != h.Self.ID && len(followers) > 0 {
		return Route{Peer: peer, Hop: followers[h.Random.IntN(len(followers))]}
	}
	return Direct(peer)
}

func (h *Host) wrap(to Route, m message.Message) message.Message {
	if to.Hop == to.Peer {
		return m
	}
	return &message.Via{From: h.Self.ID, To: to.Peer, Inner: m}
}

// reroute keeps to a route unless its first link is cut. It leaves alone a
// message that is being forwarded, so that none takes more than one hop.
func (h *Host) reroute(to Route, m message.Message) Route {
	if _, forwarded := m.(*message.Via); !forwarded && h.Peers.Cut(to.Hop) {
		if hop := h.Peers.Hop(to.Peer); hop != to.Peer || !h.Peers.Cut(to.Peer) {
			to.Hop = hop
		}
	}
	return to
}

// Send sends a message to one relay, which may be this one.
func (h *Host) Send(to Route, m message.Message) { h.SendExactly(h.reroute(to, m), m) }

// SendExactly keeps to a route even if it seems cut, which is how a relay learns what works.
func (h *Host) SendExactly(to Route, m message.Message) {
	if to.Peer == h.Self.ID {
		h.loopback = append(h.loopback, m)
	} else {
		h.Emit(Send{To: []roster.RelayID{to.Hop}, Message: h.wrap(to, m)})
	}
}

// Broadcast sends a message to each of the relays, which may include this one. A region's
// only voter has no neighbour to make good a loss, so its copy is redundant.
func (h *Host) Broadcast(to []roster.RelayID, m message.Message) {
	var plain, lone []roster.RelayID
	for _, peer := range to {
		switch way := h.reroute(Direct(peer), m); {
		case peer == h.Self.ID || way.Hop != peer:
			h.SendExactly(way, m)
		case slices.Equal(h.Roster.Voters(h.Roster.RegionOf(peer)), []roster.RelayID{peer}):
			lone = append(lone, peer)
		default:
			plain = append(plain, peer)
		}
	}
	if len(plain) > 0 {
		h.Emit(Send{To: plain, Message: m})
	}
	if len(lone) > 0 {
		h.Emit(Send{To: lone, Message: m, Redundant: true})
	}
}

// Canvass sends a question to the voters that have not answered it. A retry
// also tries a detour to each, mostly through a far voter that has answered, since the first link of that is known to work.
func (h *Host) Canvass(m message.Message, answered func(roster.RelayID) bool, retry bool) {
	silent := slices.DeleteFunc(slices.Clone(h.Roster.AllVoters()), answered)
	h.Broadcast(silent, m)
	if !retry {
		return
	}
	reached := slices.DeleteFunc(slices.Clone(h.Roster.AllVoters()), func(id roster.RelayID) bool {
		return !answered(id) || h.Roster.RegionOf(id) == h.Self.Region
	})
	for _, voter := range silent {
		way := h.Detour(voter)
		if len(reached) > 0 && voter != h.Self.ID && h.Random.IntN(3) > 0 {
			way.Hop = reached[h.Random.IntN(len(reached))]
		}
		if way.Hop != voter {
			h.Send(way, m)
		}
	}
}

// SendPayload sends a message that the receiver gets once it has a bid's whole payload.
func (h *Host) SendPayload(to Route, ref auction.Ref, m message.Message, urgency Urgency) {
	h.Emit(h.sending(to, ref, m, urgency))
}

// ResendPayload is SendPayload to a relay whose copy may have been lost with its sender.
func (h *Host) ResendPayload(to Route, ref auction.Ref, m message.Message) {
	send := h.sending(to, ref, m, Normal)
	send.Missed = new(send.To.Head())
	h.Emit(send)
}

// SendFetched answers a Fetch.
func (h *Host) SendFetched(to Route, fetch *message.Fetch) {
	reply := &message.Fetched{ReadBack: fetch.ReadBack}
	send := h.sending(to, fetch.Ref, reply, UrgencyOf(reply))
	if !fetch.ReadBack && to.Peer != h.Self.ID {
		send.AwaitedBy = &to
	}
	h.Emit(send)
}

func (h *Host) sending(to Route, ref auction.Ref, m message.Message, urgency Urgency) SendPayload {
	to = h.reroute(to, m)
	return SendPayload{To: placement.At(to.Hop), Ref: ref, Message: h.wrap(to, m), Urgency: urgency}
}

// RoundTripTo returns the measured round trip to a relay's region.
func (h *Host) RoundTripTo(peer roster.RelayID) time.Duration {
	return h.Peers.RoundTrip(h.Roster.RegionOf(peer))
}

// longestRetry leaves a question two tries in the life of a vote.
const longestRetry = VoteLifetime / 2

// Retry returns when to repeat a question that has been asked so many times before this, and arranges a tick for then.
// The wait allows for the network's queues. A first loss says little, but after the second each wait is twice the last.
func (h *Host) Retry(usual time.Duration, asked int) time.Duration {
	return h.After(max(min(usual<<min(max(asked-1, 0), 8), longestRetry), usual+h.Peers.Queueing()))
}
