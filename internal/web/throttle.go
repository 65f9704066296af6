package web

import (
	"context"

	"golang.org/x/sync/semaphore"

	"github.com/tollgate-relay/tollgate/internal/base/cores"
)

// Throttle runs a signature check for a client that is not yet known, once that
// client's turn has come. It returns the check's error, or a refusal.
type Throttle func(ctx context.Context, check func() error) error

// Verifiers keeps one kind of signature from taking more than half of the
// cores, and one sender's from taking more than one.
type Verifiers struct {
	senders *Share
	cores   *semaphore.Weighted
}

func NewVerifiers(what string) *Verifiers {
	return &Verifiers{senders: NewShare(what, 1), cores: semaphore.NewWeighted(int64(max(cores.Count()/2, 1)))}
}

func (v *Verifiers) Throttle(sender string) Throttle {
	return func(ctx context.Context, check func() error) error {
		return v.senders.Run(ctx, sender, 1, func() error { return holding(ctx, v.cores, 1, v.senders.what, check) })
	}
}
