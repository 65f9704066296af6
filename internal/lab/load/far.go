package load

import (
	"context"
	"io"
	"net"
	"net/http"
	"slices"
	"time"
)

// A link between regions holds lineChunks of up to lineChunkBytes each way, which is more than a gigabit needs.
const lineChunks, lineChunkBytes = 4096, 64 << 10

type dialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// route is a builder's way to a relay, from the region of the relay origin.
type route struct{ builder, origin, relay int }

func (o *offer) routeTo(relay int) route { return route{o.Builder, o.Origin(relay), relay} }

// dialer returns how a route's connections are opened.
func (c *Config) dialer(r route) dialFunc {
	from, to := c.Relays[r.origin].Region, c.Relays[r.relay].Region
	if from == to || c.Delay == nil {
		return dial
	}
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		far, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		conn, near := net.Pipe()
		go delay(far, near, c.Delay(from, to))
		go delay(near, far, c.Delay(to, from))
		return conn, nil
	}
}

// delay copies each byte so long after it came, and then closes the connection that it wrote to.
func delay(to io.WriteCloser, from io.Reader, by time.Duration) {
	type chunk struct {
		due   time.Time
		bytes []byte
	}
	line := make(chan chunk, lineChunks)
	go func() {
		defer close(line)
		for buffer := make([]byte, lineChunkBytes); ; {
			n, err := from.Read(buffer)
			if line <- (chunk{time.Now().Add(by), slices.Clone(buffer[:n])}); err != nil {
				return
			}
		}
	}()
	defer func() { _ = to.Close() }()
	for next := range line {
		if time.Sleep(time.Until(next.due)); len(next.bytes) > 0 {
			_, _ = to.Write(next.bytes) // the other direction finds that the connection has ended
		}
	}
}

// poster returns the client that posts an attempt's whole body. A gateway is always beside its builder.
func (r *run) poster(a *attempt) *http.Client {
	way := a.offer.routeTo(a.relay)
	if way.origin == way.relay || r.config.usesGateway(a.offer) {
		way = route{}
	}
	way.builder = 0
	r.postersMu.Lock()
	defer r.postersMu.Unlock()
	if r.posters[way] == nil {
		r.posters[way] = newHTTPClient(r.config.dialer(way))
	}
	return r.posters[way]
}

func (r *run) closePosters() {
	r.postersMu.Lock()
	defer r.postersMu.Unlock()
	for _, client := range r.posters {
		client.CloseIdleConnections()
	}
}
