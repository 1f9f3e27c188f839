package backup

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// An earlier release copied the directory only last, and the download's latest announce came before the backup.
func TestKnownBugATokenThatNoCopyOfTheDirectoryHasIsLost(t *testing.T) {
	b := newBusy(t, 1)
	b.beginDownloadUnderToken()
	b.spendTokenAfterItsShardsCopy(func() {})
	file := b.takeOnASlowNode()
	file.Earlier, file.Lease = nil, 0
	charged := chargedAfterRestore(t, file)
	knownbug.ExpectUnsized(t, charged == 0, "%d bytes are charged", charged)
}
