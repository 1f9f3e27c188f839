package window

// restingStateBytesMax bounds the scorer's state of a buffer at rest, which each announce would copy.
const restingStateBytesMax = 1024

// AtRest reports whether the buffer is small, and only remembers: no window, witness or trial is waiting on it.
func (b *Buffer) AtRest() bool {
	_, pending := b.PendingAtMs()
	witnessed := len(b.sessions)+len(b.coldStore.entries)+len(b.audits)+len(b.closedAudits.subjects)+len(b.closedAudits.drawn) > 0
	return !pending && !witnessed && len(b.scorerState) <= restingStateBytesMax
}
