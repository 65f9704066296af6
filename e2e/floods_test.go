package e2e

import (
	"bufio"
	"bytes"
	"errors"
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

var floodScale = flag.Int("flood-scale", 1, "multiplies the connections in TestFloodsKeepNobodyOut, up to 10")

// flood is one kind of greedy client. Each of its connections sends request, and with repeat does so after every reply.
type flood struct {
	name        string
	connections int
	request     string
	repeat      bool
}

// start connects from the proposer's own loopback address and the next three.
func (f flood) start(t *testing.T, host string) {
	t.Helper()
	for i := range f.connections {
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, byte(1+i%4))}}
		conn, err := dialer.DialContext(t.Context(), "tcp", host)
		if errors.Is(err, syscall.EADDRNOTAVAIL) {
			t.Skip("this system has only one loopback address")
		}
		require.NoError(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		go f.keepUp(conn)
	}
}

func (f flood) keepUp(conn net.Conn) {
	for replies := bufio.NewReaderSize(conn, 512); ; {
		if _, err := io.WriteString(conn, f.request); err != nil || !f.repeat {
			_, _ = io.Copy(io.Discard, replies)
			return
		}
		response, err := http.ReadResponse(replies, nil)
		if err != nil {
			return
		}
		_, _ = io.Copy(io.Discard, response.Body)
		_ = response.Body.Close()
	}
}

func post(path, contentType string, announced int, body []byte) string {
	return fmt.Sprintf("POST %s HTTP/1.1\r\nHost: relay\r\nContent-Type: %s\r\nContent-Length: %d\r\n\r\n%s", path, contentType, announced, body)
}

func TestFloodsKeepNobodyOut(t *testing.T) {
	// With blobs the relays are built without the race detector, which a flood would swamp.
	n := startRegistered(t, "chain.slot_length=8s", "traffic.blobs=1")
	host, scale := strings.TrimPrefix(n.Relays()[usEast].URL, "http://"), *floodScale
	const subscribe = "GET /relay/v1/builder/top_bid HTTP/1.1\r\nHost: relay\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n" +
		"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n"
	const stalled = 2 << 20
	for _, f := range []flood{
		{"idle", 800 * scale, "GET /eth/v1/builder/status HTTP/1.1\r\nHost: relay\r\n\r\n", false},
		{"subscribers", 800 * scale, subscribe, false},
	} {
		f.start(t, host)
	}
	slot := n.nextAuction()
	parent := slot.Final()
	for _, f := range []flood{
		{"stalled blocks", 40, post(blocksV1, sszType, stalled-1, make([]byte, stalled-2)), false},
		{"stalled registrations", 40, post(registerPath, sszType, stalled-1, make([]byte, stalled-2)), false},
		{"stalled bids", 80, post(bidsPath, jsonType, stalled-1, bytes.Repeat([]byte(" "), stalled-2)), false},
		{"duties", 20 * scale, "GET /relay/v1/builder/validators HTTP/1.1\r\nHost: relay\r\n\r\n", true},
	} {
		f.start(t, host)
	}
	timed := func(what string, step func()) {
		start := time.Now()
		step()
		t.Logf("%s took %s", what, time.Since(start))
	}

	timed("registering", func() { n.registerAll(t) })
	var winner auction.Hash
	timed("the bid", func() { winner = n.bid(t, usEast, parent, 100) })
	time.Sleep(settleTime)
	forged := n.header(t, usEast, parent).SignBlock(n.eth, parent.Attributes)
	forged.Sign(n.eth, ethtest.Validator(validators))
	flood{"forged blocks", 20 * scale, post(blocksV1, sszType, len(forged.SSZ()), forged.SSZ()), true}.start(t, host)

	sleepUntil(slot.Start)
	var header ethtest.Header
	timed("the header", func() { header = n.header(t, usEast, parent) })
	require.Equal(t, winner, header.BlockHash())
	timed("the payload", func() { n.propose(t, usEast, parent, header) })

	response, err := http.Get(n.Relays()[usEast].AdminURL() + "/metrics")
	require.NoError(t, err)
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	t.Logf("%s", regexp.MustCompile(`(?m)^process_resident_memory_bytes .*`).Find(metrics))
}
