package relay

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log"
	"log/slog"
	"net/http"
	"strings"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ingest"
	"github.com/tollgate-relay/tollgate/internal/ops/slots"
	"github.com/tollgate-relay/tollgate/internal/records/dataapi"
	"github.com/tollgate-relay/tollgate/internal/serve"
	"github.com/tollgate-relay/tollgate/internal/web"
)

// finishLimit is enough for a signed block that has just come in to be delivered.
const finishLimit = 2 * time.Second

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
	serve.New(r.public, measured{r})
	dataapi.Route(r.public, r.ledger, r.Registration)
	self := r.setup.Self
	dataapi.RouteHome(r.public, dataapi.About{Network: r.setup.Roster.Name, Relay: self.Name, Region: self.Region, SigningKey: auction.PublicKey(self.SigningKey)})
	builders := ingest.New(r.public, measured{r}, ingest.Limits{})
	return func() error { builders.Close(); return nil }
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
	return r.listenAndServe(drained, server, "listen", settings.Listen)
}

func (r *Relay) serveAdmin(ctx context.Context) error {
	server := &http.Server{Handler: r.adminHandler(), ReadHeaderTimeout: 5 * time.Second, IdleTimeout: 2 * time.Minute}
	return r.listenAndServe(ctx, server, "admin_listen", r.setup.Relay.AdminListen)
}

// listenAndServe runs a server until ctx ends, then lets open requests finish.
func (r *Relay) listenAndServe(ctx context.Context, server *http.Server, setting, address string) error {
	listener, err := web.Listen(ctx, address, r.log)
	if err != nil {
		return fmt.Errorf("%w: stop what holds the port, or change %s", err, setting)
	}
	server.ErrorLog = log.New(serverErrors{r.log}, "", 0)
	served := make(chan error, 1)
	go func() {
		if server.TLSConfig == nil {
			served <- server.Serve(listener)
		} else {
			served <- server.ServeTLS(listener, "", "")
		}
	}()
	select {
	case err := <-served:
		return fmt.Errorf("serve on %s: %w", address, err)
	case <-ctx.Done():
	}
	finishing, cancel := context.WithTimeout(context.WithoutCancel(ctx), finishLimit)
	defer cancel()
	if err := server.Shutdown(finishing); errors.Is(err, context.DeadlineExceeded) {
		return server.Close()
	}
	return nil
}

// serverErrors logs net/http's complaints under fixed messages, so that they are
// rate-limited. Any stranger can cause one by failing a TLS handshake.
type serverErrors struct{ log *slog.Logger }

func (e serverErrors) Write(line []byte) (int, error) {
	if detail := strings.TrimSpace(string(line)); strings.HasPrefix(detail, "http: TLS handshake") {
		e.log.Warn("TLS handshake failed", "detail", detail)
	} else {
		e.log.Error("HTTP server error", "detail", detail)
	}
	return len(line), nil
}
