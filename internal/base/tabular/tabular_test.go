package tabular

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestACellStaysText(t *testing.T) {
	for format, want := range map[string]string{
		Text: "name     n\n=a \"b\"   1\n\nDone.\n",
		CSV:  "name,n\n\"'=a\t\"\"b\"\"\n\",1\n",
		JSON: "{\"rows\":[\n{\"name\":\"=a\\t\\\"b\\\"\\n\",\"n\":\"1\"}],\n\"summary\":7}\n",
	} {
		var out, aside strings.Builder
		table := New(&out, format, "name", "n")
		table.Add("=a\t\"b\"\n", "1")
		require.NoError(t, table.Finish(7, "Done.\n", &aside))
		require.Equal(t, want, out.String())
		require.Equal(t, format == CSV, aside.Len() > 0)
	}
}
