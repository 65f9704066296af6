package kv

import (
	"context"
	"fmt"
	"log/slog"
)

// Logger takes in Pebble's lines. Behind a Fuse, only its broken invariants are fatal.
type Logger struct {
	Log *slog.Logger
	// ErrorsAt is the level for Pebble's errors.
	ErrorsAt slog.Level
}

func (l Logger) Infof(format string, args ...any) { l.Log.Debug(fmt.Sprintf(format, args...)) }

func (l Logger) Errorf(format string, args ...any) {
	l.Log.Log(context.Background(), l.ErrorsAt, fmt.Sprintf(format, args...))
}

func (l Logger) Fatalf(format string, args ...any) { panic(fmt.Sprintf(format, args...)) }
