package gateway

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/builder"
	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

const (
	dialTimeout = 3 * time.Second
	// Attempts to connect start this far apart. A relay that refused the login spent a signature check on it, but one that is unavailable may not be for long.
	redialEvery, redialRefusedEvery = 250 * time.Millisecond, 2 * time.Second
)

var errNotDialled = errors.New("connecting")

// link keeps one builder's stream to one relay open.
type link struct {
	// name is the URL without the relay's key.
	name, url string
	login     Login
	dialTCP   dialFunc
	log       *slog.Logger
	counters  linkCounters
	// status asks the relay whether it is in service.
	status  func() error
	hashing spareTime

	mu   sync.Mutex
	open *stream
	err  error // why there is none
	// failedFrom is when the attempt that failed last began, and wantedAt when a bid last found no stream.
	failedFrom, wantedAt time.Time
}

func newLink(relayURL string, login Login, config *Config, m *metrics) (*link, error) {
	relayURL = strings.TrimSpace(relayURL)
	parsed, err := url.Parse(relayURL)
	if err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
		return nil, fmt.Errorf("%q is not a relay's URL: write it like https://0xRELAYKEY@relay.example", relayURL)
	}
	if parsed.User != nil {
		if _, err := eth.ParsePublicKey(parsed.User.Username()); err != nil {
			return nil, fmt.Errorf("the relay's key before @%s: %w", parsed.Host, err)
		}
	}
	name := parsed.Scheme + "://" + parsed.Host + strings.TrimSuffix(parsed.Path, "/")
	return &link{
		name: name, url: relayURL, login: login, err: errNotDialled, counters: m.countersFor(name),
		dialTCP: config.Dial, log: config.Logger.With("relay", name, "builder", login.Builder().String()),
	}, nil
}

// current returns the open stream, or why there is none.
func (l *link) current() (*stream, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.open != nil {
		if err := l.open.Err(); err != nil {
			return nil, err
		}
	}
	return l.open, l.err
}

func (l *link) set(open *stream) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.open, l.err = open, nil
}

func (l *link) fail(started time.Time, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.open, l.err, l.failedFrom = nil, err, started
}

// want asks for a new attempt, unless one that began since some moment has failed. It reports whether one has.
func (l *link) want(since time.Time) (failed bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if since.After(l.wantedAt) {
		l.wantedAt = since
	}
	return l.failedFrom.After(since)
}

func (l *link) isWanted() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return !l.failedFrom.After(l.wantedAt)
}

func (l *link) run(ctx context.Context) {
	for {
		started, pause := time.Now(), redialEvery
		err := l.connect(ctx)
		l.fail(started, err)
		if refusal, refused := errors.AsType[*builder.RefusedError](err); refused && refusal.Code != auction.Unavailable {
			pause = redialRefusedEvery
		}
		if ctx.Err() == nil {
			l.log.Warn("no stream to a relay", "error", err)
		}
		for waited := redialEvery; ; waited += redialEvery {
			if !wait.Until(ctx, started.Add(waited)) {
				return
			} else if waited >= pause || l.isWanted() {
				break
			}
		}
	}
}

func (l *link) dial(ctx context.Context, dialer builder.Dialer) (*builder.Client, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	dialer.Authorization, dialer.DialContext = l.login.Authorization, l.dialTCP
	return dialer.Dial(ctx, l.url, l.login.Key)
}

// connect holds one stream, and returns why it ended.
func (l *link) connect(ctx context.Context) error {
	client, err := l.dial(ctx, builder.Dialer{EndOnNewTerms: true, Receipts: true, FindRoot: l.findRoot})
	if err != nil {
		return err
	}
	defer client.Close()
	s, err := newStream(ctx, client, l)
	if err != nil {
		return err
	}
	l.set(s)
	l.log.Info("connected to a relay", "terms", client.Terms().String())
	select {
	case <-client.Done():
		return client.Err()
	case <-ctx.Done():
		return ctx.Err()
	}
}
