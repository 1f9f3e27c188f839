package reprice

import (
	"sync"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// pricedUpload is bytes that a window has recorded at one price, in millionths.
type pricedUpload struct {
	bytes, price int64
	// counted is the time of the announces that counted them. A window joins quick ones at one price.
	counted model.Period
}

type windowKey struct {
	hash    model.InfoHash
	startMs int64
}

type uploadsByMember map[model.MemberID][]pricedUpload

// uploadReadsMax is how many windows a repricing decodes at once.
const uploadReadsMax = 4

// recordedUploads reads each window once, for all the members that a repricing plans side by side.
type recordedUploads struct {
	cluster *Cluster
	admit   func() error
	reading chan struct{}
	mu      sync.Mutex
	windows map[windowKey]func() (uploadsByMember, error)
}

func newRecordedUploads(c *Cluster) *recordedUploads {
	return &recordedUploads{
		cluster: c, admit: sync.OnceValue(c.AdmitReads), // or its own reads could crowd each other out
		reading: make(chan struct{}, uploadReadsMax), windows: map[windowKey]func() (uploadsByMember, error){},
	}
}

func (u *recordedUploads) of(member model.MemberID, key windowKey) ([]pricedUpload, error) {
	u.mu.Lock()
	read := u.windows[key]
	if read == nil {
		read = sync.OnceValues(func() (uploadsByMember, error) { return u.read(key) })
		u.windows[key] = read
	}
	u.mu.Unlock()
	uploads, err := read()
	return uploads[member], err
}

func (u *recordedUploads) read(key windowKey) (uploadsByMember, error) {
	if err := u.admit(); err != nil {
		return nil, err
	}
	u.reading <- struct{}{}
	defer func() { <-u.reading }()
	claims, err := u.cluster.RecordedClaims(key.hash, key.startMs)
	uploads := uploadsByMember{}
	for i := range claims {
		if c := &claims[i]; c.Uploaded > 0 && c.Revision == 0 {
			counted := model.Period{FromMs: max(c.FromMs, key.startMs), ToMs: c.ToMs}
			uploads[c.Member] = append(uploads[c.Member], pricedUpload{c.Uploaded, c.UpPercent.Millionths(), counted})
		}
	}
	return uploads, err
}
