package account

import (
	"cmp"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/count/proof"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// This file decides which announce tells of its client's present, and so sets its listing.
//
// The counter's order is no guide to that. In doubt it takes the order with the lower total, and it takes a request with
// new bytes for the newest, however late. Here each request is compared with the last that was believed, the client's word:
// by seq, echo or ticket where there is one, and otherwise by whether it looks like an earlier moment of the word's run.

// tense says of what time an announce tells.
type tense uint8

const (
	// present sets the listing, and becomes the word.
	present tense = iota
	// doubtful keeps the listing alive as it is.
	doubtful
	// Past changes nothing but the count.
	Past
	// unconfirmed is past, unless its client follows a redirect.
	unconfirmed
)

// word is the last announce that told of the present. An account holds it only while that is not
// its counter's latest reading, heard at its peer's HeardAtMs.
type word struct {
	counter proof.Pair
	left    int64
	stopped bool
	// resumes says that it began a further run, and unstopped that the stopped of the one before had not come.
	resumes, unstopped bool
	// ended is then the last counter of the run before.
	ended proof.Pair
	atMs  int64
}

func (w *word) code(c *codec.Coder) {
	codePair(c, &w.counter, proof.Pair{})
	codec.Int(c, &w.left)
	codec.Flags(c, &w.stopped, &w.resumes, &w.unstopped)
	if codec.Int(c, &w.atMs); w.resumes {
		codePair(c, &w.ended, proof.Pair{})
	}
}

func wordOf(r *proof.Reading, atMs int64) word {
	return word{counter: proof.Pair{Up: r.Uploaded, Down: r.Downloaded}, left: r.Left, stopped: r.Stopped, atMs: atMs}
}

func (w *word) repeats(other *word) bool {
	return w.counter == other.counter && w.left == other.left && w.stopped == other.stopped
}

// mayLeadTo reports whether a run can have gone on from w to other. Downloaded can dip, so left shows its progress.
func (w *word) mayLeadTo(other *word) bool {
	return w.counter.Up <= other.counter.Up && w.left >= other.left && w.counter.Down/2 <= other.counter.Down
}

// hearing is an announce beside its client's word.
type hearing struct {
	a         *model.Announce
	t         *Tally
	now, last word
	listed    bool
	// awaited says that it follows a redirect that was given since the word, and copied that it may be a copy.
	awaited, copied bool
	// inGrace says that it comes just after the word, and early that it comes before the next regular announce is due.
	inGrace, early bool
	// answers says that its client can be expected to follow a redirect, and echoes that it brings back tracker ids.
	answers, echoes bool
	// testsCopies says that it is judged by the rule model.CopiedStartsListNobody.
	testsCopies bool
}

// placeInTime follows the count of an announce of a known client. It sets the tally's tense, and makes its Age agree.
func (s *Teller) placeInTime(who *Client, k *Account, a *model.Announce, t *Tally) {
	if a.Unread && a.Seq == 0 { // no echo or redirect could settle a doubt, so the counter's order stands
		if k.word, t.lacked = (word{}), t.Before.Left > 0; s.mayPrecedeItsStopped(a, t) {
			t.Age = proof.Stale
		}
		return
	}
	p, nowMs := &who.Record, s.Clock.NowMs
	echoes, follows := k.Counter.Returns()
	h := hearing{a: a, t: t, last: k.word, listed: p.Listed, copied: t.Copy, answers: t.MayAsk && (echoes || follows), echoes: echoes}
	h.testsCopies = s.Policy.Follows(model.CopiedStartsListNobody)
	h.now = word{counter: proof.Pair{Up: a.Uploaded, Down: a.Downloaded}, left: a.Left, stopped: a.Event == model.EventStopped, atMs: nowMs}
	if h.last.atMs == 0 {
		h.last = wordOf(&t.Before, p.HeardAtMs)
		h.last.stopped = h.last.stopped && !h.listed
	}
	if t.Returned {
		h.awaited = t.askedMs >= h.last.atMs && nowMs-t.askedMs < s.Policy.IntervalMs
		if h.copied = !h.awaited; h.awaited {
			h.now.atMs = t.askedMs // which its tracker id names
		}
	} else if h.echoesEarlier() && h.now.repeats(&h.last) {
		h.copied = true // the counter remembers no request that had a new tracker id
	}
	t.lacked, t.lastWord = h.last.left > 0, h.last
	sinceMs := nowMs - h.last.atMs
	h.inGrace, h.early = sinceMs <= s.Policy.GraceMs(), sinceMs < s.Policy.IntervalMs-s.Policy.IntervalMs/8
	if t.Tense = h.tense(); (t.Tense == present || t.Tense == unconfirmed) && !h.listed && !h.now.stopped {
		t.Tense = cmp.Or(s.tenseBesideSuccessor(who, &h), t.Tense)
	}
	if t.Tense == unconfirmed && t.MayAsk && !t.Ask && !a.CountOnly && !t.Receipt.Empty() {
		t.Ask, t.Challenged = true, true
	}
	if t.Tense >= Past && (t.Moved() || p.OnlyImported) {
		t.Tense = doubtful // the record has changed, and readers learn of that by when it was heard
	}
	if t.Tense != present {
		k.word, t.Age = h.last, proof.Stale
		return
	}
	if k.word, t.Age = h.nextWord(), max(t.Age, proof.Ambiguous); k.word == wordOf(&t.After, nowMs) && !p.Superseded {
		k.word = word{}
	}
}

func (h *hearing) nextWord() word {
	if (h.copied || h.t.Returned || h.starts()) && h.inGrace && h.now.repeats(&h.last) {
		return h.last // the client's next echo may be of the first reply
	}
	next := h.now
	next.resumes = h.a.Seq == 0 && h.starts() && (h.last.stopped || !h.last.mayLeadTo(&next))
	if next.resumes {
		next.unstopped, next.ended = !h.last.stopped, h.last.counter
	}
	return next
}

// starts also knows a partial seed's start, which is a paused.
func (h *hearing) starts() bool {
	return h.a.Event == model.EventStarted || h.a.Event == model.EventPaused && (!h.listed || h.now.counter == proof.Pair{})
}

// echoesEarlier reports whether the announce was made without the reply to the word, which may have been lost.
func (h *hearing) echoesEarlier() bool { return h.t.ReadAfterMs != 0 && h.t.ReadAfterMs < h.last.atMs }

func (h *hearing) tense() tense {
	switch t := h.t; {
	case h.a.Seq != 0 && t.Age == proof.Newest:
		return present
	case h.a.Seq != 0, t.Overtaken:
		return Past
	case !t.Returned && !h.copied && t.ReadAfterMs >= h.last.atMs:
		return present
	case h.answers && (h.echoes || h.testsCopies && h.starts() && h.copied) && h.mayReviveWrongly():
		return unconfirmed
	case h.now.repeats(&h.last):
		return present
	case h.now.stopped:
		return h.tenseOfStop()
	case h.starts():
		return h.tenseOfStart()
	}
	return h.tenseInRun()
}

// mayReviveWrongly reports whether the announce would list an unlisted peer, and may be an old one.
func (h *hearing) mayReviveWrongly() bool {
	switch {
	case h.listed, h.now.stopped, h.t.Moved():
		return false
	case h.starts() && h.a.PeerID.IsTransmission() && !h.t.newID && (!h.testsCopies || !h.last.stopped):
		return false // each edit of its URLs repeats its first start
	}
	return h.copied || h.echoesEarlier() && !h.awaited
}

// tenseOfStop takes a stopped that can end the word's run, even if one like it has come before.
func (h *hearing) tenseOfStop() tense {
	ends, idle := h.last.mayLeadTo(&h.now), h.now.counter == h.last.counter
	switch {
	case h.now.left < h.last.left && h.t.Moved():
	case h.last.resumes && h.echoesEarlier() && !idle && h.now.counter == h.last.ended:
		return Past // it is the last run's, by another URL or address
	case h.last.resumes && !h.last.unstopped && h.echoesEarlier() && h.answers,
		h.copied && ends && idle && h.answers && h.now.counter == proof.Pair{}:
		return unconfirmed
	case ends && idle:
	case h.copied && h.inGrace && !h.t.Moved():
		return Past
	case h.t.Age == proof.Stale && (h.copied || h.t.newID), !ends && (h.copied || h.t.Foreign || h.t.Away):
		return Past
	case h.inGrace && h.last.unstopped:
		return Past // the next run's started has overtaken it
	}
	return present
}

// tenseOfStart is for a request that all runs can begin with, so it proves little that one like it has come before.
func (h *hearing) tenseOfStart() tense {
	began := h.now.left > h.last.left && h.now.left-h.last.left == h.last.counter.Down-h.now.counter.Down
	suspect := h.copied && h.now.left > h.last.left || began && !h.t.newID && (h.inGrace || h.answers)
	switch {
	case h.awaited:
	case h.listed && suspect:
		return unconfirmed
	case h.listed && h.copied:
		return doubtful
	case suspect && h.last.counter.Down > 0 && (h.inGrace || h.answers):
		return unconfirmed
	}
	return present
}

func (h *hearing) tenseInRun() tense {
	stale, earlier := h.t.Age == proof.Stale, h.now.mayLeadTo(&h.last) && !h.last.mayLeadTo(&h.now)
	switch {
	case h.t.Age == proof.Newest && h.t.Moved() && !earlier, h.awaited && !h.listed && (!h.last.stopped || !h.inGrace):
		return present
	case h.last.stopped && h.inGrace && !h.t.Moved() && (h.a.Event == model.EventNone || h.now.mayLeadTo(&h.last)):
		return Past
	case stale && h.copied && (h.early || h.a.Event == model.EventCompleted):
		return Past
	case stale, earlier && h.early && h.listed:
		return doubtful
	}
	return present
}

// tenseBesideSuccessor is for an unlisted peer that would take its endpoint back from another of its member's.
// That is nearly always its client's next launch, but two clients behind one NAT can name one port.
func (s *Teller) tenseBesideSuccessor(who *Client, h *hearing) tense {
	a := h.a
	for _, other := range who.Successors {
		startedMs := other.StartedMs
		idles := a.Echo.Empty() && a.Event == model.EventNone && !h.inGrace && other.SameRole
		switch starts := a.Event == model.EventStarted; {
		case starts && h.copied:
			return unconfirmed
		case h.copied && !idles, !starts && h.t.ReadAfterMs < startedMs && h.last.atMs < startedMs && s.Clock.NowMs-startedMs < s.Policy.GraceMs():
			return Past
		}
	}
	return present
}

// Lacks returns what k's client lacks by its word.
func (k *Account) Lacks() int64 {
	if k.word.atMs != 0 {
		return k.word.left
	}
	return k.Latest().Left
}
