package evidence

// Len returns how many bytes the head takes, with the scorer state.
func (h *HeadReader) Len() int { return h.stateTo }
