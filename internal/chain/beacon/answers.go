package beacon

import (
	"slices"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// keptAnswers is more payloads than can be on trial at once.
const keptAnswers = 8

// answers remembers what a node has said to the latest payloads that this relay gave it.
type answers struct {
	mu     sync.Mutex
	latest []*answer
}

type answer struct {
	root    auction.Hash
	verdict auction.Verdict
	at      time.Time
	// awaited counts the requests that the node has yet to answer.
	awaited int
}

// weight orders answers, so that the first of the weightiest stands. A node that has refused a payload
// may call the next copy a duplicate, and one that has taken it may refuse the next.
var weight = map[auction.Verdict]int{auction.Rejected: 1, auction.Dropped: 1, auction.Relayed: 2, auction.InvalidPayload: 3, auction.Broadcast: 4}

func (a *answers) find(root auction.Hash) *answer {
	if i := slices.IndexFunc(a.latest, func(known *answer) bool { return known.root == root }); i >= 0 {
		return a.latest[i]
	}
	return nil
}

func (a *answers) to(root auction.Hash) answer {
	a.mu.Lock()
	defer a.mu.Unlock()
	if known := a.find(root); known != nil {
		return *known
	}
	return answer{}
}

// await notes that the node is being given a payload, until answered is called.
func (a *answers) await(root auction.Hash) (answered func(auction.Verdict)) {
	a.mu.Lock()
	defer a.mu.Unlock()
	known := a.find(root)
	if known == nil {
		known = &answer{root: root}
		a.latest = append(a.latest[max(len(a.latest)-keptAnswers+1, 0):], known)
	}
	known.awaited++
	return func(verdict auction.Verdict) {
		a.mu.Lock()
		defer a.mu.Unlock()
		if known.awaited--; weight[verdict] > weight[known.verdict] {
			known.verdict, known.at = verdict, time.Now()
		}
	}
}

// isWorkingOn reports whether a node that still answers other requests has yet to answer for a payload.
func (n *node) isWorkingOn(root auction.Hash) bool {
	said := n.answers.to(root)
	return said.awaited > 0 && said.verdict != auction.InvalidPayload && !n.frozen.Load()
}
