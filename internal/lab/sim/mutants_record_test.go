package sim

const (
	coverageRules = "../records/ledger/coverage.go"
	closingRules  = "../records/ledger/closing.go"
	receivedRules = "../records/ledger/received.go"
	upkeepRules   = "../records/ledger/upkeep.go"
	deletionRules = "../records/ledger/deletions.go"
	unseenRules   = "../records/ledger/unseen.go"
	bookRules     = "../records/ledger/book.go"
)

// recordMutants need real stores and databases, so the tests of package ledger and of lab/aging hunt them.
var recordMutants = []mutant{
	{"a slot is closed only on a verdict", "", closingRules, "errors.Is(verdict, errIncomplete) {\n\t\t\t\tundecided", "false {\n\t\t\t\tundecided"},
	{"a record is whole only with proof", "", closingRules, "rows, verdict == nil)", "rows, true)"},
	{"a slot that a page ends in is not closed", "", closingRules, "listed.First++", ""},
	{"a settled slot stays settled", "", closingRules, "held >= now || l.settled.CompareAndSwap(held, now) {\n\t\t\treturn auction.Slot(max(held, now))", "held >= 0 {\n\t\t\treturn auction.Slot(now)"},
	{"only voters that have settled a slot close it", "", "../records/ledger/gather.go", "r.Final && !l.IsSettled(r.Query.Newest)", "false"},
	{"a closed slot is no whole one", "", coverageRules, "c.proof(slot) != nil", "false"},
	{"an open slot needs its bids' holders", "", coverageRules, "case !c.meetsHolders(slot):", "case false:"},
	{"a voter that has deleted a slot does not vouch for it", "", coverageRules, "return c.proof(slot)", "return nil"},
	{"first and last holders make no quorum together", "", coverageRules, "among.KeepsACopy(last) || among.KeepsACopy(first)", "among.KeepsACopy(func(id roster.RelayID) bool { return last(id) || first(id) })"},
	{"one voter's retention ends no record", "", coverageRules, "!c.view.Roster.IsQuorum(func(id roster.RelayID) bool { return c.heard[id].Wish < h.Wish })", "true"},
	{"no slot before the horizon is listed", "", coverageRules, "case slot < c.marks().Horizon:", "case false:"},
	{"a refilled voter knows what its holders had deleted", "", deletionRules, "max(d.lapsedBelow(view.Roster), min(d.anyone, oldest))", "min(d.anyone, oldest)"},
	{"a voter that repair brought nothing vouches for no deleted slot", "", deletionRules, "min(d.anyone, oldest)", "min(0, oldest)"},
	{"one voter's deletions take no other's word away", "", deletionRules, "!members.IsQuorum(kept) ||", "true ||"},
	{"slots since every backup do not pass for empty", "", receivedRules, "h.Unsure, unseenBefore.Slots, unseen.Slots)", "h.Unsure, unseen.Slots[:0])"},
	{"a restart forgets no unseen slot", "", unseenRules, "l.readClaim(unseenKey, &u.unseenSlots)", "l.readClaim(unseenKey, new(unseenSlots))"},
	{"unseen slots stay so unless others vouch", "", unseenRules, "verdict == nil || part.First", "true || part.First"},
	{"later voters vouch for no slot that was given up", "", unseenRules, "deletions{lapsed: givenUp}", "deletions{}"},
	{"a slot that is proved later is whole for good", "", bookRules, "unread = append(unread, proof)", "_ = proof"},
	{"a voter in doubt does not vouch for its bids", "", receivedRules, "refilling && !isBounded(found)", "refilling && false"},
	{"a damaged slot is in doubt", "", receivedRules, "return spansOf(seen.slots)\n", "return nil\n"},
	{"no bid expires before its record", "", upkeepRules, "return min(before, max(auction.Slot(l.expirable.Load()), disk.ExpiredBelow()))", "return before"},
	{"a bid that the record lacks is added", "", bookRules, "news = append(news, s.encode())", "_ = s"},
}
