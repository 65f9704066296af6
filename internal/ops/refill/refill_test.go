package refill_test

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/beacon"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/ops/refill"
	"github.com/tollgate-relay/tollgate/internal/records/dataapi"
)

// world is both nodes and two relays. Its stake is never credited, as if sales or a thief took each deposit at once.
type world struct {
	t       *testing.T
	sender  refill.Sender
	path    string
	network *eth.Network
	ours    config.OnChainBuilder
	entry   beacon.Builder
	relays  map[string]*dataapi.Members

	chainID, baseFee, wallet int64 // the last two in gwei
	pool                     *types.Transaction
	mined                    []*types.Transaction
	// lostReply has the node take a transaction and report a failure.
	lostReply  bool
	beaconDown error
}

type beaconNode struct{ *world }

func (w beaconNode) Network() *eth.Network                 { return w.network }
func (beaconNode) ChainID(context.Context) (uint64, error) { return 1, nil }
func (w beaconNode) BuilderAfter(context.Context, beacon.BidBlock, auction.PublicKey) (beacon.Builder, error) {
	return w.entry, nil
}

func rootOf(slot auction.Slot) auction.Hash {
	return auction.Hash(common.BigToHash(new(big.Int).SetUint64(uint64(slot))))
}

func slotOf(root auction.Hash) auction.Slot { return auction.Slot(common.Hash(root).Big().Uint64()) }

func (w beaconNode) HeadBlock(ctx context.Context) (beacon.FinalBlock, error) {
	return w.FinalBlock(ctx, rootOf(w.network.SlotAt(time.Now())))
}

func (beaconNode) FinalBlock(_ context.Context, root auction.Hash) (b beacon.FinalBlock, _ error) {
	b.Slot, b.Parent, b.Payload, b.BuiltOn = slotOf(root), rootOf(slotOf(root)-1), root, rootOf(slotOf(root)-1)
	return b, nil
}

func inWei(gwei int64) *big.Int { return new(big.Int).Mul(big.NewInt(gwei), big.NewInt(1e9)) }

func (w *world) ChainID(context.Context) (*big.Int, error)                   { return big.NewInt(w.chainID), nil }
func (*world) EstimateGas(context.Context, ethereum.CallMsg) (uint64, error) { return 200_000, nil }
func (*world) SuggestGasTipCap(context.Context) (*big.Int, error)            { return inWei(1), nil }
func (w *world) HeaderByNumber(context.Context, *big.Int) (*types.Header, error) {
	return &types.Header{BaseFee: inWei(w.baseFee)}, nil
}

func (w *world) BalanceAt(context.Context, common.Address, *big.Int) (*big.Int, error) {
	return inWei(w.wallet), nil
}

func (w *world) NonceAt(context.Context, common.Address, *big.Int) (uint64, error) {
	return uint64(len(w.mined)), nil
}

func (w *world) NonceAtHash(ctx context.Context, of common.Address, _ common.Hash) (uint64, error) {
	return w.NonceAt(ctx, of, nil)
}

func (w *world) PendingNonceAt(ctx context.Context, of common.Address) (uint64, error) {
	if w.pool != nil {
		return w.pool.Nonce() + 1, nil
	}
	return w.NonceAt(ctx, of, nil)
}

func (w *world) TransactionByHash(_ context.Context, hash common.Hash) (*types.Transaction, bool, error) {
	if w.pool == nil || w.pool.Hash() != hash {
		return nil, false, ethereum.NotFound
	}
	return w.pool, true, nil
}

func (w *world) TransactionReceipt(_ context.Context, hash common.Hash) (*types.Receipt, error) {
	if !slices.ContainsFunc(w.mined, func(tx *types.Transaction) bool { return tx.Hash() == hash }) {
		return nil, ethereum.NotFound
	}
	return &types.Receipt{Status: types.ReceiptStatusSuccessful}, nil
}

func (w *world) SendTransaction(_ context.Context, tx *types.Transaction) error {
	require.Len(w.t, w.mined, int(tx.Nonce()))
	require.LessOrEqual(w.t, new(big.Int).Sub(tx.Cost(), tx.Value()).Cmp(inWei(int64(refill.MaxFee))), 0)
	if w.pool = tx; w.lostReply {
		return errors.New("timeout")
	}
	return nil
}

func inWorld(t *testing.T, test func(*world)) {
	synctest.Test(t, func(t *testing.T) {
		key, err := crypto.GenerateKey()
		require.NoError(t, err)
		builder, wallet := ethtest.OnChainBuilder().Key.Public(), config.Address(crypto.PubkeyToAddress(key.PublicKey))
		w := &world{t: t, path: filepath.Join(t.TempDir(), "refills.json"), network: ethtest.Network(eth.Gloas, time.Now(), 12*time.Second), chainID: 1, baseFee: 5, wallet: 1000e9}
		w.ours = config.OnChainBuilder{Key: config.PublicKey(builder), Wallet: &wallet, WithdrawalAddress: new(config.Address(ethtest.CoopOwner))}
		w.entry = beacon.Builder{Status: beacon.Active, Deposit: beacon.Deposit{Balance: 12e9, WithdrawalAddress: [20]byte(ethtest.CoopOwner)}}
		agreeing := func() *dataapi.Members {
			return &dataapi.Members{Roster: dataapi.Roster{Builder: &dataapi.StakeAccount{Key: builder.String(), Wallet: wallet.String()}}}
		}
		w.relays = map[string]*dataapi.Members{"ada": agreeing(), "bo": agreeing()}
		w.sender = refill.Sender{Key: key, DailyLimit: 20e9, Source: refill.Source{
			Builder: func() (*config.OnChainBuilder, error) { return &w.ours, nil }, Relays: []string{"ada", "bo"}, Execution: w, Target: 20e9,
			Connect: func(context.Context) (refill.Beacon, error) { return beaconNode{w}, w.beaconDown },
			Ask: func(_ context.Context, relay string) (dataapi.Members, error) {
				if w.relays[relay] == nil {
					return dataapi.Members{}, errors.New("down")
				}
				return *w.relays[relay], nil
			},
		}}
		w.restart()
		defer func() { w.sender.Log.Close() }()
		test(w)
	})
}

func (w *world) restart() {
	if w.sender.Log != nil {
		require.NoError(w.t, w.sender.Log.Close())
	}
	var err error
	w.sender = refill.Sender{Source: w.sender.Source, Key: w.sender.Key, DailyLimit: w.sender.DailyLimit}
	w.sender.Log, err = refill.OpenLog(w.path)
	require.NoError(w.t, err)
}

func (w *world) step() error {
	time.Sleep(time.Minute)
	_, err := w.sender.Step(w.t.Context())
	return err
}

func (w *world) mine() {
	if w.pool != nil {
		w.mined, w.pool = append(w.mined, w.pool), nil
	}
}

func (w *world) deposits() (amounts []eth.Gwei) {
	for _, tx := range w.mined {
		request, err := ethtest.ReadDeposit(w.network, eth.Transaction{To: *tx.To(), Value: (*hexutil.Big)(tx.Value()), Data: tx.Data()},
			func(key auction.PublicKey) bool { return key == auction.PublicKey(w.ours.Key) })
		require.NoError(w.t, err)
		amounts = append(amounts, eth.Gwei(request.Amount))
	}
	return amounts
}

func TestNoCrashOrLostReplyPassesTheDaysLimit(t *testing.T) {
	inWorld(t, func(w *world) {
		w.lostReply = true
		for range 20 {
			_ = w.step()
			w.restart()
			w.mine()
		}
		require.Equal(w.t, []eth.Gwei{8e9, 8e9, 4e9}, w.deposits())
		require.ErrorContains(w.t, w.step(), "day's limit")
		time.Sleep(24 * time.Hour)
		w.lostReply = false
		require.NoError(w.t, w.step())
		require.NotNil(w.t, w.pool)
	})
}

func TestAStuckDepositIsReplacedAndNotRepeated(t *testing.T) {
	inWorld(t, func(w *world) {
		require.NoError(w.t, w.step())
		first := w.pool
		w.entry.Balance = 2e9
		require.NoError(w.t, w.step())
		require.Equal(w.t, first.Value(), w.pool.Value())
		require.Positive(w.t, w.pool.GasFeeCapIntCmp(new(big.Int).Add(first.GasFeeCap(), new(big.Int).Div(first.GasFeeCap(), big.NewInt(10)))))
		for range 50 { // the node checks that the fee stays within its cap
			require.NoError(w.t, w.step())
		}
		w.mine()
		require.Equal(w.t, []eth.Gwei{8e9}, w.deposits())
	})
}

func TestNothingIsSentInDoubt(t *testing.T) {
	for reason, spoil := range map[string]func(*world){
		"another builder": func(w *world) { w.relays["bo"].Next = &dataapi.Roster{Builder: &dataapi.StakeAccount{Key: "0x01"}} },
		"or wallet":       func(w *world) { w.relays["bo"].Builder.Wallet = "0x01" },
		"may be stolen":   func(w *world) { w.relays["bo"].StakeStrayed = true },
		"yet to check":    func(w *world) { w.relays["ada"].StakeUnchecked, w.relays["bo"].StakeUnchecked = true, true },
		"no relay":        func(w *world) { clear(w.relays) },
		"as exited":       func(w *world) { w.entry.Status = beacon.Exited },
		"as pending":      func(w *world) { w.entry.Status = beacon.Pending },
		"belongs to":      func(w *world) { w.entry.WithdrawalAddress[0]++ },
		"on chain 2":      func(w *world) { w.chainID = 2 },
		"so dear":         func(w *world) { w.baseFee = 100 },
		"can pay only":    func(w *world) { w.wallet = 1e9 },
		"from Izar on":    func(w *world) { w.network = ethtest.Network(eth.Izar, time.Now(), 12*time.Second) },
		"keystore is":     func(w *world) { w.sender.Key, _ = crypto.GenerateKey() },
		"cannot note":     func(w *world) { require.NoError(w.t, os.Mkdir(w.path, 0o700)) },
	} {
		inWorld(t, func(w *world) {
			spoil(w)
			require.ErrorContains(w.t, w.step(), reason)
			require.Nil(w.t, w.pool, reason)
		})
	}
}

func TestOneRelayThatIsDownStopsNoRefill(t *testing.T) {
	inWorld(t, func(w *world) {
		delete(w.relays, "ada")
		require.NoError(w.t, w.step())
		require.NotNil(w.t, w.pool)
	})
}

func TestALogIsNeitherSharedNorForgottenWhenDamaged(t *testing.T) {
	inWorld(t, func(w *world) {
		_, err := refill.OpenLog(w.path)
		require.ErrorContains(w.t, err, "another refill is running")
		require.NoError(w.t, errors.Join(w.sender.Log.Close(), os.WriteFile(w.path, []byte("[{"), 0o600)))
		_, err = refill.OpenLog(w.path)
		require.ErrorContains(w.t, err, "cannot be read")
	})
}

func TestAThiefIsNotFedOnceTheRelaysHaveForgottenIt(t *testing.T) {
	inWorld(t, func(w *world) {
		w.relays["bo"].StakeStrayed = true
		require.Error(w.t, w.step())
		w.relays["bo"].StakeStrayed = false
		require.ErrorContains(w.t, w.step(), "started again")
		require.Nil(w.t, w.pool)
	})
}

func TestAHaltOutlastsARestartAndNeedsNoBeaconNode(t *testing.T) {
	inWorld(t, func(w *world) {
		w.beaconDown, w.relays["bo"].StakeStrayed = errors.New("down"), true
		w.relays["ada"].Builder.Wallet = "0x01"
		require.ErrorContains(t, w.step(), "may be stolen")
		w.beaconDown, w.relays["bo"].StakeStrayed, w.relays["ada"] = nil, false, nil
		w.restart()
		require.ErrorContains(t, w.step(), "may be stolen")
		require.Nil(t, w.pool)

		halts, err := filepath.Glob(w.path + ".halted-*")
		require.NoError(t, err)
		require.ErrorContains(t, w.step(), halts[0])
		require.NoError(t, os.Remove(halts[0]))
		w.restart()
		require.NoError(t, w.step())
		require.NotNil(t, w.pool)
	})
}

func TestStakeThatMayHaveBeenStolenIsNotReplaced(t *testing.T) {
	inWorld(t, func(w *world) {
		w.entry.Balance, w.relays["ada"].StakeChecked, w.relays["bo"].StakeChecked = 2e9, 2e9, 14e9
		require.NoError(t, w.step())
		w.mine()
		require.Equal(t, []eth.Gwei{6e9}, w.deposits())
	})
}

func TestTheLimitLastsInAnyFolderAndCountsAnEarlierLog(t *testing.T) {
	keystore, first, second := filepath.Join(t.TempDir(), "wallet.json"), t.TempDir(), t.TempDir()
	require.NoError(t, os.WriteFile(keystore, nil, 0o600))
	inWorld(t, func(w *world) {
		earlier := fmt.Sprintf(`[{"wallet":%q,"nonce":0,"gwei":15000000000,"tip":1,"fee_cap":2,"at":%[2]q,"mined":%[2]q}]`, w.ours.Wallet, time.Now().Format(time.RFC3339))
		require.NoError(t, os.WriteFile(filepath.Join(first, "refills.json"), []byte(earlier), 0o600))
		w.mined = []*types.Transaction{types.NewTx(&types.LegacyTx{})}
		for _, folder := range []string{first, second, filepath.Dir(keystore), first} {
			t.Chdir(folder)
			_ = os.Symlink(keystore, "link.json") // the first folder comes twice
			paths, err := refill.LogsOf("link.json", "")
			require.NoError(t, errors.Join(err, w.sender.Log.Close()))
			w.sender.Log, err = refill.OpenLog(paths...)
			require.NoError(t, err)
			_ = w.step()
			w.mine()
		}
		w.mined = w.mined[1:]
		require.Equal(t, []eth.Gwei{5e9}, w.deposits())
	})
}

func TestNoErrorHasTheSecretInAnExecutionNodesURL(t *testing.T) {
	var asked atomic.Value
	for name, answer := range map[string]http.HandlerFunc{
		"dropped":    func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
		"quoted":     func(w http.ResponseWriter, r *http.Request) { http.Error(w, r.RequestURI, http.StatusNotFound) },
		"redirected": func(w http.ResponseWriter, r *http.Request) { http.Redirect(w, r, r.RequestURI, http.StatusFound) },
	} {
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			user, password, _ := r.BasicAuth()
			asked.Store(user + password + r.RequestURI)
			answer(w, r)
		}))
		t.Cleanup(node.Close)
		client, err := refill.Dial(t.Context(), "http://SECRET1:SECRET2@"+node.Listener.Addr().String()+"/v2/SECRET3?key=SECRET4")
		require.NoError(t, err)
		_, err = client.ChainID(t.Context())
		require.Error(t, err)
		require.NotContains(t, err.Error(), "SECRET", name)
		require.Equal(t, "SECRET1SECRET2/v2/SECRET3?key=SECRET4", asked.Load())
	}
	for _, address := range []string{"http://[/SECRET", filepath.Join(t.TempDir(), "SECRET")} {
		_, err := refill.Dial(t.Context(), address)
		require.Error(t, err)
		require.NotContains(t, err.Error(), "SECRET")
	}
}

func TestAHaltLastsBesideTheLogThatTheOperatorNamed(t *testing.T) {
	inWorld(t, func(w *world) {
		for _, strayed := range []bool{true, false} {
			keystore := filepath.Join(t.TempDir(), "wallet.json") // as in a new container
			require.NoError(t, os.WriteFile(keystore, nil, 0o600))
			paths, err := refill.LogsOf(keystore, w.path)
			require.NoError(t, err)
			w.restart()
			require.NoError(t, w.sender.Log.Close())
			w.sender.Log, err = refill.OpenLog(paths...)
			require.NoError(t, err)
			w.relays["bo"].StakeStrayed = strayed
			require.ErrorContains(t, w.step(), "may be stolen")
		}
	})
}
