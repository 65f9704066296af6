package beacon

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"github.com/attestantio/go-eth2-client/spec/phase0"

	"github.com/tollgate-relay/tollgate/internal/base/outbound"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

const (
	requestTimeout = 5 * time.Second
	maxReplySize   = 8 << 20
	blocksPath     = "/eth/v2/beacon/blocks/"
	sszType        = "application/octet-stream"
	maxErrorSize   = 4 << 10
)

var (
	errSyncing    = errors.New("it is still syncing")
	errELOffline  = errors.New("its execution node is offline")
	errOtherChain = errors.New("it follows another chain")
)

// node is the HTTP interface of one beacon node.
type node struct {
	base string
	// name is safe to log: hosted nodes carry a secret in the URL's path or user part.
	name string
	// streams is for event streams, and http for everything else.
	http, streams *http.Client
	// unsafe lifts checkValidates, and trusted adds to the clients that pass it.
	unsafe  bool
	trusted []string
	// client is the node's version in lower case, or nil unless the last request for it was answered.
	client atomic.Pointer[string]
	rules  atomic.Pointer[eth.Rules]
	// losesQueries is set from a 400 for the event stream until one opens. Behind a proxy that drops a URL's query,
	// a node finds no topics, and would make only gossip's checks of a block.
	losesQueries atomic.Bool
	// frozen is set if the last probe had no answer in time.
	frozen atomic.Bool
	// outdated is set while its spec lacks a rule that is in force.
	outdated atomic.Bool
	// peerless is set if it last said that it has no peers.
	peerless atomic.Bool
	// withheld is the latest block that the node called an equivocation, and accused the latest of which its words can mean only that.
	withheld, accused atomic.Pointer[auction.Hash]
	answers           answers
	// shown is the latest known block that a look has found on its chain, until an envelope relies on that.
	shown atomic.Pointer[auction.Hash]
	// took is the latest Gloas block that it passed when given it alone, and listed the latest that it gave as its slot's.
	took, listed atomic.Pointer[holding]
	// looking is set, by slot, while it is asked what it holds, and heard has the votes that it has announced.
	looking [4]atomic.Bool
	heard   tally
}

func newNode(address string) (*node, error) {
	u, err := url.Parse(address)
	if err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
		return nil, errors.New("a beacon node's URL must look like http://localhost:5052")
	}
	return &node{
		base:    strings.TrimSuffix(address, "/"),
		name:    u.Scheme + "://" + u.Host,
		http:    outbound.NewClient(8),
		streams: newStreamClient(),
	}, nil
}

// statusError is a node's answer with a status other than 200.
type statusError struct {
	status  int
	message string
	// wellFormed is set if the body is an error of the Beacon API.
	wellFormed bool
}

func (e *statusError) Error() string { return fmt.Sprintf("status %d: %s", e.status, e.message) }

// open returns the body of a response of 200. Any other status is an error, 202 included.
func (n *node) open(ctx context.Context, method, path string, header http.Header, body io.Reader) (io.ReadCloser, error) {
	return n.send(ctx, n.http, method, path, header, body)
}

func (n *node) send(ctx context.Context, client *http.Client, method, path string, header http.Header, body io.Reader) (io.ReadCloser, error) {
	response, err := n.respond(ctx, client, method, path, header, body)
	if err != nil {
		return nil, err
	}
	return response.Body, nil
}

func (n *node) respond(ctx context.Context, client *http.Client, method, path string, header http.Header, body io.Reader) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, n.base+path, body)
	if err != nil {
		return nil, err
	}
	request.Header = header
	return do(client, request)
}

func do(client *http.Client, request *http.Request) (*http.Response, error) {
	response, err := client.Do(request)
	if withURL, ok := errors.AsType[*url.Error](err); ok {
		return nil, withURL.Err
	} else if err != nil {
		return nil, err
	}
	if response.StatusCode == http.StatusOK {
		return response, nil
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorSize))
	var problem struct {
		Message *string
		// Stacktraces is where Nimbus gives its reason.
		Stacktraces []string
	}
	message := strings.TrimSpace(string(text))
	if response.StatusCode/100 == 3 {
		message = "a redirect, which is never followed: give the node's own URL"
	} else if json.Unmarshal(text, &problem) == nil && problem.Message != nil {
		if message = *problem.Message; len(problem.Stacktraces) == 1 {
			message += ": " + problem.Stacktraces[0]
		}
	}
	return nil, &statusError{status: response.StatusCode, message: message, wellFormed: problem.Message != nil}
}

// call decodes a JSON reply.
func (n *node) call(ctx context.Context, method, path string, body io.Reader, reply any) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	header := http.Header{"Accept": {"application/json"}, "Content-Type": {"application/json"}}
	response, err := n.open(ctx, method, path, header, body)
	if err == nil {
		defer response.Close()
		err = json.NewDecoder(io.LimitReader(response, maxReplySize)).Decode(reply)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// get decodes the "data" member of a JSON reply.
func (n *node) get(ctx context.Context, path string, data any) error {
	return n.call(ctx, http.MethodGet, path, nil, &struct{ Data any }{data})
}

type syncState struct {
	Syncing    bool `json:"is_syncing"`
	Optimistic bool `json:"is_optimistic"`
	ELOffline  bool `json:"el_offline"`
}

func (n *node) syncState(ctx context.Context) (state syncState, err error) {
	err = n.get(ctx, "/eth/v1/node/syncing", &state)
	return state, err
}

func (n *node) checkSynced(ctx context.Context) error {
	switch state, err := n.syncState(ctx); {
	case err != nil:
		return err
	case state.Syncing:
		return errSyncing
	case state.ELOffline:
		return errELOffline
	}
	return nil
}

// header is a block's place in the chain.
type header struct {
	root, parent auction.Hash
	slot         auction.Slot
	// optimistic means that the block's transactions have not been executed yet.
	optimistic bool
	canonical  bool
	proposer   uint64
}

// header takes "head", a slot or a block root.
func (n *node) header(ctx context.Context, id string) (header, error) {
	var reply struct {
		Optimistic bool `json:"execution_optimistic"`
		Data       struct {
			Root      phase0.Root
			Canonical bool
			Header    struct {
				Message struct {
					Slot     auction.Slot `json:"slot,string"`
					Parent   phase0.Root  `json:"parent_root"`
					Proposer uint64       `json:"proposer_index,string"`
				}
			}
		}
	}
	err := n.call(ctx, http.MethodGet, "/eth/v1/beacon/headers/"+id, nil, &reply)
	message := reply.Data.Header.Message
	return header{auction.Hash(reply.Data.Root), auction.Hash(message.Parent), message.Slot, reply.Optimistic, reply.Data.Canonical, message.Proposer}, err
}

// duties prefers version 2 in Gloas, as only that has the dependent root of an epoch earlier.
func (n *node) duties(ctx context.Context, network *eth.Network, epoch uint64) ([]Duty, error) {
	var reply struct {
		DependentRoot phase0.Root `json:"dependent_root"`
		Data          []struct {
			Slot  auction.Slot `json:"slot,string"`
			Index uint64       `json:"validator_index,string"`
			Key   anyKey       `json:"pubkey"`
		}
	}
	ask := func(version int) error {
		return n.call(ctx, http.MethodGet, fmt.Sprintf("/eth/v%d/validator/duties/proposer/%d", version, epoch), nil, &reply)
	}
	var err error
	inGloas := network.InGloas(auction.Slot(epoch * network.SlotsPerEpoch))
	if inGloas {
		err = ask(2)
	}
	if !inGloas || lacksCall(err) || hasStatus(err, http.StatusUnauthorized) || hasStatus(err, http.StatusForbidden) { // a proxy may bar the path
		err = ask(1)
	}
	if err != nil {
		return nil, err
	}
	duties := make([]Duty, len(reply.Data))
	for i, row := range reply.Data {
		duties[i] = Duty{Slot: row.Slot, Index: row.Index, Proposer: auction.PublicKey(row.Key), DependentRoot: auction.Hash(reply.DependentRoot)}
	}
	return duties, nil
}
