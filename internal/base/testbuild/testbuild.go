// Package testbuild tells a test how it was built.
package testbuild

import (
	"runtime/debug"
	"slices"
)

// Race reports whether the race detector is on.
func Race() bool {
	info, ok := debug.ReadBuildInfo()
	return ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}
