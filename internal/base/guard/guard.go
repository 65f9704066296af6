// Package guard keeps a panic to the one request whose bytes caused it. Builders and gateways send a bid
// to one relay after another, so a bid that killed one would kill them all.
package guard

import (
	"errors"
	"fmt"
	"log/slog"
	"runtime/debug"
)

// ErrPanicked says nothing of the input, which may be valid.
var ErrPanicked = errors.New("a fault in Tollgate stopped this request: the log has the details")

// Run returns work's error, or ErrPanicked.
func Run(work func() error) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			slog.Error("a request met a bug: please report it", "panic", cause, "stack", string(debug.Stack()))
			err = ErrPanicked
		}
	}()
	return work()
}

// Func is Run for an errgroup.
func Func(work func() error) func() error { return func() error { return Run(work) } }

// Do is Run for work whose outcome nobody waits for.
func Do(work func()) { _ = Run(func() error { work(); return nil }) }

// Fatal is deferred. It makes a panic end the process even if a caller would recover it, as Run and net/http do.
// It is for state that must not be used once a change to it has been cut short, so it keeps its caller's locks.
func Fatal() {
	if cause := recover(); cause != nil {
		go panic(fmt.Sprintf("%v\n\n%s", cause, debug.Stack()))
		select {}
	}
}
