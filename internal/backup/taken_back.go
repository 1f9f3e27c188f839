package backup

import (
	"errors"
	"fmt"
	"time"

	"github.com/lanternhold/lanternhold/internal/backup/continuous"
)

// lostAtSlack is how long before the loss of its cluster a backup may end. It is chosen: an operator knows that time to the minute.
const lostAtSlack = time.Minute

// ErrEndsEarly is a continuous backup that ends well before its cluster did.
var ErrEndsEarly = errors.New("the backup's last moment is too early")

// CheckEnd comes before a restore of the last moment. Signatures do not show that a store's earlier objects
// have been put back, so only the time at which the cluster was lost can.
func CheckEnd(reader *continuous.Reader, lostAt time.Time) error {
	if endMs := reader.LastMomentMs(); endMs < lostAt.Add(-lostAtSlack).UnixMilli() {
		return fmt.Errorf("%w: it is %s, and the cluster ran until %s", ErrEndsEarly, continuous.FormatMoment(endMs), continuous.FormatMoment(lostAt.UnixMilli()))
	}
	return nil
}
