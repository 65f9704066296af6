package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"strings"
	"time"

	"github.com/tollgate-relay/tollgate/builder"
	"github.com/tollgate-relay/tollgate/internal/base/heap"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/trust"
	"github.com/tollgate-relay/tollgate/internal/gateway"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/ops/logging"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
)

// builderKeyVariable keeps the builder's key out of the command line, which every user can read.
const builderKeyVariable = "BUILDER_KEY"

type gatewayCmd struct {
	Run       gatewayRunCmd       `cmd:"" default:"withargs" help:"Serve the standard endpoints to a builder on this machine, and stream its bids."`
	Authorize gatewayAuthorizeCmd `cmd:"" help:"Make a gateway's key file. Give the builder's secret key in BUILDER_KEY, or on standard input."`
	Revoke    gatewayRevokeCmd    `cmd:"" help:"Void a builder's gateway key files at every relay. Give its secret key as for authorize."`
	Status    gatewayStatusCmd    `cmd:"" help:"Say which relays a running gateway uses, and what is wrong with the rest."`
}

type gatewayRelays struct {
	Relay []string `required:"" env:"TOLLGATE_RELAYS" placeholder:"URL" help:"A relay, as https://0xRELAYKEY@host. Repeat it for others, in order of preference."`
}

type gatewayRunCmd struct {
	gatewayRelays
	SendTo       int         `default:"1" env:"TOLLGATE_SEND_TO" placeholder:"N" help:"Send each bid to the first N relays that work."`
	Listen       string      `default:"127.0.0.1:9065" env:"TOLLGATE_LISTEN" placeholder:"HOST:PORT" help:"Where the builder reaches the gateway, by default ${default}. Let nobody else reach it."`
	TCPListen    string      `name:"tcp-listen" env:"TOLLGATE_TCP_LISTEN" placeholder:"HOST:PORT" help:"Also take bids here, in the TCP protocol of helix and ultra sound. Let nobody else reach it."`
	KeyFile      []string    `default:"gateway-key.toml" env:"TOLLGATE_KEY_FILES" placeholder:"FILE" help:"What authorize made, by default ${default}. Repeat it for each of the builder's keys."`
	BuilderKey   bool        `help:"Log in with the secret key in BUILDER_KEY, in place of a key file. An unlisted builder must."`
	FirmBids     bool        `help:"Make every bid firm, even if it asks for cancellations or comes over TCP."`
	FirmBefore   config.Lead `env:"TOLLGATE_FIRM_BEFORE" placeholder:"TIME" help:"Make each bid firm from this long before its slot, such as 1s. Only firm bids reach proposers that list no builder."`
	PrivateBlobs bool        `env:"TOLLGATE_PRIVATE_BLOBS" help:"Send no blob ahead of its bid, since other listed builders could tell that it was sent."`
	LogLevel     slog.Level  `default:"info" env:"TOLLGATE_LOG_LEVEL" help:"One of debug, info, warn and error."`
}

func (c *gatewayRunCmd) Run(ctx context.Context) error {
	logins, err := c.logins()
	if err != nil {
		return err
	}
	logger := slog.New(logging.LimitRepeats(serverLog(c.LogLevel).Handler()))
	settings := gateway.Config{Relays: c.Relay, SendTo: c.SendTo, Logins: logins, FirmBefore: c.FirmBefore.Duration, PrivateBlobs: c.PrivateBlobs, Logger: logger}
	if c.TCPListen != "" {
		if settings.TCP, err = gateway.Listen(ctx, c.TCPListen); err != nil {
			return fmt.Errorf("%w: stop what holds the port, or change --tcp-listen", err)
		}
		logger = logger.With("tcp", settings.TCP.Addr().String())
	}
	g, err := gateway.New(settings)
	if err != nil {
		return err
	}
	listener, err := gateway.Listen(ctx, c.Listen)
	if err != nil {
		return fmt.Errorf("%w: stop what holds the port, or change --listen", err)
	}
	heap.Limit()
	logger.Info("serving", "address", listener.Addr().String(), "version", version())
	return g.Serve(ctx, listener)
}

func (c *gatewayRunCmd) logins() (logins []gateway.Login, err error) {
	if c.BuilderKey {
		key, err := readBuilderKey()
		return []gateway.Login{{Key: key, FirmBids: c.FirmBids}}, err
	}
	for _, path := range c.KeyFile {
		k, err := config.LoadGatewayKey(strings.TrimSpace(path))
		if err != nil {
			return nil, err
		}
		logins = append(logins, gateway.Login{Key: k.Key, Authorization: &k.Authorization, FirmBids: k.FirmBids || c.FirmBids})
	}
	return logins, nil
}

func readBuilderKey() (*builder.SecretKey, error) {
	return readSecretKey("builder", builderKeyVariable)
}

func readSecretKey(owner, variable string) (*builder.SecretKey, error) {
	text := os.Getenv(variable)
	// Typed at a terminal, the key would stay on the screen.
	if input, err := os.Stdin.Stat(); text == "" && err == nil && input.Mode()&os.ModeCharDevice == 0 {
		text, _ = bufio.NewReader(io.LimitReader(os.Stdin, 1<<10)).ReadString('\n')
	}
	if text = strings.Trim(text, " \t\r\n\ufeff"); text == "" {
		return nil, fmt.Errorf("put the %s's BLS secret key in %s, or pipe it to this command", owner, variable)
	}
	return builder.ParseSecretKey(text)
}

type gatewayAuthorizeCmd struct {
	KeyFile  string  `default:"gateway-key.toml" placeholder:"FILE" help:"The file to make, by default ${default}."`
	FirmBids bool    `help:"Make every bid firm, even if it asks for cancellations. Otherwise such a bid needs x-sequence, and replaces the last."`
	After    *uint32 `placeholder:"NUMBER" help:"The number that revoke last printed, unless it was run in this folder."`
}

// revocationNote names the file in which revoke leaves its number for authorize.
func revocationNote(owner builder.PublicKey) string {
	return fmt.Sprintf("gateway-revocation-%x.txt", owner[:8])
}

func (c *gatewayAuthorizeCmd) lastRevocation(owner builder.PublicKey) (number uint32, _ error) {
	if c.After != nil {
		return *c.After, nil
	}
	note, err := os.ReadFile(revocationNote(owner))
	if errors.Is(err, os.ErrNotExist) {
		return 0, nil
	} else if err == nil {
		_, err = fmt.Sscan(string(note), &number)
	}
	if err != nil {
		return 0, fmt.Errorf("cannot read %s, so give --after: %w", revocationNote(owner), err)
	}
	return number, nil
}

func (c *gatewayAuthorizeCmd) Run() error {
	builderKey, err := readBuilderKey()
	if err != nil {
		return err
	}
	after, err := c.lastRevocation(builderKey.Public())
	if err != nil {
		return err
	}
	if after > trust.MaxRevocation {
		return fmt.Errorf("--after is over %d: give the number that revoke printed", trust.MaxRevocation)
	}
	k := config.GatewayKey{Key: eth.GenerateKey(), FirmBids: c.FirmBids}
	k.Authorization = builder.AuthorizeAfter(builderKey, k.Key.Public(), after)
	if err := k.Create(c.KeyFile); errors.Is(err, os.ErrExist) {
		return fmt.Errorf("%s exists already: move it away, or name a new --key-file", c.KeyFile)
	} else if err != nil {
		return err
	}
	fmt.Printf("Wrote %s, with which a gateway can offer the bids of builder %s.\n", c.KeyFile, builderKey.Public())
	return nil
}

type gatewayRevokeCmd struct {
	gatewayRelays
	Keep []string `placeholder:"FILE" sep:"none" help:"A key file that is to stay good. Repeat it for up to 16."`
}

func (c *gatewayRevokeCmd) Run(ctx context.Context) error {
	key, err := readBuilderKey()
	if err != nil {
		return err
	}
	var keep []builder.Authorization
	for _, path := range c.Keep {
		kept, err := config.LoadGatewayKey(path)
		if err != nil {
			return err
		}
		if keep = append(keep, kept.Authorization); kept.Authorization.Builder != key.Public() {
			return fmt.Errorf("%s belongs to another builder, %s", path, kept.Authorization.Builder)
		}
	}
	// One at a time, since a second revocation would outdate the number of the first.
	for _, relay := range c.Relay {
		attempt, cancel := context.WithTimeout(ctx, 10*time.Second)
		number, failure := builder.Dialer{}.RevokeGateways(attempt, strings.TrimSpace(relay), key, keep...)
		if cancel(); failure == nil {
			_ = os.WriteFile(revocationNote(key.Public()), fmt.Appendln(nil, number), 0o600) // it only saves typing the number
			fmt.Printf("Revoked the key files of builder %s, and kept %d. Make new ones with `tollgate gateway authorize --after %d`.\n", key.Public(), len(keep), number)
			return nil
		}
		err = errors.Join(err, failure)
	}
	return fmt.Errorf("no relay confirmed the revocation, so run this again: %w", err)
}

type gatewayStatusCmd struct {
	Listen string `default:"127.0.0.1:9065" env:"TOLLGATE_LISTEN" placeholder:"HOST:PORT" help:"The gateway's address, by default ${default}."`
	JSON   bool   `help:"Print JSON."`
}

func (c *gatewayStatusCmd) Run(ctx context.Context) error {
	var s gateway.Status
	if err := status.Fetch(ctx, c.Listen, "/status", &s); err != nil {
		return fmt.Errorf("no gateway answers at %s: start it, or check --listen (%w)", c.Listen, err)
	}
	if err := printReport(&s, c.JSON); err != nil || s.Ready {
		return err
	}
	return errors.New("a builder has no relay that works")
}
