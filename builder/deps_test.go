package builder_test

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// A builder has its own fork of go-ethereum, and must not be made to link ours.
func TestTheClientNeedsOnlyTwoOtherModules(t *testing.T) {
	listing, err := exec.CommandContext(t.Context(), "go", "list", "-deps", "-f", "{{with .Module}}{{if not .Main}}{{.Path}}{{end}}{{end}}", ".").Output()
	require.NoError(t, err)
	modules := slices.Compact(slices.Sorted(strings.FieldsSeq(string(listing))))
	require.Equal(t, []string{"github.com/coder/websocket", "github.com/supranational/blst"}, modules)
}
