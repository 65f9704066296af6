package dataapi

import (
	_ "embed"
	"html/template"
	"net/http"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/web"
)

//go:embed home.html
var homeHTML string

var homePage = template.Must(template.New("home").Parse(homeHTML))

// homeCost is for filling the page in.
const homeCost = 100 * time.Microsecond

// About is what the home page says of a relay.
type About struct {
	Network, Relay, Region string
	SigningKey             auction.PublicKey
	// Gloas says how the relay would answer a proposer that knows it by a host.
	Gloas func(host string) Gloas
}

// Gloas is what a relay needs in order to answer proposers from that fork on.
type Gloas struct {
	// HasKey is set if it holds the on-chain builder's, and Listed if one of the network's URLs has the host.
	HasKey, Listed bool
	URLs           []string
}

// RouteHome adds a page at / that tells a visitor how to use the relay.
func RouteHome(mux *web.Mux, about About) {
	mux.Route(http.MethodGet, "/{$}", func(w http.ResponseWriter, r *http.Request) error {
		if err := web.Pay(r, homeCost); err != nil {
			return err
		}
		scheme := "http"
		if r.TLS != nil || r.Header.Get("X-Forwarded-Proto") == "https" {
			scheme = "https"
		}
		w.Header().Set("Content-Type", "text/html; charset=utf-8")
		w.Header().Set("Content-Security-Policy", "default-src 'none'; style-src 'unsafe-inline'")
		_ = homePage.Execute(w, map[string]any{"About": about, "Scheme": scheme, "Host": r.Host, "Gloas": about.Gloas(r.Host)}) // fails only if the client has gone
		return nil
	})
}
