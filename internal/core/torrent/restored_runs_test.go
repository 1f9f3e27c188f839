package torrent_test

import "testing"

// restoredFromLevel2 has a backup, without tracker ids, of a run that has uploaded 1000 bytes. It may have been idle at first.
func restoredFromLevel2(t *testing.T, prefix string, firstUpload int64) *rig {
	r := newSecondLevelRig(t)
	r.converse(trackerID{}, prefix, said{0, 1, start, 0, 0, 0}, said{1800, 1, periodic, firstUpload, 0, 0}, said{3600, 1, periodic, 1000, 0, 0})
	r.raiseToLevel3()
	r.isDownUntil(9000, true)
	return r
}

func TestAClientThatResumedAfterABackupWithoutIDsKeepsItsLaterUpload(t *testing.T) {
	for _, prefix := range []string{libtorrent, transmission4, "-lt0D80-", "A2-1-37-"} {
		for _, firstUpload := range []int64{0, 5} {
			for _, uploads := range [][]int64{{0, 1100, 1200}, {0, 0, 1100, 1200}, {0, 0, 0, 0, 1100, 1200}, {0, 100, 500}, {0, 0, 100, 1200}, {5, 5, 1100, 1200}, {20, 1100, 1200}, {20, 20, 1100, 1200}} {
				r, id := restoredFromLevel2(t, prefix, firstUpload), trackerID{}
				for i, up := range uploads {
					id = r.converse(id, prefix, said{9000 + 1800*int64(i), 1, periodic, up, 0, 0})
				}
				// What it did before its first announce may be lost.
				if got, all := r.totals().uploaded-1000, uploads[len(uploads)-1]; got < all-uploads[0] || got > all {
					t.Errorf("%s, which began with %d: of %v, %d count", prefix, firstUpload, uploads, got)
				}
			}
		}
	}
}

// Nobody reads the reply to a copy.
func TestACopyOfAnIdleAnnounceAfterARestoreOpensNoRun(t *testing.T) {
	for _, prefix := range []string{libtorrent, transmission4, "-lt0D80-", "A2-1-37-"} {
		r := restoredFromLevel2(t, prefix, 0)
		r.converse(trackerID{}, prefix, said{9000, 1, periodic, 0, 0, 0})
		r.converse(trackerID{}, prefix, said{9100, 1, periodic, 1100, 0, 0}, said{10900, 1, periodic, 1200, 0, 0})
		if got := r.totals().uploaded; got != 1200 {
			t.Errorf("%s: counted %d of 1200", prefix, got)
		}
	}
}
