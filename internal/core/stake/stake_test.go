package stake_test

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/stake"
)

const (
	epoch  = 4
	ours   = 7
	maxBid = 100
)

func name(slot auction.Slot) auction.Hash { return auction.Hash{byte(slot >> 8), byte(slot)} }

// branch has a block in every slot up to tip. The network bid 10 gwei in the slots of
// delivered, and each says whether its payload counted.
type branch struct {
	tip       auction.Slot
	delivered map[auction.Slot]bool
	since     auction.Slot
	reads     int
	// changed is the slot before which the network bid as another builder.
	changed auction.Slot
}

func (b *branch) audit(t *testing.T, book stake.Book) stake.Account {
	t.Helper()
	builder := stake.Builder{Index: ours, Balance: stake.Reserve + 50, Since: b.since}
	account, err := stake.Audit(book, builder, name(b.tip), epoch, func(root auction.Hash) (stake.Block, error) {
		b.reads++
		slot := auction.Slot(root[0])<<8 | auction.Slot(root[1])
		block := stake.Block{Slot: slot, Parent: name(slot - 1), Payload: root, BuiltOn: name(slot - 1)}
		if _, bid := b.delivered[slot]; bid {
			block.Builder, block.Value, block.Sale = ours, 10, stake.Sold
		}
		if slot < b.changed {
			block.Builder, block.Former = ours+1, block.Sale == stake.Sold
		}
		if delivered, bid := b.delivered[slot-1]; bid && !delivered {
			block.BuiltOn = name(slot - 2)
		}
		return block, nil
	})
	require.NoError(t, err)
	return account
}

func TestRecentBidsAreOwedAndDeliveredOnesAreTakings(t *testing.T) {
	a := (&branch{tip: 40, delivered: map[auction.Slot]bool{3: true, 33: true, 38: true, 40: true}}).audit(t, stake.Book{})
	require.EqualValues(t, 20, a.Owed)
	require.EqualValues(t, 30, a.Takings)
	require.Equal(t, stake.Book{Audited: 28, Takings: 10}, a.Book)

	require.Nil(t, a.Admit(stake.Book{}, name(40), 30, maxBid))
	require.ErrorContains(t, a.Admit(stake.Book{}, name(40), 31, maxBid), "from 1 to 30 gwei")
	require.ErrorContains(t, a.Admit(stake.Book{}, name(40), 21, 20), "from 1 to 20 gwei")
	require.ErrorContains(t, a.Admit(stake.Book{}, name(40), 0, maxBid), "not 0")
	require.ErrorContains(t, a.Admit(stake.Book{}, name(39), 1, maxBid), "payload for slot 40")
	require.False(t, a.Book.Stopped(), "the newest payload may only be late")
}

func TestAMissStopsEveryBranchUntilAnOperatorResumes(t *testing.T) {
	missed := (&branch{tip: 40, delivered: map[auction.Slot]bool{35: false}}).audit(t, stake.Book{})
	require.ErrorContains(t, missed.Admit(stake.Book{}, name(40), 1, maxBid), "slot 35 was missed")
	rival := (&branch{tip: 41}).audit(t, stake.Book{})
	require.Nil(t, rival.Admit(stake.Book{}, name(41), 1, maxBid))
	require.NotNil(t, rival.Admit(missed.Book, name(41), 1, maxBid))

	resumed := missed.Resume()
	require.Nil(t, missed.Admit(resumed, name(40), 40, maxBid))
	require.NotNil(t, missed.Admit(resumed, name(40), 41, maxBid), "the missed bid is still owed")
	again := (&branch{tip: 42, delivered: map[auction.Slot]bool{35: false, 41: false}}).audit(t, resumed)
	require.ErrorContains(t, again.WhyStopped(resumed), "slot 41")
}

func TestAnOutageIsReadThroughOrElseStopsTheStake(t *testing.T) {
	b := &branch{tip: 120, delivered: map[auction.Slot]bool{10: false}}
	require.ErrorContains(t, b.audit(t, stake.Book{Audited: 4}).WhyStopped(stake.Book{}), "slot 10")

	b = &branch{tip: 1000}
	a := b.audit(t, stake.Book{Audited: 4})
	require.ErrorContains(t, a.WhyStopped(stake.Book{}), "no relay read")
	require.Less(t, b.reads, 5*epoch)
	require.EqualValues(t, 4, a.Book.Audited)
	require.Nil(t, a.WhyStopped(a.Resume()))
}

func TestAnEarlierOwnerOfTheIndexIsNotTheNetwork(t *testing.T) {
	a := (&branch{tip: 1000, since: 990, delivered: map[auction.Slot]bool{985: false}}).audit(t, stake.Book{})
	require.Nil(t, a.Admit(stake.Book{}, name(1000), 50, maxBid))
}

func TestAnUnreadableBlockGivesNoAccount(t *testing.T) {
	gone := errors.New("gone")
	_, err := stake.Audit(stake.Book{}, stake.Builder{}, name(1), epoch, func(auction.Hash) (stake.Block, error) { return stake.Block{}, gone })
	require.ErrorIs(t, err, gone)
	_, err = stake.Audit(stake.Book{}, stake.Builder{}, name(1), epoch, func(root auction.Hash) (stake.Block, error) { return stake.Block{Slot: 9, Parent: root}, nil })
	require.ErrorContains(t, err, "no older")
}

func TestBooksMergeInAnyOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	book := func() stake.Book {
		slot := func() auction.Slot { return auction.Slot(random.IntN(3)) }
		return stake.Book{Audited: slot(), Takings: stake.Gwei(slot()), Missed: slot(), Resumed: slot()}
	}
	for range 1000 {
		a, b, c := book(), book(), book()
		require.Equal(t, a.Merge(b).Merge(c), c.Merge(b).Merge(a).Merge(b))
	}
}

func TestAChangeOfBuilderKeepsTheTakingsOfTheLast(t *testing.T) {
	b := &branch{tip: 40, delivered: map[auction.Slot]bool{26: true, 33: true, 38: true}, changed: 35}
	a := b.audit(t, stake.Book{Audited: 24, Takings: 100})
	require.EqualValues(t, 130, a.Takings)
	require.EqualValues(t, 10, a.Owed)
	require.Equal(t, stake.Book{Audited: 28, Takings: 110}, a.Book)
}
