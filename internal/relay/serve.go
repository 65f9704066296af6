package relay

import (
	"context"
	"crypto/tls"
	"fmt"
	"net/http"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ingest"
	"github.com/tollgate-relay/tollgate/internal/ops/slots"
	"github.com/tollgate-relay/tollgate/internal/records/dataapi"
	"github.com/tollgate-relay/tollgate/internal/serve"
	"github.com/tollgate-relay/tollgate/internal/web"
)

var (
	noBeaconYet  = auction.Refuse(auction.Unavailable, "waiting for a beacon node to answer: `tollgate doctor` says what is wrong")
	opening      = auction.Refuse(auction.Unavailable, "opening the data folder")
	shuttingDown = auction.Refuse(auction.Unavailable, "shutting down")
)

// whyNotOpen returns nil unless the relay is starting or stopping.
func (r *Relay) whyNotOpen() error { return asError(r.phase.Load()) }

// openPublic puts the builders', the proposers' and the data API's endpoints on one listener.
func (r *Relay) openPublic() (closeAll func() error) {
	r.public = web.NewMux(r.log)
	r.public.Proxies, r.public.Doubt = r.setup.Relay.Proxies(), r.whyOutvoted
	r.proposers = serve.New(r.public, measured{r})
	dataapi.Route(r.public, r.ledger, r.registry.Lookup)
	dataapi.RouteSales(r.public, r.ledger, r.nameOf)
	dataapi.RouteMembers(r.public, r.members)
	dataapi.RouteTerms(r.public, r.setup.Roster.Name, r.preferences)
	self := r.setup.Self
	dataapi.RouteHome(r.public, dataapi.About{Network: r.setup.Roster.Name, Relay: self.Name, Region: self.Region, SigningKey: auction.PublicKey(self.SigningKey), Gloas: r.gloasWelcome})
	r.ingest = ingest.New(r.public, measured{r}, ingest.Limits{})
	return func() error { r.proposers.Close(); r.ingest.Close(); return nil }
}

// servePublic serves until ctx ends. Then it reports unready while it goes on
// serving for the drain time, so that load balancers move clients before any is cut off.
func (r *Relay) servePublic(ctx context.Context) error {
	settings := r.setup.Relay
	server := web.NewServer(slots.NoteCallers(r.public))
	if settings.TLSCert != "" {
		server.TLSConfig = &tls.Config{
			MinVersion:     tls.VersionTLS12,
			GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return r.certificate.Load(), nil },
		}
	}
	drained, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	context.AfterFunc(ctx, func() {
		r.phase.Store(shuttingDown)
		r.log.Info("shutting down", "drain", settings.Drain.String())
		time.AfterFunc(settings.Drain.Duration, stop)
	})
	return r.listenAndServe(drained, r.public, server, "listen", settings.Listen)
}

func (r *Relay) serveAdmin(ctx context.Context) error {
	server := web.NewServer(r.adminHandler())
	server.ReadTimeout, server.WriteTimeout = 0, 0 // for profiles and the live page
	return r.listenAndServe(ctx, web.NewMux(r.log), server, "admin_listen", r.setup.Relay.AdminListen)
}

func (r *Relay) listenAndServe(ctx context.Context, mux *web.Mux, server *http.Server, setting, address string) error {
	listener, err := mux.Listen(ctx, address, server.TLSConfig)
	if err != nil {
		return fmt.Errorf("%w: stop what holds the port, or change %s", err, setting)
	}
	return web.Serve(ctx, server, listener, r.log)
}
