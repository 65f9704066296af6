package transfer

import "sync"

// queue runs jobs in order, on a goroutine that exists only while there are some.
type queue struct {
	limit int // on the weight of the jobs that wait

	mu      sync.Mutex
	jobs    []job
	weight  int
	running bool
	closed  bool
	worker  sync.WaitGroup
}

type job struct {
	weight int
	run    func()
}

// push never blocks. It reports whether there was room for the job.
func (q *queue) push(weight int, run func()) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.closed || q.weight+weight > q.limit {
		return false
	}
	q.jobs = append(q.jobs, job{weight, run})
	q.weight += weight
	if !q.running {
		q.running = true
		q.worker.Go(func() {
			for run := q.next(); run != nil; run = q.next() {
				run()
			}
		})
	}
	return true
}

func (q *queue) next() func() {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.closed || len(q.jobs) == 0 {
		q.jobs, q.running = nil, false
		return nil
	}
	first := q.jobs[0]
	q.jobs[0], q.jobs = job{}, q.jobs[1:]
	q.weight -= first.weight
	return first.run
}

func (q *queue) close() {
	q.mu.Lock()
	q.closed = true
	q.mu.Unlock()
	q.worker.Wait()
}
