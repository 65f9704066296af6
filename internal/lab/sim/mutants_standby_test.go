package sim

var standbyMutants = []mutant{
	{"a relay stands by when it is asked to", Once, "admission/queue.go", " && !w.standsBy {", " {"},
	{"a standby waits to be outbid", Once, "admission/standby.go", "w.Standby && !a.Due(w.arrived+confirmAfter)", "false"},
	{"a standby takes over if it hears of no launch", Progress, "admission/admission.go", "\ta.takeOver()\n", ""},
	{"a standby takes over once a date is missed", Progress, "replication/flights.go", "date != nil && !r.Due(", "date == nil || r.Now > 0 || !r.Due("},
	{"a standby waits for no lost region", Progress, "admission/standby.go", " && a.config.Replicator.Silent() == 0", ""},
	{"a bid that is underway is not launched again", Once, "replication/flights.go", "return rank.Beats(r.storedRank(key)) &&", "return false &&"},
	{"a stored pledge is underway until its verdict", Once, "replication/flights.go", "return !r.Due(f.firstAt + parkLimit)", "return false"},
	{"regions yield to a launch before its verdict", Once, "admission/scheduler.go", "m.Launched = message.Ask{Key: f.key, Rank: f.rank}", "m.Launched = message.Ask{}"},
	{"regions share a queue", Once, "admission/window.go", "all, counted := s.theirs()", "all, counted := time.Duration(0), time.Duration(0)"},
}
