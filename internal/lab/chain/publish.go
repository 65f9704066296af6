package chain

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"io"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

var (
	errDuplicate    = errors.New("duplicate block")
	errImporting    = errors.New("the block could not be processed")
	errEquivocation = errors.New("equivocation: the proposer has published another block for this slot")
)

// proposal is a validator's one chance to publish in a slot.
type proposal struct {
	slot     auction.Slot
	proposer uint64
}

func (s *Server) publish(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxRequestSize))
	arrived, habits := history.Now(), s.habits()
	if habits.gossipOnly && cmp.Or(r.URL.Query().Get("broadcast_validation"), "gossip") != "gossip" {
		writeError(w, http.StatusInternalServerError, "Only `gossip` broadcast_validation option supported")
		return
	}
	if fork, _ := eth.ParseFork(r.Header.Get("Eth-Consensus-Version")); err == nil && fork >= eth.Gloas {
		s.publishBeaconBlock(w, fork, body)
		return
	}
	var contents *blockContents
	if err == nil {
		contents, err = readContents(r.Header, body)
	}
	if err != nil {
		writeError(w, http.StatusBadRequest, "cannot decode the block: "+err.Error())
		return
	}
	if err = s.plan.checkTiming(contents.Slot, contents.fork); err == nil {
		err = s.plan.checked.once(sha256.Sum256(body), func() error { return s.plan.checkBlock(contents) })
	}
	if err == nil {
		err = s.accept(contents, r.URL.Query().Get("broadcast_validation") == "consensus_and_equivocation")
	}
	name := history.Block{Slot: uint64(contents.Slot), BlockHash: history.Hash(contents.BlockHash), Root: history.Hash(contents.Root)}
	s.recordPublication(history.Publication{At: arrived, Block: name, Content: history.ContentOf(contents.Contents.Blobs, contents.Contents.KZGProofs)}, err)
	if errors.Is(err, errInvalidPayload) && habits.importsFirst {
		s.keepOffChain(contents)
	}
	s.answerPublisher(w, err, habits.knownBlock, habits.badPayload)
}

func (s *Server) keepOffChain(c *blockContents) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.store(c)
}

// store is called with s.mu held.
func (s *Server) store(c *blockContents) {
	parent, _ := s.plan.Slot(c.Slot).Parent(c.ParentHash)
	s.blocks[c.Root] = &block{root: c.Root, hash: c.BlockHash, slot: c.Slot, number: parent.block.number + 1, parent: parent.block}
}

// accept imports a valid block. It counts as canonical, but never becomes the head, which the script alone sets.
func (s *Server) accept(c *blockContents, checkEquivocation bool) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	chance := proposal{c.Slot, c.ProposerIndex}
	if s.blocks[c.Root] != nil {
		return errDuplicate
	}
	_, taken := s.proposed[chance]
	if taken && checkEquivocation && !s.habits().importsFirst {
		return errEquivocation
	}
	var verdict error
	if taken && checkEquivocation {
		verdict = errEquivocation
	} else if importTime := s.plan.script.ImportTime.Duration; importTime > 0 {
		switch age, known := s.plan.gossiped.age(c.Root); {
		case known && age < importTime:
			return errImporting
		case known:
			verdict = errDuplicate
		}
	}
	s.proposed[chance] = c.Root
	s.store(c)
	return verdict
}

// extendsChain reports whether a block is the latest that the node has imported for its slot.
func (s *Server) extendsChain(b *block) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Contains(slices.Collect(maps.Values(s.proposed)), b.root)
}

// gossipedBlocks has the time at which each recent block was first broadcast.
type gossipedBlocks struct {
	mu sync.Mutex
	at map[auction.Hash]time.Time
}

// age returns how long ago a block was broadcast. If it has not been, it is now.
func (g *gossipedBlocks) age(root auction.Hash) (age time.Duration, known bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if at, known := g.at[root]; known {
		return time.Since(at), true
	}
	if g.at == nil || len(g.at) >= keptSlots {
		g.at = map[auction.Hash]time.Time{}
	}
	g.at[root] = time.Now()
	return 0, false
}

func (s *Server) recordPublication(publication history.Publication, verdict error) {
	publication.Region = s.options.Region
	if errors.Is(verdict, errInvalidPayload) || verdict != nil && !errors.Is(verdict, errDuplicate) && !errors.Is(verdict, errImporting) {
		publication.Rejected = verdict.Error()
	}
	s.options.Recorder.Record(publication)
	if s.options.OnPublish != nil {
		s.options.OnPublish(publication)
	}
}

// checkedBlocks has each recent body checked once, however many relays publish it.
type checkedBlocks struct {
	mu       sync.Mutex
	verdicts map[auction.Hash]func() error
}

func (c *checkedBlocks) once(body auction.Hash, check func() error) error {
	c.mu.Lock()
	verdict := c.verdicts[body]
	if verdict == nil {
		if c.verdicts == nil || len(c.verdicts) >= keptSlots {
			c.verdicts = map[auction.Hash]func() error{}
		}
		verdict = sync.OnceValue(check)
		c.verdicts[body] = verdict
	}
	c.mu.Unlock()
	return verdict()
}
