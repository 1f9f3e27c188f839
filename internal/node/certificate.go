package node

import (
	"context"
	"crypto/x509"
	"fmt"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/node/acme"
	"github.com/lanternhold/lanternhold/internal/upkeep"
)

// openKeeper comes before the other nodes can ask for this one's certificate.
func (n *node) openKeeper() (err error) {
	if n.settings.ACME == nil {
		return nil
	}
	if n.keeper, err = acme.Open(*n.settings.ACME, n.logger); err != nil {
		return fmt.Errorf("acme.dir: %w", err)
	}
	return nil
}

func (n *node) keepers() acme.Cluster {
	return acme.Cluster{Ask: n.asker(topicCertificate), Leads: func() bool { return n.cluster.Leads(fsm.Directory) }}
}

// prepareCertificate comes before the ports, which load its file.
func (n *node) prepareCertificate(ctx context.Context) error {
	if n.keeper == nil {
		return nil
	}
	if err := n.keeper.Prepare(ctx, n.keepers()); err != nil {
		return fmt.Errorf("acme.dir: %w", err)
	}
	return nil
}

func (n *node) keepCertificate(ctx context.Context) {
	if n.keeper != nil {
		n.keeper.Run(ctx, n.keepers())
	}
}

// certificateForFrontEnds returns nil unless they may have it.
func (n *node) certificateForFrontEnds() func() []byte {
	if n.keeper == nil || !n.keeper.FrontEnds {
		return nil
	}
	return n.keeper.Text
}

// describeRenewal adds what the keeper knows, if the port serves its certificate.
func (n *node) describeRenewal(c *upkeep.Certificate, leaf *x509.Certificate) {
	if n.keeper == nil || !slices.Contains(n.keeper.Ports, c.Port) {
		return
	}
	renewsAt, failure := n.keeper.Status()
	if c.Provisional, c.Failure = acme.IsProvisional(leaf), failure; !c.Provisional {
		c.RenewsAtMs = max(renewsAt.UnixMilli(), n.cluster.NowMs())
	}
}
