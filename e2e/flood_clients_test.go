//go:build linux

package e2e

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate-relay/tollgate/builder"
	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/builderapi"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/chain"
)

// A flood's addresses are all on loopback, and outside the honest clients' 127.200.0.0 to 127.239.255.255.

func oneAddress(last byte) func(int) net.IP {
	return func(int) net.IP { return net.IPv4(127, 0, 0, last) }
}

// scattered gives each number an address of its own, in as many networks as it can.
func scattered(last byte) func(int) net.IP {
	return func(i int) net.IP { return net.IPv4(127, byte(1+i%199), byte(i/199), last) }
}

func dialFrom(address net.IP) func(context.Context, string, string) (net.Conn, error) {
	return func(ctx context.Context, network, host string) (net.Conn, error) {
		conn, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: address}}).DialContext(ctx, network, host)
		if socket, ok := conn.(*net.TCPConn); ok {
			_ = socket.SetLinger(0) // or closed connections would use up the ports
		}
		return conn, err
	}
}

// maxAttempts bounds what one client of a flood sends, however long it runs.
const maxAttempts = 100_000

// flood is one kind of greedy client. Each of them connects again whenever it is cut off.
type flood struct {
	name    string
	clients int
	// from and request are given a number that no other attempt has.
	from    func(int) net.IP
	request func(int) []byte
	// A client that stalls never sends a second request on a connection.
	stalls bool
	// every is the least time between a client's attempts.
	every time.Duration
}

// siege is the floods that one relay gets during one auction.
type siege struct {
	*network
	ctx    context.Context //nolint:containedctx // It ends the floods.
	host   string
	parent *chain.Parent
	// share divides the clients of the floods that would need a large machine.
	share   int
	running sync.WaitGroup
	sent    map[string]*atomic.Int64
}

func (s *siege) counter(name string) *atomic.Int64 {
	s.sent[name] = new(atomic.Int64)
	return s.sent[name]
}

func (s *siege) start(floods ...flood) {
	for _, f := range floods {
		sent := s.counter(f.name)
		for client := range f.clients {
			s.running.Go(func() { s.keepUp(f, client, sent) })
		}
	}
}

func (s *siege) keepUp(f flood, client int, sent *atomic.Int64) {
	var replies *bufio.Reader
	var conn net.Conn
	hangUp := func() {}
	defer func() { hangUp() }()
	wait.For(s.ctx, f.every*time.Duration(client)/time.Duration(f.clients))
	for attempt := 0; attempt < maxAttempts && s.ctx.Err() == nil; attempt++ {
		number, next := client+attempt*f.clients, time.Now().Add(f.every)
		if conn == nil {
			opened, err := dialFrom(f.from(number))(s.ctx, "tcp", s.host)
			if err != nil {
				wait.For(s.ctx, 100*time.Millisecond)
				continue
			}
			stop := context.AfterFunc(s.ctx, func() { _ = opened.Close() })
			conn, replies, hangUp = opened, bufio.NewReaderSize(opened, 512), func() { stop(); _ = opened.Close() }
		}
		sent.Add(1)
		if _, err := conn.Write(f.request(number)); f.stalls && err == nil {
			_, _ = io.Copy(io.Discard, replies)
		}
		if f.stalls || !readReply(replies) {
			hangUp()
			conn = nil
		}
		wait.For(s.ctx, time.Until(next))
	}
}

func readReply(replies *bufio.Reader) (stillOpen bool) {
	response, err := http.ReadResponse(replies, nil)
	if err != nil {
		return false
	}
	_, err = io.Copy(io.Discard, response.Body)
	_ = response.Body.Close()
	return err == nil && !response.Close
}

func always(request []byte) func(int) []byte { return func(int) []byte { return request } }

func get(path string, lines ...string) []byte {
	request := fmt.Appendf(nil, "GET %s HTTP/1.1\r\nHost: relay\r\n", path)
	for _, line := range lines {
		request = append(request, line+"\r\n"...)
	}
	return append(request, "\r\n"...)
}

// post announces a body, of which the last so many bytes are withheld.
func post(path string, body []byte, withheld int, lines ...string) []byte {
	head := get(path, append(lines, "Content-Type: "+sszType, fmt.Sprint("Content-Length: ", len(body)))...)
	return slices.Concat([]byte("POST"), head[len("GET"):], body[:len(body)-withheld])
}

func asJSON(request []byte) []byte {
	return bytes.Replace(request, []byte(sszType), []byte(jsonType), 1)
}

// holdOn fills the relay's connections and memory.
func (s *siege) holdOn() {
	lines := []byte("GET / HTTP/1.1\r\n")
	for i := range 3000 {
		lines = fmt.Appendf(lines, "%c%c:\n", 'a'+i%26, 'a'+i/26%26)
	}
	subscribe := get("/relay/v1/builder/top_bid", "Connection: Upgrade", "Upgrade: websocket", "Sec-WebSocket-Version: 13", "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==")
	stalled := func(path string) func(int) []byte { return always(post(path, bytes.Repeat([]byte(" "), 2<<20), 1)) }
	pause := time.Duration(s.share-1) * time.Second // none at full size
	s.start(
		flood{"stalled header lines", 4000, oneAddress(2), always(lines), true, pause},
		flood{"idle connections", 800, oneAddress(1), always(get("/eth/v1/builder/status")), true, pause},
		flood{"subscribers", max(800, 1200/s.share), oneAddress(3), always(subscribe), true, pause},
		flood{"stalled blocks", 40, scattered(1), stalled(blocksV1), true, time.Second + pause},
		flood{"stalled registrations", 40, oneAddress(4), stalled(registerPath), true, time.Second + pause},
		flood{"stalled bids", 80, scattered(2), always(asJSON(stalled(bidsPath)(0))), true, time.Second + pause},
	)
}

// askOften keeps the relay's cores busy.
func (s *siege) askOften(junk [][]byte) {
	every := time.Duration(s.share-1) * 20 * time.Millisecond
	s.start(
		flood{"duties", 100 / s.share, oneAddress(5), always(get("/relay/v1/builder/validators")), false, every},
		flood{"repeated registrations", 2, scattered(3), func(i int) []byte { return junk[i%len(junk)] }, false, time.Second},
	)
	a := s.parent.Attributes
	if !s.eth.InGloas(a.Slot) {
		s.start(flood{"header polls", 200 / s.share, oneAddress(1), always(get(headerPath(s.parent))), false, every})
		return
	}
	const version = "Eth-Consensus-Version: gloas"
	forged := ethtest.RequestAuth(s.eth, a.Slot, validators, ethtest.URL)
	preferences := &builderapi.BuilderPreferencesRequest{Preferences: new(builderapi.BuilderPreferences), Auth: forged}
	s.start(
		flood{"forged preferences", 2000 / s.share, scattered(4), always(post("/eth/v1/builder/builder_preferences/"+a.Proposer.String(), ethtest.Encode(preferences, true), 0, version)), false, every},
		flood{"forged bid requests", 2000 / s.share, scattered(5), always(post(payloadBidPath(a), ethtest.Encode(forged, true), 0, version)), false, every},
	)
}

// holdHeaders has thousands of requests wake just before the slot starts.
func (s *siege) holdHeaders() {
	held := get(headerPath(s.parent)+"?headerDelay=190", "X-Timeout-Ms: 3000")
	s.start(flood{"held headers", 8000 / s.share, scattered(6), always(held), true, time.Second})
}

// forgeBlocks sends a different forgery of the winning block from each of thousands of addresses.
// Half of them ask for the header first, as its proposer does.
func (s *siege) forgeBlocks(path string, block []byte) {
	const stateRoot = 4 + 96 + 8 + 8 + 32
	var headers []string
	if path == beaconBlocks { // without it, a block is refused before its signature is checked
		headers = []string{"Eth-Consensus-Version: gloas"}
	}
	forged := func(i int) []byte {
		body := slices.Clone(block)
		copy(body[stateRoot:], fmt.Sprint(i, " forged"))
		return post(path, body, 0, headers...)
	}
	asked := func(i int) []byte { return append(get(headerPath(s.parent)), forged(i)...) }
	s.start(
		flood{"forged blocks", 2000 / s.share, scattered(7), forged, true, 0},
		flood{"forged blocks after a header", 2000 / s.share, scattered(8), asked, true, 0},
	)
}

// Values of bids. Honest ones are above all that are valid, and below all that are not.
const (
	honestWei = 1e6 * gwei
	highWei   = 1e8 * gwei
	// The simulator hangs on a bid with the first mark, and fails in a way of its own on the second.
	hangs, puzzles = "hang", "puzzle"
)

func (s *siege) bidBy(key *eth.SecretKey, wei int, change func(*ethtest.Bid)) ethtest.Submission {
	bid := ethtest.NewBid(s.eth, s.parent.Attributes, key, auction.Wei(uint64(wei)))
	if change != nil {
		change(&bid)
	}
	fork, _ := s.eth.ForkAt(bid.Attributes.Slot)
	return bid.Submit(ethtest.NewBody(fork, uint64(wei), 20_000, 0))
}

// bidBadly wastes the relay's uploads and simulations in each way that once stopped the auction.
func (s *siege) bidBadly() {
	const firstStranger = 10_000
	slower := max(s.share/4, 1) // each bid takes its sender some milliseconds to make
	keys := 200 / slower
	stranger := func(i int) *eth.SecretKey { return ethtest.Builder(firstStranger + i) }
	provedKeys := func(i int) []byte {
		if i < keys {
			return post(bidsPath, s.bidBy(stranger(i), (1+i)*gwei, nil).SSZ(), 0)
		}
		return post(bidsPath, s.bidBy(stranger(i%keys), highWei+i*gwei, func(b *ethtest.Bid) { b.FeeRecipient[0]++ }).SSZ(), 0)
	}
	withheld := func(i int) []byte {
		body := s.bidBy(stranger(keys+i), highWei+i*gwei, nil).SSZ()
		return post(bidsPath, body, len(body)-eth.PrefixSize)
	}
	// JSON has its signature last, so anyone can begin a bid in a listed builder's name.
	unfinished := func(i int) []byte {
		body := s.bidBy(ethtest.Builder(1), highWei+i*gwei, nil).JSON()
		return asJSON(post(bidsPath, body, len(body)/2))
	}
	s.start(
		flood{"unfinished bids in the winner's name", 180 / slower, scattered(11), unfinished, true, 3 * time.Second},
		flood{"proved keys with the wrong fee recipient", 85 / slower, oneAddress(6), provedKeys, false, time.Second},
		flood{"high bids that are never uploaded", 180 / slower, scattered(9), withheld, true, 3 * time.Second},
	)
	s.stream("a listed builder's bids that stump the simulator", ethtest.Builder(2), 50/slower, func(i int) builder.Bid {
		return streamed(s.bidBy(ethtest.Builder(2), highWei+i*gwei, func(b *ethtest.Bid) { b.ExtraData = []string{hangs, puzzles}[i%2] }))
	})
	s.stream("raises by the least amount", stranger(-1), 50/s.share, func(i int) builder.Bid {
		return streamed(s.bidBy(stranger(-1), (keys+i)*gwei, nil))
	})
	for k := range 8 {
		signed := s.bidBy(stranger(-2-k), highWei, nil)
		s.stream(fmt.Sprint("wrongly signed traces ", k), stranger(-2-k), 2500/s.share, func(i int) builder.Bid {
			changed := signed
			changed.Trace.Value = auction.Wei(uint64(highWei + (1+i)*gwei))
			return streamed(changed)
		})
	}
}

func streamed(s ethtest.Submission) builder.Bid {
	return builder.Bid{Trace: builder.SignedTrace(s.Trace.Append(nil)), Pieces: func() ([]builder.Piece, error) { return s.Payload, nil }}
}

// stream sends so many bids a second, from an address of its own.
func (s *siege) stream(name string, key *eth.SecretKey, rate int, bid func(int) builder.Bid) {
	sent, dialer := s.counter(name), builder.Dialer{DialContext: dialFrom(net.IPv4(127, byte(240+len(s.sent)), 0, 1))}
	s.running.Go(func() {
		for start := time.Now(); wait.For(s.ctx, 10*time.Millisecond); {
			client, err := dialer.Dial(s.ctx, "http://"+s.host, key)
			for i := int(sent.Load()); err == nil && i < maxAttempts; i = int(sent.Add(1)) {
				if err = s.ctx.Err(); err == nil {
					time.Sleep(time.Until(start.Add(time.Second * time.Duration(i) / time.Duration(rate))))
					err = client.Send(bid(i), func(builder.Answer, error) {})
				}
			}
			if client != nil {
				_ = client.Close()
			}
		}
	})
}

// stumpedSimulator is a simulator that cannot judge the bids that are marked so.
func stumpedSimulator(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	switch {
	case bytes.Contains(body, fmt.Appendf(nil, `"0x%x"`, hangs)):
		<-r.Context().Done()
	case bytes.Contains(body, fmt.Appendf(nil, `"0x%x"`, puzzles)):
		fmt.Fprint(w, `{"jsonrpc":"2.0","id":1,"error":{"code":-32099,"message":"something new"}}`)
	default:
		r.Body = io.NopCloser(bytes.NewReader(body))
		chain.Simulator{}.ServeHTTP(w, r)
	}
}
