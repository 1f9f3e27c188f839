package judge

// ShownStanding is the standing that the member's claims alone give it. A ban for conduct casts no doubt on them.
func (r *Record) ShownStanding() Standing {
	if r.converted && r.second().IsOnlyBanned() {
		return Good
	}
	return r.Standing
}

// HasEstimate reports whether Evidence's BackedRatio is more than what is assumed of anybody.
func (r *Record) HasEstimate() bool {
	if r.converted {
		return r.second().HasEstimate()
	}
	return r.Credited > 0
}
