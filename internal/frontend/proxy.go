package frontend

import (
	"time"

	"github.com/lanternhold/lanternhold/internal/frontend/port"
)

const proxyWarningEvery = 10 * time.Minute

// reportProxyFault tells the operator of an announce whose address is probably a proxy's.
// It is still counted, since a refusal would cost the member its bytes.
func (s *Server) reportProxyFault(x *port.Exchange) {
	s.metrics.proxyFaults.Inc()
	s.proxyWarning.Do(func() {
		s.logger.Warn("peers may be getting a proxy's address; see \"TLS and proxies\" in docs/install.md",
			"cause", string(x.ProxyFault), "address", x.From.String())
	})
}
