package status

// Doctor fails a relay for these problems, though it serves.
const (
	SettingsUnagreed = "settings_unagreed"
	URLNotListed     = "url_not_listed"
)

func (f facts) settingsUnagreed(found report) {
	if f.Agreed.Unagreed != "" {
		found("", nil, "%s, so no stake is bid", f.Agreed.Unagreed)
	}
}

func (f facts) editIgnored(found report) {
	if f.Agreed.Ignored != "" {
		found("", nil, "an edit is ignored: %s", f.Agreed.Ignored)
	}
}

func (f facts) urlNotListed(found report) {
	if f.UnlistedHost != "" {
		found("", nil, "a proposer that knows this relay as %q was refused, since no URL in the roster has that host", f.UnlistedHost)
	}
}
