package load

import (
	"context"
	"log/slog"

	"github.com/tollgate-relay/tollgate/builder"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/gateway"
	"github.com/tollgate-relay/tollgate/internal/gateway/tcpbids"
	"github.com/tollgate-relay/tollgate/internal/lab/load/traffic"
)

// usesGateway leaves out hostile builders, who would gain nothing by one.
func (c *Config) usesGateway(o *offer) bool {
	return o.form.NeedsGateway() || c.Traffic.Gateway && !c.StandardOnly && o.Encoding != "" && o.Conduct == traffic.Honest
}

// startGateway runs a route's gateway in this process until ctx ends. It knows
// one relay only, since the history must name the relay that answered each bid.
func (r *run) startGateway(ctx context.Context, to route) error {
	if _, running := r.gateways.Load(to); running {
		return nil
	}
	tcp, err := listen(ctx, "127.0.0.1:0")
	if err != nil {
		return err
	}
	key := eth.GenerateKey()
	g, err := gateway.New(gateway.Config{
		Relays: []string{r.config.Relays[to.relay].URL}, PrivateBlobs: !r.config.Traffic.BlobsAhead, Logger: slog.New(slog.DiscardHandler),
		TCP: tcp, Dial: r.config.dialer(to),
		Logins: []gateway.Login{{Key: key, Authorization: new(builder.Authorize(r.keys[to.builder], key.Public())), FirmBids: !r.config.Traffic.Replacing}},
	})
	if err != nil {
		return err
	}
	listener, err := listen(ctx, "127.0.0.1:0")
	if err != nil {
		return err
	}
	r.streams.tasks.Go(func() { _ = g.Serve(ctx, listener) })
	conn, err := dial(ctx, "tcp", tcp.Addr().String())
	if err != nil {
		return err
	}
	client, err := tcpbids.Open(ctx, conn, r.keys[to.builder].Public())
	r.gateways.Store(to, ownGateway{Relay{URL: "http://" + listener.Addr().String()}, client})
	return err
}

// ownGateway is how a builder reaches its gateway.
type ownGateway struct {
	http Relay
	tcp  *tcpbids.Client
}

func (r *run) gatewayFor(a *attempt) ownGateway {
	started, _ := r.gateways.Load(a.offer.routeTo(a.relay))
	own, _ := started.(ownGateway)
	return own
}

// endpointFor returns where a whole body is posted.
func (r *run) endpointFor(a *attempt) Relay {
	if !r.config.usesGateway(a.offer) {
		return r.config.Relays[a.relay]
	}
	return r.gatewayFor(a).http
}
