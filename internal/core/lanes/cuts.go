package lanes

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/register"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// A cut has no payload, so it outruns every bid. Were each replacement cut for at once, a builder's bids would all be
// gone before they were stored, and a busy auction would have none. So a cut is issued only when no later bid has done its job in time.
const (
	// patience is how long the replacement of a higher bid has to be stored.
	patience = 150 * time.Millisecond
	// No builder is harmed while a lower bid of its own stands, so any other replacement has longer.
	// The cut is then for all that have had half as long, or a fast builder would need one at every beat.
	longPatience = 800 * time.Millisecond
	// storedPatience is that time for those whose lane has moved past them already, so that only the votes are lacking.
	storedPatience = 300 * time.Millisecond
	// lastPatience is that time for the replacement of a bid that is spared.
	lastPatience = 2 * time.Second

	reviewBeat = 10 * time.Millisecond
	// overdueBeat gathers the cuts that only answers wait for, since each round costs every voter a checkpoint.
	overdueBeat = 50 * time.Millisecond
	// lateBeat is the longest for which a round gathers cuts while earlier rounds are late.
	lateBeat = 200 * time.Millisecond
	// maxRetried is how many of the oldest rounds may ask again. Loss makes few late at a time, and more tries mend nothing else.
	maxRetried = 3
	// retrySlack is how much longer than the links explain a round may take, and roundLimit when it is given up.
	retrySlack, roundLimit = 60 * time.Millisecond, 2 * time.Second
)

// round is the work of getting a quorum's votes for some cuts.
type round struct {
	message.Cuts
	votes           host.Votes
	started, nextAt time.Duration
	tries           int
	// waiting are told whether it won.
	waiting []func(won bool)
}

// Tick issues the cuts that are due, and asks again for votes that are late.
func (k *Keeper) Tick() {
	if k.Now >= k.nextReview {
		k.nextReview = k.Now + reviewBeat
		k.review()
		k.withdrawBarred()
		k.passOver()
		k.tellFates()
	}
	if slices.ContainsFunc(k.attended, func(l *lane) bool { return len(l.owed)+len(l.refusals) > 0 }) {
		k.WakeAt(k.nextReview)
	}
	gap, older := k.gap(), 0
	k.rounds = slices.DeleteFunc(k.rounds, func(r *round) bool {
		older++
		return k.supervise(r, gap, older <= maxRetried)
	})
}

func (k *Keeper) review() {
	k.yielding = slices.DeleteFunc(k.yielding, func(y *yielding) bool { return k.Now-y.heardAt > yieldLimit })
	// A builder can name any parent. Its bids on one that is never announced have been refused by now.
	k.drop(func(l *lane) bool {
		return len(k.window.Rivals(l.key))+len(l.refusals) == 0 && (len(l.owed) == 0 || k.Now-l.owed[len(l.owed)-1].arrived > longPatience)
	})
	onBeat, rounds := k.Now >= k.nextOverdue, k.lastRound
	k.attended = slices.DeleteFunc(k.attended, func(l *lane) bool {
		k.settle(l, l.confirmed)
		if k.disown(l); len(k.window.Rivals(l.key)) == 0 {
			return false
		}
		sequence := k.lowered(l)
		if onBeat || sequence > 0 {
			sequence = max(sequence, k.overdue(l))
		}
		if sequence > max(l.cutAt, l.confirmed) {
			l.cutAt = sequence
			k.cut(auction.Cut(l.key, l.latest.Rank.Builder, sequence))
		}
		l.attended = len(l.owed)+len(l.refusals) > 0 || len(l.declined) > 0 && !k.TooLate(l.key.Slot)
		return !l.attended
	})
	if onBeat && k.lastRound > rounds {
		k.nextOverdue = k.Now + overdueBeat
	}
}

// onSale returns the bids of a lane's builder that a header or a stream has, or soon may.
func (k *Keeper) onSale(l *lane) (bids []*auction.Bid) {
	if streamed := k.window.Unpledged(l.key).Of(l.latest.Rank.Builder).Top(); streamed != nil && !streamed.IsCut() {
		bids = append(bids, streamed)
	}
	// A pledge comes back from under a later one once it passes.
	steps := k.window.Lanes(l.key).Of(l.latest.Rank.Builder).Steps()
	for _, step := range steps[:max(len(steps)-1, 0)] {
		if step.Bid.Pledged && !step.Bid.IsCut() && k.staysFarBelow(l, step.Bid) {
			bids = append(bids, step.Bid)
		}
	}
	for bid := range k.standingOf(l.key, &l.latest.Rank.Builder) {
		bids = append(bids, bid)
	}
	return bids
}

// lowered announces the standing bids that have a lower replacement, and returns the least cut that ends those for which it has had its time.
func (k *Keeper) lowered(l *lane) (sequence uint64) {
	if len(l.owed) == 0 {
		return 0
	}
	for _, bid := range k.onSale(l) {
		if bid.Sequence < max(sequence, l.cutAt) {
			continue
		}
		at := slices.IndexFunc(l.owed, func(r *replacement) bool { return r.Sequence > bid.Sequence && bid.Rank.Beats(&r.Rank) })
		if at < 0 {
			continue
		}
		if k.announce(bid, l.owed[at:]); k.Now-l.owed[at].arrived >= patience && !k.spares(l, bid) {
			sequence = bid.Sequence + 1
		}
	}
	return sequence
}

// spares reports whether a bid's cut is put off. Where storing is slow, each bid would otherwise be cut before
// it could be served. So an auction keeps its last bid until the next lands, unless its builder has since gone well below it.
func (k *Keeper) spares(l *lane, bid *auction.Bid) bool {
	return k.isLast(bid) && !k.staysFarBelow(l, bid)
}

// staysFarBelow reports whether a builder has done so for as long as any lower offer is given. A busy one's values dip now and then.
func (k *Keeper) staysFarBelow(l *lane, bid *auction.Bid) bool {
	least := register.SlightlyBelow(bid.Rank.Value)
	for _, r := range slices.Backward(l.owed) {
		if r.Sequence <= bid.Sequence || r.Rank.Value.Big().Cmp(least) >= 0 {
			break
		} else if k.Now-r.arrived >= patience {
			return true
		}
	}
	return false
}

// overdue returns the cut that the answers which have waited long enough need.
func (k *Keeper) overdue(l *lane) (sequence uint64) {
	first := slices.IndexFunc(l.owed, func(r *replacement) bool { return r.Sequence > l.cutAt })
	if first < 0 {
		return 0
	}
	top := k.window.Unpledged(l.key).Of(l.latest.Rank.Builder).Top()
	passed := func(r *replacement) bool { return top != nil && r.Sequence <= top.Sequence }
	waited := k.Now - l.owed[first].arrived
	if waited < storedPatience || waited < longPatience && !passed(l.owed[first]) {
		return 0
	}
	for _, r := range l.owed[first:] {
		if passed(r) || waited >= longPatience && k.Now-r.arrived >= longPatience/2 {
			sequence = r.Sequence
		}
	}
	for bid := range k.standingOf(l.key, &l.latest.Rank.Builder) {
		if waited < lastPatience && bid.Sequence < sequence && k.spares(l, bid) {
			sequence = bid.Sequence
		}
	}
	return sequence
}

// withdrawBarred cuts the bids that may never be served, so that their proposer gets the next best. Every voter does so, as any may be dead.
// A cut is for good, so it waits for the decisions that came before the bid: one of them may have ended a ban.
func (k *Keeper) withdrawBarred() {
	for _, parent := range k.window.Parents() {
		for _, lane := range parent.Lanes.Live() {
			top := lane.Top()
			if !k.Self.Voter || top.IsCut() || k.TooLate(top.Key.Slot) {
				continue
			}
			if _, seen := k.seenAt[top]; !seen {
				k.seenAt[top] = k.Now
			}
			if k.Notices.CompleteAt() >= k.seenAt[top] && k.node.Withdraws(top) {
				k.Withdraw(top)
			}
		}
	}
}

// Withdraw has every relay drop a replaceable bid, and its builder's earlier ones. Later ones stand, and so does
// a pledged bid if it passes after all. Those waiting hear whether a quorum has voted for that.
func (k *Keeper) Withdraw(bid *auction.Bid, waiting ...func(won bool)) {
	host.Assert(bid.Replaceable(), "a firm bid is never withdrawn")
	cut := auction.Cut(bid.Key, bid.Rank.Builder, bid.Sequence+1)
	if bid.Pledged {
		cut.Sequence, cut.Pledged = bid.Sequence, true
	}
	r := k.cut(cut)
	r.waiting = append(r.waiting, waiting...)
}

// cut adds a cut to the round that is about to start.
func (k *Keeper) cut(step *auction.Bid) *round {
	key, builder := step.Key, step.Rank.Builder
	cut := message.CutOf(step, k.node.CutStamp())
	// It must leave no gap before a later bid that is stored already.
	for _, lanes := range []register.Lanes{k.window.Lanes(key), k.window.Unpledged(key)} {
		if at, found := lanes.Of(builder).Reaches(step); found {
			cut.VisibleAt = max(cut.VisibleAt, at)
		}
	}
	at := slices.IndexFunc(k.rounds, func(r *round) bool { return r.Key == key && r.votes == nil })
	if at < 0 {
		k.lastRound++
		k.issued[key]++
		at, k.rounds = len(k.rounds), append(k.rounds, &round{Cuts: message.Cuts{Round: k.lastRound, Key: key, Number: k.issued[key]}, started: k.Now, nextAt: k.After(0)})
	}
	k.rounds[at].Cuts.Cuts = append(k.rounds[at].Cuts.Cuts, cut)
	return k.rounds[at]
}

func (k *Keeper) supervise(r *round, gap time.Duration, mayRetry bool) (finished bool) {
	switch {
	case !k.Due(r.nextAt):
		return false
	case k.Now-r.started > roundLimit:
		k.end(r, false)
		return true
	case r.votes != nil && !mayRetry:
		k.WakeAt(k.Now + reviewBeat)
		return false
	case r.votes == nil && k.Now > k.lastAsked && !k.Due(k.lastAsked+gap):
		return false // it goes on gathering
	case r.votes == nil:
		r.votes, k.lastAsked = host.Votes{}, k.Now
		for i := range r.Cuts.Cuts {
			r.Cuts.Cuts[i].VisibleAt = max(r.Cuts.Cuts[i].VisibleAt, k.node.CutStamp())
		}
	}
	ask := r.Cuts
	ask.Asked = k.Stamp()
	k.Canvass(&ask, r.votes.Unexpired(k.Now), r.tries > 0)
	r.tries, r.nextAt = r.tries+1, k.Retry(k.Peers.MajorityRoundTrip(k.Now)+retrySlack, r.tries)
	return false
}

// gap returns how far apart rounds start. Each costs every voter about as much however many cuts it has,
// so the later the votes, the fewer rounds there are.
func (k *Keeper) gap() time.Duration {
	gap := k.Peers.Queueing()
	for _, r := range k.rounds {
		if r.tries > 1 {
			gap = max(gap, (k.Now-r.started)/4)
		}
	}
	return min(gap, lateBeat)
}

func (k *Keeper) end(r *round, won bool) {
	for _, tell := range r.waiting {
		tell(won)
	}
	for _, cut := range r.Cuts.Cuts {
		l := k.find(r.Key, &cut.Builder)
		switch {
		case l == nil || len(cut.Stairs) > 0:
			continue
		case won:
			l.confirmed = max(l.confirmed, cut.Sequence)
		case l.cutAt == cut.Sequence:
			l.cutAt = 0 // the builder may send that sequence again
		}
		k.settle(l, cut.Sequence)
	}
}

// Receive handles a message that concerns lanes, and ignores any other.
func (k *Keeper) Receive(from host.Route, m message.Message) {
	switch m := m.(type) {
	case *message.Valid:
		k.Valid(&m.Bid)
	case *message.Lowered:
		k.onLowered(m)
	case *message.Cuts:
		k.node.MergeCuts(&message.Batches{Key: m.Key, Batches: []message.Batch{{Origin: m.Asked.Boot, Number: m.Number, Cuts: m.Cuts}}})
		if m.Key.Slot >= k.window.Oldest() && k.vote(m) {
			k.Send(from, &message.CutVote{Asked: m.Asked, Round: m.Round})
		}
	case *message.CutVote:
		k.onVote(from.Peer, m)
	}
}

type roundName struct{ origin, round uint64 }

// vote needs no second checkpoint for a round that is repeated.
func (k *Keeper) vote(m *message.Cuts) bool {
	name, slot := roundName{m.Asked.Boot, m.Round}, m.Key.Slot
	if _, repeated := k.votedFor[name]; repeated {
		return k.node.MayVote(slot)
	}
	if !k.node.Vote(slot) {
		return false
	}
	k.votedFor[name] = slot
	return true
}

func (k *Keeper) onVote(voter roster.RelayID, vote *message.CutVote) {
	at := slices.IndexFunc(k.rounds, func(r *round) bool { return r.Round == vote.Round })
	if at < 0 || vote.Asked.Boot != k.Boot {
		return
	}
	r := k.rounds[at]
	if r.votes.Add(voter, vote.Asked); k.Roster.IsQuorum(r.votes.Unexpired(k.Now)) {
		k.rounds = slices.Delete(k.rounds, at, at+1)
		k.end(r, true)
	}
}
