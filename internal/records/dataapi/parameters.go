package dataapi

import (
	"cmp"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/web"
)

// parameters reads a query string, and remembers the first mistake in it.
// No part may go unread, or its sender would take everybody's rows for those that it asked for.
type parameters struct {
	values url.Values
	known  []string
	err    error
}

func readParameters(text string) *parameters {
	values, err := url.ParseQuery(text)
	if err != nil {
		err = web.Invalid("query", err)
	}
	// relayscan keeps the query of a relay's URL, in which id names the caller. Browsers add _ to get past caches.
	delete(values, "id")
	delete(values, "_")
	return &parameters{values: values, err: err}
}

// optional takes an empty value for none, as mev-boost-relay does.
func optional[T any](p *parameters, name string, parse func(string) (T, error)) *T {
	p.known = append(p.known, name)
	if n := len(p.values[name]); n > 1 {
		p.err = cmp.Or[error](p.err, auction.Refuse(auction.Malformed, "%s is given %d times: make a request for each value", name, n))
	}
	text := p.values.Get(name)
	if text == "" {
		return nil
	}
	value, err := parse(text)
	if err != nil && p.err == nil {
		p.err = web.Invalid(name, err)
	}
	return &value
}

// finish returns the first mistake, once every known parameter has been read.
func (p *parameters) finish() error {
	for _, name := range slices.Sorted(maps.Keys(p.values)) {
		if !slices.Contains(p.known, name) {
			return auction.Refuse(auction.Malformed, "there is no filter %.60q here: use %s", name, strings.Join(p.known, ", "))
		}
	}
	return p.err
}

func validatorAsked(r *http.Request) (auction.PublicKey, error) {
	p := readParameters(r.URL.RawQuery)
	validator := optional(p, "pubkey", eth.ParsePublicKey)
	if err := p.finish(); err != nil {
		return auction.PublicKey{}, err
	} else if validator == nil {
		return auction.PublicKey{}, auction.Refuse(auction.Malformed, "give the validator's key as pubkey")
	}
	return *validator, nil
}
