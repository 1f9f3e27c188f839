package proof

// Some bytes wait for a request that may never come: behind a missing seq, or where a deaf client's next reading could contradict them.

// Waits reports whether Settle may yet count something.
func (r *Record) Waits(at Arrival) bool {
	return r.stampMs >= at.SilentMs && !r.waiting().none()
}

// waiting returns the bytes that wait.
func (r *Record) waiting() Pair {
	if r.numbers != nil {
		if up, down := r.numbers.Waiting(); up|down != 0 {
			return Pair{up, down}
		}
	}
	_, claimed := r.series.total()
	return claimed.over(r.paid)
}

// Settle counts the bytes that have waited for long enough.
func (r *Record) Settle(at Arrival) Pair {
	before := r.paid
	if r.numbers != nil {
		rise := r.numbers.Lapse(at.SilentMs, r.stampMs)
		r.paid = r.paid.plus(Pair{rise.Uploaded, rise.Downloaded})
	}
	switch s := &r.series; {
	case s.asked && r.stampMs >= at.SilentMs:
	case s.asked && r.follows:
		*s = series{}
	default:
		s.release(at.SilentMs)
		counted, _ := s.total()
		r.paid = r.paid.higher(counted)
	}
	return r.paid.over(before)
}
