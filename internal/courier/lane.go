package courier

import "sync"

// lane runs jobs in order, on a goroutine that exists only while there are some.
type lane struct {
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
func (l *lane) push(weight int, run func()) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed || l.weight+weight > l.limit {
		return false
	}
	l.jobs = append(l.jobs, job{weight, run})
	l.weight += weight
	if !l.running {
		l.running = true
		l.worker.Go(func() {
			for run := l.next(); run != nil; run = l.next() {
				run()
			}
		})
	}
	return true
}

func (l *lane) next() func() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed || len(l.jobs) == 0 {
		l.jobs, l.running = nil, false
		return nil
	}
	first := l.jobs[0]
	l.jobs[0], l.jobs = job{}, l.jobs[1:]
	l.weight -= first.weight
	return first.run
}

func (l *lane) close() {
	l.mu.Lock()
	l.closed = true
	l.mu.Unlock()
	l.worker.Wait()
}
