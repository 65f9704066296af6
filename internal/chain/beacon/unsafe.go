package beacon

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
)

// The problems of nodes that would make an invalid block's payload public.
var (
	ErrNoValidation = errors.New("it is Caplin, which broadcasts blocks without validating them, so an invalid block could expose a payload")
	ErrOldLodestar  = errors.New("it is Lodestar before 1.47.0, which broadcasts blocks without checking their signatures, so an invalid block could expose a payload")
	// ErrUnknownClient ends the problem of a node whose client nobody has vouched for.
	ErrUnknownClient = errors.New("is not known to validate a block before it broadcasts it, so an invalid block could expose a payload: if it does, name it in trusted_clients")
	errLosesQueries  = errors.New("it refuses the event stream's topics, so a proxy may also drop the query that has a block validated")
)

// knownClients broadcast no block that fails the validation that a relay asks for. The last is the scripted chain.
var knownClients = []string{"lighthouse", "prysm", "teku", "nimbus", "lodestar", "grandine", "tollgate"}

var lodestarRelease = regexp.MustCompile(`lodestar/v?(\d+)\.(\d+)`)

// whyUnsafe takes a node's version in lower case. A fork or a proxy may put its own name first.
func (n *node) whyUnsafe(client string) error {
	isNamed := func(name string) bool { return strings.Contains(client, strings.ToLower(name)) }
	switch {
	case strings.Contains(client, "caplin"):
		return ErrNoValidation
	case strings.Contains(client, "lodestar") && slices.Compare(releaseOfLodestar(client), []int{1, 47}) < 0:
		return ErrOldLodestar
	case !slices.ContainsFunc(knownClients, isNamed) && !slices.ContainsFunc(n.trusted, isNamed):
		return fmt.Errorf("its client, %.80q, %w", client, ErrUnknownClient)
	}
	return nil
}

// releaseOfLodestar returns the major and minor version, or nothing.
func releaseOfLodestar(client string) (release []int) {
	if match := lodestarRelease.FindStringSubmatch(client); match != nil {
		for _, digits := range match[1:] {
			number, _ := strconv.Atoi(digits)
			release = append(release, number)
		}
	}
	return release
}

// AllowUnsafePublishing lets the client use nodes that may broadcast an invalid block.
// It must come before any call to Follow or Publish. On mainnet it does nothing, since one member's setting would risk every builder's payloads.
func (c *Client) AllowUnsafePublishing() {
	if c.network != nil && c.network.GenesisValidatorsRoot == eth.MainnetValidatorsRoot {
		c.logger.Warn("unsafe_publishing is for test chains, and has no effect on mainnet")
		return
	}
	for _, f := range c.feeds {
		f.node.unsafe = true
	}
}

// TrustClients lets the client use nodes whose versions contain one of some names, unless they are known to be unsafe.
// It must come before any call to Follow or Publish.
func (c *Client) TrustClients(names []string) {
	for _, f := range c.feeds {
		f.node.trusted = names
	}
}

// checkValidates goes by the client's name, since a node that fails a trial has broadcast the trial block.
func (n *node) checkValidates(ctx context.Context) error {
	var reply struct{ Version string }
	err := n.get(ctx, "/eth/v1/node/version", &reply)
	client := strings.ToLower(reply.Version)
	if err == nil && client == "" {
		err = errors.New("it does not say which client it is")
	}
	if err == nil {
		n.client.Store(&client)
		err = n.whyUnsafe(client)
	} else {
		n.client.Store(nil) // another client may have taken its place
	}
	if n.unsafe {
		return nil
	}
	return err
}

func (n *node) isKnownSafe() bool {
	client := n.client.Load()
	return client != nil && n.whyUnsafe(*client) == nil
}

// mayBe is true of a node that has not said which client it is.
func (n *node) mayBe(name string) bool {
	client := n.client.Load()
	return client == nil || strings.Contains(*client, name)
}
