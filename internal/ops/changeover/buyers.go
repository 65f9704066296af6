package changeover

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

const dutiesPatience, maxDutiesSize = 2 * time.Second, 8 << 20

// Buyers reads the duties of the relay that listens at an address of this machine. They leave out the proposers that it would not serve.
func Buyers(ctx context.Context, listen string, secure bool) (slots []auction.Slot, _ error) {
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
	response, err := (&http.Client{Timeout: dutiesPatience, Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: local}}).Do(request)
	if err != nil {
		return nil, err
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
