package main

import (
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/tollgate-relay/tollgate/internal/core/level"
)

// upcoming is the release that this source becomes.
const upcoming = "v0.7.1"

// release is set by release builds, with -ldflags "-X main.release=v1.2.3".
var release string

type versionCmd struct{}

func (versionCmd) Run() error {
	fmt.Printf("tollgate %s (level %v, %s, %s/%s)\n", version(), level.Supported(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
	return nil
}

// version names the release, or else the upcoming one and the commit that the binary was built from.
func version() string {
	if release != "" {
		return release
	}
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				return fmt.Sprintf("%s-dev+%.8s", upcoming, setting.Value)
			}
		}
	}
	return upcoming + "-dev"
}
