package relay

import (
	"cmp"
	"context"
	"net/http"
	"net/http/pprof"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/membership"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/ops/live"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
	"github.com/tollgate-relay/tollgate/internal/ops/survey"
	"github.com/tollgate-relay/tollgate/internal/web"
)

// adminHandler may be called before the relay has started.
func (r *Relay) adminHandler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /livez", &r.watchdog)
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if s := r.status(); !s.Ready {
			http.Error(w, s.Refusing, http.StatusServiceUnavailable)
		}
	})
	mux.HandleFunc("GET /status", func(w http.ResponseWriter, _ *http.Request) {
		s := r.status()
		s.Process = processStatus()
		status.WriteJSON(w, s)
	})
	askAll := func(request *http.Request) status.Coop {
		return r.coop.Ask(request.Context(), survey.Patience, r.home().Relays, struct{}{})
	}
	mux.Handle("GET /relays", r.onceStarted(func(w http.ResponseWriter, request *http.Request) {
		status.WriteJSON(w, askAll(request))
	}))
	stories := r.onceStarted(func(w http.ResponseWriter, request *http.Request) { r.stories.ServeHTTP(w, request) })
	mux.Handle("GET /slots", stories)
	mux.Handle("GET /slots/{slot}", stories)
	mux.HandleFunc("GET /slots/{$}", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Location", "../slots") // relative, so that it works under a proxy's prefix
		w.WriteHeader(http.StatusFound)
	})
	mux.Handle("GET /books", r.onceStarted(func(w http.ResponseWriter, request *http.Request) { r.booksDesk().ServeExtent(w, request) }))
	mux.Handle("GET /books/pages", r.onceStarted(func(w http.ResponseWriter, request *http.Request) { r.booksDesk().ServePages(w, request) }))
	mux.Handle("GET /metrics", r.metrics)
	mux.Handle("GET /links", r.onceStarted(func(w http.ResponseWriter, request *http.Request) {
		status.WriteJSON(w, r.probeLinks(request.Context(), r.home().WithJoiners(r.rosterFile.Load())))
	}))
	mux.Handle("GET /roster", r.onceStarted(r.serveHead))
	secret := func() string { return r.dataDir.Run() }
	mux.Handle("POST /roster", r.onceStarted(status.ChangeHandler(secret, r.approve)))
	mux.Handle("POST /roster/check", r.onceStarted(status.ChangeHandler(secret, r.checkMove)))
	mux.Handle("POST /recover", r.onceStarted(status.ChangeHandler(secret, r.waive)))
	mux.Handle("POST /found", r.onceStarted(status.ChangeHandler(secret, r.found)))
	mux.Handle("POST /snapshot", r.onceStarted(status.ChangeHandler(secret, r.snapshot)))
	mux.Handle("POST /stake/resume", r.onceStarted(status.ChangeHandler(secret, r.resumeStake)))
	mux.Handle("GET /acts", r.onceStarted(r.serveActs))
	mux.Handle("GET /builders", r.onceStarted(func(w http.ResponseWriter, request *http.Request) {
		status.WriteJSON(w, status.ReportBuilders(r.builders, askAll(request)))
	}))
	mux.Handle("POST /builders", r.onceStarted(status.ChangeHandler(secret, r.changeBuilder)))
	mux.Handle("POST /terms/token", r.onceStarted(status.ChangeHandler(secret, func(ctx context.Context, c status.TokenCommand) (struct{}, error) {
		return c.Run(ctx, r.preferences, r.setup.Self.Name, r.confirmedTime(), r.signRefused)
	})))
	mux.Handle("POST /terms/addresses", r.onceStarted(status.ChangeHandler(secret, func(ctx context.Context, c status.AddressesCommand) (int, error) {
		return c.Run(ctx, r.preferences, r.setup.Self.Name, r.confirmedTime(), r.signRefused)
	})))
	mux.Handle("GET /", live.Files())
	mux.Handle("GET /live", r.onceStarted(func(w http.ResponseWriter, request *http.Request) { r.page.ServeHTTP(w, request) }))
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	if r.setup.Relay.FaultInjection {
		mux.Handle("PUT /faults", &r.faults)
	}
	return web.OnlyFor(append([]string{r.setup.Relay.AdminListen}, r.setup.Relay.AdminHosts...), "admin_hosts", mux)
}

// serveHead serves the commands that act on the chain of rosters.
func (r *Relay) serveHead(w http.ResponseWriter, _ *http.Request) {
	var head *membership.File
	r.driver.inspect(func(l *membership.Epochs, _ node.Time) { head = l.Head() })
	if head == nil {
		http.Error(w, "this relay has yet to hear of an agreed roster", http.StatusServiceUnavailable)
		return
	}
	status.WriteJSON(w, message.Link{Document: head.Document, Seating: head.Seating})
}

// waive serves `tollgate recover`.
func (r *Relay) waive(ctx context.Context, gone []string) (struct{}, error) {
	heard := map[string]*membership.Progress{}
	asked := slices.DeleteFunc(slices.Clone(r.home().Relays), func(m config.Member) bool { return slices.Contains(gone, m.Name) })
	for _, reply := range r.coop.Ask(ctx, survey.Patience, asked, struct{}{}) {
		if heard[reply.Relay] = nil; reply.Answer != nil {
			heard[reply.Relay] = &reply.Answer.Roster
		}
	}
	return r.obey(func(l *membership.Epochs) (node.Event, error) {
		event, err := l.Waiver(gone)
		return event, cmp.Or(err, l.CheckWaiver(heard))
	}, "an operator says to go on without voters that are gone", "voters", gone)
}

// found serves `tollgate found`.
func (r *Relay) found(context.Context, struct{}) (struct{}, error) {
	return r.obey((*membership.Epochs).Founding, "an operator says that the network is new")
}

// obey gives the protocol an operator's command, unless it refuses.
func (r *Relay) obey(command func(*membership.Epochs) (node.Event, error), news string, details ...any) (_ struct{}, err error) {
	var event node.Event
	r.driver.inspect(func(l *membership.Epochs, _ node.Time) { event, err = command(l) })
	if err == nil {
		r.driver.step(event)
		r.log.Warn(news, details...)
	}
	return struct{}{}, err
}

func (r *Relay) onceStarted(handle http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, request *http.Request) {
		if err := r.whyNotOpen(); err != nil && !r.started.Load() {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		handle(w, request)
	}
}
