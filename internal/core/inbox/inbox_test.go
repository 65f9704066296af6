package inbox

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

const ms = time.Millisecond

func add(b *Inbox, from roster.RelayID, at time.Duration, messages ...message.Message) {
	for _, m := range messages {
		b.Add(node.Received{From: from, Message: &message.Under{Inner: m}}, at)
	}
}

func next(b *Inbox, now time.Duration) message.Message {
	if m, _, found := b.Next(now); found {
		return m.Message.(*message.Under).Inner
	}
	return nil
}

func requireOrder(t *testing.T, b *Inbox, now time.Duration, want ...message.Message) {
	t.Helper()
	for _, m := range want {
		require.Same(t, m, next(b, now))
	}
	require.Nil(t, next(b, now))
	require.Empty(t, b.waiting)
}

func pullAt(at time.Duration) *message.Pull { return &message.Pull{Asked: message.Stamp{At: at}} }

func TestASaleGoesFirstAndNewsCannotStarveAPull(t *testing.T) {
	var b Inbox
	pull, first, second, later := pullAt(0), &message.Vote{}, &message.Fetch{ReadBack: true}, &message.Vote{}
	add(&b, 1, 0, pull, first, second)
	require.Same(t, first, next(&b, 0))
	claim, fetch := &message.Via{Inner: &message.Claim{}}, &message.Fetch{}
	add(&b, 1, 0, later, claim, fetch)
	requireOrder(t, &b, 0, claim, fetch, second, pull, later)
}

func TestTheLatestOfSomeRepeatsTakesTheFirstsPlace(t *testing.T) {
	var b Inbox
	latest, other := pullAt(50*ms), pullAt(0)
	add(&b, 1, 0, pullAt(0))
	add(&b, 2, 0, other)
	add(&b, 1, 50*ms, latest)
	add(&b, 1, 100*ms, pullAt(20*ms))
	requireOrder(t, &b, 100*ms, latest, other)
	require.EqualValues(t, 2, b.Shed)
}

func TestRepeatsThatComeQuicklyAreDroppedToo(t *testing.T) {
	var b Inbox
	for at := time.Duration(0); at < time.Second; at += 5 * ms {
		add(&b, 1, at, pullAt(at))
	}
	require.Equal(t, int(patience/(5*ms)), b.Len())
}

func TestOnlyARepeatOfAMessageThatHasWaitedIsDropped(t *testing.T) {
	var b Inbox
	first := []message.Message{&message.Claim{}, &message.Cuts{}, &message.State{}, pullAt(0), pullAt(1)}
	add(&b, 1, 0, first...)
	restarted := &message.Pull{Asked: message.Stamp{Boot: 1}}
	others := []message.Message{
		&message.Claim{Probe: true}, &message.Cuts{Round: 1}, &message.State{PulledBy: new(roster.RelayID)},
		restarted, &message.Pull{Patient: true}, &message.Pull{Recovering: true}, &message.Via{From: 1, To: 2, Inner: pullAt(0)},
	}
	add(&b, 1, 100*ms, others...)
	require.Equal(t, len(first)+len(others), b.Len())
}

func TestOnlyWhatIsAskedForAgainExpires(t *testing.T) {
	var b Inbox
	claim, receipt := &message.Claim{}, &message.Receipt{}
	add(&b, 1, 0, pullAt(0), &message.Cuts{}, receipt, claim)
	requireOrder(t, &b, host.VoteLifetime, claim, receipt)
}

func TestAFloodOfNewsIsBoundedAndCostsNoSale(t *testing.T) {
	var b Inbox
	claim := &message.Claim{}
	add(&b, 1, 0, claim)
	for round := range uint64(2 * maxWaiting) {
		add(&b, 1, 0, &message.Cuts{Round: round})
	}
	require.Equal(t, maxWaiting+1, b.Len())
	require.Len(t, b.waiting, maxWaiting+1)
	require.Same(t, claim, next(&b, 0))
}
