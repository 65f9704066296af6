package transfer

import (
	"sync"
	"sync/atomic"

	"github.com/tollgate-relay/tollgate/internal/base/heap"
)

// queue runs jobs in order, on a goroutine that exists only while there are some.
type queue struct {
	refused atomic.Uint64

	mu      sync.Mutex
	jobs    []func()
	running bool
	closed  bool
	worker  sync.WaitGroup
}

// push never blocks. It drops the job if there is no room.
func (q *queue) push(job func()) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.closed || len(q.jobs) == maxQueued {
		q.refused.Add(1)
		return
	}
	q.jobs = append(q.jobs, job)
	if !q.running {
		q.running = true
		q.worker.Go(func() {
			heap.GrowStack()
			for job := q.next(); job != nil; job = q.next() {
				job()
			}
		})
	}
}

func (q *queue) next() (job func()) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.closed || len(q.jobs) == 0 {
		q.jobs, q.running = nil, false
		return nil
	}
	job, q.jobs[0], q.jobs = q.jobs[0], nil, q.jobs[1:]
	return job
}

func (q *queue) close() {
	q.mu.Lock()
	q.closed = true
	q.mu.Unlock()
	q.worker.Wait()
}
