# The cluster's certificate on front-end nodes

A cluster could obtain its own certificate, but its front-end nodes could not serve it. A site that hides its nodes behind them had to run an ACME client on each, and those compete for the one name's checks.

| option | result |
| --- | --- |
| Each front-end node orders its own | The authority may visit any of them, so they would have to share challenges. Let's Encrypt also limits equal certificates to five a week. |
| The nodes sign each handshake, and keep the key | It adds a round trip and the nodes' CPU to every handshake, which is what front-end nodes are there to save. |
| The certificate comes on the link for announces | That changes a wire format that release 0.6.0 also speaks. |
| **A connection of its own, once a minute** | Chosen. It offers another ALPN protocol, shows the same token, and gets one record. The link for announces is unchanged. |

The key is more than a front-end node's token gave before, so the nodes must allow it with `front_ends`. They refuse that setting if the API serves the same certificate.

The copy lies in a file, since the HTTPS process follows files, and since a front-end node should start while the cluster is away. Without a copy it starts with a stand-in, because the first order's check may have to pass through its plain port. The test has the name lead only there.
