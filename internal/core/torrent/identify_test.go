package torrent_test

import (
	"fmt"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// transmissionAs gives a the peer id that Transmission 3 has drawn for a run.
func transmissionAs(a *model.Announce, run int) {
	a.PeerID = model.PeerID(fmt.Appendf(nil, "-TR3000-%012d", run))
}

func TestTransmissionKeepsItsRecordUnderEachPeerID(t *testing.T) {
	// The longer pause sends its record to the cold log.
	for _, pauseIntervals := range []int{0, 10} {
		r, a := newRig(t, usualIntervalMs), seeder(1, 1)
		var sent []model.Announce
		for run := range 3 {
			transmissionAs(a, run)
			for i, event := range []model.Event{model.EventStarted, model.EventNone, model.EventStopped} {
				if a.Event, a.Uploaded = event, 100*int64(i); event == model.EventStopped {
					transmissionAs(a, run+1) // as after a recheck
				}
				sent = append(sent, *a)
				r.echo(a)
				r.pass(usualIntervalMs)
			}
			for range pauseIntervals {
				r.pass(usualIntervalMs)
			}
			r.restart()
		}
		for i := range sent {
			r.mustAnnounce(&sent[i])
		}
		if got, records := r.totals().uploaded, r.shard.RecordsInSwarm(a.InfoHash, a.Member); got != 600 || records != 1 {
			t.Errorf("with pauses of %d intervals: %d bytes of 600, in %d records", pauseIntervals, got, records)
		}
	}
}

func TestReadersSeeTransmissionsLastPeerIDEnd(t *testing.T) {
	r, a := newRig(t, usualIntervalMs), seeder(1, 1)
	transmissionAs(a, 1)
	r.echo(a)
	first := a.PeerID
	r.pass(2000)
	cursor := call(r, torrent.ReadChanges, torrent.ChangesRequest{Limit: 10}).Next
	r.pass(2000)
	transmissionAs(a, 2)
	r.echo(a)
	active := map[model.PeerID]bool{}
	for _, p := range call(r, torrent.ReadChanges, torrent.ChangesRequest{After: cursor, Limit: 10}).Peers {
		active[p.PeerID] = p.Active
	}
	if was, told := active[first]; !told || was || !active[a.PeerID] {
		t.Errorf("the reader is told %v", active)
	}
}

func TestTwoTransmissionsOfOneMemberAreCountedApart(t *testing.T) {
	r, clients := newRig(t, usualIntervalMs), []*model.Announce{launch(1, 1, 1), launch(1, 2, 2)}
	for round := range int64(4) {
		r.pass(usualIntervalMs)
		for i, a := range clients {
			transmissionAs(a, i)
			a.Uploaded = 100 * round
			r.echo(a)
			a.Event = model.EventNone
		}
	}
	if got := r.totals().uploaded; got != 600 {
		t.Errorf("counted %d of 600", got)
	}
}

// Had the run been inferred wrongly, the claim would hold the witness's request twice.
func TestTheFirstRiseOfAnInferredRunWinsNoBet(t *testing.T) {
	h := newHearing(t, 512)
	h.says(9999)
	h.dialled()
	h.pass(trialIntervalMs)
	h.follow(&model.Announce{Member: 1, PeerID: model.PeerID{1}, Addr: tried, Event: model.EventStarted, Uploaded: 1536, Terms: terms})
	h.want(evidence.TrialResult{End: evidence.TrialFinished, Dialled: true, Spoiled: true}, 1536)
}

func TestARecordIsSmall(t *testing.T) {
	const peers = 1000
	for name, c := range map[string]struct{ rise, most int64 }{"idle": {0, 120}, "busy": {50 << 20, 160}} {
		r := newRig(t, usualIntervalMs)
		var all []*model.Announce
		for member := 1; member <= peers; member++ {
			all = append(all, launch(1, member, member))
			all[member-1].Member = model.MemberID(member)
		}
		for range 20 {
			for _, a := range all {
				r.echo(a)
				a.Event, a.Uploaded = model.EventNone, a.Uploaded+c.rise
			}
			r.pass(usualIntervalMs)
		}
		r.pass(2 * usualIntervalMs)
		r.finalize()
		r.deliver()
		if each := int64(len(r.shard.Snapshot(nil))) / peers; each > c.most {
			t.Errorf("a peer that is %s takes %d bytes of a snapshot", name, each)
		} else {
			t.Logf("%s: %d bytes", name, each)
		}
	}
}
