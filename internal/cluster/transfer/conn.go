// Package transfer is the protocol of bulk transfers between nodes: snapshots with
// their history, and the parts of a backup.
//
// The node that connects sends a Request. After that each direction is a run of
// chunks, ended by a status that says whether the sender succeeded, and if not, why.
// A stream that ends without one has broken off. No failure of a stream is ever
// taken for damage to a disk.
package transfer

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

const (
	// controlBytesMax bounds the records that are not bulk data.
	controlBytesMax = 1 << 20
	chunkBytesMax   = 256 << 10
	reasonBytesMax  = 4 << 10
)

// A chunk is a record whose first byte is one of these.
const (
	chunkData byte = iota + 1
	chunkSucceeded
	chunkFailed // the rest is the reason
)

// ErrBrokenOff marks a stream that ended without a status.
var ErrBrokenOff = errors.New("the transfer broke off")

// Purpose says what a transfer is for.
type Purpose uint8

// The purposes.
const (
	Snapshot     Purpose = iota + 1 // take a snapshot and an archive
	State                           // give the current state, for a backup
	History                         // give the archive through an index, and from feature level 4 on after the one in the note
	Tails                           // give the latest committed entries, for a continuous backup; feature level 4
	Question                        // answer the note from the node's own memory; feature level 4
	SnapshotFile                    // take a snapshot's file as it lies, and an archive; feature level 6
)

// Request opens a transfer.
type Request struct {
	Purpose Purpose
	Group   fsm.Group
	Index   uint64
	Note    []byte
	// checked says that what is packed is S2, and has a checksum for each part; feature level 7.
	checked bool
}

// Code implements codec.Value.
func (r *Request) Code(c *codec.Coder) {
	codec.Version(c, "stream", 2)
	codec.Uint(c, &r.Purpose)
	codec.Uint(c, &r.Group)
	codec.Uint(c, &r.Index)
	codec.Bytes(c, &r.Note)
	if codec.Tail(c, r.checked) {
		codec.Bool(c, &r.checked)
	}
}

// Stream is a connection that carries one transfer.
type Stream interface {
	io.ReadWriter
	CloseWrite() error
}

// Conn is one end of a transfer. Read returns io.EOF only once the other end has succeeded.
type Conn struct {
	stream  Stream
	request Request

	in, unread, out []byte
	status          error // of the other end, once it is known
}

// Open sends a request.
func Open(stream Stream, request Request) (*Conn, error) {
	return &Conn{stream: stream, request: request}, disk.WriteRecord(stream, codec.Encode(&request))
}

// Serve reads a request, lets answer serve it, and sends the outcome as the status.
func Serve(stream Stream, answer func(*Request, *Conn) error) error {
	var request Request
	if err := ReadValue(stream, &request); err != nil {
		return err
	}
	c := &Conn{stream: stream, request: request}
	if err := c.end(answer(&request, c)); err != nil {
		return fmt.Errorf("%v: %w", request.Group, err)
	}
	return nil
}

// ReadValue decodes one small record.
func ReadValue(r io.Reader, value codec.Value) error {
	record, err := disk.ReadRecord(r, nil, controlBytesMax)
	if err != nil {
		return err
	}
	return codec.Decode(record, value)
}

func (c *Conn) Write(p []byte) (written int, _ error) {
	for data := range slices.Chunk(p, chunkBytesMax) {
		if err := c.writeChunk(chunkData, data); err != nil {
			return written, err
		}
		written += len(data)
	}
	return written, nil
}

func (c *Conn) writeChunk(kind byte, data []byte) error {
	c.out = append(append(c.out[:0], kind), data...)
	return disk.WriteRecord(c.stream, c.out)
}

// end sends this side's status, and returns its outcome or else the failure to send that.
func (c *Conn) end(outcome error) error {
	if outcome == nil {
		return c.writeChunk(chunkSucceeded, nil)
	}
	reason := []byte(outcome.Error())
	return cmp.Or(outcome, c.writeChunk(chunkFailed, reason[:min(len(reason), reasonBytesMax)]))
}

func (c *Conn) Read(p []byte) (int, error) {
	for len(c.unread) == 0 {
		if c.status != nil {
			return 0, c.status
		}
		c.status = c.readChunk()
	}
	n := copy(p, c.unread)
	c.unread = c.unread[n:]
	return n, nil
}

func (c *Conn) readChunk() (err error) {
	switch c.in, err = disk.ReadRecord(c.stream, c.in, 1+chunkBytesMax); {
	case err != nil:
		return fmt.Errorf("%w: %s", ErrBrokenOff, err.Error()) // not wrapped, so that it cannot pass for an end
	case len(c.in) == 0:
	case c.in[0] == chunkData:
		c.unread = c.in[1:]
		return nil
	case c.in[0] == chunkSucceeded:
		return io.EOF
	case c.in[0] == chunkFailed:
		return fmt.Errorf("the other node failed: %s", c.in[1:])
	}
	return errors.New("a transfer holds a chunk of no known kind")
}
