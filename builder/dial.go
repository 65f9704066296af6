package builder

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strings"

	"github.com/coder/websocket"

	"github.com/tollgate-relay/tollgate/internal/ingest/stream"
)

// Dialer holds the options for reaching a relay. The zero value is ready to use.
type Dialer struct {
	// DialContext opens the TCP connection. If nil, the net package does.
	DialContext func(ctx context.Context, network, address string) (net.Conn, error)
	// TLSConfig applies to https URLs.
	TLSConfig *tls.Config
	// OnTopBid, if set, is called as the best bid of each auction changes.
	// States that the connection is too slow for are skipped. It runs on the
	// goroutine that reads the connection, so it must not block.
	OnTopBid func(TopBid)
	// Authorization, if set, has Dial take a gateway's key, and open the stream in the builder's name.
	Authorization *Authorization
	// EndOnNewTerms has the relay end the stream once Client.Terms are out of date. With OnTopBid, a relay
	// that cannot serve headers also refuses or ends the stream, so that another can be asked.
	EndOnNewTerms bool
	// Receipts has the relay acknowledge each chunk of an upload, for Client.Progress.
	Receipts bool
	// FindRoot, if set, is asked on which of some parent beacon roots a block is built, when its bid names none and seems beaten.
	// It returns zero for none of them. After an error the bid gets NotNeeded. Calls may overlap.
	FindRoot func(fork string, pieces func() ([]Piece, error), roots []Hash) (Hash, error)
}

// Dial connects to a relay with the default options. See Dialer.Dial.
func Dial(ctx context.Context, relayURL string, key *SecretKey) (*Client, error) {
	return Dialer{}.Dial(ctx, relayURL, key)
}

// Dial connects to a relay and proves that it holds key. ctx bounds the
// handshake only.
//
// Give relayURL as https://0xRELAYKEY@host. Without the relay's key the client
// believes the key that the host announces, so a dishonest host could pass on
// another relay's challenge and connect there in the builder's name.
func (d Dialer) Dial(ctx context.Context, relayURL string, key *SecretKey) (*Client, error) {
	relay, err := parseEndpoint(relayURL)
	if err != nil {
		return nil, err
	}
	conn, err := d.open(ctx, relay)
	if err != nil {
		return nil, fmt.Errorf("dial %s: %w", relay.base, err)
	}
	welcome, err := d.authenticate(ctx, conn, relay, key)
	if err != nil {
		conn.Close()
		return nil, fmt.Errorf("authenticate to %s: %w", relay.base, err)
	}
	return start(conn, welcome, d, relayURL, key), nil
}

func (d Dialer) open(ctx context.Context, relay endpoint) (*stream.Conn, error) {
	var wire *stream.Wire
	client := d.httpClient(func(conn net.Conn) net.Conn {
		wire = stream.NewWire(conn)
		return wire
	})
	options := &websocket.DialOptions{HTTPClient: client, Subprotocols: []string{stream.Subprotocol}}
	socket, response, err := websocket.Dial(ctx, relay.base+stream.Path, options) //nolint:bodyclose // The library closes it.
	if err != nil {
		if response != nil && response.StatusCode >= http.StatusBadRequest {
			return nil, refusalIn(response)
		}
		return nil, err
	}
	conn := stream.NewConn(socket)
	conn.LimitBacklog(maxQueuedBytes)
	conn.Over(wire)
	return conn, nil
}

func (d Dialer) authenticate(ctx context.Context, conn *stream.Conn, relay endpoint, key *SecretKey) (welcome stream.Answer, err error) {
	body, err := conn.Expect(ctx, stream.KindChallenge)
	if err != nil {
		return welcome, err
	}
	challenge, err := stream.ParseChallenge(body)
	if err != nil {
		return welcome, err
	}
	if relay.key != "" && !strings.EqualFold(relay.key, challenge.Relay.String()) {
		return welcome, fmt.Errorf("the relay's key is %s, not the %s in the URL", challenge.Relay, relay.key)
	}
	hello := challenge.Sign(key)
	hello.WatchTop, hello.EndOnNewTerms, hello.Receipts = d.OnTopBid != nil, d.EndOnNewTerms, d.Receipts
	hello.FindsRoots = d.FindRoot != nil
	if d.Authorization != nil {
		hello.Builder, hello.Authorization = d.Authorization.Builder, d.Authorization
	}
	if err := conn.Write(ctx, hello.Record()); err != nil {
		return welcome, err
	}
	if body, err = conn.Expect(ctx, stream.KindAnswer); err != nil {
		return welcome, err
	}
	if welcome, err = stream.ParseAnswer(body); err != nil {
		return welcome, err
	}
	if welcome.Code != stream.Welcome {
		return welcome, &RefusedError{Code: welcome.Code, Detail: welcome.Detail}
	}
	return welcome, nil
}

// httpClient returns a client that leaves no idle connection behind and sends
// a signed request nowhere but to the relay that was named. wrap may be nil.
func (d Dialer) httpClient(wrap func(net.Conn) net.Conn) *http.Client {
	dial := d.DialContext
	if dial == nil {
		dial = new(net.Dialer).DialContext
	}
	dialWrapped := func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil || wrap == nil {
			return conn, err
		}
		return wrap(conn), nil
	}
	return &http.Client{
		Transport:     &http.Transport{DialContext: dialWrapped, TLSClientConfig: d.TLSConfig, DisableKeepAlives: true},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}

// endpoint is a relay's URL, taken apart.
type endpoint struct {
	base string
	key  string // in hex; empty if the URL has none
}

func parseEndpoint(relayURL string) (endpoint, error) {
	parsed, err := url.Parse(relayURL)
	if err != nil {
		return endpoint{}, err
	}
	if parsed.Scheme != "http" && parsed.Scheme != "https" {
		return endpoint{}, errors.New("a relay's URL starts with https:// or http://")
	}
	base := url.URL{Scheme: parsed.Scheme, Host: parsed.Host, Path: strings.TrimSuffix(parsed.Path, "/")}
	return endpoint{base: base.String(), key: parsed.User.Username()}, nil
}
