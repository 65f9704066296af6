package chain

import "github.com/tollgate-relay/tollgate/internal/core/auction"

// AnnounceTwin has the node announce its current auction again, under another beacon root for the same
// execution block. With reorg, it also says that its head has moved there. Undo takes it all back.
func (s *Server) AnnounceTwin(root auction.Hash, reorg bool) (undo func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	original := s.current
	attributes := *original.opens.Attributes
	attributes.ParentRoot = root
	twin := step{head: original.head, opens: &Parent{Attributes: &attributes}}
	if reorg {
		twin.head = new(*original.head)
		twin.head.root = root
	}
	s.broadcast(s.eventsBetween(original, twin))
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.broadcast(s.eventsBetween(twin, original))
	}
}
