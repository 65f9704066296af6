package beacon

import (
	"encoding/json"
	"regexp"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
)

// A key of the spec that ends in _EPOCH starts a rule, unless it is a fork's, a count for each epoch or a constant.
var (
	namesEpoch = regexp.MustCompile(`^[A-Z0-9_]{1,80}_EPOCH$`)
	startsNone = regexp.MustCompile(`_FORK_EPOCH$|(^|_)PER_|^(MIN|MAX|GENESIS|FAR_FUTURE)_`)
)

const maxRules = 32

func (c *chainConfig) rules() eth.Rules {
	rules := eth.Rules{}
	for key, value := range c.values {
		var epoch number
		isRule := key == eth.NoAttesterSlashings || len(rules) < maxRules && namesEpoch.MatchString(key) && !startsNone.MatchString(key)
		if isRule && json.Unmarshal(value, &epoch) == nil && uint64(epoch) != eth.Never {
			rules[key] = uint64(epoch)
		}
	}
	return rules
}

// Rules returns every rule that this version knows of, or that any of the nodes last gave.
func (c *Client) Rules() eth.Rules {
	rules := c.network.Rules()
	for _, f := range c.feeds {
		rules = rules.With(f.node.lastRules())
	}
	return rules
}

// Require keeps blocks from each node whose spec lacks one of some rules in an epoch. It may take a block that the chain rejects.
func (c *Client) Require(rules eth.Rules, epoch uint64) {
	for _, f := range c.feeds {
		own, lacks := f.node.lastRules(), false
		for name, from := range rules {
			lacks = lacks || own != nil && from <= epoch && own.From(name) > epoch
		}
		f.node.outdated.Store(lacks)
	}
}

// lastRules is nil until the node's spec has been read.
func (n *node) lastRules() eth.Rules {
	if rules := n.rules.Load(); rules != nil {
		return *rules
	}
	return nil
}
