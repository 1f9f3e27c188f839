package v2

// unaskedMakeTheGap is the stage of that name. The books are then about exact without those claims, so no waste is
// left for the slack to cover. The bounds are chosen: further out, waste or a surplus explains a quarter of them or more.
func unaskedMakeTheGap(a *assessment) bool {
	const least, most = 3.0 / 4, 4.0 / 3
	gap := a.Gap.Bytes
	return gap-a.Gap.Excuse >= least*a.dataless && gap <= most*a.dataless
}

// paidLast reports whether an account gets only what the other claims leave. A gap across an outage enters no belief,
// so held bytes are all that tells a member who lies in each outage from its neighbours.
func (e *entry) paidLast() bool { return e.prior.Inflates || e.prior.MuchHeld && e.unserved }
