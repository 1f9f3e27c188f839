package torrent

// ForgetDraws makes sure that no secret draw in a backup is used, since it may have been shown after the
// backup was taken. It reports whether there was any. It is for the state from which every founder of a
// restored cluster starts, and never for a running replica.
func (s *Shard) ForgetDraws() (changed bool) {
	for _, sw := range s.sweepQueue {
		if sw.buffer != nil && sw.buffer.ForgetDraws(&s.clock, &s.policy) {
			s.reschedule(sw)
			changed = true
		}
	}
	return changed
}
