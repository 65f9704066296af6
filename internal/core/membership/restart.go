package membership

// NeedsRestart reports whether a relay that has yet to serve must start again to take up the installed file: its first
// roster was corrected, or the file gives it another id. `tollgate roster next` gives a peer key the same id in every file.
func (l *Epochs) NeedsRestart() bool {
	for id, key := range l.installed.Keys {
		if key == l.config.Key && l.installed.Fingerprint != l.config.Installed.Fingerprint {
			return l.IsDraft() || id != l.config.Node.Self && !l.wasListed(len(l.chain.links))
		}
	}
	return false
}
