package torrent_test

import "testing"

func TestAClientThatWasForgottenPastTheQuotaLosesNoRise(t *testing.T) {
	r, a := forgetful(t)
	r.totals()
	returning := *a
	for _, a.Uploaded = range []int64{1100, 1200} {
		r.pass(usualIntervalMs)
		r.echo(a)
		r.restart()
	}
	r.expectUploaded(200)

	forgetAgain(r)
	returning.Uploaded = 1100
	r.mustAnnounce(&returning) // a replay
	for _, a.Uploaded = range []int64{1250, 1300} {
		r.pass(usualIntervalMs)
		r.echo(a)
	}
	r.expectUploaded(100)
}

// Its tracker id is older than the last bytes that were counted.
func TestAForgottenClientThatMissedAReplyCountsNothingTwice(t *testing.T) {
	r, a := forgetful(t)
	for _, a.Uploaded = range []int64{1100, 1200} {
		r.pass(usualIntervalMs)
		r.echo(a)
	}
	a.Uploaded = 1300
	r.mustAnnounce(a)
	r.totals()
	forgetAgain(r)
	for _, a.Uploaded = range []int64{1400, 1450} {
		r.pass(usualIntervalMs)
		r.echo(a)
	}
	r.expectUploaded(50)
}

func forgetAgain(r *rig) {
	r.pass(usualIntervalMs)
	for id := 2000; id < 2500; id++ {
		r.mustAnnounce(launch(1, 1, id))
	}
}
