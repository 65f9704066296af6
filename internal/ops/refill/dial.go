package refill

import (
	"context"
	"errors"
	"net/http"
	"net/url"

	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/ethereum/go-ethereum/rpc"
)

// Dial returns an execution node's client, whose errors have only the scheme and host. Hosted nodes carry a secret in the rest.
func Dial(ctx context.Context, address string) (*ethclient.Client, error) {
	whole, err := url.Parse(address)
	if err != nil {
		return nil, errors.New("it is not a URL")
	}
	if whole.Scheme != "http" && whole.Scheme != "https" { // these connect once, here
		client, err := ethclient.DialContext(ctx, address)
		if err != nil {
			return nil, errors.New("it cannot be reached: give an http, https, ws or wss URL, or the path of a socket")
		}
		return client, nil
	}
	client, err := rpc.DialOptions(ctx, whole.Scheme+"://"+whole.Host, rpc.WithHTTPClient(&http.Client{
		Transport: addressed{whole}, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}))
	if err != nil {
		return nil, err
	}
	return ethclient.NewClient(client), nil
}

// addressed puts the rest of a URL into each request.
type addressed struct{ whole *url.URL }

func (a addressed) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	if r.URL = a.whole; a.whole.User != nil {
		password, _ := a.whole.User.Password()
		r.SetBasicAuth(a.whole.User.Username(), password)
	}
	response, err := http.DefaultTransport.RoundTrip(r)
	if err == nil && response.StatusCode >= http.StatusMultipleChoices { // an error page may quote the path
		err, response.Body = response.Body.Close(), http.NoBody
		response.Header.Del("Location")
	}
	return response, err
}
