package disk

import "io"

// Sink remembers a failed write, for a copy that must not blame its source for that.
type Sink struct {
	To  io.Writer
	Err error
}

func (s *Sink) Write(data []byte) (n int, _ error) {
	if s.Err == nil {
		n, s.Err = s.To.Write(data)
	}
	return n, s.Err
}
