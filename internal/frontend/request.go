package frontend

import (
	"bytes"
	"cmp"
	"errors"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/frontend/admit"
	"github.com/lanternhold/lanternhold/internal/frontend/port"
	"github.com/lanternhold/lanternhold/internal/frontend/query"
	"github.com/lanternhold/lanternhold/internal/frontend/reply"
)

// A refused client is told to come back after a random time in this range, or after
// the announce interval if that is shorter.
const (
	retrySecMin = 20
	retrySecMax = 60
)

// A request is answered within 10 s. One call to the cluster takes at most 4 s, so all that comes before
// the last call shares waitMax, a TLS handshake too. Where calls queue behind each other, answerMax ends the wait.
const (
	waitMax   = 5 * time.Second
	answerMax = 9 * time.Second
)

// request is an announce or a scrape on its way. It is reused with its Exchange.
type request struct {
	server    *Server
	exchange  *port.Exchange
	prepared  bool // parsed, and not yet served
	target    query.Target
	malformed error
	ticket    admit.Ticket
	// sentAt is when the client may be taken to have read its counters. expiresAt is at first a grace later.
	sentAt, expiresAt time.Time

	announce   model.Announce
	returned   model.Returned // as it came
	conditions directory.Conditions
	compact    bool
	counting   model.Counted       // from its shard's reply
	shown      error               // the refusal that the client is given, if any
	denial     error               // to be shown once the announce is counted
	onReply    func([]byte, error) // acknowledge, bound once
	onAttempt  func([]byte, error) // passes an outcome on to attemptEnded
	group      fsm.Group
	overdue    bool // expiresAt has been put off, so the command must state its age
	submitted  func([]byte, error)

	hashes []model.InfoHash // a scrape's
}

func newRequest(s *Server) *request {
	r := &request{server: s}
	r.onReply = r.acknowledge
	r.onAttempt = func(answer []byte, err error) { s.endings.add(r, answer, err) }
	return r
}

// lastCallBy is when the request's last call to the cluster must have begun.
func (r *request) lastCallBy() time.Time { return r.exchange.WaitingSince().Add(waitMax) }

// serve is the port's handler.
func (s *Server) serve(x *port.Exchange) {
	r := s.parsed(x)
	r.sentAt, r.expiresAt = s.fresh.lifetime(x.Arrived.Add(-x.Delay))
	err := r.malformed
	if err == nil && r.target.Action == query.ActionScrape {
		if within := r.chargeScrape(); !within {
			r.limited()
			return
		}
		r.hashes, err = query.Scrape(r.target.Query)
	}
	if x.ProxyFault != port.NoProxyFault && err == nil && r.target.Action == query.ActionAnnounce {
		s.reportProxyFault(x.ProxyFault, x.From)
	}
	distrusted := err == nil && r.target.Action != query.ActionNone && r.distrustsProxy()
	switch {
	case err != nil:
		r.noteUse(false, nil)
		r.shown = err
		r.fail(outcomeMalformed, http.StatusOK, err.Error())
	case r.target.Action == query.ActionNone:
		r.serveOtherPath()
	case x.ProxyFault == port.ProxySilent:
		r.refuseNameless()
	case distrusted:
		s.reportProxyFault(proxyDistrusted, x.Via.Addr)
		r.tryAgain(outcomeUnavailable)
	case s.surplus.Refuses(r.announce.Event, x.Surplus, x.Arrived):
		r.tryAgain(outcomeShed)
	case x.Arrived.Add(-x.Delay).After(r.expiresAt):
		r.tryAgain(outcomeTooOld)
	case s.fresh.leased(x.Arrived) && r.known():
		r.proceed()
	default:
		s.confirmLater(r)
	}
}

// authorize asks the node's copy of the directory, which may lag.
func (r *request) authorize() (err error) {
	if r.target.Action == query.ActionAnnounce {
		query.ResolveAnnounce(r.target.Query, &r.announce, r.server.knows)
		r.announce.Returned = r.returned
		r.conditions, err = r.server.directory.Authorize(&r.announce, r.target.Passkey)
		return err
	}
	query.ResolveScrape(r.target.Query, r.hashes, r.server.knows)
	r.returned = model.Returned{}
	r.announce = model.Announce{InfoHash: r.hashes[0]} // what a scrape is shed by
	r.announce.Member, err = r.server.directory.MemberOf(r.target.Passkey)
	return cmp.Or(err, r.server.directory.CheckAddress(r.exchange.From))
}

// known reports whether the copy says yes to all of the request. Only a copy that
// is proven current may say no.
func (r *request) known() bool {
	if r.authorize() != nil || r.lostReceipt() {
		return false
	}
	for _, hash := range r.hashes {
		if r.server.directory.Serves(hash) != nil {
			return false
		}
	}
	return true
}

// proceed sends an authorized request to its shard, unless it is shed.
func (r *request) proceed() {
	s := r.server
	if r.target.Action == query.ActionScrape {
		r.onceUseIsNoted(r.startScrape)
		return
	}
	if time.Now().After(r.expiresAt) {
		r.tryAgain(outcomeTooOld)
		return
	}
	if x := r.exchange; x.ProxyFault == port.NoProxyFault && s.census.crowds(r.announce.Member, x.From, x.Arrived) {
		s.reportProxyFault(proxyUnnamed, x.From)
	}
	if within := s.limits.Announce(&r.announce, r.exchange.Arrived); !within {
		r.limited()
		return
	}
	group := s.layout.TorrentGroup(r.announce.InfoHash)
	var admitted bool
	r.ticket, admitted = s.gate.Enter(group, &r.announce)
	if !admitted {
		r.tryAgain(outcomeShed)
		return
	}
	if r.announce.Admission = model.AdmitEveryone; s.admission != nil && s.fresh.takesAdmission.Load() {
		r.announce.Admission = s.admission(group)
	}
	if last := s.directory.LastUnlisting(); s.lacksUnlisting(group, last) && !r.announce.CountOnly {
		go r.unlistAndDispatch(group, last)
		return
	}
	r.dispatch(group)
}

// dispatch submits an announce, after whatever must come first.
func (r *request) dispatch(group fsm.Group) {
	s := r.server
	if former := s.directory.HandOver(&r.announce, s.nowMs()); former != nil {
		go r.moveAndSubmit(former, group)
		return
	}
	if r.conditions.DownloadSlots != directory.Unlimited {
		go r.submitWithinSlots(group)
		return
	}
	r.submit(group, r.onReply)
}

func (r *request) acknowledge(answer []byte, err error) {
	r.server.gate.Leave(r.ticket)
	if errors.Is(err, fsm.ErrUnavailable) {
		r.server.gate.ObserveFailure(time.Since(r.exchange.Arrived))
	}
	var result model.AnnounceReply
	if err == nil {
		err = torrent.DecodeAnnounceReply(answer, &result)
	}
	if err != nil {
		r.refuse(err)
		return
	}
	if r.counting = result.Counted; r.denial != nil {
		r.deny(r.denial, &result.Ticket)
		return
	}
	reply.DropWithheld(&result)
	r.exchange.Body = reply.Announce(r.exchange.Body, &result, r.compact)
	if r.conditions.Warning != "" {
		r.exchange.Body = reply.AddWarning(r.exchange.Body, r.conditions.Warning)
	} else if reply.IsServicePort(r.announce.Addr.Port()) {
		r.exchange.Body = reply.AddWarning(r.exchange.Body, "nobody is told of a port below 1024, other than 80 and 443")
	}
	if r.conditions.EndsToken {
		r.endToken()
	}
	wait := time.Since(r.exchange.Arrived)
	r.server.gate.Observe(wait)
	r.server.metrics.latency.Observe(wait.Seconds())
	r.conclude(outcomeOK, &result.Ticket)
}

// refuse shows a final refusal to the client, and hides any other error.
func (r *request) refuse(err error) {
	if refusal, ok := errors.AsType[*fsm.Refusal](err); ok {
		r.shown = refusal
		r.fail(outcomeRefused, http.StatusOK, refusal.Message)
		return
	}
	if errors.Is(err, fsm.ErrNoMemory) {
		r.tryAgain(outcomeNoMemory)
		return
	}
	if r.target.Action == query.ActionAnnounce && r.hasExpired(err) {
		r.tryAgain(outcomeTooOld)
		return
	}
	r.tryAgain(outcomeUnavailable)
}

func (r *request) fail(why outcome, status int, reason string) {
	r.exchange.Body = reply.Failure(r.exchange.Body, reason)
	r.finish(why, status)
}

const reasonUnavailable = "tracker is unavailable, try again"

func (r *request) tryAgain(why outcome) {
	reason := reasonUnavailable
	switch why {
	case outcomeShed:
		reason = "tracker is busy, try again"
	case outcomeLimited:
		reason = "too many requests with this passkey, try again"
	case outcomeNoMemory:
		reason = "tracker has no memory for new peers, try again"
	default:
	}
	r.finish(why, putOff(r.exchange, reason, r.server.retrySec()))
}

// putOff writes the reply to a request that cannot be served now, and returns its status. Transmission counts failed
// scrapes with failed announces, and waits longer after each, up to two hours. So its scrapes are not told of a failure.
func putOff(x *port.Exchange, reason string, retrySec int64) (status int) {
	if bytes.HasPrefix(x.UserAgent, []byte("Transmission/")) {
		if target, err := query.ParseTarget(x.Target); err == nil && target.Action == query.ActionScrape {
			x.Body = reply.NoScrape(x.Body, reason)
			return http.StatusOK
		}
	}
	x.Body = reply.TryAgain(x.Body, reason, retrySec)
	return http.StatusServiceUnavailable
}

func randomRetrySec() int64 { return retrySecMin + rand.Int64N(retrySecMax-retrySecMin+1) }

func (s *Server) retrySec() int64 {
	return min(randomRetrySec(), s.fresh.intervalSec.Load())
}

func (r *request) finish(why outcome, status int) {
	s, x := r.server, r.exchange
	s.metrics.requests[r.target.Action][why].Inc()
	if r.noteTraffic(why); r.target.Action == query.ActionAnnounce {
		r.noteEnd(why)
	}
	r.counting, r.shown = model.Counted{}, nil
	r.exchange, r.hashes, r.denial, r.submitted = nil, nil, nil, nil
	x.Finish(status)
}
