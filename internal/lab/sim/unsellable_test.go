package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/knownbug"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/delivery"
	"github.com/tollgate-relay/tollgate/internal/core/headers"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/trust"
)

func TestAPledgeThatMayNoLongerBeSoldGivesWayToTheNextBest(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(story, *bid){
		"the collateral is lowered": func(s story, _ *bid) { s.lodge(secured, 99) },
		"it failed under another sequence": func(s story, b *bid) {
			for _, r := range s.relays {
				r.book.Merge(trust.ForfeitFor(b.Pledge(), "", reverts.Detail, reverts.Cause))
			}
		},
		"its builder turns suspect": func(s story, b *bid) {
			for _, r := range s.relays {
				r.process.suspect(delivery.Suspicion{Slot: b.Key.Slot - 1, Suspects: []message.Suspect{{Builder: b.Rank.Builder}}})
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			tellOfCollateral(t, func(s story) {
				key := s.open(1)
				floor, b := s.save(key, 50, euWest), s.pledge(key, 100, hangs, s.follower(usEast))
				s.settleOn(key, b)
				spoil(s, b)
				s.settleOn(key, floor)
			})
		})
	}
}

// doubts are the reasons not to sell a bid that may end. Each is raised or lifted at one relay.
var doubts = map[string]func(at *relay, b *bid, raised bool){
	"its builder is suspect": func(at *relay, b *bid, raised bool) {
		suspicion := delivery.Suspicion{Slot: b.Key.Slot - 1}
		if b.doubted = raised; raised {
			suspicion.Suspects = []message.Suspect{{Builder: b.Rank.Builder}}
		}
		at.process.suspect(suspicion)
	},
	"the stake has stopped": func(at *relay, b *bid, raised bool) {
		if b.doubted, b.staked, at.outlook.stake.Missed = raised, true, 1; !raised {
			at.outlook.stake.Resumed = 1
		}
	},
	"another branch's preferences bind": func(at *relay, b *bid, raised bool) {
		b.doubted, b.fitsOneBranch, at.outlook.rebranched = raised, true, raised
	},
}

func (s story) requireWinner(b *bid) {
	s.runFor(staleLimit)
	for _, r := range s.relays {
		if a := s.header(r, b.Key); s.ledger.find(a.Bid) != b {
			s.violate(Stands, "%v answered %v, though %v is the best bid that may be sold", r, s.outcome(a), b)
		}
	}
	s.settleOn(b.Key, b)
}

func TestABidInDoubtIsPassedOverAndThenStandsAgain(t *testing.T) {
	t.Parallel()
	for name, doubt := range doubts {
		t.Run(name, func(t *testing.T) {
			tellInSlotsOf(t, 12*time.Second, func(s story) {
				key := s.open(1)
				next, b := s.store(key, 50, 1, s.follower(euWest)), s.store(key, 100, 2, s.follower(usEast))
				for _, winner := range []*bid{next, b} {
					for _, r := range s.relays {
						doubt(r, b, winner != b)
					}
					s.requireWinner(winner)
				}
			})
		})
	}
}

func TestAFirmBidThatFallsInDoubtDuringItsSimulationIsRefused(t *testing.T) {
	t.Parallel()
	for name, doubt := range doubts {
		t.Run(name, func(t *testing.T) {
			tellInSlotsOf(t, 12*time.Second, func(s story) {
				key := s.open(1)
				floor, b := s.save(key, 50, euWest), s.newBid(key, 100, 2)
				s.simulation = 600 * ms
				s.offer(b, s.follower(usEast))
				s.runFor(200 * ms)
				for _, r := range s.relays {
					doubt(r, b, true)
				}
				s.runFor(time.Second)
				s.requireWinner(floor)
				require.NotNil(t, b.refusal)
			})
		})
	}
}

func TestARelayOnABranchOfItsOwnPassesNothingOver(t *testing.T) {
	tellInSlotsOf(t, 12*time.Second, func(s story) {
		b := s.store(s.open(1), 100, 2, s.follower(usEast))
		b.fitsOneBranch, s.voters(tokyo)[0].outlook.rebranched = true, true
		s.requireWinner(b)
	})
}

// The voter is told of the bid, but cannot ask for the decisions that it has missed.
func TestAVoterThatHasMissedAReinstatementCutsNothing(t *testing.T) {
	tellOfThree(t, func(s story) {
		key, behind := s.open(1), s.relays[4]
		s.runFor(staleLimit)
		behind.book.Merge(trust.Suspend(builderKey(1), 0))
		s.cut(only(behind), only(behind).others, 900*ms)
		s.runFor(200 * ms)
		s.writeNotices(0, 1, only(behind).others)
		b := s.store(key, 100, 1, s.relays[0])
		s.runWhile(func() bool { return len(behind.process.obeys) == 0 })
		behind.book.Merge(behind.book.Reinstate(builderKey(1))...)
		s.runFor(2 * staleLimit)
		s.serves(s.relays[0], b)
	})
}

func TestNoDateIsRefusedAsAPledgeFails(t *testing.T) {
	tellOfCollateral(t, func(s story) {
		key := s.open(1)
		s.save(key, 50, euWest)
		b := s.newBid(key, 100, secured)
		b.flaw, s.simulation = reverts, 600*ms
		s.offer(b, s.follower(usEast))
		var breach error
		for end := s.now + time.Second; s.now < end; s.runFor(10 * ms) {
			s.askHeader(s.follower(usEast), key, new(s.now), func(a host.Answer) {
				if a.Bid != nil && b.entry.process.grounds(*a.Bid).WhyNotSell(a.Bid) != nil {
					breach = errors.New("the date's winner has failed, and its cut does not count yet")
				}
			})
		}
		knownbug.Expect(t, "M23", breach)
	})
}

func TestASuspectsRefusedReplacementStillEndsItsEarlierBid(t *testing.T) {
	tellInSlotsOf(t, 12*time.Second, func(s story) {
		key, entry := s.open(1), s.follower(usEast)
		floor, b := s.save(key, 50, euWest), s.store(key, 100, 2, entry)
		suspect := doubts["its builder is suspect"]
		suspect(entry, b, true)
		_, code := s.replace(key, 10, 2, entry)
		require.Equal(t, auction.BuilderNotAllowed, code)
		suspect(entry, b, false)
		s.settleOn(key, floor)
	})
}

// A relay of v0.6.0 pledges such a bid.
func TestAPledgeOfStakeIsPassedOverUntilItHasPassed(t *testing.T) {
	tellOfCollateral(t, func(s story) {
		key := s.open(1)
		floor, b := s.save(key, 50, euWest), s.pledge(key, 100, nil, s.follower(usEast))
		b.staked = true
		s.settleOn(key, floor)
		s.runFor(2 * time.Second)
		s.settleOn(key, b)
	})
}

func TestAPledgeThatWasLoweredIsNotStreamedOnceItPasses(t *testing.T) {
	tellOfCollateral(t, func(s story) {
		key, entry := s.open(1), s.follower(usEast)
		s.save(key, 5, euWest)
		s.replacing, s.simulation = true, 600*ms
		high, low := s.sequence(s.newBid(key, 90, secured)), s.sequence(s.newBid(key, 60, secured))
		s.offer(high, entry)
		s.runFor(120 * ms)
		s.offer(low, entry)
		var streamed *bid
		for end := s.now + 2*time.Second; s.now < end; s.runFor(5 * ms) {
			s.query(entry, headers.Query{Key: key, Passed: true}, func(a host.Answer) {
				streamed = s.ledger.find(a.Bid)
				require.NotSame(t, high, streamed)
			})
		}
		require.Same(t, low, streamed)
	})
}

// The doubt is a real one here, and P7-stands alone judges the answers.
func TestOnlyASuspectIsPassedOverAndOnlyUntilItIsCleared(t *testing.T) {
	tellInSlotsOf(t, 12*time.Second, func(s story) {
		signed, imported := s.blockToSend(), false
		signed.importedBy = func(*relay) bool { return imported }
		key, entry := s.open(2), s.follower(usEast)
		next := s.store(key, 50, signed.bid.builder+1, entry)
		s.store(key, 10, signed.bid.builder+2, entry)
		best := s.store(key, 100, signed.bid.builder, entry)
		s.deliver(signed, entry, true)
		s.runFor(2 * time.Second)
		served := []*bid{s.ledger.find(s.header(entry, key).Bid)}
		imported = true
		s.runFor(2 * time.Second)
		served = append(served, s.ledger.find(s.header(entry, key).Bid))
		if len(s.violations) == 0 {
			require.Equal(t, []*bid{next, best}, served)
		}
	})
}

// No proposer is served by then, but builders still ask which bid was on top.
func TestABidThatIsClearedAfterAttestationsAreDueStandsAgain(t *testing.T) {
	tellInSlotsOf(t, 12*time.Second, func(s story) {
		key, suspect := s.open(1), doubts["its builder is suspect"]
		next, b := s.store(key, 50, 1, s.follower(euWest)), s.store(key, 100, 2, s.follower(usEast))
		for _, r := range s.relays {
			suspect(r, b, true)
		}
		s.requireWinner(next)
		s.runFor(s.votesDueAt(key.Slot) + 100*ms - s.now)
		for _, r := range s.relays {
			suspect(r, b, false)
		}
		s.runFor(staleLimit)
		for _, r := range s.relays {
			s.serves(r, b)
		}
	})
}

func TestASuspectsBidWinsAgainAsSoonAsItsRelayHearsThatItIsCleared(t *testing.T) {
	tellInSlotsOf(t, 12*time.Second, func(s story) {
		signed := s.blockToSend()
		importedAt := host.Forever
		signed.importedBy = func(*relay) bool { return s.now >= importedAt }
		key, entry := s.open(2), s.follower(usEast)
		s.store(key, 50, signed.bid.builder+1, entry)
		best := s.store(key, 100, signed.bid.builder, entry)
		s.deliver(signed, entry, true)
		s.runFor(2 * time.Second)
		waiting := slices.Clone(s.relays)
		isCleared := func(r *relay) bool { return r.process.grounds(best.Bid).WhyNotSell(&best.Bid) == nil }
		require.False(t, slices.ContainsFunc(waiting, isCleared))
		for importedAt = s.now; len(waiting) > 0; s.runFor(ms) {
			require.Less(t, s.now, importedAt+2*time.Second)
			if at := slices.IndexFunc(waiting, isCleared); at >= 0 {
				s.runFor(ms)
				s.serves(waiting[at], best)
				waiting = slices.Delete(waiting, at, at+1)
			}
		}
	})
}
