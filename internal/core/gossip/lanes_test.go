package gossip

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/register"
)

func builderOf(number int) auction.PublicKey {
	return auction.PublicKey{byte(number >> 8), byte(number)}
}

func TestGossipAndCheckpointsDoNotGrowWithTheBuilders(t *testing.T) {
	const builders, stored = 3000, 200
	n, key := newNetwork(), bidOf(1).Key
	sizes := func(r *relay) (pull, reply, checkpoint int) {
		asked := r.pullOf(1, register.AllSteps)
		r.Checkpoint(false)
		n.do(1, func(peer *relay) { reply = len(message.Encode(peer.describe(asked, 0, register.AllSteps))) })
		return len(message.Encode(asked)), reply, len(message.Encode(r.Checkpoint(true)))
	}
	n.run(time.Second)
	pull, reply, checkpoint := sizes(n.relays[0])
	n.do(0, func(r *relay) {
		for _, i := range rand.New(rand.NewPCG(1, 2)).Perm(builders) {
			if i < stored {
				bid := bidOf(1 + uint64(i))
				bid.Rank.Builder, bid.Sequence = builderOf(i), 2
				r.Merge(bid, 0, nil)
			}
			batch := message.Batch{Origin: uint64(i % 3), Number: uint64(i / 3), Cuts: []message.Cut{{Builder: builderOf(i), Sequence: 2}}}
			r.MergeCuts(&message.Batches{Key: key, Batches: []message.Batch{batch}})
		}
	})
	n.run(time.Second)
	for _, r := range n.relays {
		require.Len(t, r.window.Lanes(key).Live(), stored)
		for i := range builders {
			require.EqualValues(t, 2, r.window.Lanes(key).Of(builderOf(i)).Top().Sequence)
		}
	}
	crowdedPull, crowdedReply, crowdedCheckpoint := sizes(n.relays[0])
	require.Less(t, crowdedPull, pull+300)
	require.Less(t, crowdedReply, reply+300)
	require.Less(t, crowdedCheckpoint, checkpoint+300)
}

func TestACeilingFromAReleasesCheckpointReachesEveryRelay(t *testing.T) {
	n, key := newNetwork(), bidOf(1).Key
	ceiling := auction.Cut(key, builderOf(1), 5)
	ceiling.Rank.Value = auction.Wei(7)
	n.do(0, func(r *relay) { r.Resume(&message.State{Steps: []message.Stored{{Bid: *ceiling}}}) })
	n.run(time.Second)
	for _, r := range n.relays {
		require.True(t, r.window.Ceilings(key, builderOf(1)).Has(ceiling))
	}
}

func TestARelayThatHearsNothingIsNotSentTheLanesForEachPull(t *testing.T) {
	n, key := newNetwork(), bidOf(1).Key
	n.run(time.Second)
	large := 0
	n.lost = func(l letter) bool {
		state, is := l.message.(*message.State)
		if is && len(state.Cuts) > 0 {
			large++
		}
		return is
	}
	batch := message.Batch{Origin: 1}
	for i := range 3000 {
		batch.Cuts = append(batch.Cuts, message.Cut{Builder: builderOf(i), Sequence: 2})
	}
	n.do(0, func(r *relay) {
		r.MergeCuts(&message.Batches{Key: key, Batches: []message.Batch{batch}})
		for range 10 {
			r.OnPull(host.Direct(1), &message.Pull{})
		}
	})
	n.run(time.Millisecond)
	require.Equal(t, 1, large)
	n.lost = func(letter) bool { return false }
	n.run(time.Second)
	require.NotNil(t, n.relays[1].window.Lanes(key).Of(builderOf(0)).Top())
}
