package sim

const inPreferences = "../records/preferences/"

var termsMutants = []mutant{
	{"one reading of the terms is chosen for a slot", KeepsTerms, inPreferences + "fixed.go", "return t.offer(ctx, fixedTerms, slot, slices.Concat(proposer[:], digest[:], value))", "t.Heed(slices.Concat(encode(fixedTerms, slot), proposer[:], digest[:], value)); return nil"},
	{"a slot's terms are a quorum's", KeepsTerms, inPreferences + "fixed.go", "valueOf(held[string(key)])", "valueOf(t.held(key))"},
	{"a slot's list is a quorum's", KeepsTerms, inPreferences + "addresses.go", "newest := digestIn(current)", "newest := digestIn(t.held(currentListKey))"},
	{"only the latest token sets terms", KeepsTerms, inPreferences + "standing.go", "!covers(held[string(tokens[i])])", "!covers(t.held(tokens[i]))"},
	{"a repeat outdates a change that failed", KeepsTerms, inPreferences + "standing.go", " && isUnrivalled(record, held)", ""},
	{"a repeat outdates a rival of the same date", KeepsTerms, inPreferences + "dated.go", "dateOf(record), valueOf(record))", "dateOf(record), nil)"},
	{"a change is dated after the last, whatever the clock says", KeepsTerms, inPreferences + "dated.go", "max(millis(now), lastDate(key, held)+1)", "millis(now)"},
	{"one timestamp confirms one set of terms", KeepsTerms, inPreferences + "signed.go", "err != nil || !bytes.Equal(current, own)", "err != nil || current == nil"},
	{"no token changes signed terms", KeepsTerms, inPreferences + "signed.go", "return terms.Filtered || terms.SimulatedOnly || len(terms.Builders) > 0", "return terms.SimulatedOnly"},
	{"a token gives way to a signature that overtakes it", KeepsTerms, inPreferences + "standing.go", "case barsTokens(after[string(stamps[i])]):", "case false:"},
	{"a signature looks for a token's change that is under way", KeepsTerms, inPreferences + "signed.go", "!isUnrivalled(record, held)", "false"},
	{"a signed filter keeps its list", KeepsTerms, inPreferences + "addresses.go", "slices.Concat(list.All, signedFor.All)", "slices.Concat(list.All, signedFor.All[:0])"},
	{"a signed filter takes in the newest list", KeepsTerms, inPreferences + "addresses.go", "slices.Concat(list.All, signedFor.All)", "signedFor.All"},
	{"a bid is judged by its slot's terms", KeepsTerms, "../chain/terms/judge.go", "registration.Terms.Admit(trace.Builder, a.Simulated); refusal != nil", "registration.Terms.Admit(trace.Builder, a.Simulated); false"},
	{"terms can rule out a relay with no simulator", KeepsTerms, "../chain/terms/judge.go", "registration.Terms.Admit(trace.Builder, a.Simulated)", "registration.Terms.Admit(trace.Builder, true)"},
}
