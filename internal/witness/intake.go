package witness

import (
	"errors"
	"net/netip"
	"slices"

	"github.com/lanternhold/lanternhold/internal/witness/wire"
)

const (
	// unaskedBytesMax is the payload that all of a session's callers together may send beyond twice its take.
	unaskedBytesMax = 32 << 20
	// callersMax bounds the hosts that can call one session. Later ones are refused, unless the task names them.
	callersMax = 4 * endpointsMax
	// guestsMax is chosen. A datagram's sender can be forged, and the throttle bounds only what each host ties up.
	guestsMax = 4
)

// allowanceOf returns the one that a host's calls share. An endpoint that is dialled has its own, which
// no neighbour can use up. The caller holds mu.
func (s *session) allowanceOf(caller netip.Addr) *wire.Allowance {
	host := wire.HostOf(caller)
	if s.allowances[host] == nil {
		s.allowances[host] = wire.NewAllowance(s.self.Torrent, s.takeBytes)
	}
	return s.allowances[host]
}

// hears reports whether the session takes calls from an address. An audit of one member takes them only from
// where that member is, if it knows: anyone else could fill the take, and leave the member nothing to serve.
// A port that only the member is told takes them from anywhere.
func (s *session) hears(caller netip.Addr) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	host := wire.HostOf(caller)
	invited := s.task.Member == 0 || s.task.invites || len(s.endpoints) == 0
	for endpoint := range s.endpoints {
		if invited = invited || wire.HostOf(endpoint.Addr()) == host; invited {
			break
		}
	}
	return invited && !s.allowances[host].UsedUp()
}

// admitGuest reports whether a session that invites hears uTP from an address that its task does not name.
func (s *session) admitGuest(caller netip.Addr) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	host := wire.HostOf(caller)
	if s.task.invites && len(s.guests) < guestsMax && !slices.Contains(s.guests, host) {
		s.guests = append(s.guests, host)
	}
	return slices.Contains(s.guests, host)
}

// admitCall bounds what a caller can send, and reports whether it may send anything. The caller holds mu.
func (s *session) admitCall(conn *wire.Conn) bool {
	addr := conn.Remote().Addr()
	if len(s.allowances) >= callersMax && !s.hosts[hostOf(addr)] {
		return false
	}
	conn.Allowance, conn.AdmitPayload = s.allowanceOf(addr), s.admitCallersPayload
	return conn.Allowance.AdmitCall()
}

func (s *session) admitCallersPayload(bytes int) bool {
	takeBytes := s.takeBytes
	if !s.task.IsTour() { // which may take one piece many times
		takeBytes = min(takeBytes, s.self.Torrent.Size)
	}
	return s.callersBytes.Add(int64(bytes)) <= 2*takeBytes+unaskedBytesMax && s.admitPayload(bytes)
}

// admitPayload counts a block as it arrives. One that is past the take needs room in the month, and without
// that the session ends at once.
func (s *session) admitPayload(bytes int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	total := s.payloadBytes + int64(bytes)
	if total > s.paidBytes {
		more, err := s.host.meter.reserve(total-s.paidBytes, 0)
		s.paidBytes, s.reservedBytes, s.failure = s.paidBytes+more, s.reservedBytes+more, errors.Join(s.failure, err)
	}
	if total > s.paidBytes {
		s.stopAsking()
		s.cutNow()
		return false
	}
	s.payloadBytes = total
	return true
}
