package rpc

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/codec"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/lab/shaper"
	"github.com/tollgate-relay/tollgate/internal/peer/transport"
	"github.com/tollgate-relay/tollgate/internal/peer/transport/transporttest"
)

func pair(t *testing.T, link shaper.Link) (caller, server *Endpoint) {
	n := transporttest.New(t, link, 0, 1)
	caller, server = New(n.Relays[0]), New(n.Relays[1])
	n.Start(0)
	n.Start(1)
	return caller, server
}

func TestCallsOfAnySizeSurviveLoss(t *testing.T) {
	caller, server := pair(t, shaper.Link{Loss: 0.2})
	server.Handle("twice", func(_ context.Context, _ roster.RelayID, request []byte) ([]byte, error) {
		return bytes.Repeat(request, 2), nil
	})
	for _, size := range []int{0, 1, 10, 100, 1000, 15_000, 300_000} {
		reply, err := caller.Call(t.Context(), 1, "twice", bytes.Repeat([]byte{7}, size))
		require.NoError(t, err)
		require.True(t, bytes.Equal(bytes.Repeat([]byte{7}, 2*size), reply))
	}
}

func TestFailuresReachTheCaller(t *testing.T) {
	caller, server := pair(t, shaper.Link{})
	server.Handle("fail", func(context.Context, roster.RelayID, []byte) ([]byte, error) { return nil, errors.New("no such bid") })

	_, err := caller.Call(t.Context(), 1, "fail", nil)
	require.Equal(t, &RemoteError{"no such bid"}, err)
	_, err = caller.Call(t.Context(), 1, "missing", nil)
	require.ErrorContains(t, err, `unknown method "missing"`)
	_, err = caller.Call(t.Context(), 9, "fail", nil)
	require.ErrorContains(t, err, "not a peer")
}

func TestACallEndsWithItsContext(t *testing.T) {
	caller, _ := pair(t, shaper.Link{Loss: 1})
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	_, err := caller.Call(ctx, 1, "anything", nil)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.Empty(t, caller.waiting)
}

func TestRepeatsOfARunningCallAreIgnored(t *testing.T) {
	_, server := pair(t, shaper.Link{})
	started := make(chan uint8, 3)
	server.Handle("wait", func(_ context.Context, _ roster.RelayID, request []byte) ([]byte, error) {
		started <- request[0]
		<-t.Context().Done()
		return nil, nil
	})
	request := func(id uint8) []byte {
		return append(codec.Marshal(&message{Kind: kindRequest, ID: uint64(id), Method: "wait"}), id)
	}
	server.receive(0, request(1))
	require.EqualValues(t, 1, <-started)
	server.receive(0, request(1))
	server.receive(0, request(2))
	require.EqualValues(t, 2, <-started)
	require.Empty(t, started)
}

func FuzzMessage(f *testing.F) {
	f.Add(append(codec.Marshal(&message{Kind: kindRequest, ID: 1, Timeout: time.Second, Method: "get"}), "body"...))
	f.Fuzz(func(t *testing.T, data []byte) {
		if m, ok := parseMessage(data); ok {
			again, _ := parseMessage(append(codec.Marshal(&m), m.body...))
			require.Equal(t, m, again)
		}
	})
}

func TestAProcedureMayGainFields(t *testing.T) {
	type older struct{ A int }
	type newer struct{ A, B int }
	caller, server := pair(t, shaper.Link{})
	Procedure[older, older]("double").Handle(server, func(_ context.Context, _ roster.RelayID, request older) (older, error) {
		return older{2 * request.A}, nil
	})
	reply, err := Procedure[newer, newer]("double").Call(t.Context(), caller, 1, newer{A: 2, B: 3})
	require.NoError(t, err)
	require.Equal(t, newer{A: 4}, reply)
}

func TestACallGoesRoundALinkThatIsCutEitherWay(t *testing.T) {
	for _, cut := range [][2]roster.RelayID{{0, 2}, {2, 0}} {
		t.Run(fmt.Sprint(cut), func(t *testing.T) {
			t.Parallel()
			n := transporttest.New(t, shaper.Link{}, 0, 0, 1)
			caller, server := New(n.Relays[0]), New(n.Relays[2])
			server.Handle("twice", func(_ context.Context, _ roster.RelayID, request []byte) ([]byte, error) {
				return bytes.Repeat(request, 2), nil
			})
			n.Shaper.CutOneWay(cut[:1], cut[1:])
			for id := range roster.RelayID(3) {
				n.Start(id)
			}
			require.Eventually(t, func() bool {
				n.Relays[0].Send(1, transport.Calls, nil) // as gossip does, which opens the session
				return n.Relays[0].Connected() > 0
			}, 10*time.Second, 10*time.Millisecond)
			probing, cancel := context.WithTimeout(Directly(t.Context()), time.Second)
			_, err := caller.Call(probing, 2, "twice", nil)
			cancel()
			require.ErrorIs(t, err, context.DeadlineExceeded)
			for _, size := range []int{10, 100_000} {
				ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
				reply, err := caller.Call(ctx, 2, "twice", make([]byte, size))
				cancel()
				require.NoError(t, err)
				require.Len(t, reply, 2*size)
			}
		})
	}
}
