package sim

var admissionMutants = []mutant{
	{"a block that hangs gives up its place at the simulator", Fair, "turns/next.go", "e.Stage == Running && !e.hung", "e.Stage == Running"},
	{"a sender with no credit gets turns at the simulator", Fair, "turns/next.go", "e != nil && (due ||", "e != nil && lane == Believed && (due ||"},
	{"a sender with no credit gets turns", Fair, "admission/upload.go", "for p.turns.Len() > 0 &&", "for class == classes && p.turns.Len() > 0 &&"},
	{"a sender that is alone in its network goes ahead", Fair, "admission/accounts.go", "p.alone.Len() > 0 {", "p.alone.Len() < 0 {"},
	{"a bid is placed by the root that it names", Truthful, "admission/screen.go", "offer.Key, offer.ParentRoot,", "offer.Key, auction.Hash{},"},
	{"an upload that does not end is passed over", Fair, "admission/flights.go", "fs.stallsAt(), fs.Now+hold,", "fs.stallsAt(), fs.Now+lostAfter,"},
}
