package sim

var leasesMutants = []mutant{
	{"a leaf is leased to one request", OneMessage, "leases/voter.go", "!taken || owner == ask.Name", "!taken || owner != (Name{})"},
	{"a leaf is spent once", OneMessage, "leases/holder.go", "leaf, p.leaves = p.leaves[0], p.leaves[1:]", "leaf, p.leaves = p.leaves[len(p.leaves)-1], p.leaves[1:]"},
	{"a leaf is won once", OneMessage, "leases/holder.go", "!r.won[leaf] && ", ""},
	{"a voter that starts vouches only for later leaves", OneMessage, "leases/voter.go", "known && ask.Slot > floor", "known && ask.Slot >= floor"},
	{"a voter vouches for no leaf until it has a floor", OneMessage, "leases/voter.go", "known && ask.Slot > floor", "(!known || ask.Slot > floor)"},
	{"only a voter that is sure guards a leaf", OneMessage, "leases/holder.go", "holds(id) && r.grants[id].Sure", "holds(id)"},
	{"two regions guard a leaf against a clone", OneMessage, "leases/holder.go", " && members.MostVoters((first+1)%members.Regions(), in)", ""},
	{"a lease needs a quorum", OneMessage, "leases/holder.go", "r.members.IsQuorum(holds) && ", ""},
	{"a floor needs a quorum", OneMessage, "leases/voter.go", "r.members.IsQuorum(within)", "within(k.Self)"},
	{"a clock alone turns no lease back", OneMessage, "leases/voter.go", "k.onSaleAt(now.Clock+AskLife), now.Chain,", "k.onSaleAt(now.Clock+AskLife),"},
	{"a beacon node alone turns no lease back", OneMessage, "leases/voter.go", "k.onSaleAt(now.Clock+AskLife), now.Chain,", "now.Chain,"},
	{"a clock alone brings no lease forward", OneMessage, "leases/leases.go", "min(k.onSaleAt(now.Clock), now.Chain)", "k.onSaleAt(now.Clock)"},
	{"a beacon node alone brings no lease forward", OneMessage, "leases/leases.go", "min(k.onSaleAt(now.Clock), now.Chain)", "now.Chain"},
	{"a voter leases no slot that it has given up", OneMessage, "leases/voter.go", " && term.Open", ""},
	{"a voter leases only for the slot's roster", OneMessage, "leases/voter.go", " && term.Roster == ask.Roster", ""},
	{"each roster has its own floor", OneMessage, "leases/voter.go", "floor, known := k.floors[term.Reign]\n", "floor, known := slices.Min(append(slices.Collect(maps.Values(k.floors)), 1<<62)), true\n"},
	{"the registration's leaf is not leased", OneMessage, "leases/life.go", "uint64(leaf))", "uint64(leaf) - 1)"},
	{"a key's life ends", OneMessage, "leases/life.go", "slot < l.End()", "slot <= l.End()"},
	{"a bid spares the envelope's leaf", HasLeaf, "leases/holder.go", "p, needed := k.purse(slot), 2", "p, needed := k.purse(slot), 1"},
	{"every quorum guards some leaves", HasLeaf, "leases/holder.go", "roster.Region(leaf) % members.Regions()", "roster.Region(leaf) % 1"},
}
