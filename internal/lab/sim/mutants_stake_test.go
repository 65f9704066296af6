package sim

var stakeMutants = []mutant{
	{"a bid from the stake has a limit", Covered, "stake/stake.go", "min(maxBid, a.Free())", "a.Free()"},
	{"the newest block's bid is owed", Covered, "stake/stake.go", "a.Awaited, a.Owed = &b, b.Value", "a.Awaited = &b"},
	{"a missed payload's bid is owed", Covered, "stake/stake.go", "b.valueIf(b.Slot >= a.Settled)", "b.valueIf(b.Slot > cleared)"},
	{"a payment may wait in the queue", Covered, "stake/stake.go", "clearing = 4", "clearing = 1"},
	{"a missed payload stops the stake", OneLoss, "stake/book.go", "return b.Missed > b.Resumed", "return false"},
	{"no stake is bid without the network's last payload", OneLoss, "stake/stake.go", "a.Awaited.Payload != builtOn &&", "a.Awaited.Payload == a.Awaited.BuiltOn &&"},
	{"unread blocks stop the stake", OneLoss, "stake/stake.go", "book.Audited < a.Unread {", "book.Audited > a.Unread && a.Unread > 0 {"},
	{"unread blocks are not audited", OneLoss, "stake/stake.go", "a.Unread, found = oldest, Book{Missed: found.Missed}", "a.Unread = oldest"},
	{"a resume accepts no later miss", OneLoss, "stake/stake.go", "Resumed: a.Book.Missed}", "Resumed: a.Book.Missed + 8}"},
	{"a turn to gossip has one owner", BidLimit, "stake/turns.go", "ownerOf(o.Roster, o.Slot, turn) == t.self", "ownerOf(o.Roster, o.Slot, turn) <= t.self"},
	{"a turn to gossip is taken once", BidLimit, "stake/turns.go", "come > t.taken[o.Topic].turns", "come > 0"},
	{"a relay that has just started gossips nothing", BidLimit, "stake/turns.go", "o.Uptime < t.slotDuration*3/2 || ", ""},
	{"debts lower the limit on gossip", BidLimit, "stake/turns.go", "(a.Balance - min(a.Balance, a.Owed)) / ether", "a.Balance / ether"},
	{"the reserve counts towards the limit on gossip", Gossiped, "stake/turns.go", "(a.Balance - min(a.Balance, a.Owed)) / ether", "a.Free() / ether"},
}
