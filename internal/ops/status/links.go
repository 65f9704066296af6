package status

// These checks name a faulty link between two relays. The regions may be in step all the while.

const linkCut, linkLossy = "link_cut", "link_lossy"

// betweenRelays is the subject of a cut that only its two ends can see.
const betweenRelays = "between relays"

func (f facts) relaysCut(found report) {
	var cut []string
	for _, r := range f.Regions {
		if !r.Detoured && !r.unreachable() { // or the whole region is reported
			cut = append(cut, r.CutFrom...)
		}
	}
	if len(cut) > 0 {
		found(betweenRelays, nil, "%s has no direct link to %s, one way or both, so messages take a longer way", f.Name, Some(cut))
	}
}

func (f facts) linkLossy(found report) {
	var all Loss
	regions := 0
	for _, r := range f.Regions {
		if r.Loss != nil {
			all, regions = Loss{max(all.Share, r.Loss.Share), append(all.From, r.Loss.From...)}, regions+1
		}
	}
	blame := ""
	if regions > 1 && regions >= len(f.Regions)-1 {
		blame = ", so the fault is probably at this end"
	}
	if regions > 0 {
		found("", nil, "up to %.0f%% of packets are lost on their way from %s to %s%s", 100*all.Share, Some(all.From), f.Name, blame)
	}
}
