package api

import (
	"fmt"
	"slices"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/overview"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// AnnounceCertificate describes the certificate of a node's announce port.
type AnnounceCertificate struct {
	Expiry func() time.Time
	// Bypassed says that some announces may arrive without a check of it, as at a plain port.
	Bypassed bool
}

// checkReady fails if this node should be sent no announces.
func (s *Service) checkReady() error {
	switch lost := s.CheckPortSettings(); {
	case lost != nil:
		return lost
	case s.Serving != nil && !s.Serving():
		return fmt.Errorf("%w: this node's HTTPS announce port is not served", fsm.ErrUnavailable)
	case s.yieldsForCertificate():
		return fmt.Errorf("%w: the certificate of this node's announce port has expired; renew its files", fsm.ErrUnavailable)
	case s.Cluster.InService():
		return nil
	case s.Cluster.Ready():
		return fmt.Errorf("%w: this node is slow or catching up; the status says which", fsm.ErrUnavailable)
	}
	return fmt.Errorf("%w: this node cannot get announces acknowledged", fsm.ErrUnavailable)
}

// yieldsForCertificate reports whether an expired certificate takes this node out of service. Nodes mostly share
// one, so a node that still gets some announces stays unless another can do better, or a balancer would drop them all.
func (s *Service) yieldsForCertificate() bool {
	if s.Certificate == nil || s.NowMs() <= s.Certificate.Expiry().UnixMilli() {
		return false
	}
	if !s.Certificate.Bypassed {
		return true
	}
	status, err := s.Cluster.Status()
	return err == nil && slices.ContainsFunc(status.Nodes, func(node overview.NodeStatus) bool {
		return node.ID != status.Self && node.Reachable && node.InService && !servesExpired(node)
	})
}

func servesExpired(node overview.NodeStatus) bool {
	return slices.Contains(node.ExpiredCertificates, "announce")
}
