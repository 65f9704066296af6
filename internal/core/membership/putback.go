package membership

// MayBePutBack reports whether this voter trusts its folder, and its peers may yet show that to be an old one.
func (l *Epochs) MayBePutBack() bool {
	t := l.latest()
	return t != nil && t.node != nil && t.node.MayBePutBack()
}
