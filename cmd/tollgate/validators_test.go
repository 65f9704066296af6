package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	keystorev4 "github.com/wealdtech/go-eth2-wallet-encryptor-keystorev4"

	"github.com/tollgate-relay/tollgate/builder"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
)

func TestValidatorsAreReadAsPoolsKeepThem(t *testing.T) {
	want := []config.PublicKey{{0xa1}, {0xb2}}
	first, second := fmt.Sprintf("%x", want[0][:]), fmt.Sprintf("0x%x", want[1][:])
	for _, form := range []string{
		"%s\n%s\n", "pubkey\r%s\r%s", "index,Public Key,balance\r\n1,%s,32\r\n2, %s ,\"32,5\"\r\n,,\r\n", "# ours\nvalidator_pubkey;name\n%s;a\n\n%s;b\n", "name\tpubkey\n\t%s\nb\t%s\n",
		"#,pubkey\n1,%s\n# a \"note\n\"#2\",%s\n",
		"sep=;\nOur validators\n\nname;pubkey\na;%s\nb;%s\n",
		`[{"pubkey": "%s", "amount": 32000000000}, {"withdrawal_credentials": "01", "pubkey": "%s"}]`,
	} {
		keys, err := parseValidators("list", fmt.Sprintf(form, first, second))
		require.NoError(t, err, form)
		require.Equal(t, want, keys, form)
	}
	for form, want := range map[string]string{
		"index,pubkey\n1,%s\n2\n":        "list, line 3: it ends before",
		"pubkey\n%s\n0x12\n":             "list, line 3: not a key",
		`[{"pubkey": "%s"}, {"key": 1}]`: "the pubkey of entry 2",
		`[{"pubkey": "%s"},`:             "read as deposit data",
		"0x%s\npubkey\n0x%[1]s\n":        "line 2",
		"name,pubkey\n#1,%s\nb,%[1]s":    "line 2: it starts with #",
		"pubkey\n# %s":                   "lists nothing",
	} {
		_, err := parseValidators("list", fmt.Sprintf(form, first))
		require.ErrorContains(t, err, want)
	}
}

func TestPostQuantumKeysAreReadAsNodesGiveThem(t *testing.T) {
	key := strings.Repeat("ab", 40)
	want, err := parseValidators("list", "0x0000000000000000"+key)
	require.NoError(t, err)
	for _, form := range []string{"0x%s", "index,pubkey\n1,0x%s", `[{"pubkey": "%s"}]`} {
		keys, err := parseValidators("list", fmt.Sprintf(form, key))
		require.NoError(t, err, form)
		require.Equal(t, want, keys, form)
	}
}

func FuzzParseValidators(f *testing.F) {
	f.Add("a,pubkey\n1,0x" + strings.Repeat("ab", 48))
	f.Add(`[{"pubkey":"00"}]`)
	f.Fuzz(func(t *testing.T, text string) {
		keys, err := parseValidators("list", text)
		require.NotEqual(t, err == nil, len(keys) == 0)
	})
}

func TestKeystoresAreAllOpenedOrNone(t *testing.T) {
	dir := t.TempDir()
	write := func(name, text string) string {
		require.NoError(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
		return filepath.Join(dir, name)
	}
	var text []byte
	for i := range byte(2) {
		crypto, err := keystorev4.New(keystorev4.WithCost(t, 4)).Encrypt(append(make([]byte, 31), i+1), "pass wörd")
		require.NoError(t, err)
		text, _ = json.Marshal(map[string]any{"version": 4, "crypto": crypto})
		write(fmt.Sprintf("keystore-m_%d.json", i), string(text))
	}
	write("deposit_data-1.json", "[]")
	password := write("password", "\ufeffpass wörd\r\n")
	keys, err := openKeystores([]string{dir}, password)
	require.NoError(t, err)
	want, err := builder.ParseSecretKey(fmt.Sprintf("0x%064x", 2))
	require.NoError(t, err)
	require.Len(t, keys, 2)
	require.Equal(t, want.Public(), keys[1].Public())

	_, err = openKeystores([]string{dir}, write("wrong", "password"))
	require.ErrorContains(t, err, "the password is wrong")
	write("keystore-m_2.json", strings.Replace(string(text), `"iv":"`, `"iv":"00`, 1))
	_, err = openKeystores([]string{dir}, password)
	require.ErrorContains(t, err, "keystore-m_2.json: the keystore is damaged")
}

func TestKeystoresAreOpenedAsTheDepositToolWritesThem(t *testing.T) {
	dir, secret := t.TempDir(), append(make([]byte, 31), 1)
	write := func(name string, content any) string {
		text, err := json.Marshal(content)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(dir, name), text, 0o600))
		return filepath.Join(dir, name)
	}
	key, err := builder.ParseSecretKey(fmt.Sprintf("0x%x", secret))
	require.NoError(t, err)
	crypto, err := keystorev4.New(keystorev4.WithCost(t, 4)).Encrypt(secret, "password")
	require.NoError(t, err)
	store := map[string]any{"version": 4, "crypto": crypto, "pubkey": strings.TrimPrefix(key.Public().String(), "0x")}
	write("keystore-m_12381_0.json", store)
	quantum := write("keystore-m_5326_0.json", map[string]any{"version": 5, "scheme": "leanxmss", "crypto": crypto})
	password := filepath.Join(dir, "password")
	require.NoError(t, os.WriteFile(password, []byte("pass\u0085word"), 0o600))

	keys, err := openKeystores([]string{dir}, password)
	require.NoError(t, err)
	require.Len(t, keys, 1)
	_, err = openKeystores([]string{quantum}, password)
	require.ErrorContains(t, err, "post-quantum")

	crypto["cipher"].(map[string]any)["params"].(map[string]any)["iv"] = strings.Repeat("0", 32)
	write("keystore-m_12381_0.json", store)
	_, err = openKeystores([]string{dir}, password)
	require.ErrorContains(t, err, "damaged")
}
