package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
)

func TestRestartsLeaveAWrongNodeInTheMinority(t *testing.T) {
	for _, how := range []damage{crash, powerLoss} {
		tell(t, func(s story) {
			right := s.open(1)
			wrong, _ := s.mislead(in(tokyo), 1)
			s.runFor(50 * ms)
			s.storeOverruled(wrong)
			b := s.save(right, 5, usEast)
			for _, r := range s.list(in(tokyo).others) {
				s.stop(r, how, 10*ms)
				s.runFor(map[damage]time.Duration{crash: 20 * ms, powerLoss: rejoinLimit}[how])
			}
			s.allServe(b)
		})
	}
}

func TestAReorgLeavesNoAuctionOnAWrongRoot(t *testing.T) {
	t.Parallel()
	for name, root := range map[string]func(parent) auction.Hash{
		"that no block has":   func(parent) auction.Hash { return auction.Hash{0xff} },
		"of the block before": func(p parent) auction.Hash { return p.parent.root },
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s story) {
				s.open(1)
				s.runUntil(s.slotStart(1))
				right := s.newKey(2)
				on := s.chain.on[right]
				wrong := s.keyOn(2, right.Parent, parent{chainBlock: on.chainBlock, named: root(on), wrong: true})
				s.announce(right, in(tokyo).others)
				for _, r := range s.list(in(tokyo)) {
					r.tell(news{opened: wrong})
				}
				s.runFor(50 * ms)
				s.storeOverruled(wrong)
				s.reorg(s.newKey(2))
				s.runFor(staleLimit)
				for _, r := range s.relays {
					s.refuses(r, right, auction.AbandonedParent)
				}
			})
		})
	}
}

func TestAWrongNodeThatIsFirstToSeeAReorgServesNothing(t *testing.T) {
	tell(t, func(s story) {
		right, r := s.open(1), s.follower(tokyo)
		wrong := s.keyOn(1, right.Parent, parent{chainBlock: s.chain.on[right].chainBlock, named: auction.Hash{0xff}, wrong: true})
		for _, r := range s.relays {
			r.tell(news{opened: wrong})
		}
		s.runFor(50 * ms)
		s.allServe(s.save(wrong, 9, tokyo))
		s.announce(s.newKey(1), only(r))
		s.runFor(50 * ms)
		s.refuses(r, wrong, auction.Unavailable)
	})
}

// openInGloas returns slot 2's auctions with and without its parent's payload.
func (s story) openInGloas() (full, empty auction.Key) {
	s.gloasFrom = 1
	s.open(1)
	s.runUntil(s.slotStart(1))
	full = s.newKey(2)
	return full, s.withPayload(full, false)
}

// The relay has left one twin by its own feed, and the other by the quorum's. Either may have the lower key.
func TestARelayThatMissedAReorgBackToATwinSendsItsBidsElsewhere(t *testing.T) {
	t.Parallel()
	for _, turns := range []int{1, 2} {
		t.Run("", func(t *testing.T) {
			tell(t, func(s story) {
				head, r := s.open(1), s.voters(tokyo)[0]
				twin := s.rivalOf(head)
				for turn := range turns + 1 {
					if s.runFor(100 * ms); turn == turns {
						s.breakStream(r, longestFault)
					}
					head, twin = twin, head
					s.reorg(head)
				}
				s.runFor(2 * staleLimit)
				b := s.newBid(head, 5, 1)
				s.offer(b, r)
				s.runFor(staleLimit)
				require.NotNil(t, b.refusal)
				require.Equal(t, auction.Unavailable, b.refusal.Code)
				s.refuses(r, head, auction.Unavailable)
			})
		})
	}
}

func TestVotersThatFoundATwinOnTheChainDoNotAbandonItByLosingTheirNodes(t *testing.T) {
	tell(t, func(s story) {
		twin, deaf := s.rivalOf(s.open(1)), s.list(in(tokyo).others)
		s.runFor(staleLimit)
		for _, r := range deaf {
			s.breakStream(r, 100*ms)
		}
		s.reorg(twin)
		s.runFor(staleLimit)
		b := s.save(twin, 5, tokyo)
		for _, r := range deaf {
			s.breakStream(r, longestFault)
		}
		s.runFor(staleLimit)
		s.allServe(b)
	})
}

// A node reports a reorg before it announces the new attributes, which may keep the parent hash.
func TestAHashIsNotCalledAbandonedBeforeAnotherParentIsAnnounced(t *testing.T) {
	tell(t, func(s story) {
		twin := s.rivalOf(s.open(1))
		s.runFor(staleLimit)
		for _, r := range s.relays {
			r.feed.buildless = true
			s.breakStream(r, 100*ms)
		}
		s.reorg(twin)
		for _, want := range []auction.Code{auction.Unavailable, auction.AbandonedParent} {
			s.runFor(staleLimit + 100*ms)
			b := s.newBid(twin, 5, 1)
			s.offer(b, s.follower(tokyo))
			s.runFor(50 * ms)
			require.NotNil(t, b.refusal)
			require.Equal(t, want, b.refusal.Code)
			s.refuses(s.follower(tokyo), twin, want)
			s.reorg(s.newKey(1))
		}
	})
}

func TestRelaysThatWereDownLearnThatAPayloadWasWithheld(t *testing.T) {
	tell(t, func(s story) {
		full, empty := s.openInGloas()
		s.reorg(full)
		s.save(full, 9, usEast)
		stopping(crash).strike(s.world, in(usEast, usWest, euWest), 300*ms)
		s.reorg(empty)
		s.runFor(350 * ms)
		for range 10 {
			for _, r := range s.list(in(usEast, usWest, euWest)) {
				s.askHeader(r, full, nil, func(a host.Answer) { require.NotNil(t, a.Refusal) })
			}
			s.runFor(50 * ms)
		}
		s.refuses(s.follower(usEast), full, auction.AbandonedParent)
		s.allServe(s.save(empty, 5, usEast))
	})
}

// Tokyo is the last region to hear from the only one that was listening.
func TestARelayThatStartsOnALaggingNodeHearsEveryRegionBeforeItServesAPayload(t *testing.T) {
	tell(t, func(s story) {
		full, empty := s.openInGloas()
		s.announce(full, in(tokyo).others)
		s.save(full, 9, usEast)
		stopping(crash).strike(s.world, in(usEast, usWest), 300*ms)
		stopping(crash).strike(s.world, in(tokyo), 450*ms)
		s.killAll(in(euWest))
		s.cut(in(euNorth), in(usEast, usWest), time.Second)
		s.announce(empty, in(tokyo).others)
		s.runFor(500 * ms)
		for _, r := range s.list(in(tokyo)) {
			r.turnTo(full)
		}
		for range 40 {
			s.askHeader(s.follower(tokyo), full, nil, func(a host.Answer) { require.NotNil(t, a.Refusal) })
			s.runFor(10 * ms)
		}
	})
}

func TestALatePayloadLeavesTheParentWithoutItLive(t *testing.T) {
	tell(t, func(s story) {
		full, empty := s.openInGloas()
		s.reorg(empty)
		b := s.save(empty, 5, usEast)
		s.reorg(full)
		s.allServe(s.save(full, 9, tokyo))
		s.allServe(b)
	})
}

func TestVotersThatStartedFarAheadVoteOnceTheirClocksAreRight(t *testing.T) {
	tell(t, func(s story) {
		s.save(s.open(1), 1, usEast)
		s.killAll(in(euNorth, tokyo))
		for _, r := range s.voters(usEast)[:2] {
			s.stepClock(r, time.Hour, 2*time.Second)
			s.stop(r, powerLoss, 10*ms)
		}
		s.runUntil(s.slotStart(3))
		s.demandAuction(in(usEast, usWest, euWest), 4)
	})
}

func TestAMinorityOfFastMachinesMovesNobodysWindow(t *testing.T) {
	for _, by := range []time.Duration{time.Minute, time.Hour} {
		tell(t, func(s story) {
			s.save(s.open(1), 1, usEast)
			fast := append(s.voters(tokyo), s.voters(usEast)[:2]...) // one short of a quorum
			for _, r := range fast {
				s.stepClock(r, by, time.Second)
			}
			s.runFor(500 * ms)
			far := s.newKey(s.slotOnSale(s.now + by))
			for _, r := range fast {
				r.tell(news{opened: far})
			}
			s.runUntil(s.slotStart(2))
			s.allServe(s.save(s.open(3), 5, euWest))
		})
	}
}

// A node that denies its blocks cannot say which of two hashes is the payload, so its relay has only a doubt to go by.
func TestAWrongRootHidesNoWithheldPayload(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ rightFirst, everywhere, unlent bool }{
		"in place of the right one":                           {},
		"after the right one":                                 {rightFirst: true},
		"after the right one, at every node":                  {rightFirst: true, everywhere: true},
		"in place of the right one, with no header to borrow": {unlent: true},
		"after the right one, with no header to borrow":       {rightFirst: true, unlent: true},
		"at every node, with no header to borrow":             {rightFirst: true, everywhere: true, unlent: true},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s story) {
				full, empty := s.openInGloas()
				r := s.follower(tokyo)
				s.denyBlocks(r, longestFault)
				if c.unlent {
					toEach((*world).denyBlocks)(s.world, only(r).others, longestFault)
				}
				s.announce(full, func(v *relay) bool { return v != r || c.rightFirst })
				s.runFor(50 * ms)
				served := full
				wrong := s.keyOn(2, full.Parent, parent{chainBlock: s.chain.on[full].chainBlock, named: auction.Hash{0xff}, wrong: true})
				for _, v := range s.relays {
					if v == r || c.everywhere {
						v.turnTo(wrong)
					}
				}
				if c.everywhere {
					served = wrong
				}
				s.allServe(s.save(served, 9, usEast))

				s.announce(empty, only(r))
				s.runFor(50 * ms)
				s.refuses(r, full, auction.Unavailable)
			})
		})
	}
}

func TestALatePayloadIsToldFromAWithheldOneWithoutTheBlock(t *testing.T) {
	tell(t, func(s story) {
		full, empty := s.openInGloas()
		r := s.follower(tokyo)
		s.denyBlocks(r, longestFault)
		s.reorg(empty)
		b := s.save(empty, 5, usEast)
		s.reorg(full)
		s.allServe(b)
	})
}

func TestALatePayloadIsToldFromAWithheldOneThoughNoNodeGivesTheBlock(t *testing.T) {
	tell(t, func(s story) {
		full, empty := s.openInGloas()
		toEach((*world).denyBlocks)(s.world, everyone, longestFault)
		s.reorg(empty)
		b := s.save(empty, 5, usEast)
		s.reorg(full)
		s.allServe(b)
	})
}

func TestADoubtOfAWrongRootLeavesTheRightOneServed(t *testing.T) {
	tell(t, func(s story) {
		s.open(1)
		s.runUntil(s.slotStart(1))
		s.open(2)
		r, right := s.follower(tokyo), s.open(2) // the parent of a late head, which outlives it
		b := s.save(right, 5, usEast)
		r.turnTo(s.keyOn(2, right.Parent, parent{chainBlock: s.chain.on[right].chainBlock, named: auction.Hash{0xff}, wrong: true}))
		s.reorg(s.newKey(2))
		s.runFor(50 * ms)
		s.breakStream(r, time.Second)
		s.allServe(b)
	})
}

// The relay's node has left the block that the auction names, and nothing shows it that another was meant.
func TestAnAuctionThatNamesAnAncestorGoesWithThatAncestor(t *testing.T) {
	tell(t, func(s story) {
		r := s.follower(tokyo)
		first, fork := s.newKey(1), s.newKey(1)
		s.reorg(first)
		s.runFor(50 * ms)
		s.reorg(fork)
		s.runFor(50 * ms)
		onFork := s.newKey(2)
		s.announce(first, only(r).others)
		s.runUntil(s.slotStart(1))
		r.turnTo(onFork)
		on := s.chain.on[s.newKey(2)]
		wrong := s.keyOn(2, on.hash, parent{chainBlock: on.chainBlock, named: on.parent.root, wrong: true})
		s.announce(wrong, only(r).others)
		s.runFor(staleLimit)

		require.False(t, s.reorgedFor(r.process, wrong))
		s.refuses(r, wrong, auction.AbandonedParent)
		require.False(t, s.namesBlockLeftBy(s.follower(usEast).process, wrong), "a relay whose node has the ancestor is not excused")

		r.turnTo(wrong)
		require.False(t, s.namesBlockLeftBy(r.process, wrong), "nor is one whose node has turned back")
		s.allServe(s.save(wrong, 9, usEast))
	})
}

func TestOnlyAStallThatHidesAReorgBackExcusesARefusal(t *testing.T) {
	for _, hidden := range []bool{false, true} {
		tell(t, func(s story) {
			first, r := s.open(1), s.follower(tokyo)
			s.save(first, 9, usEast)
			s.reorg(s.newKey(1))
			s.runFor(50 * ms)
			s.reorg(first)
			if !hidden {
				s.runFor(50 * ms)
			}
			s.stallFeed(r, longestFault)
			s.runFor(settleTime + 100*ms)
			require.Equal(t, !hidden, s.backEverywhereSince(r.process, first, s.now-settleTime))
			require.True(t, s.backEverywhereSince(s.follower(usEast).process, first, s.now-settleTime), "a follower's node has no say at other relays")
			require.Equal(t, !hidden, s.header(r, first).Refusal == nil)
		})
	}
}
