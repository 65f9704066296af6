package beacon

import (
	"fmt"
	"net/http"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/chain"
)

func ownDuties(c *Client) []Duty {
	duties, _ := c.OwnDuties()
	return duties
}

func TestPastEpochsDutiesAreRefusedUntilAPeerLendsItsOwn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		plan := newPlan(t, chain.Script{}, 1)
		_, sound := startNode(t, plan, chain.ServerOptions{})
		dying := &wire{handler: sound.handler}
		client, viewAt := follow(t, dying)
		peer, _ := follow(t, sound)
		viewAt(plan.Slot(30).Start)
		dying.down.Store(true)
		viewAt(plan.Slot(31).Start)
		require.Nil(t, ownDuties(client))
		_, err := client.CurrentDuties()
		require.NoError(t, err, "they are still this epoch's")

		viewAt(plan.Slot(32).Start)
		_, err = client.CurrentDuties()
		require.Error(t, err)
		client.Borrow(ownDuties(peer))
		duties, err := client.CurrentDuties()
		require.NoError(t, err)
		require.EqualValues(t, 95, duties[63].Slot, "the peer read them as the epoch began")
	})
}

func TestAReorgHasTheNextEpochsDutiesReadAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		plan := newPlan(t, chain.Script{Events: []chain.Event{{Kind: chain.Reorg, Slot: 3, At: seconds(-2)}}}, 1)
		_, node := startNode(t, plan, chain.ServerOptions{})
		var reorged atomic.Bool
		client, viewAt := follow(t, overlaid(node, map[string]http.HandlerFunc{nextEpochsDuties: func(w http.ResponseWriter, r *http.Request) {
			if reorged.Load() {
				node.handler.ServeHTTP(w, r)
			} else {
				saying(`{"data":[{"slot":"32","validator_index":"999999"}]}`)(w, r)
			}
		}}))
		viewAt(plan.Slot(3).Start.Add(-3 * time.Second))
		require.EqualValues(t, 999999, client.Duties()[32].Index)
		reorged.Store(true)
		viewAt(plan.Slot(3).Start.Add(-time.Second))
		require.Equal(t, plan.Slot(32).Final().Attributes.ProposerIndex, client.Duties()[32].Index)
	})
}

const nextEpochsDuties = "/eth/v1/validator/duties/proposer/1"

// failingNextEpoch is a node that cannot name epoch 1's proposers while failing is set.
func failingNextEpoch(node *wire, failing *atomic.Bool) *wire {
	return overlaid(node, map[string]http.HandlerFunc{nextEpochsDuties: func(w http.ResponseWriter, r *http.Request) {
		if failing.Load() {
			w.WriteHeader(http.StatusServiceUnavailable)
		} else {
			node.handler.ServeHTTP(w, r)
		}
	}})
}

func TestTheNextEpochsDutiesOutliveARequestThatFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		plan := newPlan(t, chain.Script{}, 1)
		_, node := startNode(t, plan, chain.ServerOptions{})
		var failing atomic.Bool
		client, viewAt := follow(t, failingNextEpoch(node, &failing))
		viewAt(plan.Slot(31).Start)
		failing.Store(true)
		viewAt(plan.Slot(32).Start.Add(-time.Second))
		duties, err := client.CurrentDuties()
		require.NoError(t, err)
		require.Len(t, duties, 64)
	})
}

func TestTheNextEpochsDutiesComeFromWhoeverHasThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		plan := newPlan(t, chain.Script{}, 1)
		_, sound := startNode(t, plan, chain.ServerOptions{})
		var failing atomic.Bool
		failing.Store(true)
		alone, viewAt := follow(t, failingNextEpoch(sound, &failing))
		backed, _ := follow(t, failingNextEpoch(sound, &failing), sound)
		viewAt(plan.Slot(30).Start.Add(time.Second))
		require.Len(t, backed.Duties(), 64)
		_, err := alone.CurrentDuties()
		require.NoError(t, err, "the slot on sale is known")

		viewAt(plan.Slot(31).Start.Add(time.Second))
		_, err = alone.CurrentDuties()
		require.Error(t, err)
		short, whole := alone.OwnDuties()
		require.False(t, whole)
		require.True(t, alone.Borrow(ownDuties(backed)))
		require.False(t, alone.Borrow(short))
		duties, err := alone.CurrentDuties()
		require.NoError(t, err)
		require.Len(t, duties, 64)
	})
}

func TestAStalledNodeDoesNotSayWhoProposes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		plan := newPlan(t, chain.Script{}, 1)
		server, stalling := startNode(t, plan, chain.ServerOptions{})
		_, sound := startNode(t, plan, chain.ServerOptions{})
		client, viewAt := follow(t, overlaid(stalling, map[string]http.HandlerFunc{
			"/eth/v1/validator/duties/proposer/2": saying(`{"data":[{"slot":"64","validator_index":"999999"}]}`),
		}))
		peer, _ := follow(t, sound)
		viewAt(plan.Slot(28).Start)
		server.Stall()
		viewAt(plan.Slot(33).Start)
		require.Nil(t, ownDuties(client))
		_, err := client.CurrentDuties()
		require.Error(t, err)

		client.Borrow(ownDuties(peer))
		viewAt(plan.Slot(33).Start.Add(4 * time.Second))
		require.Equal(t, peer.Duties(), client.Duties())

		restarted, _ := follow(t, stalling)
		viewAt(plan.Slot(34).Start)
		require.Nil(t, ownDuties(restarted))
	})
}

func TestTheDutiesEpochGoesByTwoOfTheClockThePeersAndTheNode(t *testing.T) {
	const now, far = 3, 100
	for name, test := range map[string]struct{ peers, node, want auction.Slot }{
		"a slow clock": {peers: far, node: far, want: 96},
		"fast peers":   {peers: far, node: now},
		"a fast node":  {peers: now, node: far},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				plan := newPlan(t, chain.Script{}, 1)
				_, sound := startNode(t, plan, chain.ServerOptions{})
				client, viewAt := follow(t, overlaid(sound, map[string]http.HandlerFunc{"/eth/v1/validator/duties/proposer/{epoch}": func(w http.ResponseWriter, r *http.Request) {
					epoch, _ := strconv.Atoi(r.PathValue("epoch"))
					fmt.Fprintf(w, `{"data":[{"slot":"%d"},{"slot":"%d"}]}`, 32*epoch, 32*epoch+31)
				}}))
				viewAt(plan.Slot(now).Start)
				client.Consult(func() time.Time { return plan.Slot(test.peers).Start })
				client.mu.Lock()
				client.feeds[0].OnHead(auction.Hash{1}, test.node)
				client.mu.Unlock()
				client.feeds[0].dutiesDue.Raise()
				synctest.Wait()
				duties, err := client.CurrentDuties()
				require.NoError(t, err)
				require.Equal(t, test.want, duties[0].Slot)
			})
		})
	}
}

func TestOnlyANodeWithoutVersion2GivesVersion1sDutiesInGloas(t *testing.T) {
	for status, fallsBack := range map[int]bool{http.StatusNotFound: true, http.StatusUnauthorized: true, http.StatusForbidden: true, http.StatusServiceUnavailable: false, http.StatusTooManyRequests: false} {
		synctest.Test(t, func(t *testing.T) {
			plan := newPlan(t, chain.Script{SlotsPerEpoch: 2, GloasEpoch: 1}, 1)
			_, node := startNode(t, plan, chain.ServerOptions{})
			client, viewAt := follow(t, overlaid(node, map[string]http.HandlerFunc{
				"/eth/v2/validator/duties/proposer/{epoch}": func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(status) },
			}))
			viewAt(plan.Slot(2).Start)
			_, err := client.feeds[0].node.duties(t.Context(), client.Network(), 1)
			require.Equal(t, fallsBack, err == nil, status)
		})
	}
}
