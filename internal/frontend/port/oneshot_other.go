//go:build !linux

package port

import "net"

func (s *Server) serve(listener net.Listener) error {
	s.serveStreams(listener)
	return nil
}

// descriptorLimit is a guess that suits the usual hard limits of other systems.
func descriptorLimit() int { return 10240 }
