package changeover

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

const dutiesPatience, maxDutiesSize = 2 * time.Second, 8 << 20

var errUnreachable = errors.New("the relay's public port cannot be reached from here")

// dialer begins with the header that a relay demands of its trusted proxies, if it calls from the address of one.
func dialer(proxies []netip.Prefix) func(ctx context.Context, network, address string) (net.Conn, error) {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		own, _ := netip.ParseAddrPort(conn.LocalAddr().String()) // or else it is in no network
		if slices.ContainsFunc(proxies, func(p netip.Prefix) bool { return p.Contains(own.Addr().Unmap()) }) {
			if _, err := io.WriteString(conn, "PROXY UNKNOWN\r\n"); err != nil {
				return nil, errors.Join(err, conn.Close())
			}
		}
		return conn, nil
	}
}

// Buyers reads the duties of the relay that listens at an address of this machine. They leave out the proposers that it would not serve.
func Buyers(ctx context.Context, listen string, secure bool, proxies []netip.Prefix) (slots []auction.Slot, _ error) {
	if host, port, err := net.SplitHostPort(listen); err == nil && (host == "" || net.ParseIP(host).IsUnspecified()) {
		listen = net.JoinHostPort("localhost", port)
	}
	scheme := "http://"
	if secure {
		scheme = "https://"
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, scheme+listen+"/relay/v1/builder/validators", nil)
	if err != nil {
		return nil, err
	}
	local := &tls.Config{InsecureSkipVerify: true} //nolint:gosec // the certificate has the relay's public name, and this never leaves the machine
	transport := &http.Transport{DisableKeepAlives: true, TLSClientConfig: local, DialContext: dialer(proxies)}
	response, err := (&http.Client{Timeout: dutiesPatience, Transport: transport}).Do(request)
	if errors.Is(err, context.DeadlineExceeded) {
		return nil, err // a relay that waits for a quorum may be that slow to refuse
	} else if err != nil {
		return nil, fmt.Errorf("%w: %w", errUnreachable, err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, errors.New(response.Status)
	}
	var duties []struct {
		Slot auction.Slot `json:"slot,string"`
	}
	err = json.NewDecoder(io.LimitReader(response.Body, maxDutiesSize)).Decode(&duties)
	for _, duty := range duties {
		slots = append(slots, duty.Slot)
	}
	return slots, err
}
