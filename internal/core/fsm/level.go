package fsm

import (
	"errors"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Leveled is a machine whose rules depend on a feature level.
type Leveled interface {
	// AppliedLevel returns the level that the machine's own log has reached.
	AppliedLevel() model.Level
}

var errLevelNotReached = errors.New("this shard has not reached the feature level of the request yet")

// Since declares that the operation belongs to a feature level. A machine whose log
// has not reached that level changes nothing, and answers "try again". M must be Leveled.
func (op *Op[M, Req, Resp]) Since(level model.Level) *Op[M, Req, Resp] {
	op.level = level
	return op
}

func (op *Op[M, Req, Resp]) enabled(m M) bool {
	return op.level <= model.Level1 || any(m).(Leveled).AppliedLevel() >= op.level
}

// Unsupported reports whether the result of Apply says that the command is of a
// later build. Apply says so even when no reply is wanted. The command changed
// nothing here and may have elsewhere, so the replica must apply no more.
func Unsupported(reply []byte) bool { return len(reply) > 0 && reply[0] == replyUnsupported }

func unsupported(cause error) []byte { return append([]byte{replyUnsupported}, cause.Error()...) }
