// Package gateway gives an unmodified builder the streaming API. It runs on the builder's
// machine, serves the standard endpoints there, and keeps streams to the relays.
//
// A gateway judges no bid, since only a relay knows which auction a bid belongs to. It passes
// each trace on at once, and leaves the body in its socket until a relay asks for it.
package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/builder"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	wire "github.com/tollgate-relay/tollgate/internal/ingest/stream"
	"github.com/tollgate-relay/tollgate/internal/ingest/wholebody"
	"github.com/tollgate-relay/tollgate/internal/web"
)

// Config describes a gateway.
type Config struct {
	// Relays are URLs, in order of preference.
	Relays []string
	// SendTo is how many of them get each bid. Zero means one.
	SendTo int
	// Logins has one for each key that the builder bids with.
	Logins []Login
	// TCP, unless nil, is where Serve takes bids in the TCP protocol.
	TCP net.Listener
	// FirmBefore is the builders' consent that every bid is firm from so long before its slot. Zero is no consent.
	FirmBefore time.Duration
	// PrivateBlobs keeps blobs from being sent ahead, which other listed builders could notice.
	PrivateBlobs bool
	// BodyMemory bounds the bodies that have been read and await their answers. Zero means 192 MiB.
	BodyMemory int
	Logger     *slog.Logger
	// Dial, unless nil, opens the connections to relays.
	Dial dialFunc
}

type dialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// Login is how a gateway opens streams for one builder.
type Login struct {
	// Key is the gateway's own if there is an Authorization, and otherwise the builder's.
	Key           *builder.SecretKey
	Authorization *builder.Authorization
	// FirmBids is the builder's consent that no bid of its can be cancelled.
	FirmBids bool
}

// Builder returns the key that the login bids as.
func (l Login) Builder() auction.PublicKey {
	if l.Authorization != nil {
		return l.Authorization.Builder
	}
	return l.Key.Public()
}

// Gateway serves one builder's machine.
type Gateway struct {
	waiting  wholebody.Waiting
	config   Config
	mux      *web.Mux
	accounts []*account
	metrics  *metrics
	lookUps  *http.Client
	stalls   stalls

	memory, made *web.Limiter
	// readers has a place for each look-up and top-bid subscriber.
	readers chan struct{}
}

// New checks the config, and contacts nobody.
func New(config Config) (*Gateway, error) {
	config.SendTo, config.BodyMemory = cmp.Or(config.SendTo, 1), cmp.Or(config.BodyMemory, 192<<20)
	switch {
	case len(config.Relays) == 0 || len(config.Logins) == 0:
		return nil, errors.New("a gateway needs a relay and a builder")
	case config.SendTo < 1 || config.SendTo > len(config.Relays):
		return nil, fmt.Errorf("cannot send each bid to %d of %d relays", config.SendTo, len(config.Relays))
	}
	g := &Gateway{
		config: config, mux: web.NewMux(config.Logger), lookUps: newLookUpClient(config.Dial), readers: make(chan struct{}, maxReaders),
		memory: &web.Limiter{What: "bytes of bids in the gateway", Total: config.BodyMemory},
		made:   &web.Limiter{What: "bytes of blocks that the gateway has hydrated", Total: config.BodyMemory},
	}
	g.metrics = newMetrics(g.examine)
	for _, login := range config.Logins {
		if g.accountOf(login.Builder()) != nil {
			return nil, fmt.Errorf("builder %s is given twice", login.Builder())
		}
		a, err := newAccount(login, &g.config, g.metrics)
		if err != nil {
			return nil, err
		}
		for _, l := range a.links {
			l.status = func() error { return g.askStatus(l) }
		}
		g.accounts = append(g.accounts, a)
	}
	g.mux.Route(http.MethodPost, wholebody.Path, g.submitBlock)
	for path := range wire.TopPaths {
		g.mux.Route(http.MethodGet, path, g.topBids)
	}
	for _, path := range lookUpPaths {
		g.mux.Route(http.MethodGet, path, g.lookUp)
	}
	g.mux.Route(http.MethodGet, wire.VerdictsPath+"/{slot}/{block_hash}", g.verdicts)
	g.mux.Route(http.MethodGet, "/status", func(w http.ResponseWriter, _ *http.Request) error { return web.WriteJSON(w, g.examine()) })
	g.mux.Route(http.MethodGet, "/metrics", g.metrics.serve)
	return g, nil
}

// Serve takes what Listen returned, and runs until ctx ends. Bids that are under way then get their answers before the streams close.
func (g *Gateway) Serve(ctx context.Context, listener net.Listener) error {
	var links sync.WaitGroup
	defer links.Wait()
	connected, disconnect := context.WithCancel(context.WithoutCancel(ctx))
	defer disconnect()
	defer g.lookUps.CloseIdleConnections()
	links.Go(func() { g.stalls.watch(connected) })
	for _, a := range g.accounts {
		for _, l := range a.links {
			links.Go(func() { l.run(connected) })
		}
	}
	if g.config.TCP != nil {
		var served sync.WaitGroup
		defer served.Wait()
		ctx, stop := context.WithCancel(ctx)
		defer stop()
		served.Go(func() { g.serveTCP(ctx, connected, g.config.TCP) })
	}
	// A web page that is open on this machine could otherwise post forged bids, which relays hold against the builder.
	server := web.NewServer(http.NewCrossOriginProtection().Handler(g.mux))
	server.BaseContext = func(net.Listener) context.Context { return connected }
	return web.Serve(ctx, server, listener, g.config.Logger)
}

func (g *Gateway) accountFor(key auction.PublicKey) (*account, error) {
	if a := g.accountOf(key); a != nil {
		return a, nil
	}
	return nil, auction.Refuse(auction.BuilderNotAllowed, "this gateway is not authorized for builder %s: run `tollgate gateway authorize` with its key", key)
}

// accountOf returns nil for a builder that the gateway does not serve.
func (g *Gateway) accountOf(key auction.PublicKey) *account {
	for _, a := range g.accounts {
		if a.builder == key {
			return a
		}
	}
	return nil
}
