package window

// ScorerState returns what the latest scored window has handed to the next. The caller must not change it.
func (b *Buffer) ScorerState() []byte { return b.scorerState }
