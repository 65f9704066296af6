package beacon

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Watch has Follow report whether an auction's parent is on the chain, even if no node announced
// that auction. Streams do not replay, so a relay that starts late hears of it only from peers.
func (c *Client) Watch(key auction.Key, parentRoot auction.Hash) {
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.hearsay, func(old auction.Key, _ auction.Hash) bool { return old.Slot+openSlots <= key.Slot })
	c.hearsay[key] = parentRoot
	c.changed.Raise()
	for _, f := range c.feeds {
		f.curious.Raise()
	}
}

// fillInMissed asks the node about one parent that it may have taken up and dropped before the stream opened.
func (f *follower) fillInMissed(ctx context.Context) error {
	f.mu.Lock()
	root, missing := f.feed.missedParent(f.hearsay)
	f.mu.Unlock()
	if !missing {
		return nil
	}
	h, err := f.feed.node.header(ctx, root.String())
	if refused, ok := errors.AsType[*statusError](err); err != nil && (!ok || refused.status != http.StatusNotFound) {
		return err
	}
	f.update(func() {
		f.feed.asked = appendBounded(f.feed.asked, root, maxBlocks)
		if err == nil { // otherwise the block has yet to arrive, and the stream will tell of it
			f.feed.forks.onMissed(root, h.slot, h.parent)
		}
	})
	return nil
}

// missedParent prefers the latest slot's, which is the one being served.
func (f *feed) missedParent(hearsay map[auction.Key]auction.Hash) (root auction.Hash, missing bool) {
	var latest auction.Slot
	for key, parent := range hearsay {
		if latest <= key.Slot && key.Slot <= f.joined && !f.forks.isJudged(parent) && !slices.Contains(f.asked, parent) {
			root, latest, missing = parent, key.Slot, true
		}
	}
	return root, missing
}

// judgeHearsay adds to a view what the node's chain shows of the auctions that no feed has announced.
func (f *feed) judgeHearsay(view *auction.FeedView, hearsay map[auction.Key]auction.Hash, announced map[auction.Key]bool) {
	chain := f.forks.chain()
	for key, root := range hearsay {
		switch {
		case announced[key] || f.stuckBefore(key.Slot):
		case f.forks.isOrphaned(root):
			view.Abandoned = append(view.Abandoned, key)
		case f.connected && key.Slot <= f.joined && slices.Contains(chain, root) && !sharesRoot(hearsay, key):
			view.OnChain = append(view.OnChain, key)
		}
	}
}

// sharesRoot reports whether a slot has an auction on the same beacon block but another execution
// block, as it may from Gloas on. The beacon block being on the chain then speaks for neither.
func sharesRoot(hearsay map[auction.Key]auction.Hash, key auction.Key) bool {
	for other, root := range hearsay {
		if other.Slot == key.Slot && other.Parent != key.Parent && root == hearsay[key] {
			return true
		}
	}
	return false
}
