package refill_test

import (
	"context"
	"crypto/ecdsa"
	"encoding/binary"
	"errors"
	"math/big"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/eth/ethconfig"
	"github.com/ethereum/go-ethereum/ethclient/simulated"
	"github.com/ethereum/go-ethereum/node"
	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/beacon"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/ops/refill"
	"github.com/tollgate-relay/tollgate/internal/records/dataapi"
)

const firstStake, target eth.Gwei = 5e9, 20e9

// gethWorld has go-ethereum's chain and pool under Amsterdam's rules, and a beacon chain that credits the contract's logs by the spec.
type gethWorld struct {
	refill.Execution
	t       *testing.T
	geth    *simulated.Backend
	sender  refill.Sender
	network *eth.Network
	wallet  common.Address
	path    string

	slot auction.Slot
	// blocks has every branch's. The chain's head is the last, and the beacon node's is at seen.
	blocks []gethBlock
	seen   int
	// stalled keeps blocks from the beacon node, and refusing fails every send.
	stalled, refusing bool
	sent              []*types.Transaction
	spent             eth.Gwei
}

type gethBlock struct {
	beacon.FinalBlock
	credited eth.Gwei
	queue    []beacon.BuilderDeposit
}

func newGethWorld(t *testing.T, limit eth.Gwei) *gethWorld {
	key, err := crypto.GenerateKey()
	require.NoError(t, err)
	w := &gethWorld{t: t, wallet: crypto.PubkeyToAddress(key.PublicKey), path: filepath.Join(t.TempDir(), refill.LogName), network: ethtest.Network(eth.Gloas, time.Now(), time.Hour)}
	w.geth = simulated.NewBackend(types.GenesisAlloc{w.wallet: {Balance: inWei(1000e9)}}, func(_ *node.Config, c *ethconfig.Config) {
		rules := *c.Genesis.Config
		rules.AmsterdamTime, rules.BogotaTime = new(uint64), nil
		c.Genesis.Config = &rules
	})
	t.Cleanup(func() { require.NoError(t, errors.Join(w.geth.Close(), w.sender.Log.Close())) })
	w.Execution = w.geth.Client().(refill.Execution)
	ours := &config.OnChainBuilder{Key: config.PublicKey(ethtest.OnChainBuilder().Key.Public()), Wallet: new(config.Address(w.wallet))}
	members := dataapi.Members{Roster: dataapi.Roster{Builder: &dataapi.StakeAccount{Key: auction.PublicKey(ours.Key).String(), Wallet: ours.Wallet.String()}}}
	w.sender = refill.Sender{Key: key, DailyLimit: limit, Source: refill.Source{
		Builder: func() (*config.OnChainBuilder, error) { return ours, nil }, Relays: []string{"ada"}, Execution: w, Target: target,
		Ask:     func(context.Context, string) (dataapi.Members, error) { return members, nil },
		Connect: func(context.Context) (refill.Beacon, error) { return gethBeacon{w}, nil },
	}}
	w.sender.Log, err = refill.OpenLog(w.path)
	require.NoError(t, err)
	w.blocks = []gethBlock{{}}
	w.propose(0, w.geth.Commit)
	w.propose(1, w.geth.Commit)
	return w
}

func (w *gethWorld) SendTransaction(ctx context.Context, tx *types.Transaction) error {
	if w.sent = append(w.sent, tx); w.refusing {
		return errors.New("too many requests")
	}
	return w.submit(ctx, tx)
}

// submit waits for the pool, which promotes a transaction in the background.
func (w *gethWorld) submit(ctx context.Context, tx *types.Transaction) error {
	err := w.Execution.SendTransaction(ctx, tx)
	if err == nil {
		require.Eventually(w.t, func() bool { nonce, _ := w.PendingNonceAt(ctx, w.wallet); return nonce > tx.Nonce() }, time.Minute, time.Millisecond)
	}
	return err
}

type gethBeacon struct{ *gethWorld }

func (w gethBeacon) Network() *eth.Network                 { return w.network }
func (gethBeacon) ChainID(context.Context) (uint64, error) { return 1337, nil }
func (w gethBeacon) HeadBlock(context.Context) (beacon.FinalBlock, error) {
	return w.blocks[w.seen].FinalBlock, nil
}

func (w gethBeacon) FinalBlock(_ context.Context, root auction.Hash) (beacon.FinalBlock, error) {
	return w.blocks[slotOf(root)].FinalBlock, nil
}

func (w gethBeacon) BuilderAfter(context.Context, beacon.BidBlock, auction.PublicKey) (beacon.Builder, error) {
	return beacon.Builder{Status: beacon.Active, Deposit: beacon.Deposit{Balance: firstStake + w.blocks[w.seen].credited - w.spent}}, nil
}

func (w *gethWorld) stake() eth.Gwei {
	return firstStake + w.blocks[len(w.blocks)-1].credited - w.spent
}

func (w *gethWorld) tick() {
	w.slot++
	w.network.GenesisTime = time.Now().Add(-time.Duration(w.slot)*time.Hour - time.Minute)
}

// propose adds a block on a parent. It lists what the contract gave out in the parent's payload.
func (w *gethWorld) propose(on int, build func() common.Hash) {
	w.tick()
	parent, hash := w.blocks[on], build()
	b, listed := gethBlock{credited: parent.credited}, min(len(parent.queue), eth.MaxBuilderDeposits)
	b.Slot, b.Parent, b.Payload, b.BuiltOn, b.Deposits = w.slot, rootOf(auction.Slot(on)), auction.Hash(hash), parent.Payload, parent.queue[:listed]
	for _, d := range b.Deposits {
		if d.Key == ethtest.OnChainBuilder().Key.Public() {
			b.credited += d.Amount
		}
	}
	logs, err := w.geth.Client().FilterLogs(w.t.Context(), ethereum.FilterQuery{BlockHash: &hash, Addresses: []common.Address{params.BuilderDepositAddress}})
	require.NoError(w.t, err)
	b.queue = append(b.queue, parent.queue[listed:]...)
	for _, log := range logs {
		b.queue = append(b.queue, beacon.BuilderDeposit{Key: auction.PublicKey(log.Data), Amount: eth.Gwei(binary.BigEndian.Uint64(log.Data[80:]))})
	}
	if w.blocks = append(w.blocks, b); !w.stalled {
		w.seen = len(w.blocks) - 1
	}
}

func (w *gethWorld) mine() { w.propose(len(w.blocks)-1, w.geth.Commit) }

// pass adds a beacon block whose payload is withheld, so that the pool keeps what it has.
func (w *gethWorld) pass() {
	w.tick()
	last := len(w.blocks) - 1
	b := w.blocks[last]
	b.Slot, b.Parent, b.Deposits = w.slot, rootOf(auction.Slot(last)), nil
	w.blocks, w.seen = append(w.blocks, b), last+1
}

// reorg replaces the newest payloads by an empty one. Their transactions are in no pool.
func (w *gethWorld) reorg(depth int) {
	on := len(w.blocks) - 1
	for range depth {
		on = int(slotOf(w.blocks[on].Parent))
	}
	w.geth.Rollback()
	require.NoError(w.t, w.geth.Fork(common.Hash(w.blocks[on].Payload)))
	w.propose(on, func() common.Hash { w.geth.Rollback(); return w.geth.Commit() })
}

// step is by a process that has just started.
func (w *gethWorld) step() {
	require.NoError(w.t, w.sender.Log.Close())
	log, err := refill.OpenLog(w.path)
	require.NoError(w.t, err)
	w.sender = refill.Sender{Source: w.sender.Source, Key: w.sender.Key, DailyLimit: w.sender.DailyLimit, Log: log}
	done, err := w.sender.Step(w.t.Context())
	w.t.Log(w.slot, done, err)
}

func (w *gethWorld) run(slots int, next func()) {
	for range slots {
		w.step()
		next()
	}
}

// spend has the members send something from the wallet.
func (w *gethWorld) spend(call eth.Transaction, tip int64) *types.Transaction {
	nonce, err := w.NonceAt(w.t.Context(), w.wallet, nil)
	require.NoError(w.t, err)
	tx := signed(w.sender.Key, &types.DynamicFeeTx{Nonce: nonce, GasTipCap: big.NewInt(tip), GasFeeCap: big.NewInt(2e9 + 4*tip), Gas: 2e6, To: &call.To, Value: call.Value.ToInt(), Data: call.Data})
	require.NoError(w.t, w.submit(w.t.Context(), tx))
	return tx
}

func signed(key *ecdsa.PrivateKey, tx *types.DynamicFeeTx) *types.Transaction {
	return types.MustSignNewTx(key, types.LatestSignerForChainID(big.NewInt(1337)), tx)
}

func transfer() eth.Transaction {
	call := eth.BuilderExit(1337, eth.Address{}, auction.PublicKey{}, 1)
	call.To = common.Address{0xaa, 1}
	return call
}

func (w *gethWorld) requireMined(tx *types.Transaction) {
	_, err := w.TransactionReceipt(w.t.Context(), tx.Hash())
	require.NoError(w.t, err)
}

func TestTheStakeIsRefilledOnceWhateverTheNodesDo(t *testing.T) {
	for name, play := range map[string]func(*gethWorld){
		"nothing fails": func(*gethWorld) {},
		"the beacon node stalls": func(w *gethWorld) {
			w.stalled = true
			w.run(16, w.mine)
			w.stalled = false
		},
		"slots are empty after the deposit's payload": func(w *gethWorld) {
			w.run(1, w.mine)
			w.run(8, w.tick)
		},
		"payloads are withheld after it": func(w *gethWorld) {
			w.run(1, w.mine)
			w.run(8, w.pass)
		},
		"it waits in the contract's queue": func(w *gethWorld) {
			w.blocks[len(w.blocks)-1].queue = make([]beacon.BuilderDeposit, 9*eth.MaxBuilderDeposits)
		},
		"it is stuck in the pool": func(w *gethWorld) {
			w.run(10, w.pass)
			require.Positive(w.t, w.sent[len(w.sent)-1].GasTipCapCmp(w.sent[0]))
		},
		"it is dropped": func(w *gethWorld) { w.run(1, w.geth.Rollback) },
		"sends fail": func(w *gethWorld) {
			w.refusing = true
			w.run(40, w.pass)
			require.Greater(w.t, len(w.sent), 5)
			require.Equal(w.t, w.sent[0].GasTipCap(), w.sent[len(w.sent)-1].GasTipCap())
			w.refusing = false
		},
		"a reorg undoes it after it was credited": func(w *gethWorld) {
			w.run(3, w.mine)
			require.Equal(w.t, target, w.stake())
			w.reorg(3)
		},
		"only the beacon node goes back": func(w *gethWorld) {
			w.run(3, w.mine)
			w.seen -= 2
			w.run(2, func() {})
		},
		"it is dropped, and the members refill by hand": func(w *gethWorld) {
			w.run(1, w.geth.Rollback)
			w.spend(eth.BuilderTopUp(1337, ethtest.OnChainBuilder().Key.Public(), eth.Address{1}, target-firstStake), 1e9)
		},
		"the members' refill is in a payload already": func(w *gethWorld) {
			w.spend(eth.BuilderTopUp(1337, ethtest.OnChainBuilder().Key.Public(), eth.Address{1}, target-firstStake), 1e9)
			w.mine()
		},
		"it is dropped, and somebody else fills the stake": func(w *gethWorld) {
			w.run(1, w.geth.Rollback)
			w.blocks[len(w.blocks)-1].credited = target - firstStake
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newGethWorld(t, 40e9)
			play(w)
			w.run(14, w.mine)
			require.Equal(t, target, w.stake())
			w.spent += 6e9
			w.run(4, w.mine)
			require.Equal(t, target, w.stake(), "the next is not held up")
		})
	}
}

func TestTheMembersTransactionIsNeitherReplacedNorCounted(t *testing.T) {
	for name, play := range map[string]func(*gethWorld) *types.Transaction{
		"it is ahead": func(w *gethWorld) *types.Transaction { return w.spend(transfer(), 2e9) },
		"it is stuck": func(w *gethWorld) *types.Transaction {
			defer w.run(30, w.pass)
			return w.spend(transfer(), 1e6)
		},
		"it replaces the deposit": func(w *gethWorld) *types.Transaction {
			w.step()
			defer w.run(30, w.pass)
			return w.spend(transfer(), 2e9)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newGethWorld(t, target-firstStake)
			theirs := play(w)
			w.run(8, w.mine)
			w.requireMined(theirs)
			require.Equal(t, target, w.stake())
		})
	}
}

func TestARetryObeysALimitThatWasLowered(t *testing.T) {
	w := newGethWorld(t, 40e9)
	w.run(1, w.geth.Rollback)
	w.sender.DailyLimit = 1e9
	w.run(12, w.mine)
	require.Equal(t, firstStake+1e9, w.stake())
}

func TestNoMixOfFaultsPassesTheTargetOrTheLimit(t *testing.T) {
	const limit = 45e9
	for seed := range uint64(4) {
		w, dice := newGethWorld(t, limit), rand.New(rand.NewPCG(seed, 0))
		for range 80 {
			w.step()
			switch dice.IntN(12) {
			case 0:
				w.stalled = !w.stalled
			case 1:
				w.refusing = !w.refusing
			case 2:
				w.geth.Rollback()
			case 3:
				w.mine()
				w.mine()
				w.reorg(2)
			case 4:
				w.tick()
			case 5, 6:
				if w.stake() == target && w.seen == len(w.blocks)-1 {
					w.spent += 6e9
				}
			default:
				w.mine()
			}
			require.LessOrEqual(t, w.stake(), target, "seed %d", seed)
			require.LessOrEqual(t, w.blocks[len(w.blocks)-1].credited, eth.Gwei(limit), "seed %d", seed)
		}
		w.stalled, w.refusing = false, false
		w.run(12, w.mine)
		require.Equal(t, min(target, firstStake+limit-w.spent), w.stake(), "seed %d", seed)
	}
}
