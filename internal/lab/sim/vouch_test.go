package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

func (s story) noneServes(key auction.Key) {
	for _, r := range s.relays {
		if r.up() {
			require.NotNil(s.t, s.header(r, key).Refusal, "%v", r)
		}
	}
}

func TestAParentThatOnlyAMinorityHadGoesWhenTheyLeaveIt(t *testing.T) {
	tell(t, func(s story) {
		lost := s.newKey(1)
		s.announce(lost, in(tokyo))
		s.runFor(300 * ms)
		s.allServe(s.save(lost, 9, tokyo))
		s.reorg(s.newKey(1))
		s.runFor(staleLimit + 20*ms)
		s.noneServes(lost)

		late := s.newBid(lost, 11, 1)
		s.offer(late, s.follower(usEast))
		s.runFor(300 * ms)
		require.NotNil(t, late.refusal)
	})
}

func TestAHungMinorityKeepsNoParentOnSaleAgainstAQuorumThatNeverHadIt(t *testing.T) {
	tell(t, func(s story) {
		s.open(1)
		s.runUntil(s.slotStart(1))
		lost := s.newKey(2)
		s.announce(lost, in(tokyo))
		s.runFor(300 * ms)
		s.allServe(s.save(lost, 9, tokyo))
		s.announce(s.newKey(2), in(tokyo).others)
		s.runFor(staleLimit + 20*ms)
		s.noneServes(lost)
	})
}

func TestADeadVotersWordKeepsNoParentOnSale(t *testing.T) {
	tell(t, func(s story) {
		lost := s.newKey(1)
		s.announce(lost, in(tokyo))
		s.runFor(300 * ms)
		s.allServe(s.save(lost, 9, tokyo))
		s.killAll(in(tokyo))
		s.runFor(staleLimit)
		s.noneServes(lost)
	})
}

func TestOneConnectedNodeIsEnoughToServeEverywhere(t *testing.T) {
	tell(t, func(s story) {
		b := s.save(s.open(1), 9, usEast)
		for _, r := range s.list(only(s.voters(tokyo)[1]).others) {
			s.breakStream(r, longestFault)
		}
		s.runFor(2 * staleLimit)
		s.allServe(b)
	})
}

func TestNothingIsServedOnAParentThatADeepReorgTookWhileNobodyListened(t *testing.T) {
	tell(t, func(s story) {
		s.open(1)
		s.runUntil(s.slotStart(1))
		old := s.open(2)
		s.save(old, 9, usEast)
		for _, r := range s.relays {
			s.breakStream(r, time.Second)
			s.denyBlocks(r, longestFault)
		}
		s.runFor(50 * ms)
		top := s.newBlock(4, s.newBlock(3, s.newBlock(2, s.chain.tip)))
		s.reorg(s.keyOn(4, top.hash, parent{chainBlock: top, named: top.root}))
		s.runFor(staleLimit)
		s.noneServes(old)
		s.runFor(2 * time.Second)
		s.noneServes(old)
	})
}

func TestNothingIsServedOnAPayloadThatWasWithheldWhileEveryRelayWasDown(t *testing.T) {
	t.Parallel()
	for name, buildless := range map[string]bool{"nodes build blocks": false, "they do not": true} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s story) {
				for _, r := range s.relays {
					r.feed.buildless = buildless
				}
				full, empty := s.openInGloas()
				s.reorg(full)
				s.save(full, 9, usEast)
				stopping(crash).strike(s.world, everyone, 120*ms)
				s.reorg(empty)
				s.runFor(time.Second)
				s.noneServes(full)
			})
		})
	}
}

func TestAPayloadIsServedAfterAnOutageOnceANodeAnnouncesItUnderAWrongRoot(t *testing.T) {
	tell(t, func(s story) {
		full, _ := s.openInGloas()
		s.reorg(full)
		b := s.save(full, 9, usEast)
		stopping(crash).strike(s.world, everyone, 120*ms)
		s.runFor(500 * ms)
		s.mislead(only(s.voters(tokyo)[0]), full.Slot)
		s.runFor(2 * staleLimit)
		s.allServe(b)
	})
}

// Some relay is listening at every moment, and each hears just what it would if the payload still stood.
func TestNothingIsServedOnAPayloadThatEachNodeLeftOutInAGapOfItsOwn(t *testing.T) {
	tell(t, func(s story) {
		full, empty := s.openInGloas()
		s.reorg(full)
		s.save(full, 9, usEast)
		for region := range s.roster.Regions() {
			for _, r := range s.list(in(region)) {
				s.breakStream(r, 100*ms)
			}
			s.announce(empty, in(region))
			s.runFor(150 * ms)
		}
		s.runFor(staleLimit)
		s.noneServes(full)
	})
}

func TestNothingIsServedOnAConfirmedPayloadThatIsLeftOutInASecondGap(t *testing.T) {
	tell(t, func(s story) {
		full, empty := s.openInGloas()
		s.reorg(full)
		b := s.save(full, 9, usEast)
		toEach((*world).breakStream)(s.world, everyone, 100*ms)
		s.runFor(staleLimit + 200*ms)
		s.allServe(b)
		toEach((*world).breakStream)(s.world, everyone, 100*ms)
		s.reorg(empty)
		s.runFor(staleLimit + 200*ms)
		s.noneServes(full)
	})
}

func TestRelaysThatMissedAPayloadsAnnouncementStillHearItWithheld(t *testing.T) {
	tell(t, func(s story) {
		full, empty := s.openInGloas()
		deaf := in(usEast, usWest, euWest)
		for _, r := range s.list(deaf) {
			s.breakStream(r, 100*ms)
		}
		s.reorg(full)
		s.runFor(staleLimit)
		s.allServe(s.save(full, 9, tokyo))
		s.announce(empty, deaf)
		s.runFor(staleLimit)
		s.noneServes(full)
	})
}

// misname saves a bid in an auction for which every node gives an ancestor's root. No relay learns from the block's body that it is wrong.
func (s story) misname() (wrong auction.Key) {
	s.open(1)
	s.runUntil(s.slotStart(1))
	on := s.chain.on[s.newKey(2)]
	wrong = s.keyOn(2, on.hash, parent{chainBlock: on.chainBlock, named: on.parent.root, wrong: true})
	s.reorg(wrong)
	s.save(wrong, 9, usEast)
	return wrong
}

func TestAnAuctionThatOnlyEverNamedAnAncestorGoesWithItsParent(t *testing.T) {
	t.Parallel()
	for _, down := range []group{only(), everyone} {
		t.Run("", func(t *testing.T) {
			tell(t, func(s story) {
				wrong := s.misname()
				for _, r := range s.list(down) {
					s.stop(r, crash, 120*ms)
				}
				s.reorg(s.newKey(2))
				s.runFor(1500 * ms)
				s.noneServes(wrong)
			})
		})
	}
}

// After a restart the ancestor is known only as the head's parent, and its own header is denied.
func TestAnAncestorWhoseHeaderIsDeniedKeepsNoParentOnSale(t *testing.T) {
	tell(t, func(s story) {
		wrong := s.misname()
		for _, r := range s.relays {
			s.denyBlocks(r, longestFault)
			s.stop(r, crash, 120*ms)
		}
		s.reorg(s.newKey(2))
		s.runFor(time.Second)
		s.noneServes(wrong)
	})
}

func TestALateHeadsParentIsServedThoughEveryRelayHasRestarted(t *testing.T) {
	tell(t, func(s story) {
		s.open(1)
		s.runUntil(s.slotStart(1))
		s.open(2)
		b := s.save(s.open(2), 9, usEast)
		stopping(crash).strike(s.world, everyone, 120*ms)
		s.runFor(time.Second)
		s.allServe(b)
	})
}

func TestAParentThatCameBackDuringAnOutageIsNotCalledAbandonedBeforeANodeIsHeard(t *testing.T) {
	tell(t, func(s story) {
		first := s.leave()
		stopping(crash).strike(s.world, everyone, 120*ms)
		for _, r := range s.relays {
			s.breakStream(r, 900*ms)
		}
		s.reorg(first)
		s.runFor(500 * ms)
		b := s.newBid(first, 1, 1)
		s.offer(b, s.voters(usEast)[0])
		s.runFor(50 * ms)
		require.NotNil(t, b.refusal)
		require.Equal(t, auction.Unavailable, b.refusal.Code)
		s.refuses(s.voters(usEast)[0], first, auction.Unavailable)
	})
}

// noneCallsAbandoned requires that some relays send both bids and proposers elsewhere.
func (s story) noneCallsAbandoned(key auction.Key, among group) {
	for _, r := range s.list(among) {
		b := s.newBid(key, 1, 1)
		s.offer(b, r)
		header := s.header(r, key)
		s.runFor(50 * ms)
		for _, refusal := range []*auction.Refusal{b.refusal, header.Refusal} {
			require.NotNil(s.t, refusal, "%v", r)
			if refusal.Code != auction.Unavailable {
				s.violate(Truthful, "%v answered %s for a parent that is back on the chain", r, refusal.Code)
			}
		}
	}
}

// leave opens a slot, and has every relay see its parent go.
func (s story) leave() (first auction.Key) {
	first = s.open(1)
	s.reorg(s.newKey(1))
	s.runFor(staleLimit)
	return first
}

func TestAParentThatCameBackUnheardIsNotCalledAbandonedHoweverLongTheNodesAreAway(t *testing.T) {
	t.Parallel()
	for name, restarted := range map[string]group{"all restart": everyone, "most restart": in(usEast, usWest, euWest), "none restarts": only()} {
		t.Run(name, func(t *testing.T) {
			tellInSlotsOf(t, 6*time.Second, func(s story) {
				first := s.leave()
				stopping(crash).strike(s.world, restarted, 120*ms)
				toEach((*world).breakStream)(s.world, everyone, time.Minute)
				s.reorg(first)
				s.runFor(2500 * ms)
				s.noneCallsAbandoned(first, only(s.voters(usEast)[0], s.voters(tokyo)[0], s.follower(usEast)))
			})
		})
	}
}

func TestAPayloadThatCameBackInAGapIsNotCalledAbandoned(t *testing.T) {
	tell(t, func(s story) {
		full, empty := s.openInGloas()
		s.reorg(full)
		s.runFor(staleLimit)
		s.reorg(empty)
		s.runFor(staleLimit)
		s.refuses(s.voters(usEast)[0], full, auction.AbandonedParent)
		toEach((*world).breakStream)(s.world, everyone, 100*ms)
		s.reorg(full)
		s.runFor(2 * staleLimit)
		s.noneCallsAbandoned(full, in(usEast))
	})
}

func TestARelayThatHearsNobodyCallsNoParentAbandoned(t *testing.T) {
	tell(t, func(s story) {
		alone := s.voters(tokyo)[0]
		s.breakStream(alone, time.Minute)
		first := s.leave()
		s.refuses(alone, first, auction.AbandonedParent)
		s.killAll(only(alone).others)
		s.reorg(first)
		s.runFor(2 * staleLimit)
		s.noneCallsAbandoned(first, only(alone))
	})
}

func TestAParentThatStaysAwayIsCalledAbandonedOnceTheNodesAreHeardAgain(t *testing.T) {
	tell(t, func(s story) {
		first, deaf := s.leave(), s.follower(usEast)
		stopping(crash).strike(s.world, everyone, 120*ms)
		s.breakStream(deaf, time.Minute)
		s.runFor(time.Second)
		s.refuses(s.voters(tokyo)[0], first, auction.AbandonedParent)
		s.refuses(deaf, first, auction.AbandonedParent)
	})
}

func TestAParentIsNotCalledUnknownForWantOfAQuorumsWord(t *testing.T) {
	t.Parallel()
	for name, prepare := range map[string]func(story) auction.Key{
		"only its own node is back": func(s story) auction.Key {
			first := s.leave()
			s.announce(first, in(tokyo))
			return first
		},
		"it is cut off from those that know": func(s story) auction.Key {
			s.open(1)
			s.partition(in(tokyo), never)
			key := s.newKey(1)
			s.announce(key, in(tokyo).others)
			return key
		},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s story) {
				b := s.newBid(prepare(s), 1, 1)
				s.runFor(50 * ms)
				s.offer(b, s.voters(tokyo)[0])
				s.runFor(600 * ms)
				require.NotNil(t, b.refusal)
				require.Equal(t, auction.Unavailable, b.refusal.Code)
			})
		})
	}
}

func TestABlockThatWasReadForOneSlotNeedsNoReadingForTheNext(t *testing.T) {
	tell(t, func(s story) {
		s.open(1)
		s.runUntil(s.slotStart(1))
		s.open(2)
		s.runFor(100 * ms)
		toEach((*world).denyBlocks)(s.world, everyone, longestFault)
		head := s.chain.head[2]
		b := s.save(s.open(2), 9, usEast) // on the head's parent
		s.reorg(s.newKey(2))
		s.runFor(50 * ms)
		s.reorg(head)
		s.runFor(staleLimit)
		s.allServe(b)
	})
}
