# The cluster's own certificate

## The problem

HTTPS took certbot on each machine and an edit of each `node.toml`. With one name and three addresses, the authority's check can reach a machine that did not ask. Nodes with different keys also cannot resume each other's TLS sessions.

These options were compared on paper. The built design is tested against Pebble, and has never met a public authority.

| library | why not |
| --- | --- |
| `x/crypto/acme/autocert`, certmagic | They order during a handshake, or own the `tls.Config`. Handshakes run in another process, and may use libssl. |
| lego | It brings its DNS providers' modules. |
| **acmez** | Built. It is certmagic's protocol layer, adds one module to the server, and has RFC 9773's early renewal. |

| challenge | why not |
| --- | --- |
| TLS-ALPN-01 | It needs port 443, and a hook in both TLS engines' handshakes. |
| DNS-01 | It needs each provider's credentials. |
| HTTP-01 on a listener of its own | It would clash with sites that serve plain announces on port 80. |
| **HTTP-01 on the plain announce port** | Built. It is one branch, behind the test for a path that is no announce. The cost is that this port serves plain announces too. |

| sharing | why not |
| --- | --- |
| In the directory's log | It needs a rule of a new level, and puts the key into every backup. |
| Each node orders its own | Three times the orders, and no shared session tickets. |
| **Questions between nodes, and one file** | Built. The newest certificate wins on every node, so two leaders cost only one order more. Package certs already follows a file. |

There is no default authority. Naming one accepts its terms, and no test or slip can reach a real one.

A node without a certificate waits up to 5 s for the others' before it opens its ports, so a replacement never shows a client the stand-in. The stand-in is dated near its end, so that the alert for expiring certificates covers a first order that never succeeds.

## One node

The replication layer could already run one voter and add two. Only `init` refused. Two nodes are still refused at founding, since they fail more often than one.
