package fsm

import (
	"bytes"
	"errors"
	"fmt"
)

// ReplyOK is the first byte of a reply that carries a result. Any other first
// byte is a RefusalKind, or one of the constants below, followed by a message.
const ReplyOK = 0

const (
	replyNoMemory    = 252 // see ErrNoMemory
	replyMoved       = 253 // see ErrMoved
	replyUnsupported = 254 // see Unsupported
	replyUnavailable = 255
)

// ErrNoMemory ends a command that would have grown the state of a node near its memory budget. It has changed nothing.
var ErrNoMemory = fmt.Errorf("%w: a node is near its memory budget", ErrUnavailable)

// ErrFailed is a machine's own failure, such as damaged data or a broken invariant. Its caller tries again as for any ErrUnavailable,
// since nothing may be lost, but waiting alone will not mend it.
var ErrFailed = fmt.Errorf("%w: %s", ErrUnavailable, failedMark)

// failedMark begins the message of its reply.
const failedMark = "the shard has failed"

// RefusalKind says why a request will never succeed as it stands.
type RefusalKind uint8

// The kinds of refusal.
const (
	Invalid RefusalKind = iota + 1
	NotFound
	Conflict
	Forbidden
)

// Refusal is a final "no" whose message is safe to show to whoever asked.
type Refusal struct {
	Kind    RefusalKind
	Message string
}

func (r *Refusal) Error() string { return r.Message }

// Refuse returns a *Refusal.
func Refuse(kind RefusalKind, format string, args ...any) error {
	return &Refusal{Kind: kind, Message: fmt.Sprintf(format, args...)}
}

// AppendError appends the reply that carries err. An error other than a
// *Refusal, such as a failed archive read, reaches the caller as ErrUnavailable, and as ErrFailed unless it was that already.
func AppendError(dst []byte, err error) []byte {
	if refusal, ok := errors.AsType[*Refusal](err); ok {
		return append(append(dst, byte(refusal.Kind)), refusal.Message...)
	}
	if errors.Is(err, ErrMoved) {
		return append(dst, replyMoved)
	}
	if errors.Is(err, ErrNoMemory) {
		return append(dst, replyNoMemory)
	}
	if dst = append(dst, replyUnavailable); !errors.Is(err, ErrUnavailable) {
		dst = append(dst, failedMark+": "...)
	}
	return append(dst, err.Error()...)
}

// OpenReply returns a reply's encoded result, or the error that it carries.
func OpenReply(reply []byte) ([]byte, error) {
	switch {
	case len(reply) == 0:
		return nil, fmt.Errorf("%w: empty reply", ErrUnavailable)
	case reply[0] == ReplyOK:
		return reply[1:], nil
	case Moved(reply):
		return nil, ErrMoved
	case reply[0] == replyNoMemory:
		return nil, ErrNoMemory
	case reply[0] == replyUnavailable && bytes.HasPrefix(reply[1:], []byte(failedMark)):
		return nil, fmt.Errorf("%w%s", ErrFailed, reply[1+len(failedMark):])
	case reply[0] == replyUnavailable || reply[0] == replyUnsupported:
		return nil, fmt.Errorf("%w: %s", ErrUnavailable, reply[1:])
	}
	return nil, &Refusal{Kind: RefusalKind(reply[0]), Message: string(reply[1:])}
}

// Moved reports whether a reply carries ErrMoved.
func Moved(reply []byte) bool { return len(reply) > 0 && reply[0] == replyMoved }
