package count

import (
	"math"

	v1 "github.com/lanternhold/lanternhold/internal/core/frozen/count/v1"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// FromV1 converts the record of the peer named id at the switch to feature level 2.
// Its fingerprints stay in use for one horizon.
func FromV1(old *v1.Export, id *model.PeerID, nowMs, graceMs int64) Record {
	x := report{amounts: amounts{old.Uploaded, old.Downloaded}, left: old.Left, key: keyOf(old.Key, id), nowMs: nowMs}
	if old.Stopped {
		x.event = model.EventStopped
	}
	r := Record{counter: newCounter(&x), corrupt: old.Corrupt, rounds: roundsEstablished, seq: old.Seq, gaps: old.Gaps}
	c := &r.counter
	c.changedAtMs, c.flags = old.ChangedAtMs, c.flags&^first
	c.set(periodic, x.amounts != amounts{})
	c.set(keyed|shared, old.Keyed && !old.Rotates)
	c.set(manyKeys, old.Rotates)
	c.set(inferred, old.Inferred)
	if old.Armed {
		c.flags, c.armedAtMs = c.flags|armed, old.ChangedAtMs
		c.set(over, old.Ended)
	}
	if old.Quiet {
		c.ended = span{marks: amounts{math.MaxInt64, math.MaxInt64}, untilMs: old.ChangedAtMs + graceMs}
	}
	if p := old.Previous; p != nil {
		run := span{marks: amounts{p.Uploaded, p.Downloaded}, untilMs: p.ChangedAtMs + graceMs, key: keyOf(p.Key, id)}
		if p.Stopped {
			c.ended.cover(run, nowMs)
		} else {
			c.cutOff = run
		}
	}
	r.history.begin(&x)
	r.history.bytes, r.history.legacyBytes = old.Fingerprints, int64(len(old.Fingerprints))
	r.history.expiresHour = r.history.last.hour
	r.history.ceiling = max(r.history.ceiling, old.Ceiling)
	return r
}

// SummaryOfV1 is Record.Summary for a record of feature level 1.
func SummaryOfV1(r *v1.Record) Summary {
	up, down := r.Marks()
	return Summary{amounts{up, down}, r.Left(), r.ChangedAtMs(), false, unsure}
}

// OutcomeOfV1 converts an outcome of feature level 1, whose ages are the same.
func OutcomeOfV1(out v1.Outcome) Outcome {
	return Outcome{Uploaded: out.Uploaded, Downloaded: out.Downloaded, Corrupt: out.Corrupt, Age: Age(out.Age), AfterReset: out.AfterReset}
}
