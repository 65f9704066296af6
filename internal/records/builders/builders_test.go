package builders

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/bubble"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/notices"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/trust"
	"github.com/tollgate-relay/tollgate/internal/records/replicated"
	"github.com/tollgate-relay/tollgate/internal/records/replicated/replicatedtest"
)

var acme = auction.PublicKey{1}

func listing() (f trust.File) {
	f.List(acme, trust.Terms{})
	return f
}

func block(book *trust.Book) []trust.Entry {
	return book.Enact(trust.Decision{Builder: acme, Kind: trust.Block})
}

type relay struct {
	*List
	dir        string
	gossip     *readGossip
	diskBroken atomic.Bool
	restored   bool
	founded    bool
	stop       func()
}

type network struct {
	*replicatedtest.Network
	relays []*relay
}

func start(t *testing.T) *network {
	n := &network{Network: replicatedtest.New(t, replicatedtest.Members)}
	for id := range n.Ports {
		n.relays = append(n.relays, &relay{dir: t.TempDir()})
		n.start(t, id, listing())
	}
	n.awaitAll(t, "")
	return n
}

func (n *network) start(t *testing.T, id int, file trust.File) {
	r := n.relays[id]
	r.gossip = new(readGossip)
	group := &replicated.Group{Gossip: r.gossip, Doubted: r.restored}
	founds := !r.founded
	list, err := Open(Config{
		Dir: r.dir, Self: roster.RelayID(id), Roster: n.Roster, Peers: n.Ports[id], Group: group, Founds: func() bool { return founds },
		Writable: func() bool { return !r.diskBroken.Load() }, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	list.SetFile(file)
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { list.Run(ctx) })
	running.Go(func() { r.gossip.run(ctx, list) })
	r.List, r.stop = list, sync.OnceFunc(func() {
		cancel()
		running.Wait()
		require.NoError(t, list.Close())
	})
	t.Cleanup(r.stop)
}

func (r *relay) answer() auction.Code {
	if _, refusal := r.Admit(acme, auction.Wei(1)); refusal != nil {
		return refusal.Code
	}
	return ""
}

func (n *network) awaitAll(t *testing.T, want auction.Code) {
	t.Helper()
	for id, r := range n.relays {
		require.Eventually(t, func() bool { return r.answer() == want }, time.Minute, 5*time.Millisecond, "relay %d", id)
	}
}

func TestAFollowersSuspensionReachesEveryoneOnceItCanBeSent(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := start(t)
		n.SetDown(true, 0, 1, 2, 4, 5)
		follower := n.relays[replicatedtest.Follower]
		follower.Suspend(acme, 7)
		require.Equal(t, auction.BuilderNotAllowed, follower.answer())
		require.ErrorContains(t, follower.Decide(t.Context(), block), "no quorum")

		require.NotEqual(t, n.relays[0].Summary().Digest, follower.Summary().Digest)

		n.SetDown(false, 0, 1, 2, 4, 5)
		n.awaitAll(t, auction.BuilderNotAllowed)
	})
}

func TestAFollowerSendsWhatItDecidedBeforeItStopped(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := start(t)
		n.SetDown(true, 0, 1, 2, 4, 5)
		require.Error(t, n.relays[replicatedtest.Follower].Decide(t.Context(), block))
		n.relays[replicatedtest.Follower].stop()
		n.Settle(t)
		n.SetDown(false, 0, 1, 2, 4, 5)
		n.start(t, replicatedtest.Follower, listing())
		n.awaitAll(t, auction.BuilderNotAllowed)
	})
}

func TestARelayWithABrokenDiskStillObeys(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := start(t)
		n.relays[5].diskBroken.Store(true)
		require.NoError(t, n.relays[0].Decide(t.Context(), block))
		n.awaitAll(t, auction.BuilderNotAllowed)
	})
}

func TestARelayThatMissedABlockTakesNoBidBeforeItHasHeard(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := start(t)
		n.SetDown(true, 5)
		n.relays[5].stop()
		require.NoError(t, n.relays[0].Decide(t.Context(), block))
		n.Settle(t)

		n.SetDown(true, 0, 1, 2, 4)
		n.start(t, 5, listing())
		n.SetDown(false, 5)
		require.Never(t, func() bool { return n.relays[5].answer() != auction.Unavailable }, 3*retryDelay, time.Millisecond)
		require.NotEqual(t, n.relays[0].Summary().Digest, n.relays[5].Summary().Digest)

		n.SetDown(false, 4)
		require.Eventually(t, func() bool { return n.relays[5].Ready() == nil }, time.Minute, time.Millisecond)
		require.Equal(t, auction.BuilderNotAllowed, n.relays[5].answer())
	})
}

func TestDecisionsOutliveARestartOfEveryRelay(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := start(t)
		require.NoError(t, n.relays[0].Decide(t.Context(), block))
		n.Settle(t)
		for _, r := range n.relays {
			r.stop()
		}
		n.Network = replicatedtest.New(t, replicatedtest.Members)
		for id := range n.relays {
			n.start(t, id, listing())
		}
		n.awaitAll(t, auction.BuilderNotAllowed)
	})
}

func add(note string) func(*trust.Book) []trust.Entry {
	return func(book *trust.Book) []trust.Entry {
		return book.Enact(trust.Decision{Builder: acme, Kind: trust.Listing, Note: note})
	}
}

func remove(book *trust.Book) []trust.Entry { return book.Remove(acme, "removed") }

func unblock(book *trust.Book) []trust.Entry { return book.Withdraw(acme, trust.Block) }

// settle waits until every relay has the same list, and returns its answer.
func (n *network) settle(t *testing.T) auction.Code {
	require.Eventually(t, func() bool {
		return !slices.ContainsFunc(n.relays, func(r *relay) bool { return r.digest() != n.relays[0].digest() || r.answer() == auction.Unavailable })
	}, time.Minute, 5*time.Millisecond)
	return n.relays[0].answer()
}

func TestACommandIsJudgedByAQuorumsList(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := start(t)
		n.SetDown(true, 5)
		require.NoError(t, n.relays[0].Decide(t.Context(), block))
		n.SetDown(false, 5)
		require.NoError(t, n.relays[5].Decide(t.Context(), unblock))
		require.Empty(t, n.settle(t))
	})
}

func TestAFollowerWhoseVotersAreDownHearsOfABlock(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := start(t)
		for id := range replicatedtest.Follower {
			n.SetDown(true, id)
			n.relays[id].stop()
		}
		require.NoError(t, n.relays[4].Decide(t.Context(), block))
		require.Eventually(t, func() bool { return n.relays[replicatedtest.Follower].answer() == auction.BuilderNotAllowed }, time.Minute, 5*time.Millisecond)
	})
}

func TestARelayThatHearsNoQuorumJudgesNoBid(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := start(t)
		require.NoError(t, n.relays[0].Decide(t.Context(), remove))
		require.NoError(t, n.relays[0].Decide(t.Context(), add("again")))
		n.awaitAll(t, "")
		n.SetDown(true, 0, 1, 2, 4, 5)
		cutOff := n.relays[5]
		require.Eventually(t, func() bool {
			_, refusal := cutOff.Admit(auction.PublicKey{2}, auction.Wei(1))
			return refusal.Code == auction.Unavailable
		}, time.Minute, 5*time.Millisecond, "a stranger may have been listed")
		n.awaitAll(t, auction.Unavailable)
		n.SetDown(false, 0, 1, 2, 4, 5)
		n.awaitAll(t, "")
	})
}

func TestAFileUndoesNoDecisionThatItsRelayHasMissed(t *testing.T) {
	var raised trust.File
	raised.List(acme, trust.Terms{MaxBid: auction.Wei(5e18)})
	blocking := listing()
	blocking.Block(acme)
	type decisions = []func(*trust.Book) []trust.Entry
	for name, c := range map[string]struct {
		file   trust.File
		missed decisions
		want   auction.Code
	}{
		"removed":   {raised, decisions{remove}, auction.BuilderNotAllowed},
		"unblocked": {blocking, decisions{block, unblock}, ""},
		"added":     {nil, decisions{remove, add("again")}, ""},
	} {
		for _, how := range []string{"cut off", "stopped", "restored"} {
			bubble.Run(t, name+" while "+how, func(t *testing.T) {
				n := start(t)
				n.SetDown(true, 5)
				for _, decision := range c.missed {
					require.NoError(t, n.relays[0].Decide(t.Context(), decision))
				}
				if r := n.relays[5]; how == "cut off" {
					r.SetFile(c.file)
				} else {
					r.stop()
					r.restored = how == "restored"
					n.start(t, 5, c.file)
				}
				n.SetDown(false, 5)
				require.Equal(t, c.want, n.settle(t))
			})
		}
	}
}

func TestAFileOnlyFoundsTheList(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, blocking := start(t), listing()
		blocking.Block(acme)
		n.relays[0].SetFile(blocking)
		n.relays[5].stop()
		n.relays[5].founded = true
		n.start(t, 5, blocking)
		time.Sleep(lease)
		require.Empty(t, n.settle(t))
		require.Contains(t, n.relays[0].Summary().Differences[0], "is not blocked")
	})
}

func TestOneRelaysFileBlocksNobodyThoughItsDiskIsNew(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, blocking := start(t), listing()
		blocking.Block(acme)
		n.relays[5].stop()
		n.relays[5].dir = t.TempDir()
		n.start(t, 5, blocking)
		time.Sleep(lease)
		require.Empty(t, n.settle(t))
	})
}

func TestAVoterThatMissedARosterChangeConfirmsNoList(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := start(t)
		n.SetDown(true, 0, 1, 2)
		read := func() error {
			_, err := n.relays[4].readQuorum(t.Context(), time.Second)
			return err
		}
		require.Eventually(t, func() bool { return read() == nil }, time.Minute, 5*time.Millisecond)
		n.relays[5].config.Group.SetYielding(0)
		require.Error(t, read())
	})
}

func TestARelayMakesNoMoreThanItsShareOfDecisions(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := start(t)
		var made atomic.Int64
		var commands sync.WaitGroup
		for range 200 {
			commands.Go(func() {
				assert.NoError(t, n.relays[0].Decide(t.Context(), func(book *trust.Book) []trust.Entry {
					return book.Enact(trust.Decision{Builder: auction.PublicKey{9, byte(made.Add(1))}, Kind: trust.Block})
				}))
			})
		}
		time.Sleep(time.Second / 10)
		assert.LessOrEqual(t, int(made.Load()), 1+notices.CommandsPerSecond/10/len(n.relays))
		commands.Wait()
	})
}
