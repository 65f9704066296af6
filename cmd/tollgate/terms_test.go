package main

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/ops/config"
)

func TestAListIsReadHoweverItWasSaved(t *testing.T) {
	want := []config.Address{{1}, {0xab}}
	for _, form := range []string{"%s\n%s\n", "\ufeff%s\r\n%s\r\n", `["%s", "%s"]`, "%s;\n%s;\n", "['%s', '%s']", "# ours\r%s # one\r\r%s,"} {
		list, err := parseList[config.Address]("list", fmt.Sprintf(form, want[0], want[1]))
		require.NoError(t, err, form)
		require.Equal(t, want, list)
	}
	_, err := parseList[config.Address]("list", want[0].String()+"\n0x12\n")
	require.ErrorContains(t, err, `list, line 2: "0x12": not an address`)
	for form, want := range map[string]string{
		"[\n// ours\n%q]":    `line 2: "//": begin a comment with #`,
		"address\n%s":        `line 1: "address": a list has only hex values`,
		"%s,12":              `line 1: "12": a list has only hex values`,
		"[%q /*ours*/]":      `line 1: "/*ours*/": begin a comment with #`,
		"```json\n[%q]\n```": "line 1: \"```json\": delete this code fence",
	} {
		_, err = parseList[config.Address]("list", fmt.Sprintf(form, config.Address{1}))
		require.ErrorContains(t, err, want)
	}
	_, err = parseList[config.Address]("list", "[]")
	require.ErrorContains(t, err, "lists nothing")
}

func TestAnArrayThatWasCutShortIsRefused(t *testing.T) {
	_, err := parseList[config.Address]("list", fmt.Sprintf("[%q,", config.Address{1}))
	require.ErrorContains(t, err, "cut short")
}

func TestAListInUTF16IsRead(t *testing.T) {
	want, path, text := config.Address{1}, filepath.Join(t.TempDir(), "list"), []byte{0xff, 0xfe}
	for _, letter := range []byte(want.String() + "\r\n") {
		text = append(text, letter, 0)
	}
	require.NoError(t, os.WriteFile(path, text, 0o600))
	list, err := readList[config.Address](path)
	require.NoError(t, err)
	require.Equal(t, []config.Address{want}, list)
}

func FuzzParseList(f *testing.F) {
	f.Add(fmt.Sprintf("[%q] # one", config.Address{1}))
	f.Fuzz(func(t *testing.T, text string) {
		if list, err := parseList[config.Address]("list", text); err == nil {
			again, err := parseList[config.Address]("list", fmt.Sprint(list))
			require.NoError(t, err)
			require.Equal(t, list, again)
		}
	})
}
