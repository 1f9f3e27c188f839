package backup

import (
	"errors"
	"fmt"
	"time"

	"github.com/lanternhold/lanternhold/internal/backup/continuous"
)

const (
	// lostAtSlack is how long before the loss of its cluster a backup may end. It is chosen: an operator knows that time to the minute.
	lostAtSlack = time.Minute
	// recentEnd is how old the end of a backup may be if nobody says when its cluster was lost. A follower makes up for so long an absence.
	recentEnd = 15 * time.Minute
)

// ErrEndsEarly is a continuous backup that ends well before its cluster did, or may do so.
var ErrEndsEarly = errors.New("the backup's last moment is too early")

// CheckEnd comes before a restore of the last moment. Signatures do not show that a store's earlier objects
// have been put back, so only the time at which the cluster was lost can. lostAt is nil if the operator has not given that.
func CheckEnd(reader *continuous.Reader, lostAt *time.Time, now time.Time) error {
	endMs := reader.LastMomentMs()
	switch {
	case lostAt != nil && endMs < lostAt.Add(-lostAtSlack).UnixMilli():
		return fmt.Errorf("%w: it is %s, and the cluster ran until %s", ErrEndsEarly, continuous.FormatMoment(endMs), continuous.FormatMoment(lostAt.UnixMilli()))
	case lostAt == nil && reader.Authentic() && endMs < now.Add(-recentEnd).UnixMilli():
		return fmt.Errorf("%w: it is %s, which is %v ago", ErrEndsEarly, continuous.FormatMoment(endMs), now.Sub(time.UnixMilli(endMs)).Round(time.Minute))
	}
	return nil
}
