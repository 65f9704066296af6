package registry

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

// verifiers shares out the cores that check signatures.
type verifiers struct {
	cores      int64
	free       *semaphore.Weighted
	yieldUntil atomic.Pointer[time.Time]
}

func newVerifiers(cores int) *verifiers {
	return &verifiers{cores: int64(cores), free: semaphore.NewWeighted(int64(cores))}
}

func (v *verifiers) yield(pause time.Duration) { v.yieldUntil.Store(new(time.Now().Add(pause))) }

// acquire waits for a core. While yielding it takes them all, so that one check runs at a time.
func (v *verifiers) acquire(ctx context.Context) (release func(), err error) {
	weight := int64(1)
	if until := v.yieldUntil.Load(); until != nil && time.Now().Before(*until) {
		weight = v.cores
	}
	return func() { v.free.Release(weight) }, v.free.Acquire(ctx, weight)
}
