package relay

import (
	"context"
	"crypto/tls"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/tollgate-relay/tollgate/internal/base/filewatch"
	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/core/membership"
	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
)

// watchFiles calls reload on SIGHUP, and when a file has changed.
func watchFiles(ctx context.Context, reload func(), paths ...string) {
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP) // never undone, or SIGHUP would kill a relay that is closing its files
	filewatch.Watch(ctx, hangups, reload, paths...)
}

// reloadRoster offers the roster file to the protocol, unless it is bad.
func (r *Relay) reloadRoster() {
	r.reloading.Lock()
	defer r.reloading.Unlock()
	next, err := config.LoadRoster(r.setup.Relay.Roster)
	if err == nil && next.Network() != r.setup.Roster.Network() && !r.redrafts(next) {
		err = fmt.Errorf("%s is the roster of %+q, but this relay is in %+q", r.setup.Relay.Roster, next.Network(), r.setup.Roster.Network())
	}
	if err != nil {
		r.rosterProblem.Store(new(err.Error()))
		r.log.Error("keeping the old roster", "error", err)
		return
	}
	r.rosterFile.Store(next)
	r.policies.SetFile(next)
	r.rosterProblem.Store(nil)
	if r.started.Load() {
		r.installRoster()
	}
	r.log.Info("roster reloaded", "version", next.Version)
}

// redrafts reports whether a file is the first roster, assembled again before the network has run.
func (r *Relay) redrafts(next *config.Roster) bool {
	return next.Name == r.setup.Roster.Name && next.Replaces == 0 && r.hasOnlyADraft()
}

// hasOnlyADraft reports whether the roster is a first one that no quorum has run with this relay, and so perhaps its operator's edit.
func (r *Relay) hasOnlyADraft() (draft bool) {
	if r.started.Load() {
		r.driver.inspect(func(l *membership.Epochs, _ node.Time) { draft = l.IsDraft() })
	}
	return draft
}

// awaitCorrection returns ErrRestart once the relay needs an id or a first roster that only a start can give it.
// It returns another error once the relay needs another release.
func (r *Relay) awaitCorrection(ctx context.Context) (err error) {
	for range wait.Every(ctx, filewatch.Poll) {
		r.driver.inspect(func(l *membership.Epochs, _ node.Time) {
			if err = l.Outdated(); err == nil && l.NeedsRestart() {
				err = ErrRestart
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *Relay) loadCertificate() error {
	settings := r.setup.Relay
	if settings.TLSCert == "" {
		return nil
	}
	certificate, err := tls.LoadX509KeyPair(settings.TLSCert, settings.TLSKey)
	if err != nil {
		return fmt.Errorf("tls_cert and tls_key: %w", err)
	}
	r.certificate.Store(&certificate)
	r.log.Info("TLS certificate loaded", "expires", certificate.Leaf.NotAfter)
	return nil
}

func (r *Relay) reloadCertificate() {
	if err := r.loadCertificate(); err != nil {
		r.log.Error("keeping the old TLS certificate", "error", err)
	}
}
