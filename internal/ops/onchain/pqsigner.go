package onchain

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/xmss"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/leases"
)

// A bid that waited for a lease would be stale. An envelope is worth signing late.
const bidPatience, envelopePatience = 0, time.Second

// PQSigner signs with leaves that its process has leased. It implements eth.PQSigner.
type PQSigner struct {
	tree *xmss.Tree
	// key is opened in the background, so that a relay starts no later for it.
	key     func() (*xmss.Key, error)
	leases  *Leases
	reserve leases.Reserve
	// reserved is the last slot for which that has a leaf, and tried the last for which Prepare has given it one.
	reserved, spent atomic.Uint64
	tried           auction.Slot
	// listed is set once a state of Izar has had a builder with this key.
	listed atomic.Bool

	mu     sync.Mutex
	signed map[eth.Signing]func() (xmss.Signature, error)
}

// NewPQSigner takes a finished tree, and has the leases keep leaves in hand for it.
func NewPQSigner(tree *xmss.Tree, l *Leases, memory leases.Memory) *PQSigner {
	l.signs.Store(true)
	return &PQSigner{tree: tree, key: sync.OnceValues(tree.Open), leases: l, reserve: leases.Reserve{Memory: memory}, signed: map[eth.Signing]func() (xmss.Signature, error){}}
}

// PublicKey implements eth.PQSigner.
func (s *PQSigner) PublicKey() xmss.PublicKey {
	key, _ := s.tree.PublicKey()
	return key
}

// Life returns the slots for which the key has leaves. It has none until Izar is scheduled.
func (s *PQSigner) Life() leases.Life {
	first, scheduled := s.leases.firstSlot()
	if !scheduled {
		return leases.Life{}
	}
	return leases.Life{First: first, Leaves: s.tree.Leaves()}
}

// Sign implements eth.PQSigner. A message that is asked for again gets the same signature, and costs no leaf.
func (s *PQSigner) Sign(m eth.Signing) (xmss.Signature, error) {
	s.mu.Lock()
	maps.DeleteFunc(s.signed, func(old eth.Signing, _ func() (xmss.Signature, error)) bool { return old.Slot+keptSlots < m.Slot })
	once := s.signed[m]
	if once == nil {
		once = sync.OnceValues(func() (xmss.Signature, error) {
			signature, err := s.spend(m)
			if err != nil {
				s.mu.Lock()
				defer s.mu.Unlock()
				delete(s.signed, m)
			}
			return signature, err
		})
		s.signed[m] = once
	}
	s.mu.Unlock()
	return once()
}

func (s *PQSigner) spend(m eth.Signing) (xmss.Signature, error) {
	life := s.Life()
	if !life.Has(m.Slot) {
		return xmss.Signature{}, auction.Refuse(auction.Unavailable, "the builder's post-quantum key has no leaves for slot %d", m.Slot)
	}
	key, err := s.key()
	if err != nil {
		return xmss.Signature{}, err
	}
	leaf, err := s.leafFor(m)
	if err != nil {
		return xmss.Signature{}, err
	}
	s.spent.Add(1)
	return key.Sign(m.Root, life.Index(m.Slot, leaf))
}

func (s *PQSigner) leafFor(m eth.Signing) (leases.Leaf, error) {
	if !m.Envelope {
		return s.leases.take(m.Slot, false, bidPatience)
	} else if leaf, ok := s.reserve.Spend(m.Slot, m.Root); ok {
		return leaf, nil
	}
	return s.leases.take(m.Slot, true, envelopePatience)
}

// fillReserve tries once it has a leaf, and not again if the machine cannot keep that.
func (s *PQSigner) fillReserve(slot auction.Slot) {
	take := func() (_ leases.Leaf, ok bool) {
		if s.tried == slot || !s.leases.ready.Load() {
			return 0, false
		}
		leaf, err := s.leases.take(slot, false, 0)
		if err == nil {
			s.tried = slot
		}
		return leaf, err == nil
	}
	if s.reserved.Load() != uint64(slot) && s.reserve.Fill(slot, take) {
		s.reserved.Store(uint64(slot))
	}
}

// Prepare reserves a slot's leaf and builds its part of the tree. It is called for the nearest slot, so that the last one's envelope has had its time.
func (s *PQSigner) Prepare(slot auction.Slot) {
	if life := s.Life(); life.Has(slot) {
		s.fillReserve(slot)
		if key, err := s.key(); err == nil {
			_ = key.Prepare(life.Index(slot, 0)) // Sign would report the same
		}
	}
}

// PQLeaves is what is left of the key.
type PQLeaves struct {
	Size uint64 `json:"size"`
	// Left counts the leaves of the slots to come, which end at EndSlot or Ends.
	Left    uint64       `json:"left"`
	EndSlot auction.Slot `json:"end_slot"`
	Ends    time.Time    `json:"ends"`
	// Spent counts those that this process has used.
	Spent uint64 `json:"spent"`
	// Unleased is set if it is a voter, and has had none for the envelopes of over two slots in a row.
	Unleased bool `json:"unleased,omitempty"`
}

// Leaves returns nil if there is no signer, or Izar is not scheduled.
func (s *PQSigner) Leaves() *PQLeaves {
	if s == nil || s.Life().Leaves == 0 {
		return nil
	}
	l, life := s.leases, s.Life()
	slot := l.NearestSlot()
	term, lacking := l.TermOf(slot), auction.Slot(l.lacking.Load())
	return &PQLeaves{
		Size: life.Leaves, Left: life.Left(slot), EndSlot: life.End(), Ends: l.Network.SlotStart(life.End()), Spent: s.spent.Load(),
		Unleased: life.Has(slot) && term.Members != nil && term.Members.Votes(l.Self) && lacking != 0 && lacking+2 < slot,
	}
}

// HasLeaf reports whether the relay could sign the nearest slot's envelope with no help. It takes no lock.
func (s *PQSigner) HasLeaf() bool {
	if s == nil {
		return false
	}
	slot := s.leases.NearestSlot()
	return s.Life().Has(slot) && (s.leases.ready.Load() || s.reserved.Load() == uint64(slot))
}
