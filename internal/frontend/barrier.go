package frontend

import (
	"context"
	"errors"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/frontend/reply"
)

const (
	// missesMax is how many requests may wait for a barrier. More are shed.
	missesMax = 4096
	// renewEvery is how often the lease is renewed when no request misses.
	renewEvery = 500 * time.Millisecond
	// barrierSpacing keeps a flood of unknown passkeys from becoming a flood of
	// Raft messages.
	barrierSpacing = 2 * time.Millisecond
)

// confirmLater queues a request that the copy of the directory could not vouch for.
func (s *Server) confirmLater(r *request) {
	if !s.fresh.leased(r.exchange.Arrived) && !s.cluster.Ready() {
		r.tryAgain(outcomeUnavailable)
		return
	}
	select {
	case s.misses <- r:
	default:
		r.tryAgain(outcomeShed)
	}
}

// keepCurrent runs one barrier at a time. Each renews the lease, and decides the
// requests that missed before it began.
func (s *Server) keepCurrent(ctx context.Context) {
	renew := time.NewTicker(renewEvery)
	defer renew.Stop()
	var waiting []*request
	for reached := true; ; {
		waiting = refuseLate(s.takeMisses(waiting))
		began := time.Now()
		err := s.cluster.Barrier(fsm.Directory)
		if err == nil {
			s.fresh.renew(began)
		} else if time.Since(began) > waitMax/2 {
			waiting = s.takeMisses(waiting) // they have no time for another such wait
		}
		if reached != (err == nil) {
			reached = err == nil
			s.logger.Info("directory reachability changed", "reachable", reached)
		}
		for _, r := range waiting {
			r.decide(err)
		}
		waiting = waiting[:0]
		time.Sleep(barrierSpacing - time.Since(began))

		select {
		case <-ctx.Done():
			return
		case r := <-s.misses:
			waiting = append(waiting, r)
		case <-renew.C:
		}
	}
}

func (s *Server) takeMisses(waiting []*request) []*request {
	for range len(s.misses) {
		waiting = append(waiting, <-s.misses)
	}
	return waiting
}

// refuseLate answers the requests that no barrier can come in time for, and returns the others.
func refuseLate(waiting []*request) []*request {
	now, timely := time.Now(), waiting[:0]
	for _, r := range waiting {
		if now.After(r.lastCallBy()) {
			r.tryAgain(outcomeUnavailable)
		} else {
			timely = append(timely, r)
		}
	}
	return timely
}

// decide decides a request after its barrier.
func (r *request) decide(barrier error) {
	if barrier != nil || time.Now().After(r.lastCallBy()) {
		r.tryAgain(outcomeUnavailable)
		return
	}
	err := r.authorize()
	for _, hash := range r.hashes {
		// A scrape leaves unregistered torrents out, which is also an answer.
		if missing := r.server.directory.Serves(hash); err == nil && errors.Is(missing, directory.ErrMovingIn) {
			err = missing
		}
	}
	switch {
	case err == nil:
		r.proceed()
	case r.announce.CountOnly:
		r.denial = err
		r.proceed()
	case errors.Is(err, directory.ErrMovingIn):
		r.deny(err, new(model.Receipt))
	default:
		r.onceUseIsNoted(func() { r.deny(err, new(model.Receipt)) })
	}
}

// deny shows the client why the directory refuses it. The ticket is empty unless a shard has counted the announce.
func (r *request) deny(err error, ticket *model.Receipt) {
	switch r.shown = err; {
	case errors.Is(err, directory.ErrMovingIn):
		r.tryAgain(outcomeUnavailable)
		return
	case errors.Is(err, directory.ErrUnregistered): // the client may be racing the site's registration, so it is asked back soon
		r.exchange.Body = reply.Unregistered(r.exchange.Body, err.Error(), r.server.retrySec())
	case errors.Is(err, directory.ErrNotApproved), errors.Is(err, errNoSlot):
		r.exchange.Body = reply.FailureFor(r.exchange.Body, err.Error(), r.server.retrySec())
	default:
		r.exchange.Body = reply.Failure(r.exchange.Body, r.server.directory.Word(err, r.target.Passkey))
	}
	r.conclude(outcomeRefused, ticket)
}
