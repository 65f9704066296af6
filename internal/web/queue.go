package web

import (
	"cmp"
	"container/heap"
	"container/list"
	"context"
	"maps"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/cores"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

const (
	// Patience is as long as most clients wait for an answer.
	Patience = 3 * time.Second
	// burst is how far a Queue may run ahead of its pace.
	burst = 50 * time.Millisecond
	// stride is how much of its pace a Queue hands out before it lets all other goroutines run.
	stride = 2 * time.Millisecond
	// A wait for a thread that is over crowded shows that the cores are full. It adds up to maxRest to a rest.
	crowded, maxRest = time.Millisecond, 20 * time.Millisecond
	// deposit is charged for a job until its real cost is known.
	deposit = 100 * time.Microsecond
	// longestJob is the most that a paced job is charged. One that took longer was probably held up by
	// a pause of the whole relay, for which everyone would otherwise wait all over again.
	longestJob = 100 * time.Millisecond
	// idleAccounts is how many debts are remembered of clients that are not waiting.
	idleAccounts = 1 << 14
	// A network or an address is a newcomer for so many turns after its first, since honest clients try again.
	freeTurns = 3
	// One turn in regularsEvery is kept from newcomers, of whom the supply may be endless.
	regularsEvery = 4
	// One turn in oldestEvery goes to the oldest newcomer, or the newest could keep it waiting for ever.
	// That turn is the regulars' if any wait, so that it adds nothing to a newcomer's wait.
	oldestEvery = 64
	// One turn in fairEvery is kept from overdue jobs, so that a flood of them holds nobody else up for long.
	fairEvery = 4
)

// Queue shares out time. Each client is charged for what its work took, whatever came of it, and the
// one that has used least goes next. That is start-time fair queueing, at each level of the client's path.
// A newcomer waits in a line of its own, so that it never sits out a round of all the others.
// While nobody has to wait it keeps no accounts.
type Queue struct {
	// What names the work in a refusal.
	What string
	// Width is how many jobs may run at once.
	Width int
	// Cores, if set, bounds the time that is charged in each second.
	Cores float64
	// Longest, if set, replaces longestJob.
	Longest time.Duration
	// Patience, if set, bounds a wait. Where each waiter holds memory that can be evicted, that bounds the backlog instead,
	// and a relay that is merely slow refuses nobody.
	Patience time.Duration
	// Overdue, if set, is the wait after which Served clients' jobs go in order of arrival. A crowd of sidecars
	// then waits evenly. By use alone some wait four times as long as most, and must be refused.
	Overdue time.Duration

	refused atomic.Uint64

	mu       sync.Mutex
	running  int
	paidAt   time.Time     // when the pace will have caught up with the charges
	strode   time.Duration // of the pace, since the last rest
	refunded time.Duration // of the pace, and not yet set against a stride
	resting  bool
	root     account
	accounts map[accountKey]*account
	pruneAt  int
	// served has the waiting jobs of Served clients, oldest first, and servedTurns counts that standing's turns.
	served      list.List
	servedTurns int
	// due has the jobs that have yet to join the queue, by their millisecond since epoch.
	due   map[time.Duration][]*job
	epoch time.Time
}

// account is a group of clients, or at the bottom of the tree one job.
type account struct {
	parent *account
	// used and the parent's clock are on one scale. Nobody starts below the clock, so idleness earns nothing.
	used  time.Duration
	order int64 // breaks ties
	index int   // in its line
	since int64 // when it began to wait, as a count of arrivals
	free  int   // turns that it has left before it is charged

	// Newcomers have never been charged. The clock follows the regulars.
	newcomers, regulars accountHeap
	clock               time.Duration
	// passed counts the turns since the regulars last had one, and sinceOldest those since the oldest newcomer had.
	passed, sinceOldest int

	job *job // at the bottom
}

// job is work that waits for a turn. start is called under the Queue's lock.
type job struct {
	place     account
	client    Client
	cost      time.Duration
	width     int
	start     func()
	started   bool
	withdrawn bool
	// These two are set while it is among the served.
	entry *list.Element
	since time.Time
}

type accountKey struct {
	parent *account
	name   uint64
}

// Run does work in the client's turn.
func (q *Queue) Run(ctx context.Context, client Client, work func() error) error {
	if err := q.await(ctx, &job{client: client, cost: deposit, width: 1}, 0); err != nil {
		return err
	}
	start := time.Now()
	defer func() {
		took := time.Since(start)
		if q.Cores > 0 {
			took = min(took, cmp.Or(q.Longest, longestJob))
		}
		q.settle(client, max(took-deposit, 0), 1)
	}()
	return work()
}

// Pay waits for the client's turn to do work whose cost is known.
func (q *Queue) Pay(ctx context.Context, client Client, cost time.Duration) error {
	return q.await(ctx, &job{client: client, cost: cost}, 0)
}

// Charge is for work that has been done out of turn.
func (q *Queue) Charge(client Client, cost time.Duration) { q.settle(client, cost, 0) }

// refund gives time back to the pace. The client's account keeps the charge, so its place among the others stays.
func (q *Queue) refund(cost time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	step := time.Duration(float64(cost) / q.Cores)
	q.paidAt, q.refunded = q.paidAt.Add(-step), min(q.refunded+step, burst)
}

func (q *Queue) settle(client Client, cost time.Duration, width int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.spend(cost, -width)
	if q.root.hasWaiting() {
		q.accountOf(client).charge(cost)
		q.grant()
	}
}

func (q *Queue) await(ctx context.Context, j *job, delay time.Duration) error {
	turn := make(chan struct{})
	if j.start = func() { close(turn) }; delay > 0 {
		q.submitAfter(j, delay)
	} else if q.submit(j) {
		return nil
	}
	var impatient <-chan time.Time
	if q.Patience > 0 {
		impatient = time.After(q.Patience)
	}
	select {
	case <-turn:
		return nil
	case <-ctx.Done():
	case <-impatient:
	}
	if !q.withdraw(j) {
		return nil
	}
	q.refused.Add(1)
	return auction.Refuse(auction.Overloaded, "too many %s are waiting", q.What)
}

// submit has a job started in its client's turn, and reports whether that was at once.
func (q *Queue) submit(j *job) (started bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	switch {
	case j.withdrawn:
	case !q.root.hasWaiting() && q.hasRoom():
		q.begin(j)
	default:
		j.place = account{parent: q.accountOf(j.client), job: j}
		j.client.arrival = cmp.Or(j.client.arrival, arrivals.Add(1))
		j.place.enter(j.client)
		if q.Overdue > 0 && j.client.Standing == Served {
			j.entry, j.since = q.served.PushBack(j), time.Now()
		}
		q.grant()
	}
	return j.started
}

// submitAfter has one timer submit all the jobs of a millisecond. Thousands of goroutines that woke to do it themselves
// would fill Go's queues, and during a collection each would first have to do a share of the marking.
func (q *Queue) submitAfter(j *job, delay time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.due == nil {
		q.due, q.epoch = map[time.Duration][]*job{}, time.Now()
	}
	now := time.Since(q.epoch)
	at := (now + delay + time.Millisecond - 1).Truncate(time.Millisecond)
	if q.due[at] = append(q.due[at], j); len(q.due[at]) > 1 {
		return
	}
	time.AfterFunc(at-now, func() {
		q.mu.Lock()
		jobs := q.due[at]
		delete(q.due, at)
		q.mu.Unlock()
		for _, j := range jobs {
			q.submit(j)
		}
	})
}

// withdraw reports whether the job had yet to start.
func (q *Queue) withdraw(j *job) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if j.withdrawn = true; j.place.parent != nil && j.place.isWaiting() {
		q.remove(j)
	}
	return !j.started
}

func (q *Queue) remove(j *job) {
	if j.place.leave(); j.entry != nil {
		q.served.Remove(j.entry)
	}
}

func (q *Queue) begin(j *job) {
	j.started = true
	q.spend(j.cost, j.width)
	j.start()
}

func (q *Queue) hasRoom() bool { return q.running < max(q.Width, 1) && !q.resting }

func (q *Queue) spend(cost time.Duration, width int) {
	if q.running += width; q.Cores == 0 {
		return
	}
	now, step := time.Now(), time.Duration(float64(cost)/q.Cores)
	ahead := max(q.paidAt.Sub(now), 0) + step
	if q.paidAt, q.strode = now.Add(ahead), q.strode+step; !q.resting && (q.strode >= stride || ahead > burst+stride) {
		q.resting = true
		time.AfterFunc(ahead-burst, q.resume)
	}
}

// grant starts the jobs for which there is room.
func (q *Queue) grant() {
	for q.root.hasWaiting() && q.hasRoom() {
		j := q.next()
		q.remove(j)
		j.place.charge(j.cost)
		q.begin(j)
	}
}

// next returns the job whose turn it is.
func (q *Queue) next() *job {
	a := q.root.next()
	if oldest := q.served.Front(); oldest != nil && a == q.accounts[accountKey{&q.root, uint64(Served)}] {
		j, _ := oldest.Value.(*job)
		if q.servedTurns++; q.servedTurns%fairEvery != 0 && time.Since(j.since) >= q.Overdue {
			for group := j.place.parent; group != a; group = group.parent {
				group.free = 0 // or it would come back as the newest, and bury a true newcomer
			}
			return j
		}
	}
	for a.job == nil {
		a = a.next()
	}
	return a.job
}

// resume goes behind all that is ready to run. So however slow the cores are, and whatever work really costs, a flood waits
// here and not in Go's queues. Those are first come, first served, and hold up the listener and the auction too.
// If that took long it rests as long again, since Go seldom looks at the network until it has nothing else to run.
// Work that earns refunds is wanted, so that waits only for the look.
func (q *Queue) resume() {
	start := time.Now()
	runtime.Gosched()
	if waited := time.Since(start); q.hasEarnedStride() {
		cores.AwaitNetwork()
	} else if waited > crowded {
		time.Sleep(min(waited, maxRest))
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.strode, q.resting = 0, false
	q.spend(0, 0) // it may have been charged meanwhile
	q.grant()
}

// hasEarnedStride reports whether refunds cover half of the last stride, and if so uses them up.
func (q *Queue) hasEarnedStride() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	earned := q.refunded > q.strode/2
	if earned {
		q.refunded -= q.strode / 2
	}
	return earned
}

func (q *Queue) accountOf(client Client) *account {
	if q.accounts == nil {
		q.accounts = map[accountKey]*account{}
	}
	if len(q.accounts) >= q.pruneAt {
		maps.DeleteFunc(q.accounts, func(_ accountKey, a *account) bool { return !a.isWaiting() })
		q.pruneAt = 2*len(q.accounts) + idleAccounts
	}
	a := &q.root
	for depth, name := range client.path() {
		key := accountKey{a, name}
		if a = q.accounts[key]; a == nil {
			if a = (&account{parent: key.parent}); depth > 0 && depth <= addressDepth {
				a.free = 1 + freeTurns
			}
			q.accounts[key] = a
		}
	}
	return a
}

// enter puts a job and its groups among those that wait. A regular with no debt goes just ahead of all that have had their turn.
func (a *account) enter(client Client) {
	for depth := len(client.path()); a.parent != nil && !a.isWaiting(); a, depth = a.parent, depth-1 {
		if a.order == 0 { // giving up and coming back makes nobody new
			a.order = client.order(depth)
		}
		if a.used > 0 {
			a.used = max(a.used, a.parent.clock-1)
		}
		a.since = arrivals.Add(1)
		heap.Push(a.line(), a)
	}
}

// next returns the member of a group whose turn it is, and moves the group's clock on.
func (a *account) next() *account {
	a.free = max(a.free-1, 0)
	a.sinceOldest++
	if len(a.regulars) > 0 {
		if a.passed++; len(a.newcomers) > 0 && a.passed < regularsEvery {
			return a.newcomers[0]
		}
		a.passed = 0
	}
	switch {
	case len(a.newcomers) > 0 && a.newcomers[0].job == nil && a.sinceOldest >= oldestEvery: // one connection's jobs keep their order
		a.sinceOldest = 0
		return slices.MinFunc(a.newcomers, func(x, y *account) int { return cmp.Compare(x.since, y.since) })
	case len(a.regulars) == 0:
		return a.newcomers[0]
	}
	a.clock = max(a.clock, a.regulars[0].used)
	return a.regulars[0]
}

func (a *account) leave() {
	for ; a.parent != nil && !a.hasWaiting(); a = a.parent {
		heap.Remove(a.line(), a.index)
	}
}

func (a *account) charge(cost time.Duration) {
	for ; a.parent != nil; a = a.parent {
		waits := a.isWaiting()
		if waits {
			heap.Remove(a.line(), a.index)
		}
		if a.free == 0 {
			a.used = max(a.used, a.parent.clock-1) + cost
		}
		if waits {
			heap.Push(a.line(), a)
		} else {
			a.order = 0
		}
	}
}

func (a *account) line() *accountHeap {
	if a.used > 0 {
		return &a.parent.regulars
	}
	return &a.parent.newcomers
}

func (a *account) isWaiting() bool {
	line := *a.line()
	return a.index < len(line) && line[a.index] == a
}

func (a *account) hasWaiting() bool { return len(a.newcomers)+len(a.regulars) > 0 }

type accountHeap []*account

func (h accountHeap) Len() int { return len(h) }

func (h accountHeap) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(h[i].used, h[j].used), cmp.Compare(h[i].order, h[j].order)) < 0
}

func (h accountHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *accountHeap) Push(x any) {
	a, _ := x.(*account)
	a.index, *h = len(*h), append(*h, a)
}

func (h *accountHeap) Pop() any {
	last := len(*h) - 1
	(*h)[last], *h = nil, (*h)[:last]
	return nil
}
