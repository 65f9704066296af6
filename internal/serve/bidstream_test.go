package serve_test

import (
	"bufio"
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/builderapi"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/serve"
	"github.com/tollgate-relay/tollgate/internal/web"
	"github.com/tollgate-relay/tollgate/internal/web/webtest"
)

func handshake(a *eth.Attributes, auth *builderapi.SignedRequestAuth, sent, timeout int) *http.Request {
	request := httptest.NewRequest(http.MethodGet, gloasPath("execution_payload_bid_stream", a), nil)
	request.Header = http.Header{
		"Date-Milliseconds": {fmt.Sprint(intoSlot(sent).UnixMilli())}, "X-Timeout-Ms": {fmt.Sprint(timeout)},
		"X-Request-Auth": {base64.StdEncoding.EncodeToString(ethtest.Encode(auth, true))},
	}
	return request
}

// piped is a response that turns into one end of a pipe.
type piped struct {
	*httptest.ResponseRecorder
	upgraded chan *http.Response
}

func (p piped) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	near, far := net.Pipe()
	p.upgraded <- &http.Response{StatusCode: p.Code, Header: p.Header(), Body: far}
	return near, bufio.NewReadWriter(bufio.NewReader(near), bufio.NewWriter(near)), nil
}

func (r *gloasRelay) RoundTrip(request *http.Request) (*http.Response, error) {
	w := piped{httptest.NewRecorder(), make(chan *http.Response)}
	go func() {
		defer close(w.upgraded)
		served := request.Clone(context.Background())
		served.RemoteAddr = cmp.Or(r.from, "192.0.2.1:1") // as in httptest's requests
		r.mux.ServeHTTP(w, served)
	}()
	if response := <-w.upgraded; response != nil {
		return response, nil
	}
	return nil, errors.New(w.Body.String())
}

var delegatedAuth = sync.OnceValue(func() *builderapi.SignedRequestAuth {
	return ethtest.DelegatedAuth(gloas, gloasSlot.Slot, 0, "relay.test")
})

// open does as Lighthouse does, a second before the slot.
func (r *gloasRelay) open(t *testing.T) *websocket.Conn {
	t.Helper()
	request := handshake(gloasSlot, delegatedAuth(), -1000, 1000)
	options := &websocket.DialOptions{HTTPClient: &http.Client{Transport: r}, HTTPHeader: request.Header}
	socket, _, err := websocket.Dial(t.Context(), ethtest.URL+request.URL.Path, options) //nolint:bodyclose // It is the socket.
	require.NoError(t, err)
	t.Cleanup(func() { _ = socket.CloseNow() })
	return socket
}

// readAll tells each message's value, and the stream's end, with their times.
func readAll(t *testing.T, socket *websocket.Conn) (events []string) {
	t.Helper()
	for {
		kind, message, err := socket.Read(t.Context())
		at := time.Since(intoSlot(0)).Milliseconds()
		if closed, ok := errors.AsType[websocket.CloseError](err); ok {
			return append(events, fmt.Sprintf("close %d%s at %d", closed.Code, closed.Reason, at))
		}
		require.NoError(t, err)
		require.Equal(t, websocket.MessageBinary, kind)
		require.Equal(t, []byte{1, 7}, message[:2])
		bid, err := ethtest.ParsePayloadBid(message[2:], true)
		require.NoError(t, err)
		events = append(events, fmt.Sprintf("%d at %d", bid.Counted(eth.NoCap), at))
	}
}

func TestABidStreamSendsEachWinnerUpToOneMoment(t *testing.T) {
	type change struct {
		from int
		bid  *eth.SignedBuilderBid
		err  error
	}
	one, two, three, cutOff := gloasBid(t, 1), gloasBid(t, 2), gloasBid(t, 3), auction.Refuse(auction.Unavailable, "cut off")
	blocked, late := auction.Refuse(auction.BuilderNotAllowed, "blocked"), auction.Refuse(auction.TooLate, "held up")
	rising := []change{{-2000, one, nil}, {-100, two, nil}, {-99, three, nil}}
	for name, c := range map[string]struct {
		arrives int
		changes []change
		want    []string
	}{
		"a near relay":       {-997, rising, []string{"1 at -997", "2 at -100", "close 1000 at -100"}},
		"a relay far behind": {-1700, rising, []string{"1 at -1700", "2 at -100", "close 1000 at -100"}},
		"a far relay":        {-911, rising, []string{"1 at -911", "2 at -100", "close 1000 at -100"}},
		"a late handshake":   {-20, rising, []string{"2 at -20", "close 1000 at -20"}},
		"no bid":             {-1000, nil, []string{"close 1000 at -100"}},
		"a first bid":        {-1000, []change{{-505, one, nil}}, []string{"1 at -500", "close 1000 at -100"}},
		"a cut that heals":   {-1000, []change{rising[0], {-800, nil, cutOff}, {-300, two, nil}}, []string{"1 at -1000", "2 at -300", "close 1000 at -100"}},
		"a cut at the start": {-1000, []change{{-2000, nil, cutOff}, {-300, two, nil}}, []string{"2 at -300", "close 1000 at -100"}},
		"a cut that lasts":   {-1000, []change{rising[0], {-800, nil, cutOff}}, []string{"1 at -1000", "close 1013unavailable at -100"}},
		"a blocked leader":   {-1000, []change{{-2000, two, nil}, {-800, nil, blocked}, {-700, one, nil}}, []string{"2 at -1000", "1 at -700", "close 1000 at -100"}},
		"a blocked winner":   {-1000, []change{rising[0], {-800, nil, blocked}}, []string{"1 at -1000", "close 1008builder_not_allowed at -100"}},
		"a late last look":   {-1000, []change{rising[0], {-100, nil, late}}, []string{"1 at -1000", "close 1013unavailable at -100"}},
		"a withdrawn bid":    {-1000, []change{rising[0], {-800, nil, nil}}, []string{"1 at -1000", "close 1013replaced at -100"}},
		"a parent that goes": {-1000, []change{rising[0], {-800, nil, auction.ParentGone}}, []string{"1 at -1000", "close 1008abandoned_parent at -800"}},
	} {
		inSlot(t, c.arrives, func(t *testing.T) {
			r := newGloasRelay(func(ms int) (*eth.SignedBuilderBid, error) {
				for _, latest := range slices.Backward(c.changes) {
					if latest.from <= ms {
						return latest.bid, latest.err
					}
				}
				return nil, nil
			})
			require.Equal(t, c.want, readAll(t, r.open(t)), name)
		})
	}
}

// A region whose packets are lost has a bid before a quorum echoes it.
func TestAStreamCallsNoBidReplacedThatIsStillOnSale(t *testing.T) {
	bid := gloasBid(t, 1)
	inSlot(t, -1000, func(t *testing.T) {
		lastLookIsOver := false
		r := newGloasRelay(func(ms int) (*eth.SignedBuilderBid, error) {
			if ms == -100 && !lastLookIsOver {
				lastLookIsOver = true
				return noBid(ms)
			}
			return bid, nil
		})
		require.Equal(t, []string{"1 at -1000", "close 1013unavailable at -100"}, readAll(t, r.open(t)))
	})
}

func TestAStreamIsServedNoBidThatItWillNotSend(t *testing.T) {
	sent, later := gloasBid(t, 1), gloasBid(t, 2)
	inSlot(t, -1000, func(t *testing.T) {
		onSale := sent
		r := newGloasRelay(func(ms int) (*eth.SignedBuilderBid, error) {
			if ms == -100 && onSale == sent {
				onSale = later
				return noBid(ms)
			}
			return onSale, nil
		})
		require.Equal(t, []string{"1 at -1000", "close 1013unavailable at -100"}, readAll(t, r.open(t)))
		require.Equal(t, sent.Trace.Value, r.served.Load().Trace.Value)
	})
}

func TestABidStreamIsRefusedBeforeItOpens(t *testing.T) {
	inSlot(t, -11_000, func(t *testing.T) {
		r, auth, stranger := newGloasRelay(noBid), authFor("relay.test"), ethtest.Attributes(gloas, gloasSlot.Slot, gloasSlot.ParentHash, 1)
		strangers := ethtest.RequestAuth(gloas, gloasSlot.Slot, 1, "relay.test")
		for _, name := range []string{"Date-Milliseconds", "X-Timeout-Ms", "X-Request-Auth"} {
			request := handshake(gloasSlot, auth, -11_000, 500)
			request.Header.Del(name)
			require.Contains(t, r.answer(t, request).RequireRefusal(t, http.StatusBadRequest, auction.Malformed), name)
		}
		require.Contains(t, r.answer(t, handshake(gloasSlot, auth, -11_000, 10_001)).RequireRefusal(t, http.StatusBadRequest, auction.Malformed), "at most 10000")
		require.Contains(t, r.answer(t, handshake(gloasSlot, auth, -7999, 500)).RequireRefusal(t, http.StatusServiceUnavailable, auction.Unavailable), "check your clock")
		r.answer(t, handshake(gloasSlot, authFor("rival.test"), -11_000, 500)).RequireRefusal(t, http.StatusBadRequest, "wrong_request_auth")
		r.answer(t, handshake(gloasSlot, ethtest.RequestAuth(gloas, 6, 0, "relay.test"), -11_000, 500)).RequireRefusal(t, http.StatusBadRequest, "wrong_request_auth")
		r.answer(t, handshake(gloasSlot, strangers, -11_000, 500)).RequireRefusal(t, http.StatusUnauthorized, web.Unauthorized)
		r.answer(t, handshake(stranger, strangers, -11_000, 500)).RequireRefusal(t, http.StatusServiceUnavailable, auction.Unavailable)
		r = newGloasRelay(func(int) (*eth.SignedBuilderBid, error) { return nil, auction.ParentGone })
		r.answer(t, handshake(gloasSlot, auth, -11_000, 500)).RequireRefusal(t, http.StatusBadRequest, auction.ParentGone.Code)
		r = newGloasRelay(func(int) (*eth.SignedBuilderBid, error) { return nil, auction.Refuse(auction.Unavailable, "cut off") })
		r.answer(t, handshake(gloasSlot, auth, -11_000, 500)).RequireRefusal(t, http.StatusServiceUnavailable, auction.Unavailable)
		require.WithinDuration(t, intoSlot(-10_600), time.Now(), 0)
	})
}

func TestAStreamThatComesJustBeforeItsAuctionIsHeld(t *testing.T) {
	bid := gloasBid(t, 1)
	inSlot(t, -14_000, func(t *testing.T) {
		r := newGloasRelay(func(ms int) (first *eth.SignedBuilderBid, _ error) {
			if ms >= -500 {
				first = bid
			}
			return first, nil
		})
		r.mux, r.duties = webtest.NewMux(), map[auction.Slot]auction.PublicKey{gloasSlot.Slot: gloasSlot.Proposer}
		serve.New(r.mux, r) // which is told of no auction
		r.answer(t, handshake(gloasSlot, delegatedAuth(), -14_000, 1000)).RequireRefusal(t, http.StatusServiceUnavailable, auction.Unavailable)
		time.Sleep(13 * time.Second)
		require.Equal(t, []string{"1 at -500", "close 1000 at -100"}, readAll(t, r.open(t)))
	})
}

func TestBidStreamsAreBoundedInNumberAndTime(t *testing.T) {
	bid := gloasBid(t, 1)
	inSlot(t, -1000, func(t *testing.T) {
		r := newGloasRelay(func(int) (*eth.SignedBuilderBid, error) { return bid, nil })
		for range 16 {
			r.open(t) // and never read
		}
		r.answer(t, handshake(gloasSlot, authFor("relay.test"), -1000, 1000)).RequireRefusal(t, http.StatusTooManyRequests, auction.Overloaded)
		time.Sleep(2 * time.Second)
		synctest.Wait()
		require.Equal(t, []string{"1 at 1000", "close 1000 at 1000"}, readAll(t, r.open(t)))
	})
}

// openCrowd opens streams from addresses of their own, and reads each to its end.
func (r *gloasRelay) openCrowd(t *testing.T, count int, read func(int, *websocket.Conn)) *sync.WaitGroup {
	t.Helper()
	var reading sync.WaitGroup
	for i := range count {
		r.from = fmt.Sprintf("10.%d.%d.1:1", i/256, i%256)
		socket := r.open(t)
		reading.Go(func() { read(i, socket) })
	}
	return &reading
}

func TestACrowdOfBidStreamsLooksOnlyWhenThereIsNews(t *testing.T) {
	one, two, cutOff := gloasBid(t, 1), gloasBid(t, 2), auction.Refuse(auction.Unavailable, "cut off")
	inSlot(t, -1000, func(t *testing.T) {
		var looks atomic.Int64
		r := newGloasRelay(func(ms int) (*eth.SignedBuilderBid, error) {
			switch looks.Add(1); {
			case ms < -800:
				return one, nil
			case ms < -500:
				return nil, cutOff
			}
			return two, nil
		})
		got := make([][]string, 1000)
		r.openCrowd(t, len(got), func(i int, socket *websocket.Conn) { got[i] = readAll(t, socket) }).Wait()
		for _, events := range got {
			require.Equal(t, []string{"1 at -1000", "2 at -500", "close 1000 at -100"}, events)
		}
		require.Less(t, int(looks.Load()), 4*len(got), "each needs a first look and a last, and the first 16 look every 10 ms")
	})
}

func TestAStreamThatAloneSawAReplacedBidIsPutRight(t *testing.T) {
	one, two := gloasBid(t, 1), gloasBid(t, 2)
	inSlot(t, -1000, func(t *testing.T) {
		r := newGloasRelay(func(ms int) (*eth.SignedBuilderBid, error) {
			if ms == -895 { // between two of the looks of the line's head
				return two, nil
			}
			return one, nil
		})
		defer r.openCrowd(t, 16+1, func(_ int, socket *websocket.Conn) { readAll(t, socket) }).Wait()
		time.Sleep(105 * time.Millisecond)
		require.Equal(t, []string{"2 at -895", "1 at -880", "close 1000 at -100"}, readAll(t, r.open(t)))
	})
}

func TestTooManyBidStreamsEvictNoneOfAProposersFirst(t *testing.T) {
	inSlot(t, -1000, func(t *testing.T) {
		ends := make([]websocket.StatusCode, 1024+6)
		newGloasRelay(noBid).openCrowd(t, len(ends), func(i int, socket *websocket.Conn) {
			_, _, err := socket.Read(t.Context())
			ends[i] = websocket.CloseStatus(err)
		}).Wait()
		evicted := func(end websocket.StatusCode) bool { return end != websocket.StatusNormalClosure }
		require.GreaterOrEqual(t, slices.IndexFunc(ends, evicted), 16)
		require.Len(t, slices.DeleteFunc(ends, evicted), 1024)
	})
}

func TestBidStreamsEndWithTheRelay(t *testing.T) {
	inSlot(t, -1000, func(t *testing.T) {
		r := newGloasRelay(noBid)
		socket := r.open(t)
		r.api.Close()
		_, _, err := socket.Read(t.Context())
		require.Error(t, err)
		require.NotEqual(t, websocket.StatusNormalClosure, websocket.CloseStatus(err))
		require.WithinDuration(t, intoSlot(-1000), time.Now(), 0)
	})
}

func FuzzBidStreamHandshake(f *testing.F) {
	good := handshake(gloasSlot, authFor("relay.test?headerDelay=5"), 0, 500).Header
	f.Add(good.Get("X-Request-Auth"), good.Get("Date-Milliseconds"), "500", "headerDelay=9")
	signed, _ := base64.StdEncoding.DecodeString(good.Get("X-Request-Auth"))
	f.Fuzz(func(t *testing.T, auth, date, timeout, query string) {
		r := newGloasRelay(func(int) (*eth.SignedBuilderBid, error) {
			sent, _ := base64.StdEncoding.DecodeString(auth)
			require.Equal(t, signed, sent, "only what the proposer signed reaches the auction")
			return nil, auction.ParentGone
		})
		request := httptest.NewRequest(http.MethodGet, gloasPath("execution_payload_bid_stream", gloasSlot), nil)
		request.URL.RawQuery, request.Header = query, http.Header{"X-Request-Auth": {auth}, "Date-Milliseconds": {date}, "X-Timeout-Ms": {timeout}}
		require.Contains(t, []int{http.StatusBadRequest, http.StatusUnauthorized}, r.answer(t, request).Status)
	})
}
