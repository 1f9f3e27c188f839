# The PROXY protocol

## The problem

Behind a balancer that only forwards TCP, every peer was listed at the balancer's address. The node could notice that, but the operator's only
remedy was a proxy that ends TLS and speaks HTTP. `trusted_proxies = ["10.0.0.5"]` also kept a node from starting.

## Options

| option | for | against |
| --- | --- | --- |
| A setting that makes a port require the header, as the specification asks | No guessing | The balancer and every node must change at the same moment, or announces fail. A port cannot serve nginx and HAProxy together. |
| `pires/go-proxyproto` | Maintained | It wraps a `net.Listener` and blocks a goroutine for each connection. The port has neither on Linux. |
| Look for the header only on connections from a trusted proxy (chosen) | No setting, and no gap when the balancer is changed | It departs from the specification's letter. |

Only the last was built. The specification forbids guessing because a stranger could send a header. A trusted proxy can already name any client
in `X-Forwarded-For`, so looking for its header gives nobody a new power.

## What matters in it

- The header replaces the connection's address, and trust is then judged again. A TCP balancer passes on whatever the client wrote, so
  `X-Forwarded-For` after a header is believed only if the header names another trusted proxy. The test with HAProxy forges one in every request.
- Over TLS the header comes before the handshake, often in one packet with it. A small `net.Conn` beneath `crypto/tls` takes it, and only a trusted proxy's connections get one.
- Without trusted proxies the cost is one look at an empty list for each connection, and two tests of a flag for each request. No system call or allocation is added, and it was not timed.
- The queue for handshakes sees only the balancer's address, so behind one a flooding client does not wait behind the others. Its announces are still limited.

## The header became a setting

The guess that looking for a header gives nobody a new power was wrong. A proxy passes on whatever it does not set itself, so with several sources a client could fill in the one that its proxy left alone.
`proxy_header` now names one, which is the first option above: see [N75](bugs/N75-a-client-chooses-its-address.md). Refusing to start without the setting was weighed, and would have stopped every site behind nginx for no gain. So its default is `X-Forwarded-For`.
