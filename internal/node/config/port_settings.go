package config

// PortSettings names the settings for TLS and proxies that are in use.
func (n *Node) PortSettings() (names []string) {
	note := func(name string, used bool) {
		if used {
			names = append(names, name)
		}
	}
	note("announce.tls_cert_file", n.Announce.TLSCertFile != "")
	note("announce.plain_listen", n.Announce.PlainListen != "")
	note("announce.trusted_proxies", len(n.Announce.TrustedProxies) > 0)
	note("announce.proxy_header", n.Announce.ProxyHeader != Announce{}.ProxyHeader)
	note("api.tls_cert_file", n.API.TLSCertFile != "")
	return names
}
