package fsm

import (
	"errors"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const (
	// FragmentBytesMax is the size above which a command is split. All groups share each
	// link, and this much holds one of 100 Mbit/s for 21 ms, far less than an election timeout.
	FragmentBytesMax = 256 << 10
	// CommandBytesMax limits a command that is split: the largest torrent file and its framing.
	CommandBytesMax = 65 << 20

	fragmentCode = 139
	// heldBytesMax bounds the incomplete commands in one machine, and so in its snapshot.
	heldBytesMax = 2 * CommandBytesMax
	// fragmentGapMsMax is how long an incomplete command waits for its next fragment.
	fragmentGapMsMax = 60_000
)

var (
	errFragmentsLost = errors.New("the earlier fragments of a large command are gone")
	errFragmentsFull = errors.New("too many large commands at once")
)

// fragment is the part of a command that starts at offset.
type fragment struct {
	id, offset, total uint64
	bytes             []byte
}

func (f *fragment) Code(c *codec.Coder) {
	codec.Uint(c, &f.id)
	codec.Uint(c, &f.offset)
	codec.Uint(c, &f.total)
	codec.Borrowed(c, &f.bytes)
}

// ProposeInFragments proposes a command one fragment at a time, to a machine that
// has an Assembler, and returns the command's reply. The id must be random.
func ProposeInFragments(propose func(command []byte) ([]byte, error), id uint64, command []byte) (reply []byte, err error) {
	if len(command) > CommandBytesMax {
		return AppendError(nil, Refuse(Invalid, "a request may have at most %d bytes", CommandBytesMax)), nil
	}
	next := fragment{id: id, total: uint64(len(command))}
	for next.bytes = range slices.Chunk(command, FragmentBytesMax) {
		reply, err = propose(codec.Append([]byte{fragmentCode}, &next))
		if err != nil || len(reply) == 0 || reply[0] != ReplyOK {
			break
		}
		next.offset += uint64(len(next.bytes))
	}
	return reply, err
}

// Assembler is the part of a machine's state that puts split commands together. Such a
// command takes effect whole, with the stamp of its last fragment, or not at all.
// It belongs to level 2, and so must be in the snapshots of that level.
type Assembler struct {
	pending []partial // in order of arrival
}

type partial struct {
	id, total uint64
	lastAtMs  int64
	bytes     []byte
}

func (p *partial) Code(c *codec.Coder) {
	codec.Uint(c, &p.id)
	codec.Uint(c, &p.total)
	codec.Int(c, &p.lastAtMs)
	codec.Bytes(c, &p.bytes)
}

// Code implements codec.Value.
func (a *Assembler) Code(c *codec.Coder) { codec.Slice(c, &a.pending) }

// Add is given each command before the machine m applies it. It returns the command to apply:
// the same one, or the one that this fragment completes. Otherwise it returns the reply.
func (a *Assembler) Add(m Leveled, at Stamp, command []byte) (whole, reply []byte) {
	if len(a.pending) > 0 {
		a.pending = slices.DeleteFunc(a.pending, func(p partial) bool { return at.AtMs-p.lastAtMs > fragmentGapMsMax })
	}
	if len(command) == 0 || command[0] != fragmentCode {
		return command, nil
	}
	if !m.AppliedLevel().Follows(model.LargeCommands) {
		return nil, AppendError(nil, errLevelNotReached)
	}
	whole, err := a.addFragment(at, command[1:])
	switch {
	case err != nil:
		return nil, AppendError(nil, err)
	case whole == nil:
		return nil, []byte{ReplyOK}
	}
	return whole, nil
}

func (a *Assembler) addFragment(at Stamp, encoded []byte) (whole []byte, _ error) {
	var f fragment
	err := codec.Decode(encoded, &f)
	end := f.offset + uint64(len(f.bytes))
	if err != nil || f.total > CommandBytesMax || f.offset >= end || end > f.total {
		return nil, Refuse(Invalid, "a malformed fragment")
	}
	i, err := a.indexOf(&f)
	if err != nil {
		return nil, err
	}
	p := &a.pending[i]
	p.lastAtMs = at.AtMs
	if f.offset == uint64(len(p.bytes)) { // otherwise it is a repeat
		if uint64(cap(p.bytes)) < p.total {
			// slices.Grow would write all of it without yielding, and a collection that begins meanwhile stops every goroutine.
			p.bytes = append(make([]byte, 0, p.total), p.bytes...)
		}
		p.bytes = append(p.bytes, f.bytes...)
	}
	if uint64(len(p.bytes)) == p.total {
		whole = p.bytes
		a.pending = slices.Delete(a.pending, i, i+1)
	}
	return whole, nil
}

// indexOf finds the command that a fragment continues, or starts one.
func (a *Assembler) indexOf(f *fragment) (int, error) {
	held := f.total
	for i, p := range a.pending {
		if p.id == f.id && p.total == f.total && f.offset <= uint64(len(p.bytes)) {
			return i, nil
		}
		held += p.total
	}
	switch {
	case f.offset > 0:
		return 0, errFragmentsLost
	case held > heldBytesMax:
		return 0, errFragmentsFull
	}
	a.pending = append(a.pending, partial{id: f.id, total: f.total})
	return len(a.pending) - 1, nil
}
