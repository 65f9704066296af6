package load

import (
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
)

// ParseEndpoints reads one relay a line, as "URL [REGION [NAME]]". Where a line
// stops short, the relay in the same place of the scenario fills in the rest.
func ParseEndpoints(text string, scenario []Relay) (relays []Relay, err error) {
	if text, _, err = transform.String(unicode.BOMOverride(transform.Nop), text); err != nil {
		return nil, err
	}
	for i, line := range strings.Split(text, "\n") {
		line, _, _ = strings.Cut(line, "#")
		fields := strings.Fields(line)
		if len(fields) == 0 {
			continue
		}
		relay := Relay{Name: fmt.Sprint("relay-", len(relays))}
		if len(relays) < len(scenario) {
			relay = scenario[len(relays)]
		}
		if err := fillEndpoint(&relay, fields); err != nil {
			return nil, fmt.Errorf("line %d: %w", i+1, err)
		}
		if slices.ContainsFunc(relays, func(r Relay) bool { return r.Name == relay.Name }) {
			return nil, fmt.Errorf("line %d: the name %q is taken", i+1, relay.Name)
		}
		relays = append(relays, relay)
	}
	if len(relays) == 0 {
		return nil, errors.New("it lists no relays")
	}
	return relays, nil
}

func fillEndpoint(relay *Relay, fields []string) error {
	if slices.ContainsFunc(fields[1:], func(field string) bool { return strings.Contains(field, "://") }) {
		return errors.New("it has more than one URL: give each relay its own line, ending in LF or CRLF")
	}
	address, err := url.Parse(fields[0])
	if err != nil || address.Host == "" || address.Scheme != "http" && address.Scheme != "https" || len(fields) > 3 {
		return errors.New("write URL [REGION [NAME]], with a URL such as http://127.0.0.1:9000")
	}
	if address.User != nil {
		if relay.Key, err = eth.ParsePublicKey(address.User.Username()); err != nil {
			return fmt.Errorf("the relay's key before the @: %w", err)
		}
		address.User = nil
	}
	relay.URL = strings.TrimSuffix(address.String(), "/")
	if len(fields) > 1 {
		relay.Region = fields[1]
	}
	if len(fields) > 2 {
		relay.Name = fields[2]
	}
	if relay.Region == "" {
		return errors.New("the scenario has fewer relays than this file, so name the region after the URL")
	}
	return nil
}
