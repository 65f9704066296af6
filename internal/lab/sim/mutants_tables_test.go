package sim

const (
	copyRules   = "../records/standing/copy.go"
	refillRules = "../records/standing/refill.go"
	calmRules   = "../records/standing/calm.go"
	relayRules  = "../records/standing/relay.go"
	choiceRules = "../records/choice/choice.go"
)

// tablesMutants are hunted in the tables' own world.
var tablesMutants = []mutant{
	{"a table counts only while it is whole", TableRead, copyRules, "return c.lasting.Whole && !c.handingOver()", "return !c.handingOver()"},
	{"a table waits for the old voters' writes", TableRead, copyRules, "&& !c.handingOver() && c.IsSure()", "&& c.IsSure()"},
	{"a table waits while the old roster is in hand", TableRead, copyRules, "(owed || c.relay.now", "(owed && false || c.relay.now"},
	{"a table waits for a roster that is retired", TableRead, relayRules, "cmp.Or(v.Previous, v.Retired)", "cmp.Or(v.Previous)"},
	{"a table in a restored folder is not whole", TableRead, copyRules, "Lasting{Whole: !doubted}", "Lasting{Whole: true}"},
	{"a table that may be put back is withheld", TableRead, copyRules, "return !facts.Withheld && (!facts.Recovering || !facts.View.Roster.Votes(c.self))", "return facts != nil"},
	{"a table confirms nothing until its relay has recovered", TableRead, copyRules, "return !c.relay.facts.Withheld && !c.relay.facts.Recovering", "return c.IsSure()"},
	{"a table confirms nothing for a roster that has yielded", TableRead, copyRules, "serial >= c.relay.newest()", "serial >= c.view().Serial"},
	{"a table is read only under the newest roster", TableRead, relayRules, "return r.facts.View.Serial == serial && r.newest() == serial", "return true"},
	{"a table is handed over by the roster just before", TableRead, copyRules, "c.handOver(last)", "c.handOver(before.Roster)\n\t\tc.direct = true"},
	{"a table is refilled by copies that meet every quorum", TableRead, refillRules, "members.KeepsACopy(whole)", "slices.ContainsFunc(members.AllVoters(), whole)"},
	{"a table that is damaged is handed over again", TableRead, copyRules, "c.previous, c.direct = last, true", ""},
	{"a table is refilled by whole copies", TableRead, refillRules, "c.heard[peer] || theirs.Whole", "true"},
	{"a table that has lost something needs the present voters", TableRead, refillRules, "!c.lasting.Whole && !c.isJoiner() && !c.covers(view.Roster):", "false:"},
	{"a table's condition holds for one life", TableRead, copyRules, "return c.life == life", "return true"},
	{"a table's write is made again after a refill", TableRead, calmRules, "return began >= c.calm.since[Writer]", "return true"},
	{"a table's choice is accepted before it is chosen", OneChoice, choiceRules, "case s.accepted != s.promised:", "case false:"},
	{"a table's choice gives way to a later ballot", OneChoice, choiceRules, "case next.promised != s.promised:", "case false:"},
}
