package main

import (
	"bufio"
	"bytes"
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/coder/websocket"

	"github.com/tollgate-relay/tollgate/builder"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
)

// Sidecars ask from before a slot's start until after it.
const before, after = time.Second, 500 * time.Millisecond

// question is how a slot's proposer asks for a bid.
type question struct {
	path   string
	auth   []byte // from Gloas on
	begins time.Time
}

// eachSlot calls ask just before the sidecars start, for each slot that has a bid by then.
func (w *witness) eachSlot(ask func(question)) {
	var asking sync.WaitGroup
	defer asking.Wait()
	for slot, end := network.SlotAt(time.Now().Add(2*before))+1, time.Now().Add(*span); network.SlotStart(slot).Before(end); slot++ {
		q := question{begins: network.SlotStart(slot)}
		time.Sleep(time.Until(q.begins.Add(-before - 100*time.Millisecond)))
		tops := w.seen()
		if len(tops) == 0 || tops[len(tops)-1].Slot != slot {
			note("a slot with no bid", 0)
			continue
		}
		top, proposer := tops[len(tops)-1], 0
		for ethtest.FeeRecipient(proposer) != top.FeeRecipient {
			proposer++
		}
		q.path = fmt.Sprintf("%d/%s/", slot, top.Parent)
		if network.InGloas(slot) {
			q.path += w.ParentRoots(slot, top.Parent)[0].String() + "/"
			q.auth = ethtest.Encode(ethtest.RequestAuth(network, slot, proposer, ethtest.URL), true)
		}
		q.path += ethtest.Validator(proposer).Public().String()
		asking.Go(func() { ask(q) })
	}
}

const anyDate = "DATE"

func (q question) request(relay string) (_ *http.Request, text []byte) {
	r := must(http.NewRequestWithContext(ctx, http.MethodGet, relay+"/eth/v1/builder/header/"+q.path, nil))
	if q.auth != nil {
		r = must(http.NewRequestWithContext(ctx, http.MethodPost, relay+"/eth/v1/builder/execution_payload_bid/"+q.path, bytes.NewReader(q.auth)))
		r.Header.Set("Content-Type", "application/octet-stream")
		r.Header.Set("Eth-Consensus-Version", "gloas")
	}
	r.Header.Set("Date-Milliseconds", anyDate)
	var written bytes.Buffer
	must(0, r.Write(&written))
	return r, written.Bytes()
}

// sidecar has a bare connection, since 2,000 of net/http's clients would cost more than the relay.
type sidecar struct {
	conn   net.Conn
	reader *bufio.Reader
}

// ask returns the bid, unless the request left too late for its date to bind the relay.
func (s *sidecar) ask(i int, request *http.Request, text []byte, date time.Time) (bid []byte, err error) {
	label := ""
	if s.conn == nil {
		label = "new connection: "
		if s.conn, err = dialer(10_000+i).DialContext(ctx, "tcp", request.URL.Host); err != nil {
			return nil, err
		}
		s.reader = bufio.NewReader(s.conn)
	}
	if _, err := s.conn.Write(bytes.Replace(text, []byte(anyDate), strconv.AppendInt(nil, date.UnixMilli(), 10), 1)); err != nil {
		return nil, err
	}
	left := time.Since(date)
	response, err := http.ReadResponse(s.reader, request)
	if err != nil {
		return nil, err
	}
	if bid = noteAnswer(label, response, date); left > 100*time.Millisecond {
		note("of those, sent late by this program", left)
		return nil, nil
	}
	return bid, nil
}

// poll also checks that all who name one date get one answer.
func poll() {
	sidecars, gap := make([]sidecar, *n), time.Duration(float64(time.Second) / *rate)
	var answers sync.Map
	newWitness().eachSlot(func(q question) {
		each(*n, *n, func(i int) {
			request, text := q.request(relays[i%len(relays)])
			for at := q.begins.Add(rand.N(gap) - before); at.Before(q.begins.Add(after)); at = at.Add(gap) {
				if time.Since(q.begins) > after {
					note("too late to send", time.Since(at))
					continue
				}
				time.Sleep(time.Until(at))
				date := time.Now()
				if bid, err := sidecars[i].ask(i, request, text, date); err != nil {
					noteError(err, time.Since(date))
					sidecars[i].conn = nil
				} else if bid != nil {
					if first, _ := answers.LoadOrStore(date.UnixMilli(), string(bid)); first != string(bid) {
						note("another winner", time.Since(date))
					}
				}
			}
		})
	})
}

// streamBids opens the proposer's bid streams, so it needs Gloas.
func streamBids() {
	w := newWitness()
	w.eachSlot(func(q question) {
		each(*n, *n, func(i int) {
			start := time.Now()
			var receipts []receipt
			var messages [][]byte
			err := read(ctx, relays[0]+"/eth/v1/builder/execution_payload_bid_stream/"+q.path, &websocket.DialOptions{HTTPClient: client(30_000 + i), HTTPHeader: http.Header{
				"X-Request-Auth":    {base64.StdEncoding.EncodeToString(q.auth)},
				"Date-Milliseconds": {fmt.Sprint(start.UnixMilli())}, "X-Timeout-Ms": {fmt.Sprint((before + after).Milliseconds())},
			}}, func(message []byte) {
				messages, receipts = append(messages, message), append(receipts, receipt{at: time.Now()})
			})
			time.Sleep(after) // a stream can be ahead of the witness
			tops := w.seen()
			for m, message := range messages {
				if at := slices.IndexFunc(tops, func(top builder.TopBid) bool { return bytes.Contains(message, top.BlockHash[:]) }); at >= 0 {
					receipts[m].block = tops[at].BlockHash
				}
			}
			if websocket.CloseStatus(err) != websocket.StatusNormalClosure || receipts == nil {
				noteError(err, time.Since(start))
				return
			}
			note("first bid", receipts[0].at.Sub(start))
			w.noteLags(receipts[0].at, start.Add(before), receipts)
		})
	})
}
