package main

import (
	"context"
	"time"
)

// windDown is how long a run's load has to record what it was doing.
const windDown = 5 * time.Second

// interruptibly leaves work behind once it has outlasted ctx by a grace. A starved load's backlog, or the judging of its history, can take minutes.
func interruptibly(ctx context.Context, grace time.Duration, work func() error) error {
	done := make(chan error, 1)
	go func() { done <- work() }()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
	}
	select {
	case err := <-done:
		return err
	case <-time.After(grace):
		return errInterrupted
	}
}
