//go:build linux

package e2e

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tollgate-relay/tollgate/builder"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/web/webtest"
)

// What must hold at a two-core relay under every flood at once.
const (
	maxMemory  = 512e6
	maxHeader  = 200 * time.Millisecond
	maxPayload = time.Second
)

var floodedForks = []string{"fulu", "gloas"}

// proposer says how much the flooded relay knows of the slot's proposer.
type proposer struct {
	name     string
	known    bool
	servedBy int
}

var (
	knownProposer   = proposer{"known", true, usEast}
	unknownProposer = proposer{"unknown", false, usEast}
	servedElsewhere = proposer{"served-elsewhere", false, usWest}
)

// TestFloodsKeepNobodyOut judges the answers and the memory. Its busier floods are a quarter of the benchmark's,
// and less again on a machine that could not both send them and run the network. No other test runs beside it.
func TestFloodsKeepNobodyOut(t *testing.T) {
	underLoad(t)
	share := 4
	if runtime.NumCPU() < 8 {
		share = 20
	}
	for _, fork := range floodedForks {
		t.Run(fork, func(t *testing.T) {
			n := startFlooded(t, fork)
			n.besiege(t, unknownProposer, share)
			if fork == "fulu" {
				n.besiege(t, knownProposer, share) // the header polls come from its own address
			}
			t.Logf("peak memory was %.0f MB", n.requireMemory(t)/1e6)
		})
	}
}

// BenchmarkFloods fails if the proposer is served late. It needs about eight idle cores, and 20,000 open files.
func BenchmarkFloods(b *testing.B) {
	for _, fork := range floodedForks {
		b.Run(fork, func(b *testing.B) {
			n := startFlooded(b, fork)
			for _, p := range []proposer{knownProposer, unknownProposer, servedElsewhere} {
				b.Run(p.name, func(b *testing.B) {
					var slowestHeader, slowestPayload time.Duration
					for b.Loop() {
						header, payload := n.besiege(b, p, 1)
						slowestHeader, slowestPayload = max(slowestHeader, header), max(slowestPayload, payload)
					}
					b.ReportMetric(0, "ns/op")
					b.ReportMetric(float64(slowestHeader.Milliseconds()), "header-ms")
					b.ReportMetric(float64(slowestPayload.Milliseconds()), "payload-ms")
					b.ReportMetric(n.requireMemory(b)/1e6, "peak-MB")
					assert.LessOrEqual(b, slowestHeader, maxHeader, "the header")
					assert.LessOrEqual(b, slowestPayload, maxPayload, "the payload")
				})
			}
		})
	}
}

// startFlooded starts a network with a simulator, and confines the relay that will be flooded to two cores.
func startFlooded(t testing.TB, fork string) *network {
	simulator := httptest.NewServer(http.HandlerFunc(stumpedSimulator))
	t.Cleanup(simulator.Close)
	// With blobs the relays are built without the race detector, which a flood would swamp.
	n := startWithSimulator(t, simulator.URL, "chain.fork="+fork, "chain.slot_length=8s", "traffic.blobs=1", "relay.cores=2")
	n.from(honestAddress(0)).registerAll(t)

	var allowed, two unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &allowed))
	for _, core := range rand.Perm(1024) {
		if allowed.IsSet(core) && two.Count() < 2 {
			two.Set(core)
		}
	}
	for range 2 { // a thread may start meanwhile
		threads, err := procfs.AllThreads(n.Relays()[usEast].Pid())
		require.NoError(t, err)
		for _, thread := range threads {
			require.NoError(t, unix.SchedSetaffinity(thread.PID, &two))
		}
	}
	return n
}

// requireMemory returns the most that the flooded relay has had.
func (n *network) requireMemory(t testing.TB) (bytes float64) {
	process, err := procfs.NewProc(n.Relays()[usEast].Pid())
	require.NoError(t, err)
	status, err := process.NewStatus()
	require.NoError(t, err)
	assert.Less(t, float64(status.VmHWM), maxMemory, "the relay's peak memory")
	return float64(status.VmHWM)
}

// honestAddress returns one that no flood uses, or for zero the one that some floods share.
func honestAddress(i int) net.IP {
	if i == 0 {
		return net.IPv4(127, 0, 0, 1)
	}
	return net.IPv4(127, byte(200+i%40), byte(i/40), 1)
}

// from returns the network as a client at an address sees it, with a new connection for each request.
func (n *network) from(address net.IP) *network {
	return &network{Devnet: n.Devnet, eth: n.eth, transport: &http.Transport{DialContext: dialFrom(address), DisableKeepAlives: true}}
}

// besiege floods a relay for one auction, in which honest clients must all get the right answers. It returns the proposer's waits.
func (n *network) besiege(t testing.TB, p proposer, share int) (headerTook, payloadTook time.Duration) {
	var junk [][]byte
	for _, key := range []*eth.SecretKey{ethtest.Builder(0), ethtest.Builder(1)} {
		entry := eth.Registration{GasLimit: ethtest.GasLimit, Timestamp: uint64(time.Now().Unix())}.Signed(n.eth, key)
		junk = append(junk, post(registerPath, webtest.Gzipped(t, bytes.Repeat(entry.SSZ(), 75_000)), 0, "Content-Encoding: gzip"))
	}
	slot := n.nextAuction()
	parent, a := slot.Final(), slot.Final().Attributes
	newcomer := func(i int) net.IP { return honestAddress(5*int(a.Slot) + i) }
	ctx, stop := context.WithDeadline(t.Context(), slot.Start.Add(3*time.Second))
	s := &siege{network: n, ctx: ctx, host: strings.TrimPrefix(n.Relays()[usEast].URL, "http://"), parent: parent, share: share, sent: map[string]*atomic.Int64{}}
	defer func() {
		stop()
		s.running.Wait()
		for name, sent := range s.sent {
			assert.Positive(t, sent.Load(), name)
		}
	}()
	s.bidBadly()
	s.holdOn()
	s.askOften(junk)

	timed := func(what string, step func()) time.Duration {
		start := time.Now()
		step()
		took := time.Since(start)
		t.Logf("%s took %d ms, from %+d ms", what, took.Milliseconds(), start.Sub(slot.Start).Milliseconds())
		return took
	}

	sleepUntil(slot.Start.Add(-5 * time.Second))
	changed := ethtest.Registration(n.eth, int(a.ProposerIndex+1)%validators, time.Now())
	timed("a registration", func() {
		n.from(honestAddress(0)).insist(t, usEast, registerPath, sszType, changed.SSZ()).require(t, http.StatusOK)
	})
	streamBid := func(i int, key *eth.SecretKey) {
		client, err := builder.Dialer{DialContext: dialFrom(newcomer(i))}.Dial(ctx, "http://"+s.host, key)
		require.NoError(t, err)
		defer client.Close()
		answer, err := client.SubmitBid(ctx, streamed(s.bidBy(key, honestWei+i*gwei, nil)))
		require.NoError(t, err)
		assert.Equal(t, builder.Saved, answer.Code, answer.Detail)
	}
	timed("an unlisted builder's login and bid", func() { streamBid(0, ethtest.Builder(9999)) })
	timed("a listed builder's login and bid", func() { streamBid(1, ethtest.Builder(0)) })
	best := s.bidBy(ethtest.Builder(1), 2*honestWei, nil)
	timed("a listed builder's whole body", func() {
		n.from(newcomer(2)).insist(t, usEast, bidsPath, sszType, best.SSZ()).require(t, http.StatusOK)
	})
	saved := time.Now()

	client := n.from(newcomer(3))
	if p.known {
		client = n.from(honestAddress(0))
	}
	ask := func() { sleepUntil(slot.Start); sleepUntil(saved.Add(settleTime)) }
	const lead = 50 * time.Millisecond // of the forgeries over the real block
	if n.eth.InGloas(a.Slot) {
		var bid ethtest.PayloadBid
		ask()
		headerTook = timed("the header", func() { bid = client.payloadBid(t, p.servedBy, a) })
		require.Equal(t, best.Trace.BlockHash, bid.BlockHash())
		block := bid.SignBlock(n.eth, a).SSZ()
		s.forgeBlocks(beaconBlocks, block)
		time.Sleep(lead)
		payloadTook = timed("the envelope", func() { client.insist(t, usEast, beaconBlocks, sszType, block).require(t, http.StatusAccepted) })
		n.requirePublished(t, bid.BlockHash())
		return headerTook, payloadTook
	}
	var header ethtest.Header
	sleepUntil(slot.Start.Add(-2500 * time.Millisecond))
	s.holdHeaders()
	ask()
	headerTook = timed("the header", func() { header = client.header(t, p.servedBy, parent) })
	require.Equal(t, best.Trace.BlockHash, header.BlockHash())
	s.forgeBlocks(blocksV1, header.SignBlock(n.eth, a).SSZ())
	time.Sleep(lead)
	return headerTook, timed("the payload", func() { client.propose(t, usEast, parent, header) })
}
