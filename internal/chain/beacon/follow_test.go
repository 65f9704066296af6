package beacon

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/chain"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
	"github.com/tollgate-relay/tollgate/internal/ops/config/tomlfile"
)

var quiet = slog.New(slog.DiscardHandler)

// wire takes requests to a handler without sockets, so that time can be faked.
type wire struct {
	handler http.Handler
	down    atomic.Bool
}

type pipedResponse struct {
	*io.PipeWriter
	header http.Header
	status chan int
	once   sync.Once
}

func (p *pipedResponse) Header() http.Header    { return p.header }
func (p *pipedResponse) Flush()                 {}
func (p *pipedResponse) WriteHeader(status int) { p.once.Do(func() { p.status <- status }) }
func (p *pipedResponse) Write(b []byte) (int, error) {
	p.WriteHeader(http.StatusOK)
	return p.PipeWriter.Write(b)
}

func (w *wire) RoundTrip(request *http.Request) (*http.Response, error) {
	if w.down.Load() {
		return nil, errors.New("connection refused")
	}
	body, writer := io.Pipe()
	response := &pipedResponse{PipeWriter: writer, header: http.Header{}, status: make(chan int, 1)}
	go func() {
		defer writer.Close()
		w.handler.ServeHTTP(response, request)
		response.WriteHeader(http.StatusOK)
	}()
	return &http.Response{StatusCode: <-response.status, Header: response.header, Body: body}, nil
}

func (w *wire) node() *node {
	return &node{base: "http://node.test", name: "node", http: &http.Client{Transport: w}, streams: &http.Client{Transport: w}}
}

func newPlan(t *testing.T, script chain.Script, seed uint64) *chain.Plan {
	plan, err := chain.NewPlan(script, seed, time.Now().Add(3*time.Second))
	require.NoError(t, err)
	return plan
}

func startNode(t *testing.T, plan *chain.Plan, options chain.ServerOptions) (*chain.Server, *wire) {
	server := chain.NewServer(plan, options)
	go server.Play(t.Context())
	return server, &wire{handler: server.Handler()}
}

// follow returns a client, and a function that gives its view at a later time.
func follow(t *testing.T, wires ...*wire) (*Client, func(time.Time) auction.FeedView) {
	var nodes []*node
	for _, w := range wires {
		nodes = append(nodes, w.node())
	}
	client, err := connect(t.Context(), nodes, quiet)
	require.NoError(t, err)
	return client, watch(t, client)
}

func watch(t *testing.T, client *Client) func(time.Time) auction.FeedView {
	var view atomic.Pointer[auction.FeedView]
	view.Store(&auction.FeedView{})
	go client.Follow(t.Context(), func(v auction.FeedView) { view.Store(&v) })
	return func(at time.Time) auction.FeedView {
		time.Sleep(time.Until(at))
		synctest.Wait()
		return *view.Load()
	}
}

func seconds(s float64) tomlfile.Duration {
	return tomlfile.Duration{Duration: time.Duration(s * float64(time.Second))}
}

var eventfulScript = chain.Script{
	FuluEpoch: 1, SlotsPerEpoch: 8, ReorgRate: 0.4, ReorgBackRate: 0.4, MissRate: 0.15,
	Events: []chain.Event{
		{Kind: chain.Reorg, Slot: 4, At: seconds(-1), Depth: 2, NewProposer: true},
		{Kind: chain.ReorgBack, Slot: 4, At: seconds(-0.5)},
		{Kind: chain.LateHead, Slot: 7, At: seconds(-6)},
		{Kind: chain.LateHead, Slot: 8, At: seconds(-6)},
		{Kind: chain.LateHead, Slot: 11, At: seconds(-6)},
		{Kind: chain.Reorg, Slot: 11, At: seconds(0.5), Depth: 2},
		{Kind: chain.MinorityFork, Region: "forked", Slot: 14, At: seconds(-2), For: seconds(40)},
	},
}

func TestViewMatchesWhatTheChainDid(t *testing.T) {
	for seed := range uint64(6) {
		region := []string{"plain", "forked"}[seed%2]
		t.Run(fmt.Sprint(region, seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				plan, recorder := newPlan(t, eventfulScript, seed), history.InMemory()
				_, w := startNode(t, plan, chain.ServerOptions{Region: region, Recorder: recorder})
				client, viewAt := follow(t, w)
				require.Equal(t, plan.Network(), client.Network())
				for at := plan.Network().GenesisTime; at.Before(plan.Slot(22).Start); at = at.Add(250 * time.Millisecond) {
					view := viewAt(at)
					require.True(t, view.Connected)
					requireViewMatches(t, recorder.History().ChainEvents, view)
					if region == "plain" {
						requireViewHasPlan(t, plan.Slot(plan.Network().SlotAt(at)+1), at, view)
					}
				}
			})
		})
	}
}

func requireViewMatches(t *testing.T, events []*history.ChainEvent, view auction.FeedView) {
	var latest auction.Slot
	want, got := map[auction.Key]bool{}, map[auction.Key]bool{}
	for _, e := range events {
		latest = max(latest, auction.Slot(e.Slot))
	}
	for _, e := range events {
		if key := (auction.Key{Slot: auction.Slot(e.Slot), Parent: auction.Hash(e.Parent)}); key.Slot+3 > latest {
			want[key] = e.Kind == history.Abandoned
		}
	}
	for _, opening := range view.Openings {
		got[opening.Key.Bare()] = view.Abandons(opening.Key)
	}
	require.Equal(t, want, got)
}

func requireViewHasPlan(t *testing.T, slot *chain.Slot, at time.Time, view auction.FeedView) {
	for _, parent := range slot.Parents {
		if !parent.Announced.After(at) {
			require.Contains(t, view.Openings, parent.Attributes.Opening())
			require.Equal(t, parent.LiveAt(at), !view.Abandons(parent.Attributes.Opening().Key))
		}
	}
}

func TestALateListenerLearnsWhatReorgsItMissed(t *testing.T) {
	for name, events := range map[string][]chain.Event{
		"a reorg":      {{Kind: chain.Reorg, Slot: 4, At: seconds(-2)}},
		"a deep reorg": {{Kind: chain.Reorg, Slot: 4, At: seconds(-2), Depth: 2}},
		"a reorg back": {{Kind: chain.Reorg, Slot: 4, At: seconds(-2)}, {Kind: chain.ReorgBack, Slot: 4, At: seconds(-1.5)}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				plan := newPlan(t, chain.Script{Events: events}, 1)
				_, w := startNode(t, plan, chain.ServerOptions{})
				slot := plan.Slot(4)
				time.Sleep(time.Until(slot.Start.Add(-time.Second)))
				client, viewAt := follow(t, w)
				want := []auction.Word{{Key: auction.Key{Slot: 4, Parent: auction.Hash{1}}, Elsewhere: true}}
				client.Watch(want[0].Key, auction.Hash{2}) // yet to reach the node
				for _, parent := range slot.Parents {
					word := auction.Word{Key: parent.Attributes.Opening().Key, Stance: auction.Orphaned, Elsewhere: true}
					client.Watch(word.Key, parent.Attributes.ParentRoot)
					if parent == slot.Final() {
						word.Stance, word.Elsewhere = auction.OnChain, false
					}
					want = append(want, word)
				}
				require.Len(t, want, 3)
				require.ElementsMatch(t, want, viewAt(time.Now()).Words)
			})
		})
	}
}

func TestSecondNodeCoversForAStalledOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		plan := newPlan(t, chain.Script{Events: []chain.Event{{Kind: chain.Reorg, Slot: 3, At: seconds(-1)}}}, 1)
		first, firstWire := startNode(t, plan, chain.ServerOptions{})
		second, secondWire := startNode(t, plan, chain.ServerOptions{})
		client, viewAt := follow(t, firstWire, secondWire)
		viewAt(plan.Slot(1).Start)

		resume := first.Stall()
		require.True(t, viewAt(plan.Slot(3).Start).Abandons(plan.Slot(3).Parents[0].Attributes.Opening().Key))
		require.Contains(t, client.Status()[0].Problem, "no payload attributes")
		require.True(t, client.Status()[1].Connected)

		second.Stall()
		require.False(t, viewAt(plan.Slot(6).Start).Connected)

		resume()
		view := viewAt(plan.Slot(7).Start)
		require.True(t, view.Connected)
		require.Contains(t, view.Openings, plan.Slot(7).Final().Attributes.Opening())
	})
}

func TestConnectWaitsForANode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		plan := newPlan(t, chain.Script{}, 1)
		_, w := startNode(t, plan, chain.ServerOptions{})
		w.down.Store(true)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := connect(ctx, []*node{w.node()}, quiet)
		require.ErrorContains(t, err, "connection refused")

		time.AfterFunc(time.Minute, func() { w.down.Store(false) })
		client, viewAt := follow(t, w)
		require.Contains(t, viewAt(plan.Slot(7).Start).Openings, plan.Slot(7).Final().Attributes.Opening())
		duties := client.Duties()
		require.Len(t, duties, 64)
		proposer := plan.Slot(40).Final().Attributes
		require.Equal(t, Duty{Slot: 40, Index: proposer.ProposerIndex, Proposer: proposer.Proposer, DependentRoot: duties[32].DependentRoot}, duties[40])
	})
}

// counted returns a way to a node, and how many requests have had a path that starts with prefix.
func counted(to *wire, prefix string) (*wire, *atomic.Int64) {
	count := new(atomic.Int64)
	return &wire{handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, prefix) {
			count.Add(1)
		}
		to.handler.ServeHTTP(w, r)
	})}, count
}

func TestNextEpochsDutiesAreReadSeldomYetFreshWhenOnSale(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		plan := newPlan(t, chain.Script{Events: []chain.Event{{Kind: chain.Reorg, Slot: 32, At: seconds(-6), NewProposer: true}}}, 1)
		_, node := startNode(t, plan, chain.ServerOptions{})
		w, asks := counted(node, "/eth/v1/validator/duties/proposer/1")
		client, viewAt := follow(t, w)
		viewAt(plan.Slot(30).Start)
		require.EqualValues(t, 1, asks.Load())

		before := client.Duties()[32]
		viewAt(plan.Slot(32).Start.Add(-time.Second))
		require.NotEqual(t, before, client.Duties()[32])
		require.Equal(t, plan.Slot(32).Final().Attributes.Proposer, client.Duties()[32].Proposer)

		viewAt(plan.Slot(33).Start)
		require.EqualValues(t, 95, client.Duties()[63].Slot)
	})
}

func TestNodeOnAnotherChainIsNotFollowed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		plan := newPlan(t, chain.Script{}, 1)
		_, ours := startNode(t, plan, chain.ServerOptions{})
		time.Sleep(time.Second)
		_, other := startNode(t, newPlan(t, chain.Script{}, 2), chain.ServerOptions{})
		client, viewAt := follow(t, ours, other)
		require.Len(t, viewAt(plan.Slot(1).Start).Openings, 1)
		require.Contains(t, client.Status()[1].Problem, "another chain")
	})
}

func TestValidatorsFailOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		plan := newPlan(t, chain.Script{Validators: 3000}, 1)
		_, dead := startNode(t, plan, chain.ServerOptions{})
		_, alive := startNode(t, plan, chain.ServerOptions{})
		client, _ := follow(t, dead, alive)
		dead.down.Store(true)
		known, err := client.Validators(t.Context(), ethtest.ValidatorKeys(3001))
		require.NoError(t, err)
		require.Equal(t, append(slices.Repeat([]bool{true}, 3000), false), known)
	})
}

func TestHungNodeDoesNotHoldUpTheStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hung := &wire{handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })}
		_, working := startNode(t, newPlan(t, chain.Script{}, 1), chain.ServerOptions{})
		start := time.Now()
		_, err := connect(t.Context(), []*node{hung.node(), working.node()}, quiet)
		require.NoError(t, err)
		require.Equal(t, retryDelay, time.Since(start))
	})
}

func TestHungNodeDoesNotHoldUpALookup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		plan := newPlan(t, chain.Script{}, 1)
		hung := &wire{handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })}
		_, working := startNode(t, plan, chain.ServerOptions{})
		client, err := connect(t.Context(), []*node{hung.node(), working.node()}, quiet)
		require.NoError(t, err)

		start := time.Now()
		_, err = client.Validators(t.Context(), ethtest.ValidatorKeys(1))
		require.NoError(t, err)
		_, err = client.ParentGasLimit(t.Context(), plan.Slot(1).Final().Attributes)
		require.NoError(t, err)
		require.Equal(t, 2*retryDelay, time.Since(start))

		hung.down.Store(true)
		start = time.Now()
		_, err = client.Validators(t.Context(), ethtest.ValidatorKeys(1))
		require.NoError(t, err)
		require.Zero(t, time.Since(start), "a node that fails gives up its head start")
	})
}

func TestParentGasLimitComesOnlyFromThatVeryBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		plan := newPlan(t, chain.Script{}, 1)
		_, w := startNode(t, plan, chain.ServerOptions{})
		client, err := connect(t.Context(), []*node{w.node()}, quiet)
		require.NoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()

		attributes := *plan.Slot(2).Final().Attributes
		limit, err := client.ParentGasLimit(ctx, &attributes)
		require.NoError(t, err, "it waits for a block that the node does not have yet")
		require.EqualValues(t, ethtest.GasLimit, limit)

		attributes.ParentHash[0]++
		_, err = client.ParentGasLimit(ctx, &attributes)
		require.ErrorContains(t, err, "another execution block")
	})
}

func TestAParentIsReadSoonAfterANodeComesBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		plan := newPlan(t, chain.Script{}, 1)
		_, w := startNode(t, plan, chain.ServerOptions{})
		client, err := connect(t.Context(), []*node{w.node()}, quiet)
		require.NoError(t, err)
		const outage = 5200 * time.Millisecond
		start := time.Now()
		w.down.Store(true)
		time.AfterFunc(outage, func() { w.down.Store(false) })
		_, err = client.ParentGasLimit(t.Context(), plan.Slot(1).Final().Attributes)
		require.NoError(t, err)
		require.LessOrEqual(t, time.Since(start), outage+2*retryDelay)
	})
}

func positionOf(t *testing.T, client *Client) Position {
	position, err := client.Position(t.Context())
	require.NoError(t, err)
	return position
}

func TestPositionComesOnlyFromThisChain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, older := startNode(t, newPlan(t, chain.Script{}, 2), chain.ServerOptions{})
		time.Sleep(time.Minute)
		plan := newPlan(t, chain.Script{}, 1)
		_, ours := startNode(t, plan, chain.ServerOptions{})
		client, viewAt := follow(t, ours, older)
		require.Zero(t, positionOf(t, client))
		viewAt(plan.Slot(3).Start)
		require.EqualValues(t, 2, positionOf(t, client).Head)
	})
}

func TestPositionWaitsForALaggingNodeToTellTheCurrentSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, node := startNode(t, newPlan(t, chain.Script{}, 1), chain.ServerOptions{})
		lagging := http.NewServeMux()
		lagging.Handle("/", node.handler)
		lagging.HandleFunc("/eth/v1/node/syncing", func(w http.ResponseWriter, _ *http.Request) {
			fmt.Fprint(w, `{"data": {"head_slot": "2", "sync_distance": "5"}}`)
		})
		link := &wire{handler: lagging}
		client, _ := follow(t, link)
		link.down.Store(true)
		time.AfterFunc(time.Minute, func() { link.down.Store(false) })
		require.Equal(t, Position{Head: 2, Current: 7}, positionOf(t, client))
	})
}

func TestPositionIsNotOneNodesAgainstTheOthersAndTheClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		plan := newPlan(t, chain.Script{}, 1)
		_, sound := startNode(t, plan, chain.ServerOptions{})
		claims := func(head int) *wire {
			mux := http.NewServeMux()
			mux.Handle("/", sound.handler)
			mux.HandleFunc("/eth/v1/node/syncing", func(w http.ResponseWriter, _ *http.Request) {
				fmt.Fprintf(w, `{"data": {"head_slot": "%d", "sync_distance": "0"}}`, head)
			})
			return &wire{handler: mux}
		}
		time.Sleep(time.Until(plan.Slot(5).Start.Add(time.Second)))
		for name, c := range map[string]struct {
			nodes []*wire
			want  auction.Slot
		}{
			"one runs wild":                {[]*wire{claims(1_000_000), sound}, 5},
			"one is stuck":                 {[]*wire{claims(2), sound}, 5},
			"two outvote a slow clock":     {[]*wire{claims(40), claims(40), sound}, 40},
			"a lone node is the only word": {[]*wire{claims(40)}, 40},
		} {
			client, _ := follow(t, c.nodes...)
			require.Equal(t, c.want, positionOf(t, client).Current, name)
		}
	})
}
