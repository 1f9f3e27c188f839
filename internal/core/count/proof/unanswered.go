package proof

// A measured client may go on without new tracker ids, because it is refused or one of its URLs is down.

// sumBesideEcho returns a total of the runs if v has fallen below the request that it echoes, and so is of a later run.
// If only one stopped can end either of those two, the other is missing from the runs, whichever that is.
func (r *Record) sumBesideEcho(v sighting) Pair {
	if v.request == nil || !v.echoed || v.stopped || v.echo.stopped || !v.rests() || v.counter.Up >= v.echo.counter.Up {
		return Pair{}
	}
	s, echoReadAfterMs := &r.runs, v.echo.atMs-queuedPatienceMs
	if s.pastMs != 0 && (s.pastOpen || s.pastMs >= echoReadAfterMs) {
		return Pair{}
	}
	ends := 0
	for i := range s.known() {
		switch p := &s.recent[i]; {
		case !p.stopped:
			return Pair{}
		case p.atMs >= echoReadAfterMs && p.counter.Up >= v.counter.Up:
			ends++
		}
	}
	if ends != 1 {
		return Pair{}
	}
	return s.total(true).plus(v.counter.lower(v.echo.counter))
}

// resumesBesideAnotherURL reports whether the ticket of a client with one counter and several URLs would prove a reset.
// Its tracker id is not waited for, since it may leave that URL for good.
func (r *Record) resumesBesideAnotherURL(q *request, sure, prompt *fact) bool {
	if q.habit != plain || prompt.total == sure.total {
		return false
	}
	other, _ := r.lastOf(func(p *fact) bool { return p.url != q.url && p.endpoint != 0 })
	return other != nil && !r.knows(prompt, plain)
}
