package relay

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tollgate-relay/tollgate/internal/api"
)

// drainLimit is enough for a signed block that has just come in to be delivered.
const drainLimit = 2 * time.Second

// serve runs the public and admin listeners until ctx ends, then lets open requests finish.
func (r *Relay) serve(ctx context.Context) error {
	settings := r.setup.Relay
	public := api.New(r, api.Options{Logger: r.log})
	defer public.Close()

	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		return listenAndServe(ctx, api.NewServer(public), settings.Listen, settings.TLSCert, settings.TLSKey)
	})
	group.Go(func() error {
		admin := &http.Server{Handler: r.adminHandler(), ReadHeaderTimeout: 5 * time.Second}
		return listenAndServe(ctx, admin, settings.AdminListen, "", "")
	})
	r.log.Info("relay started", "name", settings.Name, "listen", settings.Listen, "admin", settings.AdminListen, "voter", r.setup.Self.Voter)
	return group.Wait()
}

func listenAndServe(ctx context.Context, server *http.Server, address, certFile, keyFile string) error {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
	if err != nil {
		return err
	}
	listener = api.LimitConnections(listener, api.DefaultMaxConnections)
	served := make(chan error, 1)
	go func() {
		if certFile == "" {
			served <- server.Serve(listener)
		} else {
			served <- server.ServeTLS(listener, certFile, keyFile)
		}
	}()
	select {
	case err := <-served:
		return fmt.Errorf("serve on %s: %w", address, err)
	case <-ctx.Done():
	}
	draining, cancel := context.WithTimeout(context.WithoutCancel(ctx), drainLimit)
	defer cancel()
	if err := server.Shutdown(draining); errors.Is(err, context.DeadlineExceeded) {
		return server.Close()
	}
	return nil
}
