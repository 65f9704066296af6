package devnet

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// stopGrace is how long a relay has to exit before it is killed.
const stopGrace = 10 * time.Second

// process runs one relay, through any number of stops and starts.
type process struct {
	binary string
	dir    string
	// env is added to the devnet's own environment, and so is what faults returns at each start.
	env    []string
	faults func() []string
	// crowded is set if the relays could take the cores from the devnet, which carries every link and times every answer.
	crowded bool
	// cores, if set, confines it to so many of the devnet's own, which are the same for every relay.
	cores int
	// crashed is told of an exit that nobody asked for.
	crashed func(error)

	mu      sync.Mutex
	current *child
	// holds counts the reasons to stay down, as faults may overlap.
	holds int
}

// child is one life of a process.
type child struct {
	*os.Process
	doomed atomic.Bool
	exited chan struct{}
	// freezes counts the reasons to stay suspended.
	freezes int
}

func (p *process) logPath() string  { return filepath.Join(p.dir, "relay.log") }
func (p *process) dataPath() string { return filepath.Join(p.dir, "data") }

// start lifts one stop, and runs the relay if no other remains.
func (p *process) start() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.holds = max(p.holds-1, 0); p.holds > 0 {
		return nil
	}
	log, err := os.OpenFile(p.logPath(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()

	cmd := exec.Command(p.binary, "relay", "--config", filepath.Join(p.dir, configFile))
	cmd.Env = slices.Concat(os.Environ(), p.env, p.faults())
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = log, log, childAttributes()
	c, started := &child{exited: make(chan struct{})}, make(chan error)
	go p.supervise(cmd, c, started)
	if err := <-started; err != nil {
		return err
	}
	p.current = c
	return nil
}

func (p *process) supervise(cmd *exec.Cmd, c *child, started chan<- error) {
	// The kernel ties a child's life to the thread that started it. That ends with this goroutine, and so do its settings.
	runtime.LockOSThread()
	defer close(c.exited)
	if slackenTimers(p.crowded); p.crowded {
		giveWay()
	}

	err := confine(p.cores)
	if err == nil {
		err = cmd.Start()
	}
	c.Process = cmd.Process
	started <- err
	if err != nil {
		return
	}
	_ = cmd.Wait() // ProcessState says how it ended
	if !c.doomed.Load() {
		p.crashed(fmt.Errorf("relay %s ended by itself (%v). Its log ends:\n%s", filepath.Base(p.dir), cmd.ProcessState, p.logTail()))
	}
}

// stop ends the relay with a signal, and keeps it down until a matching start.
func (p *process) stop(signal syscall.Signal) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.holds++
	c := p.current
	if c == nil {
		return
	}
	p.current = nil
	c.doomed.Store(true)
	c.signal(signal)
	c.signal(syscall.SIGCONT)
	defer time.AfterFunc(stopGrace, func() { c.signal(syscall.SIGKILL) }).Stop()
	<-c.exited
}

// freeze suspends the relay, if it is running, until thaw is called.
func (p *process) freeze() (thaw func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	c := p.current
	if c == nil {
		return func() {}
	}
	c.freezes++
	c.signal(syscall.SIGSTOP)
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		if c.freezes--; c.freezes == 0 {
			c.signal(syscall.SIGCONT)
		}
	}
}

// starve stops the relay for a share of the time, as busy loops on its cores
// would, until feed is called. Signals do that without taking CPU from the other relays.
func (p *process) starve(share float64, longestStop time.Duration) (feed func()) {
	longestTurn := time.Duration(float64(longestStop)*(1-share)/share) + 1
	var fed atomic.Bool
	var turns sync.WaitGroup
	turns.Go(func() {
		for !fed.Load() {
			time.Sleep(rand.N(longestTurn))
			thaw := p.freeze()
			time.Sleep(rand.N(longestStop))
			thaw()
		}
	})
	return func() {
		fed.Store(true)
		turns.Wait()
	}
}

// copyDisk saves the data folder as a crash would leave it.
func (p *process) copyDisk(to string) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.current.signal(syscall.SIGSTOP)
	defer p.current.signal(syscall.SIGCONT)
	time.Sleep(20 * time.Millisecond) // for system calls under way to finish
	if err := os.MkdirAll(p.dataPath(), 0o700); err != nil {
		return err
	}
	return os.CopyFS(to, os.DirFS(p.dataPath()))
}

// signal does nothing to a child that has gone.
func (c *child) signal(signal syscall.Signal) {
	if c != nil {
		_ = c.Signal(signal)
	}
}

func (p *process) logTail() string {
	const lines = 20
	log, err := os.ReadFile(p.logPath())
	if err != nil {
		return err.Error()
	}
	all := strings.Split(strings.TrimSpace(string(log)), "\n")
	return strings.Join(all[max(0, len(all)-lines):], "\n")
}
